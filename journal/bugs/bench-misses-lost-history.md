# `metastore bench` reported no violation after lost commits or a false conflict

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** After a rollback that lost 1,500 commits, the report had 0 violations and exit code 3. A conflict that a proxy had
invented on a hot key was accepted.

**Cause.** The client's `HistoryLost` came before the generator's own check, and counted only as an error of the log reader. Conflicts
were checked at the end of a replay step, when a request that was sent after the answer had already made the condition false.

**Fix.** `HistoryLost` is a violation. Conflicts are indexed by key, and checked before each write of that key.

**Siblings**, each with a test in `crates/metastore-cli/tests/cluster/bench.rs`:

| Mistake | Fix | Test |
|---|---|---|
| The count of expired leases was read before the log reader had caught up, and showed 0 of 100 | It covers the log up to the release, or is null | `leases_that_expire_while_the_log_reader_lags_are_reported` |
| An error during `--read-back` discarded the report with its violations | The report is printed, as incomplete | `rollback_that_ends_the_read_back_is_reported` |

**Test.** `lost_history_is_a_violation` and `conflict_without_a_false_condition_is_reported` in metastore-cli.

**Cost.** One lookup in a small table for each replayed write.
