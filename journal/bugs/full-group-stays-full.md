# A full group stayed full after all its keys were deleted

**Found by** models that wrote none of the code, testing shard moves, replication and containers.

**How it showed.** After overwrites, small commits, or beside one follower with a smaller disk, a group refused every put as `full`, with no key left and after restarts.
So did a group whose deletions had freed its memory, at once after a failover. In a cgroup, the reclaimable slab made an empty store full, and the limit of a hidden parent was ignored.

**Causes.**

- A checkpoint pass advanced only with logged changes, and level 2 refuses those. The log's own role and the deletion of segments also waited for writes.
- Passes were paced by the leader's disk alone, by bytes without the padding to 4 KiB, and without the global log in memory, which each cycle rewrites.
- mimalloc purges only during later allocations. A new leader limited the table to its current size, so the stale level refused everything.
- Overwrites passed every level of memory, although they grow the global log in memory up to `min_retained_bytes`.

**Fix.** Replicas report their free space each second. The least value paces passes, and starts a forced checkpoint that needs no changes ([the design](../full-groups.md#a-shortage-ends-without-client-writes)).
A replica that is low on space then rewrites its own role, and deletes the freed segments. Padding counts toward passes and `disk_limit_bytes`. A replica purges its allocator before it reports a shortage of memory.
At level 2 of memory, overwrites are refused once the global log has grown by more than one step of its trim. `slab_reclaimable`, or all kernel memory of a version 1 cgroup, counts as free, and `hierarchical_memory_limit` as a limit.

**Tests.** `deletions_end_a_shortage_of_*` in `crates/metastore-cli/tests/cluster/full_groups.rs`: disk and memory, equal and unequal replicas, with and without a failover. Seven of the eight failed before, with
`the emptied group refuses commit 0 of 74` or another count; that of one follower's memory without a failover passed. `overwrites_stop_before_the_global_log_exceeds_the_memory_limit` failed with `no overwrite is refused`.
Unit tests in `storage/retention.rs` and `memory_limits.rs` cover the thresholds and the cgroups.

**Cost.** A group with batches below 4 KiB writes checkpoints more often, at most in proportion to its padded log. A group with less free disk than its state writes up to four bytes of checkpoints for each byte of changes,
and sixteen at level 2. A forced checkpoint can exceed `disk_limit_bytes` by its own size. These follow from the thresholds, and were not measured.

**A second round.** A model that wrote none of the code found an emptied group full on real file systems of 200 MiB and 1 GiB. The reserve lacked the margin that a forced pass requires, and the free space was divided by all replicas
of the host, even those on other file systems.

**A follower with a smaller disk** that was stopped during overwrites filled it in its catch-up, and exited at each start. Its report had expired, so the leader's passes were too rare for it, and it could free nothing before the end of the next cycle.
With less than 64 MiB free, its pulls now state the space of its file system. A source whose remaining entries exceed that sends its last checkpoint's base instead, which replaces the follower's log, or else does not answer.
The follower's report then forces a checkpoint, and says that the pass needs no space there. A follower without which the group cannot commit continues until 64 MiB are left.
`follower_with_a_smaller_disk_skips_the_overwrites_that_do_not_fit_as_root` covers the skip, and `follower_without_space_waits_for_a_checkpoint_unless_its_entries_fit` the wait.
No scenario does, since the checker has no disk space and retains no entry behind a checkpoint. The follower loses its part of the global log, and its group may refuse growth while it waits.

**Remains.** If the leader fails before that follower has caught up, the group cannot commit the checkpoint that would fit, and waits for the leader. An adoption from a witness states no space, and still fills the disk.
A model that wrote none of the code found both after the protocol was frozen for a release. An untried fix keeps pacing the passes by the last report of a stopped replica.
`follower_with_a_smaller_disk_completes_a_majority_after_overwrites_as_root` is expected to fail.

A group whose share of `min_retained_bytes` exceeds its memory or disk stays full. The guarantees promise that end of the log, and only later commits displace it, which the shortage refuses.
On disk no fix keeps both the promise and the limit. In memory one exists, and was not built: serve that end from the disk. The checkpoints carry it to emptied replicas, so it would change the stored state of every shard.
`emptied_group_takes_a_key_although_its_retained_log_exceeds_the_limit` is expected to fail.
A limit of a hidden parent that is set after the node's start is missed, and version 2 shows none.
