# The backup of a stopped machine was refused

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A machine was down during a move and the following backup. `restore` then refused that backup, although nothing had moved since.

**Cause.** Its manifest lacked the move, and nothing on that machine shows whether a move preceded its backup.

**Fix.** `backup.json` records that no node was running. `restore` then accepts a move that the backup lacks, if the result is right in either order:
the node stores nothing, or a majority of its group has not moved. That majority has every commit, and waits for a replica that was not restored.

A first fix accepted every move, and was undone. A model that wrote none of it backed up a stopped cluster, moved all replicas to new machines, and restored on each
machine that had a backup. Every command succeeded, and the later data was served. Comparing the times of the move and the backup was rejected, since they come from two clocks.

**Tests.** In `combined_procedures.rs`, both `backup_of_a_machine_that_has_missed_` tests failed before. The two tests of the backup of a stopped cluster cover the other order.

**Cost.** A machine that has missed the moves of a majority of one group, or `--data-moved`, still needs the empty directories that the refusal names.
