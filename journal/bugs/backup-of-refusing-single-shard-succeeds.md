# `backup` succeeded beside an emptied shard without `replicas`

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** The shard ran on an empty directory and reported lost data. `backup` succeeded.

**Cause.** `backup` relied on the file `incomplete` for a node that has voted, but only members of a group write it.

**Fix.** Such a node writes [`data-lost`](backup-of-refusing-node-succeeds.md).

**Tests.** `backup_fails_while_a_shard_without_replicas_refuses_its_empty_directory` in `crates/metastore-cli/tests/cluster/backups.rs`.

**Cost.** None.
