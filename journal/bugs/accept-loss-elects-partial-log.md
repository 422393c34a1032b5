# `accept-loss` elected a log with half a checkpoint

**Found by** a model that wrote none of the code, testing backups.

**How it showed.** One replica was catching up on a new disk when the other two disks were lost. An older, complete copy of one was put
back. After `accept-loss` the partial log was the longest and won. It replaced the complete copy, and both replicas then panicked with
`holds no whole checkpoint`.

**Cause.** Only the majority that holds the end of the checkpoint keeps a partial log from winning, and `accept-loss` waives that majority.

**Fix.** If a replica reports an acceptance or a restore, the candidate replays its log up to the end of the first checkpoint before it
asks for votes. Without one it discards the log, and the next recovery elects the next longest. The discarded log was the longest of all, so
the rest of its checkpoint exists nowhere.

| Rejected | Reason |
|---|---|
| Count a partial log as empty in every election | It vouches for the commits before its base, so a stale replica could win |
| Store a flag from `reset_log` until the role has applied a checkpoint | The role lags the log, so a whole log could be discarded. Logs of 0.4.0 have no flag |

**Siblings.** Under `accept-loss`, a truncation at a conflict could also remove the end of the only checkpoint. A diverged log is now discarded whole
([newer replica](newer-replica-overwritten-after-compaction.md)).

**Tests.** `accepted_loss_continues_from_the_longest_log_with_a_whole_checkpoint` interrupts the catch-up after every sync. The scenario
`accepted-partial-checkpoint-2` has the mutation `election-of-a-partial-checkpoint`.

**Cost.** After `accept-loss` or `restore`, the candidate reads one checkpoint twice, the first time in one blocking step, while its group has no leader.
