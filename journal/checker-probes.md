# Probing the stricter checker

## Method

Small programs in a crate from `pavane new`, through `pavane check`.

| Programs | Count | Wrong at first | Wrong now |
|---|---|---|---|
| Faulty or vacuous, so they must not pass | 50 | 7 | 2 |
| An interrupted `par`, or a timeout behind a label | 9 | 3 | 0; one is a compile error |
| A variable in a pattern | 4 | 0 | 0 |
| Durable examples with an instance that 0.2.0 stored | 4 | Not run | 0 |
| Random programs from seed 50,000, against the reference semantics | 600 | Not run | 0 |

Of 22 further programs that 0.2.0 passed, five now fail by design: two hash tables that are never iterated, a constant in a
`OnceLock`, a monitor for an event that must never occur, and a lock that an abandonment leaks.

## False passes

| Program | Decision |
|---|---|
| `self.credit -= 1` on a `parameter` | A violation. Encoding parameters would enlarge every state, and the language calls them constants. |
| A skipped field behind a hand-written `Debug` | `pavane check` finds it in the source, since no run can observe it. |
| A durable message reaches a deposed leader after its successor | The deposed leader keeps such messages as actions. Leaving them in flight would deliver them twice once it stops. |
| One schedule in 2^14 needs the collector, with `allow_deadlock()` | A second search, in which only a passive durable initiator counts as leaked. Without that waiver the first search already shows it. |
| A pair invariant with one node | Unexercised. The first rule failed six correct scenarios of the sequencer, which share a builder, so a shared invariant is exempt. |
| A result that depends on `Vec::capacity` | Open. Rejecting the call would also reject `shard-store`, which uses it to reuse buffers. |
| Tokens from the complement of `Recovery::id` | Open. It needs a type with equality only, and the log's `Epoch` orders these ids on equal terms. |
