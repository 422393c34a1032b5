# Verifying symmetry

## Problem

`Member` has equality only, and the checker took that as proof of symmetry. A `join_values` whose join keeps
its left operand, `encode(&member)`, `format!("{member:?}")` and `iter_ordered` with another family's
name all order members. The search then skipped states that were not equivalent, and passed a program
whose assertion fails.

## Options

| Option | Result |
|---|---|
| Types | Not possible: every value needs an encoding and a text, and a `Join` is arbitrary code. |
| Test the join laws in `join_values` | Not built: it covers one of the four ways. |
| Every permutation for every call | Not built: 13 replicas have 6 billion. |
| Repeat each call under the reversal, and under up to 23 permutations on a new path or after a call that exposes ids | Chosen. |

A difference could be a violation, but a program that elects the member with the lowest encoding is
correct on a cluster. So the search starts again without symmetry, and gives the true verdict with a
warning. An error of the comparison then costs time, and never causes a false alarm.

The reversal alone is not enough: the first of the values `a, b, a` is also the last. That is why the folds of
`MemberMap` and the `Debug` of `Member` mark the call for more permutations. Encoding cannot mark it, since
the node itself encodes members in every step.

A first test expected a warning for a step whose order-dependent value fed only an assertion that always
held. There was none, correctly: that step commutes with every permutation.

## Cost

Processor seconds of three runs on two threads, on a shared and loaded 32-core AMD EPYC. "After" also
includes the [determinism checks](determinism.md), which were not timed alone.

| Scenario of `replicated-log` | Engine | Before | After |
|---|---|---|---|
| `catch-up-3` | stateful | 0.77 to 0.83 | 2.22 to 2.48 |
| `failover-3` | decoupled | 1.60 to 1.81 | 1.82 to 2.41 |
| `rejoin-3` | decoupled | 4.83 to 5.54 | 6.04 to 6.31 |

The cost grows with the distinct node steps, not with the global states.

## Reducing the cost

None of these changes omits a distinct test. Same machine, under load.

| Change | Gain |
|---|---|
| Permutations that agree on the nodes of a call run once | `transaction-with-failover`: from 3.4 to 3.7 processor seconds, to 1.3 to 1.8. `whole-store`: from 198 to 150, in one run each |
| The cached node is boxed, and short inputs are hashed in one call | Samples of `restarts-3`: `memmove` from 11% to 6%, hashing from 4% to below 1%. Not timed alone |
| The run on renamed members counts as the second run of a step | One run fewer for each stateful step. With the previous row, `catch-up-3` and `rejoin-3` showed no gain in time, but their protocol had changed too |
