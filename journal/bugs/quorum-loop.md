# A durable quorum loop stops with one dead member

**Partly fixed.** It was a documented limit, and a model that wrote none of the code showed it on real processes: the loop stops after
16,383 rounds, and continues when the member returns.

The dead member's messages count toward `unacknowledged_limit`. Three properties conflict: every durable frame runs to its end, so
the member must get each round's message; a node's memory is bounded; and the loop never waits. While the member is down, any two
exclude the third.

| Option | Loses |
|---|---|
| Withdraw the messages of a gather that has ended | The member's effects, which the global program has. It would need a statement that says so. |
| Exempt them from the limit | Bounded memory. The node later refuses all requests at `frame_limit`. |
| Keep them on disk only | Nothing until the disk is full. It needs a spilled table of unacknowledged messages, which was not built. |

The last only delays the stop. The member's messages can all differ, so after n rounds the live nodes must store a number of bits that is
linear in n, and any storage is finite. A replicated role also has none outside memory.

**Fix.** The mistake was one limit for two purposes: pacing a sender to its receiver, and bounding memory. Once one member has acknowledged a message to a group,
the other copies are *stragglers*, and count only toward `straggler_bytes`. With its 1 GiB and an estimated 1 KiB for each, the loop pauses after about a million rounds
instead of 16,384; that was computed and not run. Stragglers do not count toward `frame_limit` either, at which short quorum requests had the same fault.
They stay in their frame's window, since a live member with a full mailbox must still pace the sender. The stop beyond the budget remains, for the reason above.

## The collector

One dead node also stopped the collector, since a sweep needed a report of every role. It now [excludes that node](../collector-exclusion.md).
The frames from before the exclusion still waited, which `the_collector_continues_without_one_node` showed.

Ending a round without the reports that are missing after `abandon_timeout` was tried. That test then passed, and
`a_frame_is_kept_while_a_node_that_it_never_addressed_is_silent` failed: a frame was reclaimed, and the message of the returning node was lost.
The live nodes have no frame or message that references the waiting frame in either test, so their reports cannot tell the two apart.

| Skip the silent node only if | Loses a message when |
|---|---|
| Its roles have no part in the procedure or its callers | It runs a later build, which adds a caller or includes a role. |
| No live role has a stored record of contact with it | The role that had the contact has lost its disk. |

Both were rejected by these cases, without being built. A volatile record of each instance's receivers on every role would cover all shapes, but
costs a scan of each durable message, and no bounded record outlasts two `abandon_timeout`s under load.

**Fix.** The two tests differ in their programs. The compiler marks a procedure whose initiator binds all other names. The initiator's role remembers whom each such frame has bound,
which it loses only together with the frame or at a restart, and then it keeps the frame. A frame to which only the initiator sends needs no record. Neither rule changes a stored or sent format.
Other earlier frames wait until the node returns or is replaced: relayed bindings, `par`, calls with several names, tombstones, and initiators that have restarted.
The tests of the exclusion now bind through a second name, so that these rules do not collect their frames.
