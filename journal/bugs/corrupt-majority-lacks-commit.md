# Two corrupt logs did not supply the commit that the intact replica had missed

**Found by** a model that wrote none of the code, testing disk faults.

**How it showed.** Two replicas each had a record that was damaged together with its metadata copy, and set their logs aside. The third had missed the last commit. The group stopped, although that commit was intact in both corrupt logs.

**Cause.** The runtime read only the end of a corrupt log, which told the recovery that the intact replica was behind. Nothing read the entries.

**Fix.** At each start until it votes, the runtime exports the entries after the last damage, up to 256 MiB, and passes them to the replica. That keeps them in memory, and raises its term to theirs.
If the disks allow no recovery, the candidate adopts them like those of a witness. They only extend its log, from a position that both have. The ordinary rule then counts the corrupt replica, whose end is covered.
They also answer repairs, which the first version omitted (`corrupt_log_supplies_the_payload_that_the_only_other_holder_has_damaged`).

| Rejected | Reason |
|---|---|
| Store the entries as the replica's new log | Its base would count as committed, and it would be the longest log without a checkpoint |
| Adopt them before each recovery | One corrupt log that cannot be continued would block a recovery that does not need it |
| Keep the vote | The damaged record may have held a term or a truncation that no peer has |

**Test.** `majority_with_corrupt_logs_supplies_the_commit_that_the_intact_replica_missed`, which was expected to fail. No scenario reaches the adoption, since the checker has no disk that is partly lost.

**Cost.** One more scan of the corrupt log at each such start.

## Entries before the damage

The first version supplied only the entries after the last damage, because the damaged record may have truncated the earlier ones. They are still a part of some leader's log, so adopting them is as safe as a late append.
The runtime now replays the log once for each run of intact records, up to the last 16, and exports the entries of that run. Three further rules were needed.

| Case | Rule |
|---|---|
| The element before a run may be one that the damaged record has replaced | The run names the previous index of its first entry's own term. If any log has that position, it is the predecessor |
| The candidate has an uncommitted tail, or has adopted a replaced run | A run of the highest term of all corrupt logs may replace entries. Another one may not, since it could replace the last copy of a commit |
| The candidate is behind a compaction, or is itself corrupt and empty | A run that holds a whole checkpoint names its base, and the candidate skips to it |

**Wrong guess.** The scenarios passed with three empty candidates, and the real store did not recover. Its first checkpoint drops index 0 at once, so no run began at an empty log. That led to the third rule.

**A regression.** A model that wrote none of the code corrupted a witness too. Its run named a base that no checkpoint follows, and the candidate that skipped to it panicked as the leader.
A witness now names none (`witness_names_no_base_among_its_salvaged_entries`).

**A deleted first segment.** If its metadata file is gone too, the log may have no whole checkpoint pass, and the replay skipped every record. A second replay now applies them to the default state,
which shows the end and the entries. The progress record, not that state, says whether the replica was still rejoining.

**Tests.** `majority_with_corrupt_logs_supplies_a_commit_from_before_its_damage`, which was expected to fail, `corrupt_logs_of_all_replicas_supply_each_other` and `majority_without_its_first_segments_and_their_metadata_recovers`.
The scenarios `salvaged-*` pass runs to the replicas as the runtime does, and catch six mutations. `majority_with_corrupt_logs_refuses_a_replica_that_missed_a_commit` had the same faults as the first test, so it now damages one commit in both logs.

**Cost.** Up to two replays of the corrupt log for each run, at each start until the replica votes.

**Open.** If the intact replica has an uncommitted tail, and the corrupt logs have two later terms with gaps in the first, no run may replace that tail. A model that wrote none of the code found this after the protocol was frozen for a release.
An untried fix lets a run replace entries if overlapping runs connect it to one of the last term. `corrupt_logs_of_two_later_terms_replace_the_uncommitted_entry_of_the_intact_replica` is expected to fail.

**What no fix can cover.** If the damaged record is the last one that changed the log, nothing shows where that ended. If that holds for a majority, any commit may be missing, so the group stops until `accept-loss`.
The bounds of 256 MiB and 16 runs are limits of this implementation.
