# A `wait` never ended beside a task that released its lock

**Found by** a model that wrote none of the code, testing users' protocols.

**How it showed.** A loop released a lock 100 times a second, with a `yield` before it took it again. A `wait` for that lock never ended, although the checker proved progress.

**Cause.** A round had one order: frames after a `yield`, conditions, timeouts, triggers. The step that took the lock always preceded the next evaluation.

**Fix.** If a step has run since, the `bool` conditions are also evaluated before the frames after a `yield`, and before and between triggers. The oldest wait goes first.

**Siblings.** A second model showed that a `Signal` still starved, so notified frames run at those points too. The guard of a trigger could starve behind an earlier trigger, a wait or a `yield`. One round in about 32 now begins its triggers at a pseudorandom
index, directly after the timeouts, and postpones those frames. Varying every round was rejected, since protocols batch their work by the usual order.

**Tests.** `crates/pavane/tests/language/fairness.rs`, whose first three failed before the fix.

**Cost.** A busy round evaluates each `bool` condition several times.
