# Other instances ran between a `call` and its callee

**Found by** a model that wrote none of the code, testing the language.

**How it showed.** `if venue.(*self.sold_count < 1) { call sell_seat() at venue; }` sold one seat to five clients that had joined one keyed call before, also inside a `scope`.
Two blocks of a `par`, or two instances spawned in one step, sold it twice. It took no fault.

**Cause.** `Host::tasks` was a FIFO queue. The start of a callee and its return waited behind all other tasks of the step, so these took turns at each call.

**Fix.** Calls and returns enter at the front of the queue, the blocks of a `par` in their order. Only spawned instances enter at the back. Each block after the first
tests the scopes around it, as the return of a keyed instance does. Without that test, a failed scope would have cancelled the later blocks only if the first did not block.

**Tests.** The five tests of `crates/pavane/tests/language/atomic_calls.rs` failed before. They cover the siblings: a check inside the callee, and a new keyed instance.

**Cost.** A spawned instance now starts after the later calls of its spawner's step. One evaluation of each enclosing scope for each further block.
