# A durable step that panics

## Problem

A division by zero in a durable procedure ended the node at every restart: the stored frame, or the retransmitted
message, ran the step again.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Catch the panic and continue | The step may have changed the role in part, and its batch holds other steps' changes. |
| Abandon the instance automatically | Breaks the promise that a durable instance finishes, for what may be a fixable bug. |
| An offline command that deletes the frame | The frame may not exist yet, and a replicated role's data is in a log. |
| Exit, and suspend the frame from the next start | Chosen. A delay is an execution that the checker explores. |

The suspension uses the pause of flow control, so the frame's messages are stored and acknowledged. It is kept in a file
beside the write-ahead log, since the panicking role can log nothing. In a replicated role each new leader therefore
exits once. A resolution stays in the file, because a follower has no frame to apply it to.

## Names that a group binds

All members of a group share one address, so a name that one of them binds had the address of a new instance. A suspension recognizes later attempts by their counter,
and each iteration of a retry loop therefore panicked again. A durable name now hashes the member into the path, and keeps the counter. The checker keeps the new instance,
since it cannot rename a member inside a hash, and has no suspensions. A tag of 16 bits in the counter was rejected: it would look like a timer's, whose next instance runs after an `abandon`.
