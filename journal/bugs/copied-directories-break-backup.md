# `backup` failed on a machine that had received a copy of another one

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The documented `rsync -a` and `replace` ran from a serving machine of four. `backup` on the new machine reported the data of a node of the source machine as missing.

**Cause.** `list_stored_groups` took each unmoved node with a marker for a local one. A copy of running nodes is inconsistent. [An earlier fix](copied-links-break-backup.md) covered only links.

**Fix.** `backup` and `restore` do not verify the nodes of a machine whose progress records are all copies, if another machine has original ones in that directory.

**What remains.** A second model showed that `rsync` skips the record of a busy node, which renames it each second. Accepting a missing record
[let a backup omit a shard](backup-skips-shared-machines.md), and was undone. A copy from another host is [now recognized by its address](copy-on-gateway-machine-breaks-backup.md).
On one host the backup is refused with the remedy, and `copied_directories_without_a_progress_record_are_ignored` is expected to fail.

**Tests.** `copied_directories_of_another_machine_are_ignored` in `crates/metastore-cli/tests/cluster/combined_procedures.rs` fails without the fix.

**Cost.** None.
