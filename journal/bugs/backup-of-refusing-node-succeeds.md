# `backup` succeeded beside a node that reported lost data

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** An unreplicated node ran on an outdated directory, and refused to serve. `backup` succeeded, and its restore served the outdated value.

**Cause.** `backup` compared only stopped nodes with their progress records, and only replicas marked their directories.

**Fix.** A start that finds the only copy of its data lost writes the file `data-lost`, on which `backup` fails. `accept-loss` and a start with current data remove it.

**Siblings.** [A shard without `replicas`](backup-of-refusing-single-shard-succeeds.md).

**Tests.** `backup_fails_while_a_node_refuses_its_outdated_directory` in `crates/pavane-cli/tests/commands/cluster.rs`.

**Cost.** None.
