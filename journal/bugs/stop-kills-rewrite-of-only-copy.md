# `down` and `restart` killed a node that was replacing the damage of its only copy

**Found by** a model that wrote none of the code, repeating the tests on a loaded machine.

**How it showed.** `stop_finds_damage_to_the_only_copy_before_the_background_verification` failed once with slow syncs. `pavane cluster restart` printed that the shard
"has not exited 10 s after SIGTERM, so it is killed". The shard never served again, although its memory had held every acknowledged value.

**Cause.** A stopping node [rewrites its state](only-copy-is-not-rewritten.md) for as long as that takes. The commands sent SIGKILL 5 s after `drain_timeout`, so a large state or a slow disk was enough.

**Fix.** The status has `rewrite_progress` while damaged records remain. At the timeout the commands ask for it, and wait for as long as it grows by 256 KiB each minute.
A [slow write](slow-syncs-lose-only-copy.md) counts as that much. They need that bound because a hung disk, or a replica without a leader, never completes the rewrite.

**Test.** `restart_waits_for_a_rewrite_of_the_only_copy_that_outlasts_its_timeout` in `crates/metastore-cli/tests/cluster/damaged_logs.rs` holds the syncs until the command's timeout has passed.

**Cost.** The stop of such a node takes as long as its rewrite. A node that neither exits nor answers is killed up to 5 s later.

**What remains.** A service manager kills the node at its own timeout. The commands [no longer kill it](down-kills-stalled-rewrite.md) at theirs.
