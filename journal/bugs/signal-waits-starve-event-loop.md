# Two frames that woke each other hung the node

**Found by** a model that wrote none of the code, testing the projection.

**Symptom.** A producer and a consumer shared a buffer through a signal. The node ran at full speed, fired no timeout and answered
nothing.

**Cause.** The host ran its queue of woken frames until that was empty, and each step added to it.

**Fix.** One drain runs the frames that were queued at its start, and at most 256 more. The rest is work that is due at once. A
fixed bound was rejected, because each round queues all polled frames again.

**Siblings.** The collector relied on an empty queue, and now counts queued frames as running. All expired timeouts fired in one
turn; a round now fires 1,024. Yielding frames and timers were already bounded.

**Tests.** `frames_that_wake_each_other_let_a_timeout_fire` and `many_expired_timeouts_fire_over_several_turns`.

**Cost.** A long chain of wakes, or a burst of timeouts, takes several turns.
