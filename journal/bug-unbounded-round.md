# One round ran every woken frame

**Found by** a review of the design, by reading.

**How it showed.** One notification ran 200,000 frames in one turn of the event loop, during which a node sends no heartbeat.

**Cause.** A drain of the queue was bounded by the queue's length at its start, and the frames after a `yield` not at all.

**Fix.** Each runs at most 4,096 steps, and the rest stay queued. A limit on time was rejected, since simulations must be repeatable.

**Siblings.** Timeouts, timers and [retransmissions](bug-retransmission-starves-message.md) have bounds. These loops have none but `frame_limit`:

| Loop | Why it stays |
|---|---|
| The evaluation of all `bool` conditions in each round | It is their meaning. A `Signal` avoids it. |
| The callers of a keyed instance, the frames that an interruption cancels, and the spawns of one step | They belong to one atomic step. |
| A report of the collector, the end of a sweep, the search for passed calls, and a change of leader | They scan the frames and run no user code. A report must describe one state. |
| The mailbox of one frame, at each of its messages | Flow control bounds a durable one. A volatile one has no limit. |

**Test.** `crates/pavane/tests/language/large_rounds.rs`, which failed before the fix.

**Cost.** Other input can run between the frames of one notification, as it always could in the checker.
