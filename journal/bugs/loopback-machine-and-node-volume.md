# Two fixes missed a sibling: the ports of a loopback machine, and the volume of one node

**Found by** a model that wrote none of the code, reviewing those fixes.

| Result | Cause | Fix |
|---|---|---|
| A restore into a second directory kept the original's ports on a loopback `[[machine]]`, so `up` failed | Only nodes without a machine got new ports | Every node whose ports are not fixed gets them |
| `init` took `nodes/NAME/lost+found` for data | That name was skipped only directly in `nodes/` | It is skipped in a node's directory too |

**Tests.** `copy_on_a_loopback_machine_gets_other_ports_unless_they_are_fixed` and `new_volume_of_one_node_holds_no_cluster`.

**Cost.** None.
