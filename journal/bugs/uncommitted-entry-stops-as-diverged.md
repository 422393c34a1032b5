# A disk that missed a recovery stops as diverged over an uncommitted entry

**Found by** a model that wrote none of the code, in the fault test with overlapping faults.

**How it shows.** A leader stores an entry that no follower has. The group recovers with an empty disk in its place, and the original disk then returns. It stops. Its group keeps serving.

**Why the report stays.** Let a follower store and acknowledge that entry, and then return to its disk from before it. The entry is now committed, and the returning disk has the only copy.
All three disks have the same bytes in both runs, since the leader stores a commit index only with a later entry. A rule that lets the disk rejoin in the first run overwrites an acknowledged commit in the second.

| Option | Why it fails |
|---|---|
| Store the commit index before each reply | The returning disk may be a follower's, which has the entry without that index. A majority would have to store it, in a second round of each commit. Not built |
| Trust the recovery if the others had restart proofs | Replicas with proofs and a majority resume, and never recover |
| Rejoin, and set the log aside | The group would serve without a commit although a running node had evidence of it |

The last option alone trades the detection of a lost commit for the redundancy of one replica, and nothing would make an operator look at those files.

**Fix.** The group serves without the entry in either case, so the stop protected only the bytes and the report. The node now keeps both without it. After the replica has reported its last commit to its peers for a second,
it moves its log to `diverged-N/`, opens again, rejoins and votes. It reports a problem until that directory is deleted, so `up` and `status --wait` still fail. A replica that knows of a lost commit still stops,
as does a node with unreplicated data.

**A regression.** A model that wrote none of the code returned such a disk to a sequencer that had detected the loss, and refused. The first version set the log aside anyway, its report was hidden behind the refusal,
and the manual's remedy no longer kept the entry. The node now waits until its group's leader reports no problem, adds the report to any other, and says how to put the log back.
The test is `absent_disk_keeps_its_log_until_the_group_serves_and_can_then_be_selected`.

**A sibling.** In `witness-lost-disk-3` with an old disk, a witness voted in a recovery, forgot that, and stored a late append. A candidate adopted the entry, and then stopped over it.
An adoption now records the end that the candidate has acknowledged, as [an append does](late-entry-diverges.md). The mutation `adopted-entry-diverges` undoes that.

**Test.** `disk_with_an_uncommitted_entry_votes_again_after_a_recovery_without_it` commits with that replica and one other. The fault test no longer empties a replica. It requires the vote, and then deletes the directory as an operator would.

**Cost.** The replica copies the whole log, and the old one stays on its disk meanwhile.
