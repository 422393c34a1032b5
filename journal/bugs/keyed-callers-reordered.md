# After restarts, the callers of a keyed instance resumed in a random order

**Found by** a model that wrote none of the code, comparing the checker with a node.

**How it showed.** Two durable jobs joined one keyed call, with a restart after each. The checker passed the invariant that they finish in order.
A node reversed them in 10 of 20 trials.

**Cause.** `load_stored_frames` rebuilt the callers in the order of `FrameId`, which includes the boot nonce. The checker varies nonces only if the protocol reads one.
Version 0.4.0 kept the order. It stored the list of callers with the instance, and that list had been removed because each call logged it again.

**Fix.** A durable frame at a keyed call or a `wait` stores a sequence number of its role, in frame format 5, and recovery sorts by it. Other frames keep format 4.
A counter would distinguish equal states, so the checker stores the list instead. A node reads the list of 0.4.0 too, and stores those callers again with numbers.

**Siblings.** Recovered `wait`s were evaluated in the order of `FrameId` too, and not the oldest first. Among more than 16 callers, one that was interrupted
and joined again could keep its first position. Both are fixed. That order still decides between recovered frames with equal deadlines, at a `yield` or with a buffered message.
Those are separate steps, which the checker takes in every order.

One lead was not tried: a sweep abandons its garbage in the order of slots, which the `cleanup` blocks of the volatile callers of two keyed instances might observe.

**Tests.** The five tests of `crates/pavane/tests/language/recovered_order.rs` failed before. One opens a log that 0.4.0 wrote.

**Cost.** 8 bytes of memory for each frame, and 8 bytes in the row of a durable frame at a `wait` or keyed call. No shipped protocol has durable frames.
