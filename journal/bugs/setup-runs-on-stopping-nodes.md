# The setup ran as if every node were stopping

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** The setup started `on condition close when (context.is_stopping())`. The closed bank took no withdrawal, so the search passed, while a cluster overdrew the account.

**Cause.** The default of each hint is the value that enables the most steps: stopping, disconnected, and rank 0. The setup took the first enabled action, and its first outcome.

**Fix.** It skips the actions that need a fault or another rank, and takes the first outcome of a node without faults whose rank is its index in its group.
The search still explores the other values. An explicit `Setup::start` may name a procedure that needs a fault, since the scenario asks for it.

**Siblings.** Every node of a group had rank 0 in the setup, which no cluster has. The continuation already used one placement.

**Tests.** `the_setup_starts_no_procedure_that_needs_a_fault` and `a_step_of_the_setup_reads_the_hints_of_a_cluster`.

**Cost.** A setup that relied on a fault flag now needs `Setup::start`.
