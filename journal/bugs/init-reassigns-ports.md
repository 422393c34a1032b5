# `init` gave new ports to the nodes of a machine that it did not know

**Found by** a model that wrote none of the code, testing reconfiguration.

**How it showed.** After `replace c --to d`, an `init` on a with the current topology changed the ports of d's nodes. They exited when a's
nodes next started, and the store stopped.

**Cause.** a's table of machines lacked d, which counted as a changed `first_port`.

**Fix.** A node keeps its port if the stored table lacks its machine, or if the machine's lowest port already is the topology's `first_port`.
Any remaining change of a running node's address is [refused](pending-host-change-loses-majority.md). Carrying the table with the placement was
[rejected](stale-machine-table.md).

**Test.** `current_topology_changes_no_address_in_a_manifest_with_outdated_machines` in `crates/pavane-runtime/tests/placement_history.rs`.

**Cost.** None.

**After the node with the first port had left,** the lowest port no longer showed the edit, and `init` refused the current topology on every machine. A node's entry now has the `first_port` from which its port was assigned,
an optional field that travels with the placement (`current_topology_changes_no_address_after_the_node_with_the_first_port_has_left`).
A model that wrote none of the code then showed that `export` on several machines renumbered those ports differently in each directory, so that the cluster did not start. An entry of 0.6.0 lacks the field,
so it also keeps its port if the machine's lowest one is less than the node count above `first_port`.

**Open.** That ignores a new, slightly lower `first_port` for nodes that 0.6.0 has only moved, as another such model showed (`lower_first_port_applies_to_a_node_that_release_0_6_0_has_moved`, expected to fail).
e6275f3e ended the exception if the machine's lowest port is its recorded `first_port`. A third model showed that an unrecorded edit gives the same entries once the nodes with the lower ports have left, so an upgrade with an unchanged topology renumbered ports.
That is worse than an ignored edit, so I undid it.
