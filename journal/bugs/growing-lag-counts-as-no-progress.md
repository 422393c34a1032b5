# A command gave up on a catch-up that was about to end

**Found by** a model that wrote none of the code, testing [the report of lag](lagging-replica-counts-as-serving.md) on processes.

**How it showed.** A follower copied 40 MB of large entries at 1.5 MB/s, beside a load of small puts. `move --timeout 5` failed with "has not reduced its lag". The catch-up ended 14 s later. With the default timeout it takes a longer backlog.

**Cause.** Progress was a smaller lag, in entries. The leader appended small entries faster than the follower copied large ones, although the missing bytes fell.

**Fix.** A longer log is progress too, up to the index that the leader had at the least lag. A follower that never gains on its leader still ends the command, after it has reached that index.

**Test.** `growing_lag_is_progress_only_until_the_first_missing_entries_are_copied` in `crates/pavane-cli/src/cluster/rebuilds.rs`.
