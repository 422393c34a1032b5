# A backup with one outdated replica did not serve

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** One stopped replica had an earlier copy of its directory, beside two current ones. After `backup` and `restore`, the group waited for backups of one time. 0.4.0 served it.

**Cause.** A restore trusts each directory, and the other replicas had seen a later state of that one. The refusal of mixed backups then applied.

**Fix.** `backup` omits a directory that its progress record shows to be outdated. That replica rejoins with an empty disk.

**Tests.** `backup_with_one_outdated_replica_serves_after_its_restore` in `crates/metastore-cli/tests/cluster/backups.rs` failed before.

**Cost.** The backup of a stopped cluster reads each log once more.
