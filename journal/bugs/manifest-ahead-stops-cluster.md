# A manifest that disagreed with the running nodes stopped them, or reused a port

**Found by** a model that wrote none of the code, testing operations on separate machines.

**How it showed.**

| Trigger | Result |
|---|---|
| `init` changed the ports of two machines while the cluster was down, and they started with their old manifests. Later a gateway started with the new one | It spread the new addresses, and a majority of each group exited |
| The operator's directory missed a `replace`, and added a gateway while the cluster was down | The gateway got the port of a moved replica |

**Cause.** A start refused only a move that a restore had discarded. An addition trusted a manifest that no node had updated.

**Fix.** For each edit or export that no running node knows, the survey asks one of them for the former address. If the node answers there, `up`, `start` and `init` refuse.
An addition with a fixed port needs an answering node, a node's current directory, or an unused permit.

| Rejected | Reason |
|---|---|
| Refuse every unknown move of a node that the command does not start | After an edit of two machines, neither could start once a third runs |
| Also refuse an unknown move whose former process answers | `replaced_process_never_counts_again` failed: the start of a node that knows the move is what ends that process |
| Store the placement in every command that learns it | The operator need not run any between the move and the stop |

**Tests.** `manifest_with_new_ports_of_running_nodes_starts_no_node` and `directory_that_no_node_has_updated_assigns_no_fixed_port` in `stale_manifests.rs`.

**Cost.** While a cluster on several machines is down, nodes are added in a machine's directory.

**A node that a service manager started** made no such check. Each node now makes it before it listens, if its manifest has changes that its directory has not recorded (`former_processes.rs`).
It asks one node on each of up to 16 machines, and stops asking once the changes are known to one. A host that does not respond can delay that one start by 3 s.
A check in the receiver was rejected: the first peer that adopts the edit already loses the former process. `node_that_a_service_manager_starts_refuses_new_ports_of_running_nodes` failed before.
