# Properties that were not decided

## Problem

Version 0.2.0 printed "passed, complete" in three cases in which it had not decided a property: any
timer procedure turned deadlock reports off; the automatic change to the decoupled engine dropped them; and a
monitor or request that never applied counted as holding.

## Deadlocks beside timers

| Option | Result |
|---|---|
| Report "incomplete" if a timer could still start | Not built: nearly every protocol has a timer. |
| Decide from the fields whether a timer can end the wait | Not built: a timer reaches other roles through messages. |
| Run all timers fairly from the blocked state | Chosen. A statistics counter has no fixed point, so the run has a limit of 2,000 starts. |

A pass now has a witness schedule for each blocked state. The scenario's invariants are not checked on
it, since they may rely on the budgets. A loop of timeouts hid deadlocks in the same way, by exhausting the
continuation's step limit, and gets the same treatment.

## The change of engine

Decoupled search cannot decide deadlocks. Random schedules now run before it, and the stateful engine runs
after it with ten times the limit. If that does not finish, the result is incomplete. A large scenario
that passed with default settings must now say that it gives deadlocks up.

## Vacuity

A pair invariant counts as exercised once one node has a view: mutual exclusion holds precisely when
no pair has one. Acceptance of a request is recorded as a coverage site and not as a `sometimes` goal, since
there are only 64 goals and they make a step visible to the reductions.

In the shipped protocols, the linearizability monitor saw no request in the store's six lease scenarios, and in all
contended scenarios of two-phase commit, whose transactions start from a condition. Those scenarios check
their invariants only, and now say so.
