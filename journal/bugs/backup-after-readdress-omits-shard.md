# A backup after a change of addresses omitted a shard

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** After `init` with a new `first_port` or `--data-moved`, and before the next start, the shard's disks were not mounted. `backup` succeeded, and its restore emptied the shard.

**Cause.** A progress record counted only for its own generation, so the nodes seemed to have moved away.

**Fix.** It counts until the node has left its directory. After `--data-moved`, it counts where the new host is local. That also applies to the check for outdated logs.

**Siblings.** [A new host has no record at all](backup-on-new-host-omits-shard.md).

**What remains.** The manifest of 0.4.0 does not tell a new port from [a move](backup-fails-after-move-in-0-4-0.md). A local node that has not started since the upgrade
is therefore verified only if no other machine uses its data directory.

**Tests.** `backup_of_a_shared_directory_fails_without_the_logs_of_readdressed_machines` and `backup_after_a_data_move_fails_without_a_moved_directory` in
`crates/metastore-cli/tests/cluster/combined_procedures.rs`. `readdressed_node_of_an_earlier_release_is_verified_in_a_shared_directory` in `crates/pavane-cli/src/cluster/backup.rs` is expected to fail.

**Cost.** None.
