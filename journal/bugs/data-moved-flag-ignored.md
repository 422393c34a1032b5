# `init --data-moved` had no effect if a running node knew the new hosts

**Found by** a model that wrote none of the code, testing reconfiguration.

**How it showed.** Three machines moved with their data, and the operator updated the gateway's machine first. All replicas then reported
lost data, and announced nothing to their old hosts.

**Cause.** `init` learned the new addresses from the gateway, and so saw no change to mark. The mark was not part of what it had learned.

**Fix.** The mark and the former addresses are [part of the node's entry](moved-back-directory.md), and arrive with the address. Failing when the
flag marks no node was rejected, since repeating the command on each machine is the normal use.

**Test.** `data_move_that_another_machine_has_published_is_trusted` in `crates/metastore-cli/tests/cluster/moved_nodes.rs`.

**Cost.** None beyond that format.
