# A node that was added after a backup reported lost data after its restore

**Found by** a model that wrote none of the code, testing fixes of the operator's commands.

**How it showed.** A durable node was added after a backup, and wrote. After the restore it refused to serve if `nodes/` had been lost, or if it was on an added machine, which got the `cluster.json` of a restored one.

**Cause.** `restore` marked an added node as unwritten only if its directory existed. It also left the node in `bootstrapped_groups`, where [`status` had begun to list it](reimaged-unreplicated-node-serves-empty.md), so the second case was a regression.

**Fix.** `restore` marks each added node that this directory hosts. It also removes all added nodes from `bootstrapped_groups`, and renews their deadlines.

**Siblings.** An added machine still needs `accept-loss` if its `cluster.json` is from a directory that was not restored, or if its node was moved with `--data-moved`.

**Tests.** `node_that_was_added_after_the_backup_starts_empty_without_its_directory` in `crates/pavane-cli/tests/commands/unreplicated_nodes.rs` failed before.

**Cost.** For 24 hours, a copy of the restored `cluster.json` from before the node's next write hides the loss of its whole machine, as after its addition.
