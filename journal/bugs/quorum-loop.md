# A durable quorum loop stops with one dead member

**Open.** It was a documented limit, and a model that wrote none of the code showed it on real processes: the loop stops after
16,383 rounds, and continues when the member returns. `a_durable_quorum_loop_continues_without_one_member` is expected to fail.

The dead member's messages count toward `unacknowledged_limit`. Three properties conflict: every durable frame runs to its end, so
the member must get each round's message; a node's memory is bounded; and the loop never waits. While the member is down, any two
exclude the third.

| Option | Loses |
|---|---|
| Withdraw the messages of a gather that has ended | The member's effects, which the global program has. It would need a statement that says so. |
| Exempt them from the limit | Bounded memory. The node later refuses all requests at `frame_limit`. |
| Keep them on disk only | Nothing until the disk is full. It needs a spilled table of unacknowledged messages, which was not built. |

The last only delays the stop. The member's messages can all differ, so after n rounds the live nodes must store a number of bits that is
linear in n, and any storage is finite. A replicated role also has none outside memory. `unacknowledged_limit` selects when the loop stops, and a
volatile loop does not.

## The collector

One dead node also stopped the collector, since a sweep needed a report of every role. It now [excludes that node](../collector-exclusion.md).
The frames from before the exclusion still wait, so `the_collector_continues_without_one_node` is expected to fail.

Ending a round without the reports that are missing after `abandon_timeout` was tried. That test then passed, and
`a_frame_is_kept_while_a_node_that_it_never_addressed_is_silent` failed: a frame was reclaimed, and the message of the returning node was lost.
The live nodes have no frame or message that references the waiting frame in either test, so their reports cannot tell the two apart.

| Skip the silent node only if | Loses a message when |
|---|---|
| Its roles have no part in the procedure or its callers | It runs a later build, which adds a caller or includes a role. |
| No live role has a stored record of contact with it | The role that had the contact has lost its disk. |

Both were rejected by these cases, without being built. Waiting costs only memory, until the node returns or is replaced.
