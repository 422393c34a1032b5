# A read at the reply limit missed a notification

**Found by** the checker, in a scenario that a model wrote because no other one reached the reply limit.

**How it showed.** `limited-reads` failed after 32 states: `the condition at protocols/two-phase-commit/src/lib.rs:454 now holds,
but its signal was not notified`. On a cluster the read waited until the limit was next renewed, which happens every 50 ms, and its answer was right.

**Cause.** `read_keys` waited until the shard may send a large reply or one of the keys has a small value. A put can make the second
true, and only the renewal of the limit notified the signal. So the checked program and the runtime differed.

**Fix.** The size of the values is tested once, and the wait is for the limit alone. Notifying the signal at each write was rejected:
it would wake every waiting reader for each commit.

**Siblings.** `can_answer`, `can_load` and `can_check` also had unreached timeouts. The scenarios `limited-scan`, `full-archive-queue` and
`heavy-commits` now reach them, and pass.

**Test.** The scenario `limited-reads`, and the mutation `limited-read-waits-for-a-small-value`.

**Cost.** A waiting read whose value has become small keeps its turn among the large reads.
