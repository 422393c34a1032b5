# Decoupled search on compiled roles

## Problem

The prototype of this engine had hand-written nodes without ids, whose handlers could only reply, and
whose gathers ended in one step. Compiled roles are bytes that contain member ids and frame counters.
They send to anyone, and take the replies to a gather one by one. All figures are counts; the machine
was too loaded for timings.

## Gain of each reduction

The shipped log with pre-votes, 2 elections and 1 write, on one thread. Each row turns off one reduction.

| Replicas | Off | States | Transitions | Largest set |
|---|---|---|---|---|
| 13 (also 7, 9, 14, 63) | nothing | 2,775 | 5,471 | 32 |
| 13 | dead messages | 7,655 | 11,187 | 3,312 |
| 13 | subsumption | 5,330 | 8,479 | 32 |
| 13 | answered messages | 2,785 | 5,476 | 512 |
| 13 | counted quorums | unfinished | over 199,000 | |
| 5 | nothing | 2,778 | 5,471 | 32 |
| 5 | symmetry | 13,629 | 28,052 | 32 |
| 5, 1 election | nothing | 84 | 119 | 12 |
| 5, 1 election | held replies | 11,368 | 38,348 | 1,153 |

With 4 elections and no pre-votes, 0 writes take 56,567 states and 2 writes 1,997,658. The run with 3
writes was stopped at 910,000 states to stay within 12 GiB; the factor at 3 elections suggests 5 million.

## Member ids

An anonymous member's set is written under its family's last id, and a member is named when a step's
label fails a swap test. Only labels need the test: closure commutes with permutations, so invariant
sets stay invariant. The same test covers `choose_member`, subsets and unicast.

Naming in order of first action loses the symmetry among the named members. Sorting them by their
first labels took a hand-written log with 3 elections from 89,283 to 77,675 states. I had guessed a
factor of 2 to 6, but elections are mostly ordered by their terms. The key is lexicographic, because a
hash of the whole history would rename every set at almost every step.

Several anonymous classes in one family were considered for map gathers, and not built. The replies of
12 shards with per-shard values have too many multisets even then. The store made its votes a join.

## Stale messages

The prototype drops a message that is a no-op in every explored future, and validates that over all
pairs of a node state and a message. With ids those pairs are too many, and each refutation repeats
the whole search. On the hand-written log (3 elections, 1 append):

| Option | States | Sets | Largest set |
|---|---|---|---|
| Keep them | 77,675 | 758,052 | 528 |
| The model declares them dead (the upper bound of the gain) | 71,646 | 449,745 | 48 |
| Keep the answered copy instead (chosen) | 71,632 | 764,241 | 26 |

The growth came from configurations with a quorum mark beside those with the undelivered request, so it
is enough to make the first dominate. That needs only a check in the configurations that exist, and a
refutation concerns one receive. It does not let histories share sets.

On the shipped log the assumption fails for appends, and with disk faults also for votes. Two attempts
to save it failed. Accepting a redelivery that equals a local action was still refuted. Allowing the
redelivery, as an over-approximation to be confirmed by replay, changed nothing with one intact restart
(633,996 against 638,054 sets); it would also have made `sometimes` inexact.

## Gathers

A join's copies stand for any quorum, so the engine needs no model of the frame. At first every waiting
state stored its replies one by one, and those accumulators were three quarters of all node states
(397,948 against 103,251). Now one probe for each frame finds out which replies end the gather. With
that, and without timeouts whose budget is spent, 3 transactions with map gathers on 12 shards went from
28,966 to 5,555 node states, and from 21,526 to 14,228 transitions.

Skipping the end of a stale gather when an unlimited timeout reaches the same configuration gains 17% of
the states (8,495 to 7,080 with 3 elections), at the cost of larger sets. Deferring all silent ends was
estimated at a factor of 2 and not built.

## Restarts

A shared budget makes each restart a global step. A limit per node makes it local and covers more: 2
elections with a rejoin take 13,757 states with one shared restart, and 8,629 with one restart of every
node. The backup for an old disk first had a shared budget in both cases, which left that scenario
unfinished at 137,000 states.

## Several groups

| Whole store, 3 groups of 3 | Transaction, write, read | With a failover |
|---|---|---|
| Every node a member | 188,549 states | 2,812,184 states |
| A group is a tuple of node states | 7,180 states, sets of 19,467 | unfinished, sets of over 1,000,000 |
| A group is a decoupled state (chosen) | 7,504 states, sets of 48 | 23,419 states, sets of 605 |

The failover column is `whole-store-with-failover`, except that the tuples ran a smaller workload with
pre-votes. The tuples are in the history, before "Search each replica group with a decoupled search of
its own". The first run with a failover found a deposed leader that panicked on its successor's slice.

## Memory

A state cost 11 KB, nearly all in the 11 sets that it created. Dropping the sets of expanded states left
the count of the hand-written log unchanged (320,420) at a third of the memory, because a state is
nearly always subsumed within its own level. Node states remain, at some kilobytes each, and are the next
limit.

Without quorum constraints nearly all states share a center, and the scan of a trie node was quadratic:
4 transactions stalled below 40,000 states. With an inverted index they finish, at 525,723.

The memory described here was replaced later; see nightly-gate.md.

## What the differential tests found

Two of 13,000 random protocols had a state without a schedule. Moves that change nothing are dropped
once their coverage is recorded, and the path had used one, on a shared message, before that. Such a
delivery is now never a step. No run found a missing or an extra state that was the engine's fault.
