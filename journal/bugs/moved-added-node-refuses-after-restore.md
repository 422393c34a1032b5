# A node that was added and moved after a backup refuses after its restore

**Outdated status:** no test on this page is still expected to fail. [Known issues](../../KNOWN_ISSUES.md) lists the open bugs.

**Open.**

**Found by** a model that wrote none of the code, testing fixes of the operator's commands.

**How it showed.** A machine was added after a backup, and then moved with `init --data-moved`. After the restore, its node reported lost data instead of starting empty.

**Cause**, from reading the code. [`reset_added_nodes`](added-node-refuses-after-restore.md) keeps `data_move_generation`.

**Proposed fix, not tried.** Let a restore outweigh an earlier data move of an added node.

**Tests.** `node_that_was_added_and_moved_after_the_backup_starts_empty` in `crates/pavane-cli/tests/commands/unreplicated_nodes.rs` is expected to fail.
