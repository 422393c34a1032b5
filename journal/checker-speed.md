# The speed of the stateful engine

Times are from an 8-core AMD EPYC virtual machine whose host was busy: one binary took from 4.9 to 9.6 s for
one search within a minute. Unless a range is given they are single runs, so only large differences count.
`docs/checker-performance.md` at 725e212c has the final figures, and `docs/internals/reductions.md` each reduction's gain by itself.

## Problem

The first measurement beside the peers, in seconds:

| Search | Pavane, 1 thread | Stateright | Pavane, 8 threads | Stateright |
|---|---|---|---|---|
| Two-phase commit, 9 managers, hashing only | 27.3 | 19.1 | 5.1 | 11.3 |
| Paxos, 3 acceptors, 3 ballots, hashing only | 0.42 | 0.13 | 0.15 | 0.08 |
| Two-phase commit, 30 managers, all reductions | 15.3 | 1.7 | 2.3 | 1.1 |

Each step copied the whole state and checked the invariants before the table said that the result was
old, which 9 in 10 are. With all reductions, both tools explored the same 330,119 states, and no
general canonicalization beats sorting 30 bytes. A tenfold lead had to come from fewer states.

## Fewer states: deferred views

A shard that applies a decision changes the view of the agreement invariant, so the step was visible, and
the search enumerated who had applied what. A pair invariant can instead be checked on the silent runs of
every two nodes, which costs a product of two small sets, memoised by their hash.

| States | Without | With |
|---|---|---|
| `three-shards` | 5,607 | 2,431 |
| `thirteen-shards` | 3,837,337 | 218,022 |
| The log's `catch-up-3` | 23,319 | 15,601 |

It is what lets `two-timeouts` (65 messages in flight) finish. Two traps were found on paper: twins need two
representatives, and a gather whose replies were counted has only one representative run, so a view that
it changes must stay visible. The differential test had to change too. It compared everything beyond a
violation, and reordering the steps around a failing pair changes what is beyond it.

The comparison now checks compiled choreographies. The old model of `TwoPhase.tla` sends every message
again to imitate a network that only grows, which makes each delivery visible; it still serves for the rate.

Variants of these scenarios show how far it goes, on 8 threads:

| Scenario | States | Peak in flight | Result |
|---|---|---|---|
| The budgets of `thirteen-shards` on 20 shards | 1,155,702 | 60 | Complete in 7.5 s |
| The same on 30 shards | 6,205,670 | 90 | Complete in 49 s |
| `two-timeouts` with a restart of the coordinator too | over 76,000,000 | 65 | Stopped after 200 s |
| 13 shards, 5 transactions in sequence, no timeout | over 37,000,000 | 65 | Stopped at a limit of 17 GiB |

## Faster states

| Change | Two-phase commit, 9 managers, 1 thread | Other effect |
|---|---|---|
| Start | 27.3 s | |
| Moves memoised by configuration, a state built only if new, a prefetched table on huge pages, a filter | 12.0 s | 4,200 instructions a state at 7 managers |
| Per-worker copies of the hashes, views checked by their hash, no list of successors | 7.1 s | 2,900 instructions; Paxos with 4 acceptors from 2.5 to 0.7–1.1 s |
| The filter of recent fingerprints alone | 9.4 s without, 6.8 s with | No difference on 8 threads for 2^0 to 2^18 entries |
| 16-bit ids in the frontier | | Half the frontier's memory; time within the noise |
| mimalloc alone | | The log's `read-3` from 2.8 to 2.3 s; 10 MiB more for each thread |
| One pool of threads alone | | `read-3` from 2.3 to 1.7 s; Paxos with 4 acceptors from 0.30 (0.28–0.30) to 0.24 (0.21–0.25) s |
| Only the quorums of a join gather, a cached first test for stale messages, mimalloc and the pool | | `two-timeouts` from 64 to 23 s. Before, lookups of deliveries were 40% of the profile |

Parts that mention one node now only set its initial colour, so a state of a star needs no refinement. That
was not timed alone.

## What failed

- **Prefetching the memoised moves** for a batch, one pass for each of three pointers. The profile showed
  those loads as the hottest instructions. It was slower in five of six alternating pairs on one thread
  (6.3, 8.9 and 9.3 s against 4.9, 9.6 and 7.0 s; Paxos 1.11, 1.20 and 1.45 s against 0.87, 1.14 and 1.09 s).
  The loop is bound by instructions, about 2,500 a state, and mispredictions, about 20.
- **Wrong guess:** the memo would speed up real protocols as much. On `read-3`, with deferred views, it saved
  30% of the processor time and 6% of the elapsed time: the entries were freed on one thread, once a pass.
- **Wrong guess:** five transactions in sequence without timeouts would be the cheapest way to 60 messages. A
  shard's history doubles with each transaction, since it may or may not have taken each lock.
- **XXH3's seed does not separate short inputs.** It is XORed into inputs of at most 16 bytes, so two nodes of
  a test machine had equal fingerprints. Kinds of values are now separated by hashing the hash with a tag.

## Not built

- **Deferring replies too.** A reply to a gather could stay with its sender until the gather ends, as in
  decoupled search. The search for quiescent states would still enumerate who replied, and decoupled search
  already has this reduction.
- **States as arrays of configuration ids** would remove the hashing and copying of the network, a third
  of the instructions. Configurations could then never be evicted, and under symmetry a coordinator
  has nearly as many as there are states. On one thread the engine therefore stays at 1.5 to 1.9 times Stateright.

## DPOR on all threads

Splitting at a fixed depth balances badly, and giving away the subtree at hand gives away the smallest. So a
thread that sees an idle one gives away every unexplored child on its stack, which the cache already has a
rule for: a hit without a summary. Without hashing, `three-shards` ran 1.8 million executions in 5 s on one
thread and 15.2 million on eight. With hashing, six threads explored 2% more states than one. The same
handover by all threads is a checkpoint.

## Checking

The campaign gained the quorum protocols of the decoupled tests, for their join gathers and group
invariants. They found one difference at once: stale messages were consumed in a state that had already
failed an invariant. The oracle also ran on every shipped scenario of at most 6 nodes that it finishes in
100,000 states. On all 42, both engines gave its violations, `sometimes` results, quiescent states and sites.
