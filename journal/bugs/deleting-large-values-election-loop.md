# A commit that deleted large values deposed each leader

**Found by** a model that wrote none of the code, testing shard moves and full groups.

**How it showed.** One commit of 60 KB deleted 390 MiB. The step exceeded `election_timeout`, the successor repeated it, and each grew by 1 GiB.

**Cause.** A leader copied each replaced value into its undo record and into the queue for reads at a cut. Every limit on a step counted only the request's bytes.

**Fix.** A batch copies at most 32 MiB. Beyond that its undo record is dropped, which `Durable::can_undo_changes` tells the node, and a leader that is deposed before the commit rebuilds its role from the log.
The queue for reads is emptied and its minima are raised, so a read at an earlier cut retries at a newer one. The bound is in the undo record, so it covers overwrites, many single deletions, `purge_keys` and trims of the history.

| Option | Result |
|---|---|
| Move the replaced allocations into the undo record | Rejected: an undo record is bytes, and the store is not told of a commit |
| Skip only the copy for reads | Rejected: reads at an earlier cut would be torn |
| Refuse such a commit | Rejected: deletions are the remedy for a full group |

**Tests.** `one_commit_deletes_large_values_without_copying_them_all` in `crates/metastore-cli/tests/cluster/full_groups.rs` failed with `the peak memory grew from 472322048 to 1585180672 bytes`.
`a_change_that_cannot_be_undone_requires_a_rebuild` and `no_frontier_before_a_skipped_entry_is_restored` cover the two fallbacks.

**Cost.** A leader that is deposed while such a batch is uncommitted replays its log, as after a restart.
