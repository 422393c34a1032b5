# A long volatile mailbox stalls its node

**Open.**

**Found by** a model that wrote none of the code, testing [the limit of a mailbox in bytes](bug-volatile-stream-loses-messages.md).

**How it showed.** A volatile loop sent 50,000 values of 8 bytes to a receiver that slept for one second first. On a loaded machine, turns of its event loop took 3 to 6 s.
In one run the request ended as `Unknown` without a fault, as it does in 0.4.0.

**Cause.** `index_frame` scans the mailbox at each arrival and step, and `is_mailbox_full` sums it at each arrival. A limit of 1 GiB does not bound that quadratic time.

**Proposed fix, not tried.** Keep a running sum of the bytes, and index the mailbox by point and iteration, so that an arrival or a step reads only the messages that can be ready.

**Tests.** `a_message_for_a_long_mailbox_takes_constant_time` in `crates/pavane/tests/language/mailboxes.rs` is expected to fail. No counter shows the scans, so it compares the minimum times of
the first and last 100 arrivals. The control is `a_message_for_an_empty_mailbox_takes_constant_time`.
