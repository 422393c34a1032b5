# A disk that missed a recovery stops as diverged over an uncommitted entry

**Found by** a model that wrote none of the code, in the fault test with overlapping faults. It is open.

**How it shows.** A leader stores an entry that no follower has. The group recovers with an empty disk in its place, and the original disk then returns. It stops, and reports committed entries. Its group keeps serving.

**Why no fix exists.** Let a follower store and acknowledge that entry, and then return to its disk from before it. The entry is now committed, and the returning disk has the only copy.
All three disks have the same bytes in both runs, since the leader stores a commit index only with a later entry. A rule that lets the disk rejoin in the first run overwrites an acknowledged commit in the second.

| Option | Why it fails |
|---|---|
| Store the commit index before each reply | A second sync on each commit, and a crash between the two leaves the same ambiguity for the followers' disks |
| Trust the recovery if the others had restart proofs | Replicas with proofs and a majority resume, and never recover |
| Rejoin, and set the log aside | The group would serve without a commit although a running node had evidence of it |

The remedy is local: moving that replica's directory away lets it rejoin.

**Test.** `disk_with_an_uncommitted_entry_rejoins_after_a_recovery_without_it`, which is expected to fail.
