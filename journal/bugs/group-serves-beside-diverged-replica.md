# A group kept serving beside the replica that had its lost commits

**Found by** a model that wrote none of the code, testing snapshots with memory on real processes.

**How it showed.** One machine returned to a snapshot with its restart proof, and elected a lagging replica while the leader was down. 200 commits were gone.
When the leader returned, it stopped as diverged, or panicked with `entry 7 of term 2 conflicts with a committed entry`. The other two kept serving.

**Cause.** A voting replica skipped the comparison with its leader's log, and a resumed one is voting. A replica that did find the divergence told nobody.

**Fix.** Every replica compares each append with the commits that its disk or its process knows. A diverged replica reports its last commit to the group. A replica whose own
commits contradict that one stores the report, stops, and passes it on. Only a later `restore` or `accept-loss` ends that, and the operator can select either history.

| Rejected | Reason |
|---|---|
| Any divergence stops the group | A replica can diverge over an uncommitted entry, after a recovery without its disk |
| The diverged replica decides whether a commit is lost | It stops at the first sign, often before it has seen the contradicting entry |
| The receiver compares its whole log | An uncommitted suffix contradicts ordinary commits |
| The diverged replica stores its stop too | Its directory is the right one, and must work once the others are back |

**A failed first version.** Only voters compared the report, and the manual said to remove the directories of those that had stopped. A model that tested this fix kept one replica down until the others had stopped.
It never voted again, so it never stopped. Its directory stayed, won the next recovery, and `accept-loss` deleted the selected history. Every replica with a complete log now compares, and the manual
says to remove all other directories, since a disk may hold the other history without proving a commit of it.

This is the log's part. It acts only when the replica with the evidence returns. Until then only the replicated role can find the loss, by comparing its history with other groups.

**Tests.** `tests/simulation/divergence.rs` of the log, and the scenario `resumed-snapshot-3` with two mutations.

**Cost.** An old directory with commits that a group lost without a `restore` or `accept-loss` now stops that group instead of only its replica.
