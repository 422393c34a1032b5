# A scenario allowed a fault, but not what it causes on a cluster

**Found by** a model that wrote none of the code, comparing the checker's verdicts with clusters. Each scenario passed, and a cluster failed within its budgets.

| How it showed | Cause | Fix |
|---|---|---|
| With flow control or the collector, a restart lost a node's durable message to itself | The message died with its node, and its retransmission needed the budget of duplicates, which is 0 | A start repeats the unacknowledged local messages on its disk, without a budget |
| A multicast was atomic although its sender failed for good or lost its disk | A durable message could be lost only after an explicit `allow_duplicates` | It can be lost if its sender can fail or lose its disk. Such a scenario has channels, so a sender that survives retransmits |
| The retry after a lost response waited for its own lock | A response was lost only if a later request or a monitor could observe that | The retries of `require_progress` count as observers |
| The collector ended a frame and its permit, and a read then saw half a transfer | Only initiators counted as work for the collector | A frame with a permit counts too. If the search has met one that is no leak, the exhaustive probe runs |

The first version also turned the channels on against an explicit `allow_duplicates(0)`, which an existing test caught.

Letting local messages survive a restart would have been simpler, but after a restart on an old or empty disk they would come from a future that the node has lost.

One existing test asserted that a request without an idempotency key increments a counter once, under `require_progress` and a failover. The retry after a lost response refutes that.
It now checks the same without losses, and with losses requires the increment but no retry.

**Tests.** `parity/fault_effects.rs`.

**Cost.** A scenario with progress and losses has about twice the states, and `full-window-2` eight times. Most such scenarios are small: the states of the quick suites of the store, the sequencer and two-phase commit changed by about 1% or less.
