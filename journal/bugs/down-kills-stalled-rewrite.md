# `down` killed a node whose rewrite had stalled, and exited with 0

**Found by** a model that wrote none of the code, reading [the earlier fix](stop-kills-rewrite-of-only-copy.md).

**How it showed.** The only copy of a shard had a damaged record, and its disk hung for a minute during the stop. `down` sent SIGKILL, printed a warning and succeeded. Only the node's memory had held that record's data.

**Cause.** The wait needed a bound, and the kill was the only way in which a stop could end. Three further paths lost the same data:

| Path | Now |
|---|---|
| The node was too busy to answer the command's first query, and was killed | It logs its rewrite, and the command reads the log |
| The node gave up after a write of 300 s | It waits for that write without a limit |
| The node exited with unreplaced damage, and `down` succeeded | The command fails with that line of the log |

**Fix.** `down`, `restart` and `move` never kill a node that replaces damage. After `--timeout` without progress they stop the other nodes, and fail. The operator repairs the disk, or runs `kill`.

**Test.** `down_fails_and_leaves_a_stalled_rewrite_of_the_only_copy_running` in `crates/metastore-cli/tests/cluster/damaged_logs.rs`. The three further paths have no test.

**Cost.** Such a node can outlive `down`.
