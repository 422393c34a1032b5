# A copied data directory fails the backup of a gateway's machine

**Open.**

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** A new machine with only a gateway received a copy of a running machine's data directory. `backup` there reported that the data of `shard-0-0` was missing.
Without `nodes/` and `markers/` in the copy, it succeeded.

**Cause**, from reading the code. A gateway writes no progress record, so [no node counts as a copy](bug-copied-directories-break-backup.md).

**Proposed fix, not tried.** Record the machines that have started from a data directory.
