# A backup on a new host omitted a shard

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** After `init --data-moved`, the copy to the new hosts lacked the shard's directories. `backup` succeeded there before the first start.

**Cause.** It verified only nodes with a file in `markers/`, which is not copied.

**Fix.** It also requires the log of each local node whose data has been moved, if the manifest shows that the node or its group has stored data.

**Tests.** `backup_after_a_data_move_fails_without_a_moved_directory` in `crates/metastore-cli/tests/cluster/combined_procedures.rs`.

**Cost.** None.
