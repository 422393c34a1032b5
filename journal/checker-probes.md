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

## Probes of version 0.3.0

This time the candidates came from reading the node for state that decoding rebuilds, and the checker for steps that it runs
without its properties. The behaviour of a cluster below is derived from the runtime's code, not from runs.

| Programs | Count | Wrong at 0.3.0 | Wrong now |
|---|---|---|---|
| Faulty or vacuous | 18 | 16 | 1, by decision |
| Correct, with `defer`, `refuse`, `?`, guards, keyed calls and sparse loops inside `par`, `within`, `scope` and groups | 11 | 0 | 0 |

The correct programs assert their own variables, under 2 timeouts and 2 restarts. No engine of the five found a violation, and 2,200
schedules conformed to the global program, with 33 instances undecided.

| False pass | On a cluster | Decision |
|---|---|---|
| `wait a.(SIGNAL.with(&self.epoch).until(..))`, and a step changes `epoch`; likewise a lowered level | The frame stays under the old signal for ever | A violation, unless the step notifies the old signal. Storing the signal in the state would break symmetry for keys with members. |
| Only a timer answers a request, with a wrong value or a panic | The same | The timer steps of the deadlock check are checked, until a procedure with its own `limit_starts` starts. Failing such a scenario as vacuous would also fail correct ones. It is one schedule, so a search needs `limit_starts`. |
| Linearizability, and no request gets a result | | Unexercised. The first rule failed the store's `lease-refusals`, so `Invalid` and `Expired` count as answers. |
| A refused request of the setup | | Unexercised. |
| `wait a.(self.is_granted \|\| context.is_stopping())`; a condition for rank 0 | It never ends | Such a step is optional, and no continuation takes it. |
| A request guard with `!context.is_stopping()` | Accepted in more states | A request arrives if any hint satisfies its guard. |
| `context.get_rank().unwrap()` | A panic without a placement | `None` is explored. |
| `Recovery::id` as the token of a leader, under `run_unreplicated` | A failover keeps the id | Both outcomes. Two consecutive failovers never both keep it, since that needs a further field in every state. |
| A gauge that relates a volatile field to a durable one | A follower panics on a status request | Gauges also run before each start. A node skips roles that are not started or are being rebuilt. |
| A result with tuples as map keys | HTTP 500 | A violation. |
| `Bytes::try_into_mut` on a clone | It fails, since only decoding unshares | Rejected in the source, with the like methods of `Arc` and `Rc`. |
| An invariant that fails only during the setup | | Kept and documented: a setup often establishes the invariant, as with initial balances. |

| Found by reading, outside those counts | Decision |
|---|---|
| `process::exit(0)` in a step is the exit code of `pavane check` | Exit code 2, through `atexit`. |
| A user's monitor named "linearizability" sees no lost responses | A flag replaces the comparison of names. |
| The checker's threads have up to 512 MiB of stack, far more than a node | Open. |
| The changes of a phased `Durable` type are not verified during a pass | Open. |

Not probed: migrations, suspended instances, `pause_role` and leadership transfer. The transport only delays the messages of surplus members.
