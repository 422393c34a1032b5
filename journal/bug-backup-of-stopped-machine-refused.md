# The backup of a stopped machine was refused

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A machine was down during a move and the following backup. `restore` then refused that backup, although nothing had moved since.

**Cause.** Its manifest lacked the move.

**Fix.** A backup records whether the machine was stopped. `restore` then accepts later generations of the nodes that are elsewhere; their own machines still compare them.

**Tests.** `backup_of_a_machine_that_has_missed_a_move_restores` in `crates/metastore-cli/tests/cluster/combined_procedures.rs`.

**Cost.** An optional field in `backup.json`. After a later move, only the machine that got the node refuses a backup of a stopped cluster.
