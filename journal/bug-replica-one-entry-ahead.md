# A replica that was one entry ahead of a rolled-back group lost that entry

**Found by** the developers, and reproduced by a model that wrote none of the code, testing the operator's commands.

**How it showed.** Two replicas were rolled back in place, and recovered while the disk of the third was not mounted. The third then rejoined
without a report, and its one acknowledged commit was gone.

**Cause.** An entry is provably committed only if another of its term follows. Overwriting a last entry is normal after a failover.

**Fix.** It is not normal after a recovery, whose winner has the longest log of all that voted. An epoch now names the position from which it
began. A replica whose log is from before the epoch and longer than that position did not vote with this disk, so it keeps the log and reports it.
Copying every overwritten entry to a file would have raised a warning at most failovers under load.

**Open.** Epochs are volatile, so only the latest recovery is compared. After a second one, a single entry is overwritten as before.

**Test.** `replica_keeps_one_entry_that_the_recovery_lacked`.

**Cost.** The entry may be uncommitted. A disk that was replaced during a recovery and is then put back can therefore need `accept-loss`, or to be emptied.
