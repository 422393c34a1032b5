# After an undone edit, `restart` ended the nodes of another machine

**Found by** a model that wrote none of the code, testing reconfiguration.

**How it showed.** `init` with a wrong `first_port` for machine c, `init` with the right one, and `restart`, all on a. The first restarted
node told c's processes that they had moved to the address that they had. They exited, and the store stopped.

**Cause.** Each edit raised the generation [privately](pending-host-change-loses-majority.md), and the majority check counted the processes of the lower one.

**Fix.** The first `init` is refused, since c's nodes run. If they are stopped, both edits reach the running nodes, and c's `up` adopts them.
If no node ran during the edits, a command that later finds a process of the lower generation refuses, and `status` names it.
Lowering the generation again was rejected: the intermediate one may have run.

**Tests.** `new_address_needs_a_stopped_node_and_counts_for_later_commands` and `edit_that_was_undone_during_a_stop_ends_no_running_node` in `crates/metastore-cli/tests/cluster/moved_nodes.rs`.

**Cost.** That of the first bug.
