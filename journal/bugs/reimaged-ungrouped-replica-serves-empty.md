# A node with a replicated role and no group served without its data

**Found by** a model that wrote none of the code, testing fixes of the operator's commands.

**How it showed.** The topology gave a kind with a replicated role no `replicas`. Its machine lost its disk, and got the operator's current `cluster.json`. The node answered that an acknowledged value did not exist, also after the deadline.

**Cause.** Commands recorded only voters with a group, and [nodes without a replicated role](reimaged-unreplicated-node-serves-empty.md). The deadline covered only those two classes too.

**Fix.** Commands list a voter without a group by its name. The deadline applies to it, or its own deadline if it was added later.

**Siblings.** A `cluster.json` from before the first start still hides the loss until the deadline, as it does for a group.

**Tests.** `reimaged_node_with_a_replicated_role_and_no_group_refuses` in `crates/pavane-cli/tests/commands/unreplicated_nodes.rs` failed before. `added_node_without_a_group_has_its_own_deadline` is in `crates/pavane-runtime/src/config/bootstrap.rs`.

**Cost.** Such a node needs `accept-loss` if it first starts more than 24 hours after its `init`.
