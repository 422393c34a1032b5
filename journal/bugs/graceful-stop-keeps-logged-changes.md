# A leader that stops last does not log a `Logged` value whole

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Open** as a refusal. The wrong data is fixed.

**Found by** a model that wrote none of the code, testing migrations.

**How it showed.** The replicas of a group got SIGTERM 3 s apart, the leader last. The next build behaved as after a crash: it [skipped an added value](added-value-skipped-after-crash.md),
or refused a widened integer and asked for the graceful stop that had just happened.

**Cause.** Without a majority, the leader cannot commit the record with the whole value.

**Fix.** The added value is refused too. The refusal and the manual name the order that works: the clients, the leader, and then its followers.

**Why it stays open.** Nothing that a leader does after its followers have stopped can be committed. Logging the value whenever the role is idle would help only if the clients stop early,
and would write a large value again after each single change. That was not built.

**Siblings.** A leader that had recovered the value from a checkpoint logged nothing at its stop, while a replica with older records still replays their changes. It now logs the value. This was found by reading.

**Tests.** In `crates/pavane/tests/language/logged_migrations.rs`, `a_graceful_stop_without_a_majority_allows_a_migration` is expected to fail. It drops the last record, and runs no replicas.
`a_graceful_stop_logs_a_value_that_was_read_from_a_checkpoint` covers the sibling.

**Cost.** A graceful stop can write a value that has not changed since the start.
