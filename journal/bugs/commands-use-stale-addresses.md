# Commands missed a move, and paused nodes

**Found by** a model that wrote none of the code, testing reconfiguration.

| Showed as | Cause | Fix |
|---|---|---|
| `address` printed the address from before a move in another directory | It read only the local files | Unless the node answers there, it asks the others. Always asking them was rejected: a dead machine would delay each call by 3 s |
| `status --wait` timed out after a move during its wait | It took the addresses once | Each poll learns the placement |
| `init` changed `tls` while the nodes were paused | It looked only for nodes that answer | A node on this host counts unless its port refuses connections |

**Siblings.** `init` also gave a paused node a new address, and now refuses that in the same way.

**Tests.** `address_and_a_waiting_status_follow_a_move_in_another_directory` and `tls_and_addresses_cannot_change_while_the_nodes_are_paused` in
`crates/metastore-cli/tests/cluster/stale_manifests.rs`.

**Cost.** `address` makes one request, and queries all nodes if that fails.
