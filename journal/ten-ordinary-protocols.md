# Shared budgets, indexed families and bounded waits

## Problem

[Two ordinary protocols](ordinary-protocols-at-14-nodes.md) did not finish at 14 nodes. A model that had not read the checker then wrote ten more from the manual, each with 14 nodes and 2 restarts.
Four of those finished within 45 s on 4 threads. The target is nine, in 10 minutes each, with default flags.

All figures are single runs on a 32-core AMD EPYC virtual machine with a load average of 35 to 100, so processor seconds mean more than elapsed ones. No run had 32 cores.

## Results

| Protocol | Before, 45 s on 4 threads | After, default flags | Its planted bug, 30 s on 3 threads |
|---|---|---|---|
| Reliable broadcast | Complete | Complete, 2.4 s on 4 threads | Caught |
| Gossip | Complete | Complete, 7.6 s | Caught |
| Three-phase commit | Complete | Complete, 3.8 s | Caught |
| Primary and backups, which waives deadlocks | Safety | Safety, 2.4 s | Caught |
| ABD register | Deadlocks undecided | Complete, 2.7 s | Caught |
| Quorum lock | Deadlocks undecided | Complete, 2.5 s | Caught |
| Token ring | Unfinished at 2.3 million states | Complete in 39 s on 8 threads, with 2.4 million. The stateful engine decides it, so the gain is only the longer run | Caught |
| Ring election | Unfinished | Not run to its end. With `--engine decoupled` it is complete: 6.3 million states, 383 processor seconds, 4.9 GiB, before the confirming search was added | Not found |
| Chain replication | Unfinished | Unfinished after 491 s on 8 threads | Caught |
| Barrier | Unfinished | Not run to its end. Each engine alone was unfinished in a short run | Caught |

So seven are shown to finish, and the target is missed. The other three have these causes:

- **Ring election.** Each hop spawns an instance, whose id has the boot nonce of its node. A restarted node therefore sends another message than one that did not restart, and each pair of restarts is a state of its own.
  Nothing compares the ids of such instances. Erasing them was not built, because generated code can read them.
- **Chain replication.** Two writes can pass each link in either order, and a restart between them leaves different sets: 3.6 million decoupled states had only 87,002 distinct multisets of labels. Merging states that differ in one
  member's set would join them, but needs counterexamples from a graph of paths. Its recursion under a timeout is also outside `bounded-waits`. The stateful engine keeps which two links have restarted.
- **Barrier.** The gatekeeper stores the set of workers and holds a frame for each, so it distinguishes the senders of held messages. Its set reached 40,390 configurations in 8 s. Its `wait` has no timeout, so only the stateful engine
  can decide deadlocks, at under 2,000 states a processor second. No reduction for stored sets of members was built.

| Earlier protocol | Safety, default flags | Its safety mutation |
|---|---|---|
| Viewstamped Replication | Holds after 131 s on 8 threads, in 357,414 states. Progress was unfinished at 240 s and 3.8 million states, so the verdict is incomplete | Found in 7 s on 4 threads |
| Move between two replicated shards | Unfinished. Even without elections and with one gateway, its mutant reached 96 states in 30 s | Not found in 60 s on 6 threads |

## Gain of each change

[The arguments](reduction-arguments.md) are with those of the other reductions.

| Change | Search | Without | With |
|---|---|---|---|
| `local-budgets` | `whole-store` | 1,794,219 states, 568 processor seconds, 3.2 GiB | 1,239,753 states, 548 s, 2.7 GiB |
| | `restarts-13`, whose restarts were local already | 21,946 states, 258 s | 21,920 states, 259 s |
| | Primary and backups, with `indexed-symmetry` | 13,370 states | 390 |
| `indexed-symmetry`, added to that | Viewstamped Replication | At depth 5 after 50 s | Ends at depth 10 in 80 s |
| `bounded-waits` | ABD register, quorum lock | Incomplete | Complete |
| Restarts memoised by their disk | `restarts-13` | 259 s | 161 s |

`local-budgets` has a cost with merged groups: elections and restarts join one closure, which one thread computes. The move had expanded 403 states after 30 s, and now expands none in 60 s.

On 13,161 random protocols, decoupled search with `local-budgets` denotes exactly the states of an unreduced search, each with its least budgets. `indexed-symmetry` gives the oracle's verdict on 40 random walks in three engines. Of the random
choreographies of the conformance tests, 26 have only bounded waits, and neither a limited stateful search nor random schedules found a deadlock in them.

## What failed

- **The first `bounded-waits` was wrong.** It [never ran the handlers of timeouts beyond their budget](bugs/checker-bounded-waits-skipped-late-code.md).
- **A second decoupled search without budgeted steps**, beside the others, was to find the move's bug, which needs no fault. It did not within 60 s, and was removed. It is in 173f308e.
- **Wrong guess:** `two-rejoins` was slow because of the default budgets of timeouts and abandonments. It had [lost its symmetry](bugs/checker-exposed-frame-origins.md).
- Dynamic partial-order reduction was not added to the default search.

## Two and three failovers of the whole store

The cost is in the states of single nodes, nearly all of them leaders, at about 1 ms and 4 KB each. These are for a transaction and then a read:

| Elections | Reports of terms | Node states | Processor seconds |
|---|---|---|---|
| 0 | 0 | 641 | 1.3 |
| 1 | 0 | 9,316 | 14 |
| 1 | 1 | 40,369 | 53 |
| 2 | 2 | Unfinished | Over 867, and 4.4 GiB |

No field explains them: without the largest, `Leader.state`, two thirds of the distinct texts remain. A report on demand would remove the factor of four, but [it is eager on purpose](bugs/rollback-commits-dropped-expiry.md).
A new leader's step that watches no lease distinguished a fifth of the texts, and is gone. Restarts took a third of the log's samples and a sixth of the store's; the rest is decoding and verifying fields.
A search that separates a node's `Replica` from its `Leader` and its replicated role might gain the missing factor. It was not tried.

`two-failovers` and `three-failovers` therefore stay unfinished. `transaction-with-two-failovers`, which has no other request, passes with 8,795 states in 581 processor seconds and 3.4 GiB.
A write and then a read with two elections was unfinished after 727.
