# A node with a new address was never found

**Found by** a model that wrote none of the code, testing reconfiguration.

**How it showed.** Storage nodes got new ports, and the other machines started 33 s after them. The gateways kept the old addresses, and `assign_leases` failed.

**Cause.** A node announced its placement with one packet, which a failed connection dropped. An idle node sends nothing else.

**Fix.** The node pings each addressee once a second until it answers. Letting `status` publish the placement was rejected, since nobody may run it.

**Siblings.** The addressees were the first group and the node's own, so a moved node that was itself the first group told nobody. They now include the first group with a node that never moved.

**Test.** `idle_node_repeats_a_lost_announcement_of_its_address` in `crates/pavane-runtime`.

**Cost.** One connection attempt a second to each addressee that has been down since the node's start.
