# The documented repair of different manifests failed

**Found by** a model that wrote none of the code, testing reconfiguration.

**How it showed.** While the cluster was down, one machine added two nodes in another order than the others. All started at once and refused each
other. With either `cluster.json` on all machines, some nodes refused it as not fitting their data.

**Cause.** A node recorded the list of nodes at its start, before it could have stored anything about the new ones.

**Fix.** A replica records added nodes when it leads, or when a message arrives from a replica that has recorded them. Before that it cannot
have stored anything about them. A node without durable state no longer refuses a list at all. While the cluster runs, `init` now
[publishes additions](added-node-shares-port.md), so lists cannot diverge. Letting the manifest always win was rejected: it would renumber members
that stored data refers to. Refusing additions to a stopped cluster was rejected, since an incompatible deployment needs them.

A first version recorded them at any message from the group, or at a handshake. Two of five replicas then recorded the minority's list without ever
leading. A flag for "not recorded yet" failed too: a replica with the shorter list had queued unflagged messages before it learned the longer one. Each message
within a group therefore carries the number of nodes that its sender has recorded. A group that has led with a list keeps it, since its data may name those nodes.

**Test.** `manifest_of_the_majority_repairs_nodes_that_were_added_in_another_order` in `crates/metastore-cli/tests/cluster/moved_nodes.rs`, and
`replicas_that_elected_no_leader_with_one_list_of_added_nodes_accept_another` in `stale_manifests.rs` beside it.

**Cost.** Four bytes for each message within a group.
