# The fault `wipe` moved a replica off its own disk

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** `nodes/shard-0-1` was a symbolic link to another disk. After `metastore bench --fault 1:wipe:shard-0-1`, the old files were still there,
and the replica shared a disk with `shard-0-0`. The loss of that one disk stopped the shard.

**Cause.** `remove_dir_all` removes only the link.

**Fix.** `wipe` deletes the directory's entries, except `lost+found`. Deleting the link's target was rejected, since it may be a mount point.

**Siblings.** No other command removes a node's directory with `remove_dir_all`. `restore` already exchanges the files inside it.

**Test.** `wipe_leaves_a_replica_on_its_linked_disk` in crates/metastore-cli/tests/cluster/bench.rs.

**Cost.** None.
