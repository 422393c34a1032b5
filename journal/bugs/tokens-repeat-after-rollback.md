# Tokens repeated after a rollback of whole file systems

**Found by** the developers, and reproduced by a model that wrote none of the code, testing backups.

**How it showed.** `nodes/` and `markers/` were returned to a snapshot in place. The cluster served the older state and granted a fencing token for the second time.

**Why no node can refuse.** Compare a cluster that was killed at the instant of the snapshot and starts a day later with one that ran on and is rolled back that
day. Each node reads the same files and the same clock, and gets the same messages. The first cluster must serve, so the second does. Only a witness outside the rolled-back
disks, such as a client's watermark, can tell them apart.

**Fix.** Versions and tokens need not repeat, because the clock still differs from the first run. Each recovery of the sequencer raises their floor to
`2048 R + 256 (S - R)`, where R is the time of the last restore, or 0, and S the start time of [a majority](clock-ahead-raises-versions.md), in milliseconds.
That includes the first start, since machines that all start afresh from the first `cluster.json` repeat it. The manual never gave the first version of a key.

On one machine a wrong clock is a majority, and tokens must rise at a restore whatever the clock showed at earlier starts. Before the first restore, a clock
would have to be centuries ahead, and a time beyond 2109 is ignored. Between two restores, seven times their distance suffices. A node therefore keeps its latest start
time in `markers/`, which a restore leaves in place, and reports that as S after a restore. The floor rises with both R and S, so it exceeds the earlier one.

| Rejected | Reason |
|---|---|
| The higher of `2048 R` and `256 S`, as in the first version | After one restore, no recovery raised the floor again |
| `2048 S` | A clock that is an hour ahead would lower the tokens of a restore onto new machines in that hour |
| `restore` refuses a clock behind any earlier start | One wrong clock would block every restore |

**What no node can know.**

- Positions repeat, and the rolled-back commits are lost.
- If the clocks are rolled back too, or a majority's were ahead and have not been overtaken, the start has no input that differs.
- A restore onto empty directories knows only its backup and its clock. It cannot exceed the tokens of a start, since an earlier restore, whose clocks were ahead
  by more than seven times the distance of the two restores. That start had the inputs of a correct one at the later time, which must raise the floor.
- Versions are below 2^53, which bounds the two rates: fewer than 256,000 commits a second on average since the rolled-back history's last recovery.

**Tests.** `tests/simulation/rollbacks.rs` of the store, in which `versions_rise_after_each_rollback_of_a_restored_cluster` and `versions_rise_after_a_second_bootstrap`
failed before; `start_after_a_restore_has_the_latest_time_of_all_starts`; and the scenario `versions-after-recovery` with the mutation `recovery-keeps-the-version-floor`.

**Cost.** Versions begin near 4.6e14, and jump at each cold start. Two stored types and the storage marker gain a field.

## Rates for millions of commits a second

256 versions per millisecond became the limit once the store aimed at a million commits a second. The floor now also rises by 3,840 for each millisecond since the start of 2026.
It exceeds every floor of earlier releases, and covers 4,096,000 commits a second, or 5,888,000 between two restores.

| | Before | Now |
|---|---|---|
| A restore stays below 2^53 until | 2109 | 2054 |
| A restore onto new machines exceeds a start whose clocks were ahead by | Any time, or 7 times the distance from the previous restore | 25 years, or 0.44 times that distance |

| Rejected | Reason |
|---|---|
| 4,096 from 1970 on | With any higher rate for restores, 2^53 is reached before 2040 |
| Versions that rise with the busiest shard instead of the position | One shard, or the transactions alone, can exceed 256,000 a second too |
| Strings from 2^53 on | Storage nodes compare tokens as numbers |
