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

## A shortage ends without client writes

The first design refused writes in a shortage, while only writes advanced a checkpoint or made the allocator purge. [The bug's record](bugs/full-group-stays-full.md) has the ways into that state.

| Question | Chosen | Rejected |
|---|---|---|
| What drives a forced checkpoint | One chunk of 1 MiB after each commit of the previous one, until the checkpoint begins after a given position | A chunk in every batch: the window would queue them before heartbeats |
| When it starts | A replica has less free space than a cycle writes, and the cycle would free a quarter of that, or a sixteenth at level 2 | At level 2 only: clients would see `full` in each cycle |
| What keeps it from repeating | The next one counts only the changes and deletions since the start of the last | Any change since: a lease would cause a cycle each second. The counters at its end: a deletion during the cycle would be missed |
| When it may use the reserve | If the pass fits on every replica. The reserve grows so that the global log in memory always fits | Until a floor: a failed attempt would use the space that the attempt after the deletions needs |
| Recycled segments | Deleted while space is low | Counted as free: the manifest and the other groups cannot use them |
| The global log in level 1 | It counts up to the size of the table | In full: an empty group would stay at level 1 |
| The table's limit after a failover | Still volatile. The level ends once the room is real, and a table below a sixteenth of the global log may grow | A durable cell, which would enter backups |

## Not covered

A group whose share of `min_retained_bytes` alone reaches level 2 stays there, since the log's end is promised; the refusal names that parameter. A role without phases is measured by its last pass,
so its deletions force no checkpoint.

`ulimit`, and cgroups with real limits in a test: their files are tested as text, and real processes with the two settings. Deletions still extend the log, so a disk that
another program fills ends the node. Prepared parts do not count toward the table's size, so they can exceed it once, by at most `prepared_weight_limit`.
