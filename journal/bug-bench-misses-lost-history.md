# `metastore bench` reported no violation after lost commits or a false conflict

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** After a rollback that lost 1,500 commits, the report had 0 violations and exit code 3. A conflict that a proxy had
invented on a hot key was accepted.

**Cause.** The client's `HistoryLost` came before the generator's own check, and counted only as an error of the log reader. Conflicts
were checked at the end of a replay step, when a request that was sent after the answer had already made the condition false.

**Fix.** `HistoryLost` is a violation. Conflicts are indexed by key, and checked before each write of that key. Two siblings are open:
the count of expired leases is read before the log reader has caught up, and an error during `--read-back` discards the report.

**Test.** `lost_history_is_a_violation` and `conflict_without_a_false_condition_is_reported` in metastore-cli.

**Cost.** One lookup in a small table for each replayed write.
