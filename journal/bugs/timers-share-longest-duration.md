# A continuation gave each armed timer the longest duration of its statement

**Found by** a model that wrote none of the code, comparing the checker's verdicts with clusters.

**How it showed.** If one timeout or `Timers` field was armed with several durations:

- A request with a timeout of 10 s hid the deadlock of one with 1 s, beside a timer of 5 s.
- A lease of 1 s never expired beside a permanent one, which was a false violation.
- The trace of a real deadlock after a backoff replayed as "no violation", because the failing run had itself raised the duration.

**Cause.** A state stored no durations. The continuation read them from a table that grew during the search, so it did not depend only on its first state.

**Fix.** If a search decides deadlocks, the header of a node's state holds the duration of each armed timer. The timeouts of a durable frame are in the frame instead,
because they travel on old disks and in the log. The table serves only the traces of earlier versions.

One outcome for each timing would split each arming of an election timer by the three samples, the flags and every rank. But a continuation has no faults or load, and keeps
each node's rank. So the runs of a step that differ only in durations share one outcome, which has the duration of an idle node at each rank. That list does not depend on the node,
so symmetry still applies. Each choice keeps its own outcome.

| Rejected | Reason |
|---|---|
| Run with the shortest and with the longest durations | It misses mixed durations, and requiring both to fail is a false pass |
| Store the table with which the failing run began | It repairs only the replay |
| The longest duration among the ranks | A short timeout at one rank would still be hidden |

A `Timer` that gets the deadline of another field by a swap or a move keeps the duration that its own field had.

**Tests.** `parity/durations.rs`, which also replays a trace of 0.6.0 with its table.

**Cost.** The quick suites took the same CPU time, within the noise of single runs on a loaded 32-core machine. The states of the log, the sequencer and the leases changed by less than 1%,
those of two-phase commit grew by 3%, and those of the store by 19%, at most 45% in one scenario (`put-during-move-with-timeout`). A search without the check of deadlocks stores no durations.

The trace format has version 6, and the model version 3.
