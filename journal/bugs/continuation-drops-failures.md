# An assertion that failed during a retry was dropped

**Found by** a model that wrote none of the code, comparing the checker's verdicts with clusters.

**How it showed.** With `allow_permanent_failures`, a client's retry reached a failing `assert` on a node whose reply it did not need. The scenario passed.
On a cluster, a kill of the first front and the retry at the second ended that node's process.

**Cause.** One flag exempted the retries from the scenario's invariants, and also made a run skip each step that failed. The run then passed if it reached its
goal without that step. The same flag was cleared in the run with all procedures, after a start under the scenario's `limit_starts`, and after a timer that
`limit_clock_drift` excludes.

**Fix.** The flag exempts only invariants and monitors. A step that fails is recorded for the trace and ends the run, and it is preferred among the outcomes of its input.
The result is a violation, or `incomplete` if the run has exceeded a `limit_starts`, on which an assertion may rely.

| Sibling | Change |
|---|---|
| Nothing was checked after the last response to a retry | The run continues until its frames have ended |
| A run passed at its step limit if its frames had changed in its second half | It is `incomplete` |
| A run fired timers in an order that the drift limit excludes. That dropped failures, and gave false deadlocks | It first fires the timer that must expire earlier, even if that is not fair |

| Rejected | Reason |
|---|---|
| Return the stored failure after the retries | The run with all procedures would still drop it, and a choice could avoid the failing outcome |
| Skip a premature timer | If the timer that blocks it is not fair, both would wait for ever |

**Tests.** `parity/continuation_failures.rs`.

**Cost.** A run continues after its retries. No quick scenario took measurably longer for that.
