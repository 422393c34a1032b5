# The execution model

## Problem

One generated program must run at millions of steps a second, be saved and resumed in the middle of
an instance, compile separately across crates, and give the checker a canonical state.

## Options

These were compared on paper, before any code existed; none has figures.

| Option | For | Against |
|---|---|---|
| `async` functions | rustc does the liveness analysis | A future cannot be encoded, compared or resumed after a restart |
| Nested, polled frames (serializable futures) | `par`, scopes and calls are uniform | A message must name a path through the nesting; a wake polls the whole tree |
| Flat frames, with calls as child frames | One hash lookup for each message; recursion and cross-crate calls are the same case | Results cross a call as bytes |

Flat frames won. Every role parameter of a procedure is active at its entry, which makes a call a
local action of each participant. The caller then needs nothing from the callee's body, and a macro
cannot read another crate's source anyway. The alternative, exporting token streams through
`macro_rules!` and compiling the whole program at once, breaks name resolution of the users' Rust.

## Decisions that serve the checker

- **A receive ends a step.** If a frame consumed a buffered message in the same step, a delivery to
  the mailbox would differ from a delayed delivery, and the checker would need both orders.
- **Wakes are separate actions.** Waking eagerly needs a wake order that is a function of canonical
  state. Leaving the order open lets the runtime use any index, and the checker covers all of them.
  The cost is that the checker would wake a frame whose signal was never notified, and the runtime
  would not, so the checked node verifies every notification.
- **Members are renamed in bytes.** A derive that walks users' types cannot reach a member inside an
  encoded payload or log entry. A five-byte prefix that is invalid UTF-8 can. It costs 4 more bytes
  for each member on the wire. Binary user data would have to contain the prefix by accident to be
  renamed wrongly, and only in the checker.
- **Counters are per procedure, and bindings derive their address** from their parent. With one
  counter per node, "read, then append" and "append, then read" would end in different states.

## Duplicates

The first design let the network duplicate every message. Suppressing a duplicate start message after
the receiver has restarted then needs a durable record for each volatile instance, which means a sync
for each read. TCP already removes duplicates within a connection, so the transport promises at-most-once
delivery instead, by never writing a message twice. Only retransmitted durable messages can be
duplicated, and those have durable sequence numbers. The guarantee to user code is the same.

## Timeouts

Nearly every request arms a timeout and cancels it milliseconds later. A heap would pay for both. The
node stores the deadline in the frame and remembers only the earliest one; when that passes it scans
the frames, with a pause between scans proportional to their number.
