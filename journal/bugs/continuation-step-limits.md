# The limits of the continuation were verdicts

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** Requests that end after 100 fair starts, 600 steps or 2,100 timer starts were a lack of progress, a livelock and a deadlock.

**Cause.** The state at a limit was judged as final.

**Fix.** At a limit, a wait is a violation only if the second half of the run has no node state or message that the first lacks, apart from the ids of
instances. Otherwise the scenario is incomplete, with the limit, the suspected violation and a trace.

| Option | Result |
|---|---|
| Higher limits | Rejected: it only moves the false violation |
| A violation at the first repeated state | Rejected: a heartbeat repeats a state while a countdown is running |
| Compare whole states | Rejected: each start of a timer consumes an instance id, so none repeats |

A real deadlock beside an unbounded counter is now undecided too. No limit can tell it from a lock that expires at the next count, and
`a_wait_beside_an_unbounded_counter_is_undecided_whether_or_not_it_ends` has both programs. Two older tests expected a deadlock there; they still do, with a counter that
stops. `--mutations` reports such a mutation as `stalled`, and `pavane mutants` as `incomplete`.

**Tests.** `a_limit_of_the_continuation_is_no_verdict` and `an_endless_wait_is_a_violation`.

**Cost.** Such a deadlock has the exit code 3 instead of 1.
