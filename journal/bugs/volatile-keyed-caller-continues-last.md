# A volatile caller of a keyed instance continued after a later durable one

**Found by** a model that wrote none of the code, testing the order of waits.

**How it showed.** A request called a keyed procedure, and a durable job joined it. The job continued first. Version 0.4.0 kept the order.

**Cause.** [An earlier fix](volatile-panic-suspends-keyed-instance.md) moved the returns to volatile callers to the end of the step, where a panic suspends no instance.

**Fix.** All callers continue in order. The host removes the attribution of the step while a volatile caller and its calls run, and restores it for the next task.
It does the same for the instances that such a caller spawns, which start after all callers. The same panics as before suspend the instance.

**Siblings.** The instances that the callers spawned were reordered too, and those of durable callers ran before the volatile callers.

**Tests.** `volatile_and_durable_keyed_callers_continue_in_the_order_of_their_calls` in `crates/pavane/tests/language/wait_order.rs` failed before.
`only_the_panics_of_durable_callers_suspend_an_instance_with_mixed_callers` passes before and after, and guards the earlier fix.

**Cost.** One more queued task for each volatile caller and for each instance that it spawns.
