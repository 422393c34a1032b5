# Checking the store

## Problem

Two-phase commit must be explored at 12 shards with four conflicting transactions, two timeouts and
restarts. The first protocol did not finish two transactions at that size once faults were allowed.

## Votes as a join

Each vote carried the shard's own prepare id and report, so the coordinator gathered a map, and the
checker branched on which shard said what. Now a vote is a join: the worst verdict, the highest
proposed version, and the progress of only those shards that have entries without a position. That
needed one id for each attempt and an abort floor in cut numbers (store-commit-path.md).

States of the decoupled engine; every transaction writes one key on every shard:

| Shards | Transactions | Faults | Map, with clients | Map, started by a timer | Join |
|---|---|---|---|---|---|
| 12 | 2 | None | 2,342 | | 21 |
| 2 | 3 | None | 34,708 | 2,359 | 287 |
| 2 | 4 | None | | Over 33,000 | 2,481 |
| 12 | 2 | 1 timeout, restarts of all nodes | | Unfinished, 600 transitions for each state | 537 |
| 12 | 4 | 2 timeouts, restarts of all nodes | | | 163,360 |

The last column also has one home shard for all transactions, and sleeps before a retry instead of
after a failure; those two were not measured alone. Starting transactions from a timer removes the
clients' history, so the large scenarios check atomicity by an invariant, and the small ones check
linearizability. Giving the coordinator and the sequencer their restart as a budget for each
node, instead of for their kind, made their restarts local steps and cut the last row to 110,458. The count is the same
from 4 to 64 shards.

A smaller workload was considered instead: one transaction on all shards and three on two of them. It
has only about 19 messages in flight, against 73.

## What does not finish

An expiry, in which a shard asks for an abort, is the most expensive budget: each shard's request is
a global step. Four transactions with one expiry passed 380,000 states and were still growing almost
threefold with each level. Five transactions without one did not finish within 10 GiB. Both are in the
extended suite.

The lease scenario first sought its 60 messages in flight with four fenced writes and two timeouts,
and ran out of 8 GiB. Three writes with three timeouts reach 62 in 63,056 states, because an aborted
write leaves as many messages behind as a new one, and adds fewer orders. With two handoffs and
restarts as well it is in the extended suite, and has not been run.

## The bug that the checker found

With one transaction and one election in the whole store, a shard's replica panicked. The prepare
went to the new leader; the slice with the decision went to the old one, which did not know that it
was deposed, and asserted that the transaction was prepared. No answer was wrong, since a deposed
leader's outputs never leave, but the process died.

The wrong guess was that a replicated role behaves exactly like a plain role that restarts. That
holds for its outputs, not for its inputs: a deposed leader runs on old state and can receive
messages that its successor caused. No scenario on plain roles can show this, and neither did the
simulation tests. A source now drops a slice that does not fit its state, and the mutation
`deposed-leader-applies-slice` keeps the case.

## A mutation that cannot be caught

Letting a transaction wait for older ones too, which deadlocks, survived. Every wait has a timeout,
so the deadlock ends and one transaction commits; the bug costs time only. A progress goal for it
failed on the correct protocol instead, for lack of a `pull` budget, and was removed.

## Beyond exhaustion

Retries after a failover, rejoins and old disks together are covered by random schedules of the whole
store: 34,569 and 90,845 schedules with two seeds found nothing. The simulation test ran 400 seeds of
15,000 operations each, with restarts, losses, delays, checkpoints and trimming, and every history was
linearizable.
