# A scenario passed although a timer or timeout had never fired

**Found by** a model that wrote none of the code, writing a protocol from the manual.

**How it showed.** A register had a timer that erased every backup. Its scenario was `passed, complete`, without a warning.

**Cause.** A timer had no start unless `limit_starts` named it, and only `--verbose` showed that. The default of `limit_timeouts` was 0 too, so the code after a timeout ran only where a wait would otherwise never end.
Neither needs a fault on a cluster.

**Fix.** Each timer has one start of its own, and a scenario one timeout. So a timer that can fire is run in some execution, unless the scenario states otherwise:

| Statement | Omits |
|---|---|
| `limit_starts(name, 0)`, `omit_procedure(name)` | One procedure |
| `limit_other_starts(0)`, `limit_other_timeouts(0)` | All that the scenario does not name. These are the former defaults |
| `omit_timers_in(protocol)` | Those of a library. `configure_log` calls it, or each scenario with a log would get its 20 timers |

Every pass prints `never started:` with each request, timer and condition of which no statement has run.

| Rejected | Because |
|---|---|
| Refuse the pass, and keep the default of 0 | Every user would first get an error, where the default now finds the violation |
| One start that all timers share, as the default | A timer that only another one arms would never start. It is `limit_other_starts(1)`, whose cost is linear in the timers |
| Fail for a request that no client sends, or a guard that never holds | The scenario's workload states the first. The report names both, but [a default can hide the second](#open) |

## The shipped scenarios

Their builders state the former defaults. Each of 428 quick scenarios then ran on one thread with `limit_other_starts(1)`, and with `limit_other_timeouts(1)` where a timeout had been cut off.
One keeps the addition if it passed within 1.3 times its former time plus 2 s. `other_timers.rs` of each protocol lists those.

| Protocol | Quick scenarios | With a start | With a timeout |
|---|---|---|---|
| Log | 138 | 30 | 68 |
| Sequencer | 74 | 47 | 50 |
| Two-phase commit | 59 | 15 | 20 |
| Lease | 25 | 1 | 13 |
| Store | 132 | 65 | 29 |

These were not changed:

- Scenarios that took over 6 s before, the nightly and random ones, and those of the control plane. They were not tried.
- Those in which a mutation is caught by an unreached `sometimes` property, which a further timer could reach.
- Those with a violation. By their messages, nearly all have a driver whose timers inject faults or need other nodes, or a property that assumes no such event, as "one attempt suffices without a fault".
  Seven traces of the log were read, and the others were not. One shows a property that the shipped log lacks: in `late-victory-1`, a leader that has stepped down from term 3 begins term 2 on a late message.
  A majority is then in term 3, so it commits nothing.

## The other defaults

| Default | Finding |
|---|---|
| No restarts, failures, losses or duplicates | These are faults, which a scenario states. Code that only a recovery runs is unreached without one, and `--coverage` lists it |
| One abandonment; a sweep if it can affect the code; the variants that the code's reads need | They already run that code |
| A host call without `set_host_results` | A violation |
| One setup order; a condition without a limit | No code is omitted |

**Tests.** `parity/default_budgets.rs`. The checker's other tests state the former defaults in `check_with`, so that none finds its violation through a new budget.

**Cost.** A scenario with timers or timeouts that it does not name has more states, and can now fail or be incomplete. Each such timer takes one of the 16 budgets.

## Open

A model that wrote none of the code tested the defaults. One start is enough only for a timer that does its harm at once, on one node.

| Passes without a stated omission | The report |
|---|---|
| A timer erases the data of each of two servers, and the invariant needs one copy. All nodes share its start | Names nothing |
| A timer's guard or a condition holds only after the second start of another timer, or the second timeout | `never started:`, and the exit code 0 |

So the search has not proved that such a guard never holds. `no_default_budget_hides_a_timer_that_runs_on_each_node` and `no_default_budget_hides_a_whole_procedure` are expected to fail.

A fix needs three parts:

1. Each node gets its own default start of a timer.
2. A timer or condition that never starts makes the scenario vacuous, unless `limit_starts(name, 0)`, `omit_procedure`, `omit_timers_in` or `allow_unexercised` covers it. The shipped scenarios must then name their conditions.
3. The result line names each default budget that has cut off a step, which only `--verbose` shows today.
