# A disk that missed a recovery stops as diverged over an uncommitted entry

**Found by** a model that wrote none of the code, in the fault test with overlapping faults. It is open.

**How it shows.** A leader stores an entry that no follower has. The group recovers with an empty disk in its place, and the original disk then returns. It stops. Its group keeps serving.

**Why it stays.** Let a follower store and acknowledge that entry, and then return to its disk from before it. The entry is now committed, and the returning disk has the only copy.
All three disks have the same bytes in both runs, since the leader stores a commit index only with a later entry. A rule that lets the disk rejoin in the first run overwrites an acknowledged commit in the second.

| Option | Why it fails |
|---|---|
| Store the commit index before each reply | The returning disk may be a follower's, which has the entry without that index. A majority would have to store it, in a second round of each commit. Not built |
| Trust the recovery if the others had restart proofs | Replicas with proofs and a majority resume, and never recover |
| Rejoin, and set the log aside | The group would serve without a commit although a running node had evidence of it |

The last option would end the stop, and keep the bytes. It trades the detection of a lost commit for the redundancy of one replica, and nothing would make an operator look at those files.

**What has changed.** The replica reported committed entries, which was false, and advised a restore. It now says so only for an entry that it knows to be committed. Otherwise it names the condition, and the local remedy: to move its directory away.
The fault test empties only a replica with that second report, so it no longer hides a contradicted commit.

**Test.** `disk_with_an_uncommitted_entry_rejoins_after_a_recovery_without_it`, which is expected to fail.
