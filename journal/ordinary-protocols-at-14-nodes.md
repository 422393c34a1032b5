# Ordinary protocols at 14 nodes

Four protocols were written from the manual, without regard to the checker: Viewstamped Replication, a move between two replicated shards, the repair of an erasure-coded stripe, and Vertical Paxos.
The target is a complete search for safety with two restarts in 30 minutes on 32 cores, for nine of ten such protocols, and each safety mutation found in two.

## Before the reductions

None completed. These are single runs with 16 threads and 30 GiB.

| Protocol | Unchanged | With a safety mutation, 60 s |
|---|---|---|
| Viewstamped Replication | Stateful: out of memory after 18 million states at depth 7, growing 10 times a level. Decoupled: 396,367 states after 420 s | Found in 21 s, by random schedules |
| Move, on the log | Out of memory after 3.4 million states at depth 7, growing 6 times a level. Decoupled: 864 states | Not found |

The first indexes its replicas by the view, so it had no symmetry. The second runs three logs with shared budgets of restarts and timeouts.
[The first reductions for them](ten-ordinary-protocols.md) came later. The first run of the move showed [a bug of the checker](bugs/checker-lost-durable-messages-with-the-log.md).

At 3 and 4 nodes both pass with progress, in 8 s and 4 s, and all six of their mutations are caught.

## With them

[The arguments](reduction-arguments.md) describe each reduction. The scenarios have their own sizes and budgets, but `allow_deadlock()` replaces their progress checks. That of the move is new: it has
11 gateways and `run_unreplicated`, and the one on the log was not run. These are single runs on an overloaded machine, at optimization level 2 and without the harness's instrumentation. Times are processor seconds.

| Protocol | States | `--engine decoupled`, before `step-memo` | Default engines, 4 threads |
|---|---|---|---|
| Viewstamped Replication | 101,126 | 15 | Not run |
| Move | 107,656 | 7 | 20 |
| Stripe repair | 471,457 | 68 | 241 |
| Vertical Paxos | 766,207 | 406 | Not run |

The setup of stripe repair has 60,480 placements, of which the checker [tries a sample](setup-symmetry.md). Its result is therefore not complete, and a pass needs `allow_sampled_variants()`.

Before `separate-leaders`, inert failovers and `indexed-symmetry` were added, none ended within 30 s on two threads. The reductions were not measured one by one.

With default flags, the checker finds five of the seven safety mutations at 14 nodes within 3 s, and a sixth in 21 s. It does not find the seventh in 120 s: the scenario that catches it has five requests, and this one has three.

With its progress check, a scenario of this size stays incomplete, and the report names the bounds that pass. Unchanged, with 4 threads and 3 GiB, Viewstamped Replication ends after 10 minutes with
`safety: complete at 14 nodes, 2 clients, and all budgets`. That safety search is a repetition within a tenth of the time limit, so it can understate: at a limit of 100 s it got "at most 1 of each budget",
although decoupled search had already ended its main search with all of them.

## Tests of soundness

The reduced search and the oracle agree on 11,122 random protocols on real nodes. The comparison detects each planted defect of a reduction. Its protocols are one family, and it missed three real defects that a review then found:
an inert step that ended a frame with a `Responder`, separate leaders whose group members bind a name, and a flag that the key of the memo lacked.

`protocols/replicated-log/tests/contract.rs` checks the contract of `run_unreplicated` at three replicas, with two requests and up to two elections, or a recovery. The oracle lists the outcomes without the log, and the log must add none.
It caught all three mutations that were tried: `read-without-a-majority-round`, `small-commit-quorum` and `vote-for-any-log`. Longer runs rest on the log's own scenarios.

## Wrong guesses

| Guess | Result |
|---|---|
| A concurrent map can hold the memo | Its lock reads a clock under contention, which the harness reports as nondeterminism of the step. The table only tries its locks |
| A variant can draw a term from all 64 bits | The sequencer adds terms, and overflowed. A log counts elections, so terms stay small |
