# An interrupted restore can refuse its repetition

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** A machine had one node, and a `cluster.json` that lacked a move from before the backup. `restore` was killed while it exchanged the files.
`up` asked for its repetition, which failed with "another placement".

**Cause.** Only the node's directory recorded the move. `restore_backup` saved a manifest only if `cluster.json` was missing.

**Fix.** It adds the backup's placement to `cluster.json` before the exchange. It does not add later moves, which the restore discards.

**Siblings.** None found. A restore of three nodes was killed at 46 of its renames in turn, and each repetition succeeded.

**Tests.** `interrupted_restore_is_repeatable_with_a_stale_manifest` in `crates/metastore-cli/tests/cluster/backups.rs`.

**Cost.** None.
