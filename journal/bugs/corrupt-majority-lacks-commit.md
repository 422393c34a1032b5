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

**Open.** Entries before the last damage are not supplied. The damaged record may have truncated them, so they may belong to another branch, and a candidate that had adopted one could not be extended again.
`majority_with_corrupt_logs_supplies_a_commit_from_before_its_damage` is expected to fail.
