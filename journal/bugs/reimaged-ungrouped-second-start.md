# A backup omits a reimaged node that has no group

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Open.**

**Found by** a model that wrote none of the code, testing fixes of the operator's commands.

**How it showed.** A node with a replicated role and no `replicas` lost `nodes/` and `markers/`. It refused to serve at each start.
`backup` failed after the first start, but succeeded without the data after the second. With `replicas = 1` it kept failing.

**Cause**, from reading the code. `record_start` writes `incomplete` only for a node in a group, so [the fix for groups](backup-of-reimaged-group-succeeds.md) does not apply.

**Proposed fix, not tried.** Write that file for every node with a replicated role.

**Tests.** `backup_of_a_reimaged_node_without_a_group_fails_after_each_refused_start` in `crates/pavane-cli/tests/commands/unreplicated_nodes.rs` is expected to fail.
