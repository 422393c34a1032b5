# A new client beside a steady one got no results

A client that started beside a steady one fell to no commits at 65% of the capacity, and was never refused.

**Cause.** The surge limiter held it to the steady client's rate while it raised that client's latency, which any load does in a store that batches.
The queue of a limited client never counted as overload, so each request waited until after its timeout.

**Fix.** [Admission](../admission.md) limits a client only while the window is full.

**Test.** `new_client_beside_a_steady_one_gets_its_rate_below_saturation` in `crates/pavane-runtime/src/admission/tests.rs`.
