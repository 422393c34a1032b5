# A backup of a shared data directory omits a shard

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** Six machines shared one data directory. The shard's three got a new `first_port`, and their node directories were missing at the next start.
`backup` succeeded without the shard, and its restore replaced the intact shard with nothing. The files remained in `replaced-TIME/`.

**Cause.** A regression of `e06b4bb`, the second [fix for copied directories](bug-copied-directories-break-backup.md). It took every machine without an original progress record for a copy.

A second cause applied before the first start at the new addresses, also without a shared directory. A progress record counted only for its own generation,
so the nodes seemed to have moved away.

**Fix.** That change is undone: a node counts as a copy only if it has a copied record. A refused backup is less harmful than an incomplete one.
A record also counts for later generations, until the manifest shows that the node has left its directory.

**Siblings.** An outdated directory of a readdressed node passed too, and is now refused.

**What remains.** The manifest of 0.4.0 does not tell a move from a new port, so [a record of that release](bug-backup-fails-after-move-in-0-4-0.md) still counts only for its generation.
The second cause thus applies to a machine that has not started since the upgrade.

**Tests.** `backup_of_a_shared_directory_fails_without_the_logs_of_readdressed_machines` in `crates/metastore-cli/tests/cluster/combined_procedures.rs`,
and `record_applies_after_a_change_of_address_but_not_after_a_move` in `crates/pavane-runtime/src/config/progress.rs`.

**Cost.** `backup` again fails beside an inconsistent copy that lacks its progress record.
