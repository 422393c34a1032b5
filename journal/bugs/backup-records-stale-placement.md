# `restore` refused a backup from after a `replace`

**Found by** a model that wrote none of the code, testing the operator's procedures. Two machines reported another placement, although no node had
moved since the backup.

**Cause.** `backup` stored, and `restore` compared, a stale `cluster.json`.

**Fix.** Both add the placements that the nodes have recorded, which also covers existing backups. [The related
entry](restore-beside-paused-peers.md) has the siblings and the cost.

**Test.** `backup_from_after_a_move_restores_on_a_machine_whose_manifest_was_stale`.
