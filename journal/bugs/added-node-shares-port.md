# Added nodes and moved replicas got the same ports

**Found by** a model that wrote none of the code, running random concurrent commands.

**How it showed.** `init` added two nodes on machine d, and `replace c --to d` ran elsewhere before they started. Two ports had two nodes
each, and every `move` and `init` was then refused for that reason.

**Cause.** `init` [told no running node](pending-host-change-loses-majority.md) of additions, and a move refused any duplicate address.

**Fix.** `init` publishes additions with the check for concurrent changes that `move` has. A move ignores the duplicates of other nodes, so
it repairs those that exist.

**Tests.** `added_nodes_are_known_to_other_directories_before_they_start` in `crates/metastore-cli/tests/cluster/moved_nodes.rs`, and
`move_separates_nodes_that_share_an_address` in `crates/pavane-runtime/tests/placement_history.rs`.

**Cost.** Running nodes know of added ones from `init` on.
