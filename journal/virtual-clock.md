# A virtual clock in the continuation, and permanent failures

## Problem

The continuation fired timers in any order, and a [lookahead](explored-verdicts.md#renewed-waits) guessed which were renewed for ever. Two programs that hang passed.
No node stayed down either, so a view change that needs every replica passed.

Times are single runs on four threads of a 32-core AMD EPYC, under a load of 20 to 70.

## The remaining time of an armed timer

A state has no deadlines.

| Option | Result |
|---|---|
| Durations in the state | First rejected, since every timer with two durations would double the states. [It is now used](bugs/timers-share-longest-duration.md) |
| Fire it at once | Misses a renewal in every tenth period |
| Fire it once all else cycles | Never ends beside a counter |
| Start it again with the longest duration seen at its site | Used in 0.6.0, and gave wrong verdicts. The table depends on the search, so a trace stores the sites with several durations |

## Cost, change by change

| Change | `sequencer-restart` (sequencer) | `ranked-bootstrap-3` | `election-during-pull-2` |
|---|---|---|---|
| The lookahead | 0.7 s | 9.7 s | 9.8 s |
| The clock, with a second run under all procedures after any expiry | 8.5 s | 62 s | Undecided |
| That run only for a wait without its own deadline; jitter (two threads) | 1.2 s | 8.5 s | Over 6 s |
| Only the outcomes of an idle node, and no sampled renamings | Not measured | 2.8 s | 4.8 s |

The first guess was that the shortest value of each drawn duration suffices. A candidate with a stale log then preempted the other for ever.
The second was that the number of steps is the cost. It was the cost of each: one health probe ran under every combination of hints, about 20 ms, and one outcome was used.
A lease of 1 ms beside a timeout of 3 s exceeded the step limit, so that scenario now has 10 s.

## Permanent failures

| Option | Result |
|---|---|
| Run the continuation with each subset of dead nodes | Not built: reductions keep only quiescent states, so no node would die within a round |
| The failure is a step, and all failed nodes have one state | Chosen. Every reduction applies unchanged: 50 states at 3 replicas, 162 at 5, and 1,099 at 13 with 6 failures (2.8 s) |

Views and terms grow, so a hopeless election never cycles. That needs a declared bound, the progress deadline. It applies only at the step limit.
The scenarios found no bug in the log or the store. A client with two requests exceeded 7 million states on 10 nodes, so the first request is in the setup, and catch-ups run only in the continuation.

## Not done

Each state gets one timed schedule. Failed nodes never show as disconnected. Minimizing a run of 30,000 steps takes minutes, and ignores `--time-limit`.
In the store, a round that needs every replica ended as incomplete near the limit of 5 GiB, since the continuation interns every state. So its mutations change the election.
