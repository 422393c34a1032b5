# A replica that was one entry ahead of a rolled-back group lost that entry

**Found by** the developers, and reproduced by a model that wrote none of the code, testing the operator's commands.

**How it showed.** Two replicas were rolled back in place, and recovered while the disk of the third was not mounted. The third then rejoined
without a report, and its one acknowledged commit was gone.

**Cause.** An entry is provably committed only if another of its term follows. Overwriting a last entry is normal after a failover.

**Fix.** It is not normal after a recovery, whose winner has the longest log of all that voted. An epoch now names the position from which it
began. A replica whose log is from before the epoch and longer than that position did not vote with this disk, so it keeps the log and reports it.
Copying every overwritten entry to a file would have raised a warning at most failovers under load.

The first version compared only the latest epoch, which is volatile, so a second recovery hid the loss. Each replica now stores the starts of the last
1,024 epochs, and each chunk carries those after its first entry, so emptied disks learn them too. A chunk that would replace the last entry of a log that was absent
from any of them is refused. The entry stays in the replica's files until the operator decides.

The rule is exact: a majority loses a commit only in a recovery, every member votes in it, and a disk with the commit would have won it.
Recoveries under 0.4.0 are not recorded.

**Tests.** `replica_keeps_one_entry_that_the_recovery_lacked`, `replica_keeps_one_entry_that_an_earlier_recovery_lacked` and
`replica_keeps_one_entry_although_it_votes_in_the_next_recovery`. The scenarios `one-entry-ahead-2` and `one-entry-ahead-of-two-recoveries-2` have a mutation each.

**Cost.** The entry may be uncommitted. A disk that was replaced during a recovery and is then put back can therefore need `accept-loss`, or to be emptied.
