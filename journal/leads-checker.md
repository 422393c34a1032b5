# Suspected bugs of the checker

A model that wrote none of the code suspected these from reading it.

| Suspicion | Result | Test |
|---|---|---|
| With its log, a replicated role's volatile message to itself is never lost | Confirmed: a job that such a message ends passed a progress goal. A node sends it through its router like any message to a group, so it now counts among the messages that can be lost | `a_volatile_message_of_a_replicated_role_to_itself_can_be_lost` |
| A resumed search forgets an asymmetry that only a monitor shows | Refuted. A checkpoint holds only observations that were verified, and a refutation deletes it. The test interrupts a search at 44 limits of states, and each resumed search refutes symmetry | `a_resumed_search_refutes_the_symmetry_of_a_monitor` |
