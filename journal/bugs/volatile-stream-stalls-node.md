# A long volatile mailbox stalled its node

**Found by** a model that wrote none of the code, testing [the limit of a mailbox in bytes](volatile-stream-loses-messages.md).

**How it showed.** A volatile loop sent 50,000 values of 8 bytes to a receiver that slept for one second first. On a loaded machine, turns of its event loop took 3 to 6 s.
In one run the request ended as `Unknown` without a fault, as it does in 0.4.0.

**Cause.** `index_frame` scanned the mailbox at each arrival and step, and `is_mailbox_full` summed it at each arrival. A limit of 1 GiB does not bound that quadratic time.

**Fix.** A mailbox of more than 64 messages keeps the sum of their bytes, and an index by point and iteration. The stale messages of a point are its first ones. A part that receives in a loop lists the points and
iterations that it can take, from the same expressions as `classify`, and the oldest of those messages is delivered, as before. Shorter mailboxes, which the checker and most frames have, remain a scanned list.

| Rejected | Because |
|---|---|
| Classify only the new message at an arrival | Each step would still scan, so taking the messages would stay quadratic. |
| Test only the first message of each point | A frame's position is a lower bound, so a late reply of one iteration can precede the ready message of the next. |
| A limit in messages | It [lost messages](volatile-stream-loses-messages.md). |

**Siblings.** The scheduler and the collector's `is_passive` scanned too, and now use the index. A durable frame still compares its mailbox with the stored rows once for each record, but flow control bounds that mailbox.

**Tests.** `a_message_for_a_long_mailbox_takes_constant_time` and `a_message_of_a_reversed_stream_takes_constant_time` in `crates/pavane/tests/language/mailboxes.rs` count the calls of `classify`.
Before the fix, 3,000 values took 13.5 million. `a_mailbox_equals_a_scanned_list` compares the index with a list, and a debug build compares `list_ready_points` with `classify`.
The language, conformance and differential tests also passed once with every mailbox indexed, and with an assertion that no stale message remains.

**Cost.** An index entry for each message of a long mailbox. Buffered messages no longer count as steps of a round, so the turn in `a_long_stream_arrives_whole_over_several_turns` takes 3,855 messages.
Its bound was 1,000 steps that each read 17,000 messages, and is now the scheduler's batch of 4,096.
