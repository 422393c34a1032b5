# A bound on clock drift

The search fired timers in any order, so a lease of 1 s within one of 60 s was a violation, and no protocol that is safe by
time could be checked. `order_timers` only orders two procedures of one node.

| Option | Why not |
|---|---|
| Order timers by their durations | Wrong: the shorter one may start later, after a slow message |
| Order a timer before a longer one that starts causally later | Needs vector clocks in the state, and cannot add two waits in sequence |
| Discrete ticks | The states grow with the ratio of the durations, and a drift of 1% needs 100 ticks |
| Zones (difference bound matrices) | Chosen. Exact for ranges of durations, and independent of their unit |

The first three were rejected by argument, not measured.

A step that arms, cancels or fires a timer emits an event, and the observer folds those into a zone. A node's state and its
memoised transitions therefore stay free of time, and a scenario without the bound runs the same searches as before.

## The argument

Each execution of a cluster within the bound must be one of the model. Give each step its real time. A tracked timer of
duration `d` fires at an age between `d / (1 + e)` and `d / (1 - e) + delay`, and no step happens while one is older. No other
step is constrained. Forgetting a timer, or one of its two bounds, only adds executions, so each doubtful case does that.

| Engine or reduction | With a clock |
|---|---|
| `deferral`, `deferred-views` | A step that changes the zone emits an event, so it is visible. A silent step neither reads nor writes the zone, and still moves to the right |
| The cache of moves | Its key includes the observer |
| Gathers as one step | A timeout that ends the gather is tested against the zone |
| `stale-messages`, `dead-messages` | Unchanged: a delivery that arms a timer has an effect |
| `symmetry` | Off. The zone names nodes by index |
| `dpor`, `decoupled` | Refused, as incomplete. Both assume that no step of another node enables an action |
| Quiescence | A `sleep` is no longer mandatory, since an earlier timer, which need not fire, can block it. The continuation stops checking invariants at its first premature timer |

## What the first version got wrong

Each of these fails a test in `parity/clock_drift.rs` when its fix is removed.

| Defect | Effect |
|---|---|
| The cache of moves ignored the zone | A node kept the enabled timers of the first state with its configuration. Five tests fail without the fix |
| A crash and its restart are one step, so a node was never down | False pass: a holder that stores its lease and arms 1 s again at its start. A timer that the restart arms now has no upper bound |
| `mem::swap` of two `Timer` fields kept the old ranges | False pass. Each step now marks the deadlines first, and forgets a timer whose mark has changed |
| A hint in the condition of an `on timer` can delay it for ever | False pass. Such a timer is not tracked |
| A short timer whose budget was spent stopped the time | False pass: with a heartbeat of 100 ms and two starts, no lease ever expired. I first kept this as a documented bound, expecting false violations otherwise. A model that wrote none of the code showed the pass. Such a timer now loses its upper bound, and the observer counts the budgets of timers |
| The gather reduction took premature timeouts | States that the oracle lacks |

## Results

- The lease of 1 s within 60 s passes with 325 states in 0.1 s. With the durations exchanged, a trace of 7 steps replays.
- The verdict changes at the computed margin, between 1,375 and 1,376 ms.
- Zones agree with enumerated integer ages on 400 random schedules.
- Each combination of the stateful engine's reductions agrees with the oracle on 600 seeds (`PAVANE_DRIFT_SEEDS`; the test runs 12; 200 ran again after the fix for spent budgets). The seeds
  vary durations, drift, restarts and the kind of timer in one protocol. They are not random programs.
- Without the bound, `thirteen-shards` of the textbook two-phase commit has 222,641 states before and after. Three alternating runs on one thread of a
  busy machine took 6.6 to 6.9 s before, and 5.6 to 7.7 s after.

Not done: inclusion between zones, symmetry, and periodic timers.
