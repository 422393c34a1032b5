# The backup of a stopped machine is refused

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A machine was down during a move and the following backup. `restore` then refused that backup, although nothing had moved since.

**Cause.** Its manifest lacked the move.

**Open.** A fix accepted later generations of the nodes that are elsewhere, if the backup was of a stopped machine. It was undone, because a model that wrote none of it
showed worse: back up a stopped cluster, move its replicas to new machines, and restore on each machine that has a backup. Every command succeeded, and the later data was served.
A correct fix must tell whether the move preceded the backup. A restore to empty directories, which the refusal names, is the remedy.

**Test.** `backup_of_a_machine_that_has_missed_a_move_restores` in `crates/metastore-cli/tests/cluster/combined_procedures.rs` is expected to fail.
