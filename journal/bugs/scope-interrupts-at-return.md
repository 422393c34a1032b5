# A scope interrupted an atomic step at the return of a call

**Found by** a model that wrote none of the code, testing its own protocols.

**How it showed.** A step made the condition of its scope false, and called a procedure that never blocks. The rest of the step was skipped, and `cleanup` ran.
With the call as the last statement, the whole block ran, and `cleanup` too. It took no fault, and version 0.4.0 has the same code.
The manual says that a call and its return belong to one step. The reference semantics has no steps, and lets the owner stop anywhere, so conformance could not notice.

**Cause.** The generated frame tested its scopes at every wake, including `Wake::Returned`. The node did so too if other blocks of a `par` were running.

**Fix.** Neither tests a scope at a return. That includes a callee that has blocked, since the scopes were tested before its last step.
The exception is a keyed instance that has blocked, whose step began elsewhere. The node tests the caller's scopes for it, and passes `Wake::ScopeFailed`.
`Task::BlockCaller` follows the first step of a new keyed instance, and marks the caller's link if it still exists.

**Siblings.** The end of a `par`, the last step of a callee that has blocked, and a keyed instance that never blocks were interrupted too.
A later block of a `par` [still tests the scopes](call-splits-atomic-step.md), which the manual now says. A `within` ends only by its timeout, in a step of its own.

**Tests.** Four of the six tests in `crates/pavane/tests/language/scoped_calls.rs` failed before. The others cover the interruptions that remain.

**Cost.** A program that relied on the interruption, such as a loop of calls that never block, needs a `yield`. No shipped protocol or example has a `scope`.
