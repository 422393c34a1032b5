# A check without progress can end as incomplete (open)

**Found by** a model, when two mutations of the 10-node store reached the memory limit instead of a violation.

**Cause.** Elections whose terms grow never repeat a state, so only the progress deadline decides. It applies at the step limit. A run can reach the memory limit first, since it interns each state,
or the step limit before the deadline.

**Why it is open.** No finite run tells such a wait from one that ends at the next count: `a_wait_beside_an_unbounded_counter_is_undecided_whether_or_not_it_ends` has both programs.
Testing the deadline before the step limit would make every timeout above ten minutes a violation. `incomplete` is therefore no wrong verdict, and `set_progress_deadline` or more memory gives the violation.
Freeing the states of a continuation would postpone the memory limit. That was not tried, since the tables of the transitions never free an id.

**Test.** `endless_rounds_without_progress_are_a_violation` in pavane-checker's `tests/parity/open_bugs.rs` is expected to fail. It shows the step limit on one node, not the memory limit of the store.
