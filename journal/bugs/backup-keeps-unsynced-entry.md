# A backup could hold an entry that a power loss then removed

**Found by** a model that wrote none of the code, reviewing the leads. It was not shown on a cluster.

**How it showed.** Replicas that are paused or killed between a write and its sync put that entry into their backups. If a majority then loses power, the cluster can replace the entry, while
a restore keeps it. Its version [would repeat](restore-repeats-fencing-token.md).

**Cause.** `backup` read the page cache, and synced only its copies.

**Fix.** It also syncs the files that it has copied, after the pause and before it writes `backup.json`. A failed sync does not fail the backup, which a failing disk needs most.

**Tests.** `backup_syncs_the_logs_that_it_has_copied_before_it_is_complete` in `crates/metastore-cli/tests/cluster/backups.rs` failed before.

**Cost.** One sync of each file of a node.
