# Other content under the ids of an old request could be acknowledged without effect

A known limit of 0.4.0, from a model's reading of the code.

## Cause

Outcomes of 0.1.0 and 0.2.0 have no content hash. Once the log entry was trimmed, a request got the old outcome unless a key's current entry
contradicted it, and an absent or overwritten key contradicts nothing. Any request with the ids of an old conflict got `conflict`, even one without conditions.

## Fix

An answer now needs evidence. A commit is confirmed by its log entry, or by every key still having that value and version. A conflict is confirmed
by a condition that fails now, at any shard. Otherwise the answer is `expired`, which has no effect and tells the client that an earlier attempt may have had one.

Conditions were never stored, and a subset of the old writes passes. Every write of such a request did take effect at the returned position.

The first fix looked only at the log in memory. An entry of those versions that leaves it is kept in `early_blocks` for `log_retention`, and
`read_log` returned it while its retry got `expired`. The comparison now reads those blocks too.

## The true retries that must expire

A shard stores an old request's ids, position and version, its log entry until that is trimmed, and the newest value of each key. In three cases
other content would have left exactly the same data, so any rule gives both requests one answer:

| Request | Other content with the same data | The recorded outcome would claim |
|---|---|---|
| A trimmed write of a key that has a later version or is absent | Another value | That a write took effect which never did |
| A trimmed deletion | The deletion of any key that is absent now | That this key was absent from that position on |
| A conflict whose conditions hold now | Conditions that always held | That a condition failed which never did |

`expired` is true of both. It never applies a request again, and every release could give it for a retry after `outcome_retention`.

## Test and cost

The tests of stored data of 0.1.0 and 0.2.0 send both kinds of request. `list_unverifiable_requests` names the 3 and 8 recorded requests of these
cases, which must get `expired`. Every other one must get its outcome, also after its entry has left the log in memory, which failed before the second fix.
