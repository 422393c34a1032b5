# Nodes moved to a spare whose certificates nobody accepted

Found by a model that wrote none of the code, on real processes.

`certificates renew` reaches machines through their nodes, so a spare kept the removed authority. The controller has its own authority, so it saw a live machine. Each agent now connects to a node
of another machine at every tenth heartbeat, and one that gets a TLS error is reported and gets no node. A move within those ten seconds can still choose it.

Test: `spare_that_missed_a_new_authority_gets_no_node_until_it_joins_again`.

The code that had this bug is at 7954ffc0, and in no release.
