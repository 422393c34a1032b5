# The return of a keyed instance runs its suspended caller

**Open.**

**Found by** a model that wrote none of the code, testing [the suspension of callers](bug-suspended-instance-keeps-running.md).

**How it showed.** One block of a durable `par` panicked while the other awaited a keyed call. After the restart, that block wrote a durable field although its instance was suspended.
With the call in a `within`, the caller panicked again. The healthy keyed instance was then suspended, and further calls with its key waited.

**Cause.** `run_task` resumes the parent of a `Task::Return` without `pause_if_suspended`.

**Proposed fix, not tried.** Store the result with the suspended caller, and deliver it at `retry`. The keyed instance has ended by then, so that needs a new stored record.

**Tests.** `a_keyed_instance_does_not_return_into_a_suspended_caller` in `crates/pavane/tests/language/suspensions.rs` is expected to fail.
