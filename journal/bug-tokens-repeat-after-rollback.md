# Tokens repeated after a rollback of whole file systems

**Found by** the developers, and reproduced by a model that wrote none of the code, testing backups.

**How it showed.** `nodes/` and `markers/` were returned to a snapshot in place. The cluster served the older state and granted a fencing token for the second time.

**Why no node can refuse.** Compare a cluster that was killed at the instant of the snapshot and starts a day later with one that ran on and is rolled back that
day. Each node reads the same files and the same clock, and gets the same messages. The first cluster must serve, so the second does. Only a witness outside the rolled-back
disks, such as a client's watermark, can tell them apart.

**Fix.** Versions and tokens need not repeat, because the clock still differs from the first run. Each recovery of the sequencer but the first raises their floor to
256 times the Unix time in milliseconds. The time is that of [a majority](bug-clock-ahead-raises-versions.md).

On one machine a wrong clock is a majority, and tokens must rise at a restore whatever the clock showed at earlier starts. At the rate of a restore, 2,048, a start with a
clock an hour ahead would lower the tokens of any restore in that hour. At 256 the clock must be centuries ahead, and a time beyond 2109 is ignored. Counting 256 for each
millisecond since the last restore would also protect a restored cluster. It was built and dropped, because a clock that is ahead by seven times that interval breaks the next restore.

**Open.**

- After a restore, `accept-loss` or a recovery with a lost disk of the sequencer, the floor is already higher, so a rollback still repeats tokens.
- Positions repeat, and the rolled-back commits are lost.
- Machines that all start afresh from the first `cluster.json` repeat the first start, whose versions begin at 1. Raising those would change every documented first response.
- A rollback of the sequencer alone, before any shard has stored its last cuts, can reorder their commits. That needs a majority of its disks to be rolled back within `inbox_timeout`
  of a kill of every shard. A further sync before each acknowledgement would prevent it, at a second round for each commit.

**Tests.** `versions_rise_after_each_rollback_of_all_disks`, `versions_rise_at_a_restore_after_a_start_with_a_clock_that_was_ahead`, and the scenario
`versions-after-recovery` with the mutation `recovery-keeps-the-version-floor`.

**Cost.** Versions jump at each cold start. Two stored types gain a field.
