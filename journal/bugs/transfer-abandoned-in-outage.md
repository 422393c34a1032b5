# After an outage, storage nodes held leases that they did not know of

Found by a model that wrote none of the code, testing recorded histories.

## Cause

`submit_transfer` gave up after 24 s, although an acquisition could still commit and a release had already dropped its grant. A transfer whose
outcome had expired ended in the same way, and so did a handoff whose one `Grant` was lost. Nobody renewed or released such a lease until its `ttl_ms` had passed.

## Fix

A holder repeats a transfer until it has an outcome. If that has expired, no attempt can apply any more, and the gateway reads the lease to learn what
happened. `pass_policy` repeats the grant until it is acknowledged or would have expired. Adopting every lease that names the node was rejected, because a client may use that name.

## Tests and cost

`transfers_outlast_a_long_outage`, `transfers_outlast_their_outcomes` and `a_release_covers_the_leases_whose_grants_were_lost` in the store's simulation
failed before the fix. [bounded-steps-store.md](../bounded-steps-store.md#scenarios) lists the scenarios. If only the acknowledgement was lost, a repeated grant can be stale, and then counts as one lost lease.
