# A rollback of the sequencer can reorder its last commits

**Open.** Found by the developers, and reproduced by a model that wrote none of the code, testing the operator's commands. Its script is in `tests/known-bugs`.

**Trigger.** All nodes are killed within `inbox_timeout` of two commits on different shards. The sequencer's disks are then rolled back in place, with
`markers/`. No shard has stored the last cuts, so the sequencer orders the two commits again. No write is lost.

**Only the loss of a whole majority causes it.** A gateway learns a position from a cut, which is an output of the sequencer, and so leaves only when a majority of
its replicas has synced it. A recovery needs every replica and elects the longest log, so one disk of that majority restores the cut. If a majority's loss is
detected, by its nodes or [by the remaining replica](bug-mixed-backups.md), the group refuses. The order therefore changes only if every disk that held the cut has
lost it, which exceeds the faults that the log tolerates. The scenarios `lost-disk-3` and `emptied-majority-3` check both cases.

**No node can refuse.** All disks are then those of a crash just before the cut, after which the store must serve.

**Why the shards do not sync first.** Each acknowledgement would wait for a further majority round of every shard in the cut, and an idle shard would sync twice for each commit.
That would turn this case into a refusal, and leave the same one for a rollback that includes the shards' last milliseconds. It was not built.
A running client detects the rollback through [its watermark](client-witness.md).
