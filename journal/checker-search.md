# The general engine: stateful search with deferral, not DPOR

## Problem

The design named source-set DPOR with state hashing as the engine that takes every program. It has
to finish two-phase commit at 14 nodes, and the log at 3 replicas within the quick suite.

## Options

Both engines were built over one memoised transition layer and tested against the same oracle. The
counts are explored states, with 3 shards, 2 transactions, 1 timeout and 2 restarts (`three-shards`),
and on the log's `catch-up-3`. The machine was shared, so times are not reported.

| Engine | `three-shards` | `catch-up-3` |
|---|---|---|
| Breadth-first, hashing only | 1,488,368 | over 50M |
| Breadth-first, symmetry and dead messages | 64,604 | not measured |
| DPOR with the same, source sets only | 63,340 | over 3M |
| DPOR, sleep sets only | 105,720 | over 3M |
| DPOR, source sets and sleep sets | 96,060 | over 3M |
| Breadth-first, plus deferral | 5,607 | 346,028 |
| Breadth-first, plus deferral and stale messages | 5,607 | 23,035 |

`docs/internals/reductions.md` has each reduction alone.

Source sets gain 2%. Requests and replies race everywhere, a state's other nodes can nearly always
send to it, and a cache hit has no clocks, so its summary makes most states expand fully. Sleep sets
cut transitions by 2% and *add* half as many states again, because a state that returns with a smaller
sleep set is explored once more. They pay only without a cache, where they give exactly one execution
for each class. Both stay on in the DPOR engine, whose use is searches that cannot hold a cache.

Deferral attacks what DPOR cannot: the states themselves. In these protocols most steps are silent
(a vote that completes nothing, a decision that a shard applies, a restart), and moving them right
needs no knowledge of the future, so it works in a parallel breadth-first search. It gains 11 to 16
times alone.

## Choice

The default is the breadth-first engine. Its first version completed `thirteen-shards` (then without a
restart of the coordinator) in 1,279,197 states. It did not finish 60 messages in flight at 14 nodes, and on
one thread it was slower than Stateright. [checker-speed.md](checker-speed.md) continues from there.

## Smaller decisions

- **Symmetry without renaming.** Renaming a node state means decoding and encoding it. Each value is
  instead split once into a shape and masks of ids, and only the fingerprint is canonical. The search
  stays on concrete ids, so traces need no inverse permutation.
- **The tree stores two integers a state**, the parent and the successor's index, and a trace is rebuilt
  by expanding its path again. That is why a checkpoint saves the interned ids.
- **Old disks are messages.** A backup step sends the disk to its own node and reserves the restart.
  Keeping each node's history of disks in its state would have split states by their past.
- **A step that never returns** cannot be interrupted. The supervisor marks the call, abandons the thread
  and searches again, so no step pays for a second thread.
- **Incremental fingerprints and a memo for pair invariants** together raised the rate without symmetry
  by about 1.8 times, in one trial run.
- **Wrong guess:** checking the continuation from every *explored* state finds every livelock. A request
  that is accepted silently and then spins is never in an explored state, so that pass runs without deferral.
- **Wrong guess:** the first test for cycles let a step that keeps its state support the steps into and
  out of that state. It reported a possible cycle in the acyclic `read-3` and searched it twice.

## Checking the reductions on real programs

Random protocols test the engines, but not the claims that the node adapter makes to them (which
replies are only stored, which messages are dead, how ids are renamed). So the oracle also ran on
every shipped scenario of at most 7 nodes that it could finish in 150,000 states. On all 37, both
engines gave its violations, `sometimes` results, quiescent states and reached sites.
