# The continuation ended waits that a node keeps renewing

**Found by** a model that wrote none of the code, testing the checker.

**How it showed.** Two scenarios passed whose request a cluster never answers. In one, the initiator waited for a peer's endless loop. In the other, a polling loop set
a `Timer` again in each iteration.

**Cause.** Beside an endless loop the continuation fires what is overdue, but it tested only timeouts and a frame's own steps for a restart. A checked node sends no keepalives,
so the initiator was abandoned, and its refusal counted as an answer. Every armed `Timer` fired.

**Fix.** The continuation follows the keepalives that a node would send, from each loop that has just acted or awaits a timeout, and abandons no frame that they reach.
A `Timer` that the latest steps have set is not overdue. Sending keepalives in the search was rejected: they would multiply its states, and affect no safety property.

**A periodic renewal.** Treating every `Timer` that a periodic procedure sets as never due would make a false deadlock of one that is shorter than the period. Before the last phase of the continuation
fires a `Timer`, it therefore runs each periodic procedure to quiescence, and reads the period and the duration. It skips the `Timer` if the duration is longer, the state is as before, and no other timer
or timeout shortens it. A cluster can repeat that run for ever. The 272 quick scenarios of the five protocols kept their verdicts.

**What remains.**

| The checker still fires | Because |
|---|---|
| A `Timer` whose renewal changes a field or sleeps | One period then does not show that the renewals go on. Skipping it would make a long countdown undecided. |
| A `Timer` that another `Timer` or a timeout renews | Their deadlines are not state, and other steps may postpone them in turn. |
| A `Timer` whose procedure is a fair start | The scenario itself declares that it starts. |
| An abandonment that a periodic procedure postpones | It was not built. It needs the same comparison with `abandon_timeout`, along the path of the keepalives. |

A clock in the continuation would cover these, but was not built: beside a heartbeat of 10 ms, its 2,000 timers would end before one `abandon_timeout`.

**Tests.** `parity/renewed_waits.rs`. `a_timer_that_a_periodic_procedure_sets_never_expires` failed before the second fix, and `a_timer_that_is_renewed_too_rarely_expires` has its controls.
`a_timer_that_is_renewed_beside_a_changing_field_never_expires` is expected to fail.

**Cost.** A `Timer` that is shorter than the `sleep` of the loop that sets it now counts as never expiring, as a timeout already did.

A [lookahead with a clock](../explored-verdicts.md#renewed-waits) later covered what remained.
