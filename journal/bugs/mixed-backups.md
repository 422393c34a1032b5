# An older backup on a minority of machines was accepted

**Found by** the developers, after [the case of a majority](clock-step-undoes-partial-restore.md) was fixed.

**How it showed.** One of three machines restored an older backup than the others. The group served the newer one without a report.

**Cause.** The older backup has the files of a lagging follower, and the machine that is paused first does lag in a valid backup.

**Fix.** Each replica announces its last commit once that is on its disk, and the others store the announcement. All machines are paused before any is
copied, so in a valid backup each log has what it announced. A recovery fails if a restored log lacks what the candidate has stored for it.

| Rejected | Reason |
|---|---|
| An id for the backups of one pause | The machines run `backup` separately, and with the cluster down nothing could agree on one |
| Compare the times of the backups | It needs a tolerance for the clocks, and for the operator's delay between two machines |
| Record each follower's index at the leader | Acknowledgements would carry data, so that the checker could no longer count them |

**Sibling.** Two replicas whose file systems were rolled back elected a third that had missed later commits. If the third knows that they had more, they now count as lost disks.

**What no replica can know.** An announcement follows the first heartbeat after a commit, or takes 1 s under load. If the older backup has every entry that
its replica had announced when the newer one was taken, all files are those of a valid backup in which that follower lagged. The newer backup is then served whole.
Backups of 0.4.0 hold no announcements.

**Tests.** `older_backup_on_a_minority_is_refused` and `tests/simulation/old_disks.rs` of the log, where `backup_of_a_lagging_follower_is_served` guards against
false refusals. The scenarios `older-backup-3`, `rolled-back-majority-3` and `backup-during-announcements-2` have four mutations.

**Cost.** One durable field. Each announcement is a message to each peer and a write there: once a second under load, and once after each burst of commits.
A machine that has only an older backup needs `accept-loss`, or an empty directory.
