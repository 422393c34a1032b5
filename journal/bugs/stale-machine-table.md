# `move` used outdated `[[machine]]` entries

**Found by** a model that wrote none of the code, testing reconfiguration.

**How it showed.** In one directory, machine c got a new host and d a new name. A `move` in another directory then put a gateway on c's former
host, and a second replica of one group on d.

**Cause.** The entries of nodes travel between copies of the manifest, but the table of machines does not, and `move` never compared the two.

**Fix.** A move takes each machine's host from the nodes that are on it. If a node contradicts the table in another way (another name for a
listed host, another domain, two hosts for one machine), that machine gets no node, and a move to it or within that node's
group is refused, until `init` has run there with the current topology. That
`init` now identifies a machine by its host if the stored table lacks its name.

Sending the table with a revision was rejected: an `init` with an old topology file on one machine would then remove a spare machine
everywhere, and tables of 0.4.0 have no order.

**A machine without nodes** shows its new host in no entry, so a move from another directory emptied a replica and sent its successor to the former host. `init` now records the table of such a machine with a time,
and the placement carries it (`spare_machines.rs`). No directory adopts it: one with another table refuses the move, so an `init` with an old topology causes only a refusal.
A correction made while no node runs spreads with the next `init` or start in that directory. `move_does_not_use_the_former_host_of_a_spare_machine` is the test.

**Sibling.** [`init` itself](init-reassigns-ports.md) compared ports with the outdated table.

**Tests.** `move_uses_the_host_that_the_nodes_of_a_machine_have` and `move_is_refused_until_the_machines_agree_with_the_nodes` in
`crates/pavane-runtime/tests/placement_history.rs`.

**Cost.** An optional field in the manifest and the placement, and one sync on each node when a machine is added.

A model that wrote none of this found two siblings. A machine that was edited with nodes and emptied later had no record, so every edit now gets one. A move from a stale directory used the former `first_port`,
which made later exports disagree, so it now takes that from the nodes too. The tests are `move_does_not_use_the_former_host_of_an_emptied_machine` and `move_uses_the_first_port_that_the_nodes_of_a_machine_have`.
