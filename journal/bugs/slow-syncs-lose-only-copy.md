# With slow syncs, a stopping node abandoned the rewrite of its only copy

**Found by** a model that wrote none of the code, testing the [fix that waits for a rewrite](stop-kills-rewrite-of-only-copy.md).

**How it showed.** A shard with one replica had a changed byte in its log, and each sync took 6 s. During `down` it exited with "stopped with damaged records", and never started again, although its memory had held every value.

**Cause.** A write and its progress record took 12 s. A leader steps down after 10 s without a commit, even if it is the only replica, and then writes no checkpoint.
The stop ended 5 s after the last turn with a forced checkpoint, so it expired during the election's write. It could also expire during the deletion of the damaged files.

**Fix.** See `crates/pavane-runtime/src/server/slow_rewrite.rs`. It applies only to a stopping node with the only copy and known damage, while a write has run for over 150 ms.
The stop's deadline then moves, and the node fires no timer, so it keeps its term. Each such write counts as 256 KiB of `rewrite_progress`, since the commands would otherwise kill a node with a small state.
The node waits 5 minutes at most for one write, and for all writes after its last forced checkpoint.

| Rejected | Reason |
|---|---|
| Only move the deadline | Each new term would end before its first commit |
| Stop the node's clock | A role would handle requests with a stale time, which a lease must not. Late timers are like a pause of the process |
| Move the deadline for each write | A node without space for a checkpoint would never stop under load |

**Test.** `stop_completes_the_rewrite_of_the_only_copy_with_slow_syncs` in `crates/metastore-cli/tests/cluster/damaged_logs.rs`. Before the fix, the node exited with "stopped with damaged records".
Two earlier versions of the test passed without the fix: one stall is not enough, because the forced checkpoint of the replica's own role outlasts it.

**Cost.** Such a stop takes as long as its writes: for 1 MiB of values, 2 minutes with syncs of 3 s, and 4 with syncs of 6 s.

**What remains.** The commands kill a node whose writes make no progress for a minute, since a stop must end if the disk hangs. `down` cannot read a node's exit code, so only the log shows unreplaced damage before the next start.
