# `backup` failed on a machine that a node had left under 0.4.0

**Found by** a model that wrote none of the code, testing other fixes.

**How it showed.** After the upgrade, `backup` and `restore` demanded the moved node's deleted directory.

**Cause.** [A fix](backup-of-moved-nodes-is-empty.md) relied on `min_data_generation`, which 0.4.0 does not record.

**Fix.** Only a progress record of the node's current generation counts.

**Tests.** `record_that_a_move_of_release_0_4_0_has_left_behind_expects_no_log` in `progress.rs` failed before.

**Cost.** None.
