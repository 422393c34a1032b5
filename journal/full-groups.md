# A full group refuses growth

## Problem

Keys stay in memory, and nothing limited them. The kernel killed a replica that outgrew its machine, and a full disk ended it. Its peers had the same
data, so they followed, and each restart replayed the same log.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The limit | What the machine, the cgroups and the file system have free. Two settings lower it | A quota with a default, as in etcd: no number suits both a laptop and a fleet |
| The reserve of memory | 512 MiB and an eighth of the replicas' own memory | An eighth of the machine: a laptop with a full browser would refuse its first put |
| Whose shortage counts | That of any running replica | The leader's or a majority's: a smaller follower would be killed at each start. The price is that one full machine limits its groups until it is stopped |
| How the leader learns it | A packet of the runtime, repeated each second, which expires after 5 s. It is a hint, like a broken connection | A field of each acknowledgement: more states in every scenario of the log, for nothing that is safety |
| When to measure | After 1 MiB of log and 50 ms, or any growth and 1 s | A timer or a thread, which costs idle replicas |
| Room after a deletion | The leader notes the table's size when the shortage begins, and allows growth up to it | Waiting for the resident set to shrink: the allocator keeps freed memory for a minute |
| The answer | A new kind, `full`, which clients do not retry | `overloaded`, which they would retry for 30 s; `invalid`, which hides that the same request can succeed later |
| Recording the refusal | Not recorded, so the same ids can commit later | An outcome, which would itself grow the state |

An unrecorded refusal says nothing about a delayed earlier attempt. After a timeout the gateway therefore answers `unknown`, as it does for `expired`.
The mutation of that rule first survived, because the scenario allowed the gateway only one attempt.

## Not covered

`ulimit`, and cgroups with real limits in a test: their files are tested as text, and real processes with the two settings. Deletions still extend the log, so a disk that
another program fills ends the node. Prepared parts do not count toward the table's size, so they can exceed it once, by at most `prepared_weight_limit`.
