# A check without progress ended as incomplete

**Found by** a model, when two mutations of the 10-node store reached the memory limit instead of a violation.

**Cause.** Elections whose terms grow never repeat a state, so only the progress deadline decides. It applied at the step limit. With a timer of 1 ms, that limit came after 12 of the 600 seconds.
A request that succeeded after 14 s was undecided too.

**Fix.** A run that lacks progress continues past the step limit until the deadline, if its pace so far reaches that within 100 times the limit. Its trace ends at the first limit.
Testing the deadline before the step limit would make every timeout above ten minutes a violation.

**What remains.** A run with more steps before its deadline, or whose states exceed `--memory`, is `incomplete`, like any search at a limit. That is no wrong verdict: no finite run tells such a wait from one
that ends at the next count (`a_wait_beside_an_unbounded_counter_is_undecided_whether_or_not_it_ends`). `set_progress_deadline` shortens it. The tables of the transitions never free an id, so
freeing the states of a continuation was not tried.
Removing the factor of 100 was considered and not built: such a run would then reach `--memory`, and be `incomplete` without its trace.

The store's case is one of memory. With a log that awaits all replicas, `handoff-with-failed-shard` is a violation after 293 s with `--threads 1 --memory 24G`, and had 13.5 GB resident near its end.
Its retries run for 257 virtual seconds, since the deadline of 10 s applies only at the step limit. Each further thread can run such a continuation, so that mutation is not in the suite.

**Tests.** `parity/progress_deadline.rs`. The one with the default deadline is ignored for its time, and `endless_rounds_before_a_distant_deadline_are_a_violation` is expected to fail.

**Cost.** Such a run takes up to 100 times as many steps, and keeps their states.
