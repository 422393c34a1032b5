# A backup from before a node's first write did not serve

**Found by** a model that wrote none of the code, testing backups.

**How it showed.** An unreplicated node wrote for the first time after a backup. After the restore it reported lost data.

**Cause.** Its marker and its entry in `bootstrapped_groups` outlived the restore, so its rightly empty log counted as lost.

**Fix.** `restore` notes in the restore marker that the node had stored nothing, if the backup's manifest shows that. The note ends with the node's next write. Trusting every empty log after a restore was rejected, since a backup of 0.3.0 may hold a lost one. Three siblings are fixed with it: a node that was added after the backup, a second backup before the next write, and a backup that took an old restore marker as the excuse of an emptied directory.

**Tests.** `backup_from_before_the_first_write_of_a_node_restores` in `crates/pavane-cli/tests/commands/cluster.rs`.

**Cost.** An optional field in `restore.json`.
