# A late entry stopped a replica as diverged

A replica voted in a recovery, returned to a disk without that vote, and stored a late append of the deposed leader. Its log was then longer than the
one from which the recovery began, which [counts as a disk that was absent](replica-one-entry-ahead.md). It stopped until `accept-loss`, although nothing was lost.

**Fix.** A restarted replica acknowledges nothing until it votes. It now stores where its log ended before its first unacknowledged append, and only that end counts.
The rule stays exact: a lost commit was acknowledged by a majority, and each of those disks has it at or before that end. Entries of a catch-up need no record,
since no replica serves a pull of the old term after the vote. The scenario is `old-disk-during-recovery-3`, and `witness-old-disk-3` has the invariant again.
The first version deleted the record at the next acknowledged append. A review found that a voter's reply to a probe acknowledges entries too, so it is now deleted when the replica becomes a voter.

**The other false divergence has no such fix.** A group recovers while one replica starts empty, and the replica's disk then returns with an entry that it has acknowledged.
If its peers were intact, that entry was never committed. If they were rolled back, it may be the only copy of a commit. The disks are equal in both cases, because a leader answers before it stores
that an entry is committed.

| Option | Verdict |
|---|---|
| Stop only for an entry that the disk proves to be committed | Silently discards a commit from the last moments before the stop |
| Continue if the member voted with an empty disk | The same, in exactly the case for which the rule was made: a disk that was not mounted |
| Store each commit before the reply | A second sync on the commit path |
| Stop, and let the operator decide | Kept. The group serves meanwhile |
