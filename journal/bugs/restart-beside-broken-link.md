# A restart of the leader stopped its group while the link between the followers was broken

**Found by** a model that wrote none of the code, testing recovery.

**How it showed.** The link between the two followers of a shard failed, and the leader was killed and started again. The group had no leader until
the link returned. Release 0.4.0 committed 0.1 s after the restart.

**Cause.** Since [an earlier fix](failover-counts-as-recovery.md), a candidate that found a voting majority left the group to an ordinary
election, without a limit. The two voting replicas could not reach each other, and the restarted one has no vote in such an election.

**Fix.** A candidate that is not voting defers for twice `quorum_timeout`, counted in consecutive attempts that all replicas answered without having
a leader. A voting candidate always defers, since its own election reaches the same replicas. No attempt counts while a voter rebuilds its role.

| Rejected | Reason |
|---|---|
| Defer for the first 3 s without a leader | After a longer partition or rebuild, a recovery would race the election, which brings the earlier bug back |
| Keep the epoch in such a recovery | Voters can hold different epochs |
| Let the restarted replica stand in an ordinary election | It knows no epoch, and its disk has not been compared with a leader's |

**Siblings.** Both are in 0.4.0 too.

- A killed leader often lacks its last entry, so it cannot win. It now pulls from a voting candidate whose log extends its own in the same term.
- The replica of rank 0 refused every other candidate, even if it could not reach all replicas itself. It now only states its preference, and the same limit applies.

**Tests.** `tests/simulation/broken_link.rs` of the log has one for each of the three, which failed before, and `end_of_a_long_partition_begins_no_epoch`.
The scenarios `deferred-recovery-3` and `pull-from-candidate-2` have the mutations `endless-deferral` and `no-pull-without-a-leader`,
and `deferral-to-rank-zero-2` has `endless-deferral-to-rank-zero`.

**Cost.** Such a restart takes 3 to 6 s, and begins an epoch. A replica whose log ends in an earlier term pulls nothing without a leader.
