# The continuation ended waits that a node keeps renewing

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** Two scenarios passed whose request a cluster never answers. In one, the initiator waited for a peer's endless loop. In the other, a polling loop set
a `Timer` again in each iteration.

**Cause.** Beside an endless loop the continuation fires what is overdue, but it tested only timeouts and a frame's own steps for a restart. A checked node sends no keepalives,
so the initiator was abandoned, and its refusal counted as an answer. Every armed `Timer` fired.

**Fix.** The continuation follows the keepalives that a node would send, from each loop that has just acted or awaits a timeout, and abandons no frame that they reach.
A `Timer` that the latest steps have set is not overdue. Sending keepalives in the search was rejected: they would multiply its states, and affect no safety property.

**What remains.** The checker has no clock, so it cannot tell whether a periodic procedure sets a `Timer` before that expires. Treating such a timer as never due would make every
election that follows heartbeats a false deadlock. docs/assumptions.md lists this.

**Tests.** `parity/renewed_waits.rs`, where `a_timer_that_a_periodic_procedure_sets_never_expires` is expected to fail.

**Cost.** A `Timer` that is shorter than the `sleep` of the loop that sets it now counts as never expiring, as a timeout already did.
