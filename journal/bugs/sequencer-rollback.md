# A rollback of the sequencer can reorder or lose its last commits

**Open.** Found by the developers, and reproduced by a model that wrote none of the code, testing the operator's commands.

**Trigger.** All nodes are killed before any shard has stored the last cuts. Every disk of the sequencer is then rolled back in place, with `markers/`.

| Commit | Window | Result |
|---|---|---|
| On one shard | `inbox_timeout` and one round of the shard | It keeps its writes, and can get another position |
| Decided by a cut, as across shards | One round of its shards | It is aborted, although it was acknowledged |

An earlier version of this page said that no write is lost. Pausing the shards between their votes and the cut lost the transaction in 3 of 3 runs, and not without the rollback.

**Only the loss of a whole majority causes it.** A gateway learns a position from a cut, which is an output of the sequencer, and so leaves only when a majority of
its replicas has synced it. A recovery needs every replica and elects the longest log, so one disk of that majority restores the cut. If a majority's loss is
detected, by its nodes or [by the remaining replica](mixed-backups.md), the group refuses. The scenarios `lost-disk-3` and `emptied-majority-3` check both cases.

**No fix is possible with two rounds for a commit.** The shards' round precedes the cut, so their disks are the same whichever order and verdicts it has. After the rollback,
all disks are those of a crash just before the cut, after which the store must serve.

| Option | Result |
|---|---|
| Commit what all shards have prepared | Unsafe: a refusal is not stored, and its client may have been told of a conflict |
| Order the entries by the shards' clocks | Concurrent commits still change their positions, and it trusts clocks |
| `inbox_timeout = 0` | It shortens the first window to the second |
| Reveal a cut only after a shard has stored it | It adds a third round to every commit and snapshot read. A prototype in the sequencer's scenarios passed, and failed again once a shard's disk was rolled back too. It was not built into the store |

`markers/` belongs to a data directory, so such a rollback includes the shards of the sequencer's machines. A running client detects it through [its watermark](../client-witness.md).

**Test.** `client_detects_a_sequencer_that_has_lost_an_acknowledged_cut` in `crates/metastore-cli/tests/cluster/rollback.rs` shows that a new client detects it too.
