# Leases stayed free for minutes after an assignment, if their node had a stale grant

**Found by** a model that wrote none of the code, testing assignments with a paused storage node.

**How it showed.** Leases of 3 s expired during the pause, and were assigned again with 10 minutes. Most were still free 30 s later. So was a lease that a client had released before its assignment.

| Cause | Fix |
|---|---|
| The transfer to a new `ttl_ms` had a conflict, and the node kept the grant, so each retry used the stale token | The conflict ends the grant |
| A loss replaced the timer of the assignment with a quarter of the new `ttl_ms`. A failed handoff had the same delay | The first attempt after a loss is made within 200 ms. Only further attempts wait longer |
| Sibling: with unchanged terms, the node did nothing until its next renewal | An assignment starts the renewal of that `ttl_ms` at once |

Keeping a timer that is set was rejected: it may be that of a handoff, and far later.

**Tests.** The three tests `an_assignment_with_*_replaces_stale_grants` and `a_loss_postpones_no_acquisition_of_an_assignment` in the store's simulation failed before the fix.
The scenario `reassignment-after-expiry` catches `stale-grant-is-kept`. The other two fixes change only deadlines, which the checker lacks.

**Cost.** One renewal message for each node and assignment.

That message changed the random delays of `large_assignments_that_wait_for_a_silent_node_leave_most_of_a_gateway_free`, in which a storage node then shed an instruction of 10 MB.
Without the fix it did so with three of eight seeds. The gateway repeats such an instruction, so the test now allows it.
