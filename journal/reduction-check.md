# An independent check of three reductions

A model that wrote none of the code tried to get a wrong verdict from `local-budgets`, `indexed-symmetry`, `bounded-waits` and the memo of restarts, at 38d2ef63.
It ran 196 small scenarios seven times each: the default race, the oracle, `stateful`, `dpor` and `decoupled`, and `stateful` and `decoupled` without the reduction.
**No `passed` or violation differed from the oracle's.** Decoupled search was `incomplete` where it left deadlocks undecided. One scenario, an endless `spawn`, was `incomplete` in every engine after 1 s.

| Target | Scenarios |
|---|---|
| `indexed-symmetry`, 5 nodes | A bug or goal at the first, middle or last index. The index is read at the start, after a restart, in a step, in the guard of a request, condition or receive, in a wait, after a timeout beyond the budget, in a view or in a predicate. Also a setup, permanent failures and two groups of 4 |
| `local-budgets`, 2 to 4 nodes | Global and pair invariants and goals that need fewer units than the budget, all of them, or more. Restarts, timeouts, `limit_timeouts_in`, `limit_restarts` over two groups, duplicates, a quorum of restarted nodes, and the limits 7 and 8 |
| The memo of restarts | A majority write and read with 0 to 2 restarts on intact, proven, old and empty disks |
| `bounded-waits` | A request that is never accepted, dropped messages, orphaned messages, regions, `par`, a timer procedure, an endless `sleep`, and invariants, monitors and goals beyond a budget |

The scenarios have at most 8 nodes, so the stateful engine probably won each race. Coverage counts, checkpoints and the text of frame ids were not compared.

## Finds

**A missing cutoff count.** Three nodes each have one timed `wait`, under `limit_timeouts(1)`. Decoupled search reported `timeouts <= 1` without a cutoff; the stateful engine and `--disable local-budgets` reported one.
Only a member that lacked a credit which it had spent itself counted as cut off. No verdict changed.

**A probe is an acknowledgement too** (from reading; not reproduced). At 38d2ef63 only `accept_append` clears `acknowledged_end`. A replica that begins to vote can confirm a probe first, so that witnesses drop an entry beyond that end.
If its disk then misses a recovery that loses the entry, it discards the entry instead of stopping as diverged.

Reading the changes to stragglers and to the collector in 49e2b3fc found nothing.
