# Other content under the ids of an old request could be acknowledged without effect

A known limit of 0.4.0, from a model's reading of the code.

## Cause

Outcomes of 0.1.0 and 0.2.0 have no content hash. Once the log entry was trimmed, a request got the old outcome unless a key's current entry
contradicted it, and an absent or overwritten key contradicts nothing. Any request with the ids of an old conflict got `conflict`, even one without conditions.

## Fix

An answer now needs evidence. A commit is confirmed by its log entry, or by every key still having that value and version. A conflict is confirmed
by a condition that fails now, at any shard. Otherwise the answer is `expired`, which has no effect and tells the client that an earlier attempt may have had one.

Conditions were never stored, and a subset of the old writes passes. Every write of such a request did take effect at the returned position.

## Test and cost

The tests of stored data of 0.1.0 and 0.2.0 send both kinds of request. They used to expect the outcome of every true retry, and now accept
`expired` for one whose entry is trimmed and whose key was replaced, and for a conflict whose conditions hold now. That is the cost.
