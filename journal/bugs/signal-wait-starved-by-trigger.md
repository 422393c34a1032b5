# A `wait` for a `Signal` starved beside a trigger

**Found by** a model that wrote none of the code, testing [the fix for `bool` waits](wait-starved-by-background-lock.md).

**How it showed.** An `on condition` procedure released a lock and notified 100 times a second. A `wait` for that `Signal` never ended, although `require_progress` passed.

**Cause.** `poll_after_steps` ran notified frames only if some `bool` condition was waiting too. Otherwise they ran after the trigger had taken the lock again.

**Fix.** It runs the notified frames in both cases. [A guard](guard-starved-by-wait.md) needed a further fix.

**Tests.** `a_procedure_that_restarts_at_once_starves_no_wait_for_a_signal` in `crates/pavane/tests/language/fairness.rs`.
It was written with the fix, and not run before it. With the fix reverted later, it failed: the wait got no response.
