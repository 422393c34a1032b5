# A rollback of the sequencer reordered or lost its last commits

**Found by** the developers, and reproduced by a model that wrote none of the code, testing the operator's commands.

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
| Reveal a cut only after a shard has stored it | It adds a third round to every commit and snapshot read. A prototype in the sequencer's scenarios passed, and failed again once a shard's disk was rolled back too. It was built later |

A model that wrote none of the code later showed that the window lasts as long as the shards cannot hear the sequencer, and that one missing replica can hide the only evidence.

**Fix.** With each cut, the sequencer sends its watermark to one shard of that cut, the *witness*. That stores it and tells all gateways, which hold the cut's positions and snapshots until then. A later cut confirms the earlier ones.
Claims, the replicas' summaries and the answers to a new leader include the stored watermark. After 20 ms without a confirmation, a gateway sends it to four shards itself, and then to twice as many each time, so a slow or dead witness blocks nothing.
A shard that reveals a position in a retry stores it in the same step.

Routing the notices through the witness was rejected, since its failure would lose the verdicts of other shards. So was a confirmation by every shard of the cut, which takes a message from each to each gateway.

A read of one key at first still returned a write whose slice was only in the shard's inbox. After a kill of all nodes and a rollback of the sequencer, that write could follow a later one.
Now every answer that depends on such a slice stores its watermark in the same step (`reveal_entries`): a read, a conflict and a renewal. That costs a sync for a read within `inbox_timeout` of its key's write.
The test is `rollback_of_a_cut_that_a_read_has_revealed_is_refused`, and the scenario `read-of-received-cut` has a mutation.

**What remains.** A rollback of the sequencer together with the witness is one of several groups, which only gateways and clients detect.

**Tests.** `rollback_of_an_acknowledged_cut_is_refused_after_all_nodes_are_killed` in the store's `forked_rollbacks/announcements.rs`, and the scenario `witnessed-cut` with two mutations.

**Cost.** A commit takes a third majority round. For a snapshot read, it overlaps with the query. Each cut has one more write at a shard, and one more message to each gateway.
