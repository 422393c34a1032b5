# A backlog of host calls stalled the node, and the manual's host exited at every start

**Found by** models that wrote none of the code, following the manual and testing panics.

| Result | Cause | Fix |
|---|---|---|
| A restart with 20,000 pending calls gave `Lagged`, on which the manual's host exited | Calls shared the lossy queue of events | They have a queue of their own, with one attempt for each id. The sample also continues after `Lagged` and after a refused completion |
| A completion took 62 ms with 16,000 pending calls | Each caller's `wait` and `scope` were polled | The wait has a signal, and a `scope` on the literal `true` is no condition |
| A completion for a suspended caller returned 200, and a later result counted | After a restart, only the caller's next step registers its call | While the role has a suspended or paused frame, the completion of an unknown call from an earlier start is refused as `Unknown` |

The edit of the wait changes the fingerprint of `call_host`, and frames that await a stopped host cannot be drained. Its states and variables are the same, so a hidden attribute maps the new fingerprint to the stored one.
Storing the result of an unknown call until a timeout was rejected: each repeated completion of an ended call would block its host for 30 s.

**Not covered.** A host that stores the ids itself, and completes one in the milliseconds before a restored caller's first step, still gets 200 and the call again.

**Tests.** `scope_that_cannot_fail_does_not_poll_a_signal` and `completion_for_a_suspended_caller_is_not_confirmed` failed before. `host_gets_each_call_of_a_backlog_beyond_the_event_capacity` and `call_keeps_the_fingerprint_of_its_stored_frames` are new too.

**Cost.** Up to 262,144 queued calls.
