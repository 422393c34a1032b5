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

## Finishing the large scenarios

Eleven scenarios had never completed under the stricter checker. Eight did on 8 cores and 32 GiB without any change.
`three-failovers`, `elections-and-restarts-13` and `many-elections-13` exceeded 25 GiB. None had a violation.

Each figure is one run on an 8-core virtual machine (AMD EPYC). The machines differ: one was twice as fast as the
other eleven, and I first took that for the gain of a change.

### Time

In `whole-store`, node steps took 66% of the samples with frame pointers: 34% decoded states, and 25% formatted
fields to verify their encoding. A flat profile had hidden that, since no function has 6%.

| Change, added to those above | `whole-store`, CPU seconds | `restarts-13` |
|---|---|---|
| 0.3.0 | 191 | 119 |
| Decode and verify only the roles that had an input; node states as shared chunks | 142 | 85 |
| `Timer::create_timers`, so that a jitter does not repeat each append and restart three times | 119 | 87 |
| The same, with the checker not built incrementally | 103 | 68 |
| 0.2.0, for comparison | 19 | 37 |

The state count of `whole-store` stayed 160,285. Against 0.2.0 it has 3.1 times the group states (52,243 against 16,661),
each at 1.7 times the cost. I did not find which change of the protocols added them. A build with fat LTO and the
native instruction set took 3.5 minutes and showed no gain (79 for `restarts-13`).

### Memory

I guessed that node states filled the memory, and stored them as shared chunks. That was wrong: `many-elections-13` had
2.6 million of them, against 46 million sets, when it passed 24 GiB, and `three-failovers` still ran out.

| Cause | Change | Before | After |
|---|---|---|---|
| The inner tables of merged groups were never freed, and each move stored its edge | Drop them at the size of the cache; intern edges | `three-failovers` incomplete at 25 GiB | Complete in 20 GiB |
| The sets of waiting states lay on nearly every page of the dropped tables | Copy each batch into three allocations | `many-elections-13` with a cache of 9 GiB: 18 GiB at 730,000 states, and 30 at 1.5 million | 9.8 GiB at 770,000 states |

### Coverage

The refusal of a query that waits too long needed over 30 concurrent scans, so its limit became the parameter `max_query_wait`.
`supply_entries` polls, which is an unbounded local loop without a budget. It also needs a heartbeat, since the leader's replica
learns of the last commit only in the next round. Two probes of three replicas did not finish in 4 minutes; two replicas take 53 s.
