# The return of a keyed instance ran its suspended caller

**Found by** a model that wrote none of the code, testing [the suspension of callers](suspended-instance-keeps-running.md).

**How it showed.** One block of a durable `par` panicked while the other awaited a keyed call. After the restart, that block wrote a durable field although its instance was suspended.
With the call in a `within`, the caller panicked again. The healthy keyed instance was then suspended, and further calls with its key waited.

**Cause.** `run_task` resumed the parent of a `Task::Return` without `pause_if_suspended`.

**Fix.** A suspended caller stores the result in its row (`host/pending_returns.rs`), and the other callers continue. Its condition is ready once the suspension ends,
so it takes the result in a step of its own, after the test of its scopes. A timeout, `abandon` or `discard` drops the result.
A fix is often deployed before `retry`, and no part id covers the definition of a result type. The result therefore has the hash of its type, and another build refuses it.

**Siblings.** No other task continues a frame of another instance. A durable caller whose first panic directly follows the return suspended the keyed instance,
in whose step it runs. That part of the step, with what it calls and spawns, now counts as the caller's.

**Tests.** `a_keyed_instance_does_not_return_into_a_suspended_caller` in `crates/pavane/tests/language/suspensions.rs` failed before.
`pending_returns.rs` beside it covers each resolution, restarts, a failed scope and a changed type.

**Cost.** One more field in frame format 5. `pavane cluster` does not compare result types before a deployment, so the node itself refuses such a build.
