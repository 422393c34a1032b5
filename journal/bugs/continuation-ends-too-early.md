# A continuation judged frames, goals and waiting requests too early

**Found by** a model that wrote none of the code, comparing the checker's verdicts with clusters.

| How it showed | Cause | Fix |
|---|---|---|
| A frame that leaked after two timeouts passed beside an unrelated heartbeat | The run passed after two generations of frames during which any procedure had started | It also awaits every frame that descends from its first state, or from the first start of a fair procedure at a node. Steps pass that on through frames and messages |
| A request that waited for the effect of a crashed one was a deadlock | The retries began only after every other response, and each round awaited all responses | A retry waits only for its backoff. If a wait fails while a refusal is recorded, the run is repeated with the retries first |
| With 13 nodes, all 32 retries missed the primary for 5 of 100 values | A hash chose the node of each retry | A retry goes to an accepting node with the fewest attempts, and each node gets at least two |
| Two progress goals failed unless they held in one state | One flag stood for all goals | Each goal is recorded by itself |
| With `limit_clock_drift` and unlimited starts, a timer of 60 s fired within 1 s | The action that stands for any number of starts has no deadline | Such a timer uses its ordinary start |

| Rejected | Reason |
|---|---|
| Await only the frames that do not descend from a start | A leak that descends from a fair start would pass |
| Always retry first | Invariants, monitors and goals do not apply from the first retry on |
| Count a goal that holds while a request is pending | "All replicas agree" holds before the request has had any effect |

**Tests.** `parity/progress.rs`, and the drift limit in `parity/continuation_failures.rs`.

**Cost.** The quick suites took the same CPU time, within the noise of single runs on a loaded machine. A chain of frames that never ends and never repeats a state is now `incomplete`.
