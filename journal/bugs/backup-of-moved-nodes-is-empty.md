# The backup of moved nodes succeeded without their data

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** All nodes of a machine had had a new address, and their disks were not mounted. `backup` succeeded without a log segment.

**Cause.** A moved node counted as hosted only by a file in its own directory, which was missing too.

**Fix.** The generation in its progress record, which is in `markers/`, now counts as well. `restore` uses the same list.

**Tests.** `backup_fails_without_the_disk_of_a_moved_replica` in `combined_procedures.rs` failed before.

**Cost.** None.
