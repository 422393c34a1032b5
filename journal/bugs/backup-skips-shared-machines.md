# A backup of a shared data directory omits a shard

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** Six machines shared one data directory. The shard's three got a new `first_port`, and their node directories were missing at the next start.
`backup` succeeded without the shard, and its restore replaced the intact shard with nothing. The files remained in `replaced-TIME/`.

**Cause.** A regression of `e06b4bb`, the second [fix for copied directories](copied-directories-break-backup.md). It took every machine without an original progress record for a copy.

Before the first start at the new addresses, there was [a second cause](backup-after-readdress-omits-shard.md).

**Fix.** That change is undone: a node counts as a copy only if it has a copied record. A refused backup is less harmful than an incomplete one.

**Tests.** `backup_of_a_shared_directory_fails_without_the_logs_of_readdressed_machines` in `crates/metastore-cli/tests/cluster/combined_procedures.rs`,
and `record_applies_after_a_change_of_address_but_not_after_a_move` in `crates/pavane-runtime/src/config/progress.rs`.

**Cost.** `backup` again fails beside an inconsistent copy that lacks its progress record.
