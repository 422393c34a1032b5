# A directory repeated the moves that a restore had discarded

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** Two machines were replaced after a backup, which was then restored. The next `replace`, or an `init` that added a gateway, from a directory without
nodes, ended the nodes of both machines. They logged that their directories could be deleted, and every group refused to serve.

**Cause.** The restore lowered the generations, so those of the other `cluster.json` won. A command checked only its own change, and published the whole placement.

**Fix.** No command publishes a placement that already has a new address of which no running node knows. If that change empties a replica and its group serves,
`status` reports it, and `up`, `init` and `restart` refuse too: such a move is always made known to a majority. Refusing those for any unknown change was rejected, since
addresses may change while the cluster is down. Raising all generations at a restore was rejected, since each machine restores on its own and all must agree.

**What remains.** While no node runs, nothing contradicts such a file. Nor is it checked when a service manager starts a node from it; [`start` checks it](start-skips-build-comparison.md).
A restored node cannot refuse every placement that it does not know, since it may have missed a move from before the backup or after the restore. A generation
does not show when its move was made. `start_does_not_repeat_a_move_that_a_restore_has_discarded` is expected to fail.

**Test.** `moves_that_a_restore_has_discarded_are_not_repeated` in `crates/metastore-cli/tests/cluster/stale_manifests.rs`.

**Cost.** After a change of addresses in a stopped cluster, further changes wait until one node that knows it has started.
