# A client's first `read_log` raced with a restore

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A Python client's first page was still arriving over a slow link during a restore, and another thread then read a key. The reader got
positions 1 to 21 of the discarded history and 22 to 26 of the new one, without an error. Conversely, 13 of 20 Rust and Python clients whose first calls
after a restore were four concurrent `read_log` failed for good with `LogDiscarded`, although they had never read the old log.

**Cause.** [Any discard set a flag](log-follower-skips-after-restore.md), and the first response to `read_log` cleared it, whatever history that response was from.

**Fix.** Both clients keep a second watermark, which starts with the first response to `read_log`. The flag is set only if that watermark, or the one of a
further page, is discarded, and it is never cleared.

| Rejected option | Reason |
|---|---|
| Only `read_log` raises the second watermark | It would count as lost after 1,024 epochs in a client that rarely reads the log |
| Retry a response whose own watermark is discarded | It ends neither the false error nor the race for the flag |

**Siblings.** A late `scan` from the old history caused the false error too. `log --follow` and the load generator use the Rust client.

**Tests.** `RestoreTest` in clients/python/test_gateway_faults.py, and `concurrent_first_reads_of_the_log_succeed_after_a_restore`
in crates/metastore-cli/tests/cluster/rollback.rs.

**Cost.** In a client that has read the log, the first calls in a new epoch make a second `verify_history`.
