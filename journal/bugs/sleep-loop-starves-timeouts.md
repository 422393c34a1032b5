# A loop with `sleep` made every timeout a livelock

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** Beside a polling loop, a request that always ends at its timeout was reported as never answered.

**Cause.** The end of a `sleep` is a mandatory step, and the continuation fired timeouts only without any.

**Fix.** After a long run of mandatory steps, the continuation fires a fair start, or a timeout or abandonment whose time the last half of that run has
not restarted. It finds those by running the steps again with tracing, so no other search pays for it. The timer procedures follow as for a deadlock.

Firing any enabled timeout was rejected: it would hide the livelock of a loop that restarts its own timeout. Firing only those of idle frames would miss a
`within` around the loop.

**Tests.** `a_loop_with_sleep_starves_no_timeout_or_timer` and `an_endless_wait_is_a_violation`.

**Cost.** None for a scenario that becomes quiescent.
