# A verdict claims only what was explored

## Problem

A pass could rest on an approximation that the scenario had not asked for. The report printed each as a bound, in a line of a dozen others, and still
said "complete". Reporting them all as incomplete would have failed every large symmetric scenario, and 40 of the 302 quick ones for other causes:
36 had a setup step with several outcomes, 3 had over 48 replies to a join, and 1 had over 256 combinations of hints. So each is explored.

Times are single runs on two threads of a 32-core AMD EPYC under a load of about 50, which by itself doubled them.

## Symmetry

Every permutation of every call is impossible at 13 nodes, and unnecessary: code that only compares members is symmetric by its types. The gap was that
nobody knew which calls do more. [The earlier design](verified-symmetry.md) held that an encoding cannot mark a call, because the node encodes in every step.
It can, if the node's own `encode` hides its marks and `pavane::encode` does not. A marked call runs under every assignment of its marked members, up to 720.

Marking every fold would have ended the symmetry of the log and of two-phase commit at full size, since both fold maps. `join_values` instead tests all orders of
its operands by induction over their subsets, and `list_sorted_values` compares its ties. Marks were first a mask modulo 64; in `sixty-four-shards` other nodes then counted as shards,
and the search lost its symmetry.

A closure with interior mutability, and the hidden conversions of `Member`, can still see an order without a mark. Only the sample of renamings covers them.

## The setup

| Option | Result |
|---|---|
| Run the setup once for each sequence of outcomes | `aged-outcomes` exceeded 4,096 runs, and `pages` and `many-keys` 25 s |
| Clone the run at each round, and merge equal runs | Chosen: 0.1 s, 2.0 s and 11.2 s. Most outcomes differ only until the next step |

## Renewed waits

[A virtual clock](virtual-clock.md) has replaced this lookahead.

Deadlines in the state would multiply the states. So the continuation looks ahead with a clock before each expiry, and skips one that is renewed three times.

| Lookahead | `coordinator-restart` (0.2 s without one, on four threads) |
|---|---|
| 32 firings of each timer | Over 40 s |
| Also stop at a repeated state | Over 40 s. The guess was that timers cycle, but a periodic write never repeats a state |
| Deep for the first 3,000 steps of a search, then one firing; stop once nothing waits | 10.3 s |
| Also none in variants, and periodic procedures in only one of the runs | 3.4 s |

The cheap form is a sample, so the headline says so. Two false alarms shaped the rule. A lookahead that had already reached the goal still counted its renewals.
And one election renewed the timer of `step_down`, and another that of the first election, so neither fired: a timer now counts as the cause only if it fires again.

## Refusals

Requiring one successful execution would catch a request that is always refused, but not a lock that one abandonment leaks. Retries inside the search would change every
workload. So a refusal leaves an undeliverable record, and the retries follow the continuation, without the scenario's properties. One shipped scenario, `lost-reservation`,
had passed with a commit that its fair procedures never let succeed.

## Libraries

Requiring a declaration for every dependency would teach users to declare without thought. The call graph that finds hash tables now also shows whether a reached function of a library
can see what decoding loses. Eleven crates that Pavane links are known, so the store needs no second build.

## Checkpoints of decoupled search

A pass saves the tables whose ids occur in states and paths, and no memoised result, since a stop leaves those partial. A state whose expansion overlaps the stop waits again.
Collecting garbage first would have been simpler, but loses subsumption at every periodic save.

## Not done

Durations have three values, nonces are sampled, and progress is judged on one fair schedule from each state. The headline names the first two.
