# Assignment generations repeat after a restore

**Open.**

**Found by** a model that wrote none of the code, testing the operator's commands.

**How it showed.** `get_assignment_generation` returned 11 before a restore, and 1 after it. A release with generation 11, retried across the restore, freed a lease that was assigned later.

**Cause**, from reading the code. Generations are restored with the backup. Unlike versions, they get no lower bound from the time of the restore.

**Proposed fix, not tried.** Give them that bound.
