# A restored backup of 0.4.0 did not start with its own executables

**Found by** a model that wrote none of the code, testing the fixes of the operator's commands. After the restore of a backup with a moved node into an
empty directory, the backup's executables refused `restore.json`.

**Cause.** The marker had version 2 for every generation above 0.

**Fix.** `restore` records the generation only for a node with a data history. For any other node, all generations are valid. A node that 0.4.0 moved
with `--data-moved` has such a history, and needs the new executables.

**Test.** None in the repository, which has no executables of 0.4.0. The finder's script passes.
