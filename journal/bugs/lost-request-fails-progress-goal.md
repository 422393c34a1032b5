# A lost request failed a progress goal

**Found by** a model that wrote none of the code, testing the checker with random protocols.

**How it showed.** A scenario with one `put`, the goal that its value is stored, and a restart or a loss reported that the goal is never reached. The trace had one step, in which the request was lost. 0.6.0 passed it.

**Cause.** With `require_progress` the search now loses requests, but the continuation required the goals before any retry. No protocol can store a value that no node has received.

**Fix.** If a goal is missing and a client will retry a request that has reached no node, the continuation runs again with the retries first, and requires the goals after them.

| Rejected | Because |
|---|---|
| Waive the goals of a run that has lost a request | A goal that even the retry does not reach would pass in that run |
| Let every retry precede the goals | The retry of a refused request could remove the state that its first attempt has leaked, which a goal is meant to find |

**Tests.** `a_goal_may_need_the_retry_of_a_lost_request` in `parity/retries.rs` failed before. The test after it requires that other missing goals still fail.

**Cost.** A second continuation from each such state. A search that passed explores the same runs as before.
