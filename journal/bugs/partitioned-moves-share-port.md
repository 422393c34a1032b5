# Moves on both sides of a partition gave two nodes one port

**Found by** a model that wrote none of the code, testing separate machines.

**How it showed.** A machine that was cut off moved its gateway to `d`, and the others moved a replica there. Both got `first_port`, and one could not start.

**Cause.** Each command took the lowest port that it knew to be free, and the two reached no common node.

**Fix.** A move takes the lowest port only if more than half of the nodes answer. Two such commands share a node.
Otherwise the port is `first_port`, plus the node count rounded up to a multiple of 100, plus the node's index (`assign_exclusive_port`).
`replace --accept-loss` keeps the lowest port, since the operator has declared the others dead.

| Rejected | Reason |
|---|---|
| Refuse without a majority of the nodes | A dead machine may have half of them |
| Let the destination decide | It may run no node yet |
| Always derive the port from the index | Every moved node would leave its machine's range |

**Test.** `moves_on_both_sides_of_a_partition_assign_different_ports` in `stale_manifests.rs` got port 2000 twice.

**Cost.** A firewall must admit those ports too.

**Open.** A node that `init` adds on one side can still get the port of one that is moved on the other (`addition_and_move_on_both_sides_of_a_partition_assign_different_ports`). `move` repairs that.
The first version gave added nodes exclusive ports too. A model that wrote none of it then ran one topology on both sides: each gateway got two ports, and running ones exited when the link returned.
So an addition must not depend on who answers, and the side of the majority cannot know of it.
