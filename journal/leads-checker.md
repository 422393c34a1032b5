# Suspected bugs of the checker

A model that wrote none of the code suspected these from reading it, or from comparing its engines.

| Suspicion | Result | Test |
|---|---|---|
| With its log, a replicated role's volatile message to itself is never lost | Confirmed: a job that such a message ends passed a progress goal. A node sends it through its router like any message to a group, so it now counts among the messages that can be lost | `a_volatile_message_of_a_replicated_role_to_itself_can_be_lost` |
| A resumed search forgets an asymmetry that only a monitor shows | Refuted. A checkpoint holds only observations that were verified, and a refutation deletes it. The test interrupts a search at 44 limits of states, and each resumed search refutes symmetry | `a_resumed_search_refutes_the_symmetry_of_a_monitor` |
| Decoupled search lacks states of a gather inside a `scope` | Refuted on three seeds. Each missing state that was printed has replies in the accumulator of an open gather, which that engine omits by design. The comparison cannot empty such an accumulator once the scope has failed, and the interruption discards it | None |
| With `Disk::Old`, reduced searches have fewer quiescent states | Refuted on both seeds. The comparison assumed symmetry. A real search refutes it there, and without it the states are equal | None |
| A deadlock behind a timeout beyond its budget and a `choose` passes without a printed bound | Confirmed: only `require_progress` printed `fair schedules per state <= 1`. Every search with a check of deadlocks and a cut-off step now does | `a_pass_that_needs_a_continuation_prints_its_bound` |
| The scenarios `a b` and `a_b` share a trace file | Confirmed. File names now escape each such character by its code | `names_that_differ_only_in_punctuation_have_distinct_traces` |
| Monitors see the events of the nodes' first steps in one order | True of the whole setup. docs/guide/assumptions.md lists it | None |
