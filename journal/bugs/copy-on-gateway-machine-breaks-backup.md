# A copied data directory fails the backup of a gateway's machine

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Open** for machines on one host, and under a service manager.

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** A new machine with only a gateway received a copy of a running machine's data directory. `backup` there reported that the data of `shard-0-0` was missing.
Without `nodes/` and `markers/` in the copy, it succeeded.

**Cause.** A gateway writes no progress record, so [no node counted as a copy](copied-directories-break-backup.md).

**Fix.** Once a local node has been started from the directory, `backup` and `restore` do not verify a machine whose host is not local, and which has a pid file but no original progress record.
The manual's `rsync` now omits the nodes' files, and the refusal names those to delete.

**What remains.** On one host, the same files can result from a real loss: two machines share a directory, it is copied to a new disk without a log, and only the gateway starts.
Recording the started machines would let that backup [omit a shard](backup-skips-shared-machines.md). Without pid files, another host looks like a translated address. Both cases are still refused.

**Tests.** `copied_markers_of_another_host_expect_no_data_once_a_local_node_has_started` in `crates/pavane-cli/src/cluster/backup.rs`.
`backup_of_a_gateway_machine_ignores_copied_directories` in `crates/metastore-cli/tests/cluster/known_issues.rs` uses one host, and is expected to fail.

**Cost.** `backup` and `restore` resolve the host of each node with a pid file.
