# The nightly suite under the default fault budgets

## Problem

Scenarios now get one abandonment by default, and two losses if a node can restart. The checker also
verifies symmetry and encodings, and the protocols gained transfers, sessions and concurrent writers.
Some searches grew several times over, and it was not known whether incidental state was the cause.
Each figure is one run on a 32-core AMD EPYC with a load average of 70 to 115.

## State counts

| Scenario | Variant | States |
|---|---|---|
| `race-10` | 0.2.0 | 551,865 |
| | Defaults | 4,854,807 |
| | `allow_losses(0)`, with or without abandonments | 563,453 |
| `race-with-readers` | 0.2.0 | 421,787 |
| | Defaults | Incomplete at 252,071, after 449 processor seconds and 5.8 GiB |
| | The user's receive has a timeout, whose budget is 0 | 286,511, in 164 seconds and 1.9 GiB |

The first guess for `race-10` was new protocol state, such as sessions or the marks of locks. That
accounts for 2%. The rest is the loss budget, which the deadlock check needs, so it stays.

In `race-with-readers` the report named the cause: more global steps ended at the driver's receive in
`write_and_wait` than at any other line. The user abandoned it and began a second write during the first.
`limit_abandonments(0)` would also have removed the abandonments in the protocol, so only that receive changed.
Concurrent writes remain in `two-wide-writes` and `sixty-in-flight`.

A first pass of 15 s for each scenario suggested that decoupled search had become ten times slower. That was
mostly its start, where each new path runs under 23 permutations: all of `mixed-13` took 493 processor seconds
against 425. Searches with many distinct node states did slow down: `whole-store` from 16 to 163 seconds.
Formatting and verifying fields is 14 to 21% of their samples, and no function exceeds 9%. Sampling that
verification would weaken it, and was not tried.

## Scenarios that could not fail

| Gap | Cause | Change | Mutation |
|---|---|---|---|
| `sixty-in-flight` passed without fencing, and `expiry` with an expiry that ignores locks | The monitor compared writes with grants, and an expiry grants nothing | A node invariant reads the log of the lease's shard. Unlike a new event, it adds no state | `unfenced-wide-write`, `expiry-ignores-locks` |
| Seven lease scenarios of the store exempted linearizability | The store's model needs positions, which lease responses lack | A model of one lease. Storage nodes transfer it outside the history, so there it requires only that tokens never return | `old-token-renewed` |
| No empty disk rejoined at 13 replicas | Admission needs an entry of the current term, and the catch-up budget was 0 | `empty-rejoin-13`: 23,111 states | `empty-rejoin-without-a-new-entry` |
