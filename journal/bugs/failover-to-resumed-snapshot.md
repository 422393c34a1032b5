# One resumed snapshot made a shard serve without 200 commits

**Found by** a model that wrote none of the code, testing snapshots with memory on real processes.

**How it showed.** One follower of three missed 200 commits. The leader crashed, and the other follower's machine returned to a snapshot that included its restart proof.
The two elected a leader, which served the old values and gave the next commit the position and version of a lost one. No node or client noticed.

**Cause.** A restart proof in a snapshot of memory is as old as the disk, so the replica votes at once. An ordinary election keeps the epoch, and a shard compared its history with the sequencer's only in a new epoch.

**Fix.** A new leader already reported its term to the sequencer. That report now carries the summary that a recovery would send, and the sequencer compares it in the same way.
Until it is confirmed, the leader neither answers, appends, reports nor accepts a slice. A refusal is not stored, and the sequencer stores no term for it, so a leader with the right data still serves.
When the replica with the commits returns, [the log stops the group](group-serves-beside-diverged-replica.md), and the operator can select that replica's history.

The new scenario found a sibling: a snapshot from before the grant of the same epoch claimed that session again, and got it without a comparison. Such a claim is now compared too.
It also found that a late report of the former leader could order a lost entry after the comparison. The sequencer now ignores the reports of earlier terms.

| Rejected | Reason |
|---|---|
| Compare only the first report of a term | Terms repeat after a rollback |
| Compare every report, also after a recovery | Such a leader appends before its report arrives, so a late one would seem to lack entries |
| Let the leader report meanwhile | The sequencer would forget slices, and an earlier summary would seem to lack them |

**What remains.** The commits are unavailable until the replica that has them returns.
[Other delayed messages](late-message-of-lost-history.md) were fenced later.

**Tests.** `tests/forked_rollbacks/failovers.rs` of the store, and the sequencer's scenario `failover-to-old-disk` with four mutations.

**Cost.** A failover of a shard takes one round of the sequencer longer; that was not measured. A shard that fails over while the sequencer is down answers no reads until it is back.

A model that wrote none of the code then showed the same snapshot [in the sequencer's group](sequencer-leader-lacks-cuts.md).
