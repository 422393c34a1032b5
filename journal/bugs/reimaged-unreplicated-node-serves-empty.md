# An unreplicated node on a reimaged machine served without its data

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** The machine of a durable node without a replicated role lost its disk, and got the operator's current `cluster.json`. The node
answered that an acknowledged value did not exist, and `status` reported no problem. With `replicas = N` and no log, the machine's own `cluster.json` did not help either.

**Cause.** Commands added only voting groups to `bootstrapped_groups`, a node of a group without a log never added itself, and the deadline of 24 hours applied only to replicas.

**Fix.** Each such node lists itself under its own name, at its first sync and at each start with data. Commands list those that report `has_stored_data`.
A copy of the manifest may still predate the first write, so the deadline now covers these nodes too, unless
[the directory shows that the node has never written](unwritten-node-refuses-after-procedure.md).

**Siblings.** An added node gets a deadline of its own, since that of the cluster may have passed. `restore` does not take the backup of a refused, empty directory for that of an unwritten node.

A `cluster.json` that no node or command has updated since the first write still hides the loss before the deadline, as it does for a replica group. It does so at any time for the
nodes of a cluster that release 0.3.0 or earlier created: that has no deadline. `reimaged_node_refuses_with_the_initial_manifest_before_its_deadline` is expected to fail.

**Tests.** `reimaged_node_refuses_with_any_manifest_from_after_its_first_write` and `reimaged_node_refuses_with_the_initial_manifest_after_its_deadline` in
`crates/pavane-cli/tests/commands/unreplicated_nodes.rs` failed before.

**Cost.** Such a node needs `accept-loss` if it starts for the first time more than 24 hours after its `init`, or loses its directory after that time, even an unwritten one.
An optional field in the manifest's entry of an added node, and a field in the status.
