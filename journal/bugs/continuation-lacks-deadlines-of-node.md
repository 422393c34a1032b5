# Progress passed for requests that a cluster always abandons

**Found by** a model that wrote none of the code, comparing the checker with clusters.

| How it showed | Cause | Fix |
|---|---|---|
| A name waited for a loop that sleeps for 40 s. The scenario passed, and a cluster refused the request after 30 s | A loop with a timeout counted as sending keepalives. A node sends them only after a step, at most eight times in `abandon_timeout` | The continuation sends and passes them on after steps, with that interval |
| A loop of 0.5 s and a sleep of 1.7 s were a false violation, with a timeout of 2 s | The keepalives of a loop that had ended did not count | The same |
| A message arrived 35 s before its call. The scenario passed, and a cluster dropped it | An early message stayed in flight without a deadline | It is dropped after `abandon_timeout`, unless a running loop keeps it for a later call. One for a group without a leader is dropped after 5 s |
| Without a budget of faults, neither was reported even then | A search lets a `sleep` take no time, so each quiescent state followed the response | With progress, a state in which only sleeps remain is quiescent. The first state always gets a continuation |

The last row was a wrong guess at first: the two tests still passed after the keepalives were exact, because no continuation ever ran their request.

The clock skips cycles, and would have skipped the step at which a keepalive is due. The interval of a frame is therefore a deadline of the clock, although nothing fires at its end.

| Rejected | Reason |
|---|---|
| Restart the deadline at every step of a loop | It passes pauses of 3 s and 28 s, for which a node sends nothing in 31 s |
| Send keepalives from a timer of the node | They would keep a deadlocked loop for ever |
| Drop an early message while the procedures that are not fair are still withheld | Without `require_progress` that is a false deadlock, so the run with all procedures decides |

A node keeps the messages of at most `mailbox_limit` later calls in each period. The continuation drops them while more than that many wait.

**Tests.** `parity/reclamation.rs`. Its two first tests failed with `passed, complete (0.0 s, 2 nodes, 1 client, 4 states)`. pavane-conformance's `tests/effects.rs` requires the verdict of production nodes for 150 combinations of pauses.
With the fixes undone, its three tests of pauses and that of a failover fail, and the random programs of the differential test, which require no progress, had never failed.

**Cost.** A scenario with progress and sleeps has more continuations.
