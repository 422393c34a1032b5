# A node that had never written reported lost data

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** A durable node without a replicated role had stored nothing yet. It refused to serve after a correct `init --data-moved`, and, in a group
without a log, after a `restore`.

**Cause.** A moved node had to find a log with a record, which holds only for replicas. `restore` excused an empty log only outside groups, and the
restore marker of any node of a group counted as evidence of data for all.

**Fix.** A start with an empty log records in `nodes/NAME/empty-log.json` whether it took that log for lost. A moved node accepts an empty log if the
record says no, the directory has never held data, and no later move has outdated it. A directory of 0.4.0 has no record, and is recognized by its placement record.
That alone would not do, since a refused start writes one too. A storage marker or an entry in `bootstrapped_groups` overrides both.
`restore` treats the nodes of a group without a log like single ones. The rules for replicas are unchanged.

**Siblings.** A node without durable state in a group also refused after a restore, and so did one whose backup was taken after `accept-loss` and before its next write. Both are fixed.
A node that is moved between `accept-loss` and its next write still needs a second `accept-loss`, since an acceptance does not outlast a move.

**Tests.** `unwritten_node_serves_after_a_data_move_only_with_its_directory` and `backup_of_an_empty_log_that_is_not_lost_restores` in
`crates/pavane-cli/tests/commands/unreplicated_nodes.rs` failed before.

**Cost.** One small synced file at the first start of such a node. After `--data-moved`, a copy from before the first write is trusted like any other earlier copy, unless the manifest lists the node.
