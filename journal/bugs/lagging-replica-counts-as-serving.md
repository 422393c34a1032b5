# A replica that lacked most of its log counted as serving

**Found by** a model that wrote none of the code, on processes with slow links.

**How it showed.** A follower missed 160 MB, and started with its restart proof on a link of 100 Mbit/s. It reported `is_serving` at index 3 of 1,300. The documented rolling restart, or `move`, then stopped
the other follower, and no put committed for 14 s. `log_lag_entries` could be 0 meanwhile.

**Cause.** Voting stood for being useful. A voter with a gap acknowledges nothing, and no status said so. The gauge counted only buffered appends, and a heartbeat is not buffered.

**Fix.** There are two kinds of lag, and each has its own evidence.

| The follower | Evidence | Effect |
|---|---|---|
| Has a gap | The commit index of an append that it cannot store | It reports `catching up`, and does not serve until it has reached that index. The gauge counts up to it. The commands wait while the lag shrinks |
| Gets its appends in order, but late | None of its own | `move`, `restart` and `init` count it only once its log has reached a commit index that its leader reported at most 1 s earlier |

The stop of a dead replica makes its group no slower, so a lag does not prevent its replacement. A catch-up that the majority does not need is not awaited.

A tolerance in entries was rejected: one entry can have megabytes. So a follower that has lost one message does not serve for the time of one pull.
The replica records the index only while it trusts a leader, which most exhaustive scenarios never do, so they have the same states.

**Tests.** `follower_reports_its_lag_until_it_has_the_committed_entries` in the log's simulation, and `follower_counts_only_once_it_has_reached_a_recent_commit_index` in `lag.rs`.

**What remains.** The node's own `is_serving` does not show the second kind, which the buffers of one connection bound.
