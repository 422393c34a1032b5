# A `wait` starved a guard that another trigger enables

**Found by** a model that wrote none of the code, testing other fixes.

**How it showed.** A timer added a token, which both the next trigger and a waiting frame needed. The trigger never started. 0.4.0 did not have this bug.

**Cause.** [The fix of starved waits](wait-starved-by-background-lock.md) ran the waits after each trigger, also in a varied round.

**Fix.** A varied round runs no wait between its triggers.

**Tests.** `a_wait_starves_no_guard_that_an_earlier_trigger_enables` in `fairness.rs` failed before.

**Cost.** Such a guard wins only in a varied round.
