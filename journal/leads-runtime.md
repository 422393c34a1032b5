# Suspected bugs of the runtime

Models that wrote none of the code suspected these from reading it. Each was tried. The tests are in `crates/pavane-runtime`, unless a path is given.

| Suspicion | Result | Test |
|---|---|---|
| A deposed leader drops events without `Lagged` | [Already fixed](bugs/dropped-events.md) | `a_leader_that_steps_down_reports_its_uncommitted_events` in `crates/pavane` |
| A stop drops the events of the drain | True, and [fixed](bugs/graceful-stop-drops-stored-events.md) | `drain.rs` |
| A second `watch_leader` replaces the first | [Already fixed](bugs/send-cancels-watch-leader.md) | `each_watched_group_expires_the_timeout_of_a_wait_after_a_send` in `protocols/replicated-log` |
| A control request writes a sender's text to the log | True: one request wrote 1.3 MB in 100,000 lines. A warning now has at most 1 KiB, with control characters escaped. So has a peer's rejection. A placement with such a name or address is refused | `text_of_a_control_request_stays_in_one_short_line` |
| No peer reconnects during an outage of DNS | True: each attempt needed a lookup. A host's last result now replaces a lookup that fails or takes 100 ms. Using it at once was rejected, since a name may point to a new machine. A node that starts during the outage has no result, and waits for its peers to connect | `last_result_of_a_host_replaces_only_a_failed_or_slow_lookup` |
| A replica with a damaged log cannot restart itself after `init` has deleted its build | True: it logged "cannot restart" and exited. It now executes `/proc/self/exe` | `replicas_repair_old_damage_one_at_a_time_and_more_than_once` in `crates/metastore-cli` |

None of the fixes changes a format. Lookups are now shared by the nodes of a host, on at most 64 threads.
