# `backup` succeeds for a group that has lost all its data

**Found by** a model that wrote none of the code, testing fixes of the operator's commands.

**How it showed.** Every machine of a group lost `nodes/` and `markers/`, and the group refused to serve. After its second refused start, `backup` succeeded without the data.

**Cause.** The first start leaves a log with records and no lineage. At the second, `Progress::is_current` takes that for a directory of release 0.3.0, so the node writes a progress record. `has_lost_log` relies on the absence of that record.

**Fix.** A replica whose directory has no lineage and is marked `incomplete` writes no progress record until it votes, is restored, or has its loss accepted.

**Siblings.** With `markers/` intact, the earlier record already outdates the directory.

**Tests.** `backup_of_a_reimaged_group_fails_after_each_refused_start` in `crates/pavane-cli/tests/commands/unreplicated_nodes.rs` failed before.

**Cost.** None.
