# A restore committed an entry that the discarded history had replaced

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** A request reached a shard's leader between the `pause` of the other machines and its own, so only the leader's backup held its entry. The others were resumed
first, elected a leader, and granted the lease to Bob. After the restore, Alice held it with Bob's token. On the sequencer, two cuts got one number, and `verify_history` called a discarded commit intact.

**Cause.** A recovery elects the longest log and commits all of it. Versions and watermarks assume that the restored state is a prefix of the discarded history, which holds only for committed entries.

**Fix.** In a recovery, each restored replica with a complete log reports whether it lacks the candidate's last entry. If half of the group does, the candidate drops that entry and ends
the attempt. The next attempt judges the next longest log, so further holders and further entries follow.

No acknowledged entry is dropped. It was on a majority before the backup, and each of those replicas has it or reports a lost disk. The winner's log ends at or after it, and so contains it.
A replica that was rolled back undetected, and had not rejoined at the time of the backup, is the exception.

| Rejected | Reason |
|---|---|
| A new leader skips versions | A slice raises both histories to the same version, and the next one collides. It would not help other protocols |
| Drop every entry that is not provably committed | The last acknowledged commit of an idle group is such an entry |
| Drop it after `accept-loss` too | The shorter logs may then be outdated ones, and the entry the only copy of a commit |

**Siblings.** An ordinary cold start has no second history. A backup of another history with a higher base index did not count as lagging; it now does, so no committed entry is dropped for it.

**What remains.** If the backup of a replica that lacked the entry is missing, or the disks are started with `accept-loss`, the log must keep the entry. The store then [gives it a new version](../unproven-entries.md).

**Tests.** `tests/simulation/uncommitted_backups.rs` of the log. Two of its tests failed before the fix, and one guards acknowledged entries.
The scenarios `backup-during-write-2` and `-3` have three mutations.

**Cost.** One more field in a reply of `recover`. Each dropped entry delays the first start after a restore by one attempt, up to about a second.
