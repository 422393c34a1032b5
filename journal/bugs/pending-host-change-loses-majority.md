# `init` changed the placement without telling the cluster

**Found by** a model that wrote none of the code, testing reconfiguration.

**How it showed.** `init` gave machine c a new host while its old processes ran. `replace b` in another directory still counted them as
voters. When both changes took effect, two of three replicas were empty, and only `accept-loss` ended the outage.

**Cause.** `init` checked the majority, but wrote the new generation only to its own `cluster.json`. The change took effect whenever a node
started from that file, without a check.

**Fix.** `init` refuses to change the address of a node that runs; the manual already said to stop it first. It checks the majority under
the maintenance locks, and sends new addresses and added nodes to the running nodes, as `move` does. Publishing alone was rejected, because
a mistyped port would end a machine's processes at once. Refusing alone was rejected, because the old processes could start again in between.

**Siblings.** [An undone edit](undone-edit-restart.md) and [ports that were given twice](added-node-shares-port.md).

**Test.** `new_address_needs_a_stopped_node_and_counts_for_later_commands` in `crates/metastore-cli/tests/cluster/moved_nodes.rs`.

**Cost.** A machine must be down before its address changes. Running nodes know of added ones from `init` on, instead of from their start.
