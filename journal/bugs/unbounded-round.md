# One round ran every woken frame

**Found by** a review of the design, by reading.

**How it showed.** One notification ran 200,000 frames in one turn of the event loop, during which a node sends no heartbeat.

**Cause.** A drain of the queue was bounded by the queue's length at its start, and the frames after a `yield` not at all.

**Fix.** Each runs at most 4,096 steps, and the rest stay queued. A limit on time was rejected, since simulations must be repeatable.

**Siblings.** Timeouts, timers and [retransmissions](retransmission-starves-message.md) have bounds. These loops have none but `frame_limit`:

| Loop | Why it stays |
|---|---|
| The evaluation of all `bool` conditions in each round | It is their meaning. A `Signal` avoids it. |
| The callers of a keyed instance, the frames that an interruption cancels, and the spawns of one step | They belong to one atomic step. |
| The end of a sweep, and the search for passed calls | They run no user code. The former took 29 ms for a million frames. |

Three more loops were bounded later. The times are of a million durable frames, in a test build on a loaded machine.

| Loop | Before | Now |
|---|---|---|
| A report of the collector | 620 ms of processor time in one turn | A round visits 4,096 frames or messages. The scan also visits what is stored or sent meanwhile, so it finds every reference that the role has at its end. No turn of the sweep took over 35 ms. |
| A change of leader | 25 to 39 ms for each group | 0.6 ms, for 16,384 frames in each round. A frame that has sent since then keeps its timeout. |
| The mailbox of a volatile frame, which each of its steps reads | No limit | It drops messages at `volatile_mailbox_bytes`, 1 GiB. A first limit of 16,384 messages broke a stream of small ones that 0.4.0 delivers. A long mailbox later got [an index](volatile-stream-stalls-node.md). |

**Tests.** `large_rounds.rs`, `large_tables.rs` and `mailboxes.rs` in `crates/pavane/tests/language`. The first test of each, in the case of the last with a limit in messages, failed before its fix.

**Cost.** Other input can run between the frames of one notification, as it always could in the checker. A volatile sender that runs over 1 GiB ahead loses the rest.
