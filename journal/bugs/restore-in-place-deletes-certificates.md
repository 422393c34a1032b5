# `restore` deleted its own backup's certificates

**Found by** a model that wrote none of the code, testing the operator's mistakes. With the backup as `--data-dir`, every file of its `tls/` and
`bin/` was gone.

**Cause.** Both were copied onto themselves.

**Fix.** A backup is refused as a data directory, and inside the directories that a restore changes. [The related
entry](backup-omits-stopped-group.md) has the siblings and the cost.

**Test.** `no_command_changes_a_backup`.
