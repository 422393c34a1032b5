# A stop on a full or failing disk lost a damaged only copy

**Found by** a model that wrote none of the code, testing [the earlier fix](down-kills-stalled-rewrite.md) on processes.

**How it showed.** A shard with one replica had a changed byte in its log, and only its memory had that value.

| During `down` | Result |
|---|---|
| The disk was full | The node exited after 5 s, and never started again. Freeing space would have saved the data |
| A sync of the rewrite failed with `EIO` | The node exited, and `down` succeeded |
| `PAVANE_LOG` was `error`, and the node exited with the damage | `down` succeeded |

**Cause.** A checkpoint waits for disk space, and only a checkpoint or a slow write extended the stop. The command reports a loss if the log has the notice of the rewrite and the error of unreplaced damage.
A failed sync exits with another error, and the notice was a warning.

**Fix.** The stop waits without a limit while the disk is short, so `down` fails and leaves the node running. Every failure during the rewrite also logs the unreplaced damage. The notice has the level `error`.

**Tests.** `stop_waits_for_the_disk_space_that_a_rewrite_needs_as_root` and `down_fails_if_a_sync_of_the_rewrite_fails_at_any_log_level` in `crates/metastore-cli/tests/cluster/damaged_logs.rs`.

**What remains.** A failed write or sync still loses the data. An idle node can cause one: it begins the checkpoint with its last measurement of the disk, which may have filled since. The command misses that if the node's log is off or unwritable, or if the node is killed.
By the code, it also kills a node whose event loop blocks before it sees the signal, since that neither answers nor logs.
