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

Only the last keeps all three for a useful time, and a replicated role has no storage outside memory.

One dead node also stops the collector, since a sweep needs a report of every role. A dead node that runs a part of the procedure may hold the address, so
skipping it could lose a message. Skipping the roles without such a part is possible, and was not built: during a rolling restart that adds a caller, nodes disagree on them.
