# A retry loop crashed a node after every restart

**Found by** a model that wrote none of the code, testing protocols as a user would write them.

**How it showed.** One durable request with a divisor of 0 ended its node within 2 s of each of five starts, and each start listed one more suspended instance.
The request retried a message or a call in a loop. A timer whose callee panicked did the same.

**Cause.** A suspension named the address of the frame that began the step. Its callers kept running, and each iteration derives another address.
A callee also has no trigger that could be suspended.

**Fix.** A step counts as one of its outermost caller on the role. The suspension also holds that frame's repeats: the frames of the same name and instance,
and those of the same name in any instance of a timer or condition. After `abandon` or `discard`, the next repeat in the instance is listed in its place.

| Rejected | Reason |
|---|---|
| Match only `origin`, `nonce` and `counter` | Instances of two procedures share them, so a healthy one would stop |
| Put the procedure into the counter | It changes the address of every durable instance, and misses those of 0.4.0 |
| Abandon the repeats too | In a loop over items, it drops the valid ones |

**Siblings.** A timer whose message panics at another role is fixed too. If a callee of the timer binds that name, its role must tell the instance from that of a request
or of another timer, which keep running. So 16 bits of a durable instance's counter hold a hash of its timer or condition, which changes no format. One bit would have held every timer's calls.
**Open:** a name that the member of a group binds gets a new counter, so the loop of a request repeats its panic.

**Tests.** Seven tests of `crates/pavane/tests/language/suspensions.rs` failed before the fix.
`a_retry_loop_does_not_repeat_the_panic_of_a_name_that_a_group_binds` is expected to fail.

**Cost.** `suspended.json` has version 2, and version 1 still opens. Each durable step visits up to 256 callers, and its lineage.
A loop on another role keeps running, and each of its attempts leaves a stored frame until `retry`.
