# The documented repair of different manifests failed

**Found by** a model that wrote none of the code, testing reconfiguration.

**How it showed.** While the cluster was down, one machine added two nodes in another order than the others. All started at once and refused each
other. With either `cluster.json` on all machines, some nodes refused it as not fitting their data.

**Cause.** A node recorded the list of nodes at its start, before it could have stored anything about the new ones.

**Fix.** A replica records added nodes when the first message from its group arrives, whose sender has accepted the list. Before that it cannot
have committed anything. A node without durable state no longer refuses a list at all. While the cluster runs, `init` now
[publishes additions](bug-added-node-shares-port.md), so lists cannot diverge. Letting the manifest always win was rejected: it would renumber members
that stored data refers to. Refusing additions to a stopped cluster was rejected, since an incompatible deployment needs them.

**What remains.** If two replicas of a group of five have started with the minority's list, they have recorded it, and must be emptied.

**Test.** `manifest_of_the_majority_repairs_nodes_that_were_added_in_another_order` in `crates/metastore-cli/tests/cluster/moved_nodes.rs`.

**Cost.** One test of a flag for each message.
