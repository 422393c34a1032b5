# `backup` succeeded on outdated directories

**Found by** a model that wrote none of the code, testing other fixes.

**How it showed.** The cluster was stopped, and `nodes/` held an earlier copy. The restore of that backup lacked acknowledged commits.

**Cause.** Only a start compared a directory with its progress record.

**Fix.** `backup` compares the lineage and the end offset of each stopped node, unless a restore or an acceptance is pending.

**Tests.** `backup_fails_on_an_outdated_directory_unless_its_loss_is_accepted` in `combined_procedures.rs` failed before.

**Cost.** The backup of a stopped cluster reads one log of each group once more.
