# Calls of the host application

A role could only `emit` an event and wait for a request of its host. A crash between the two lost the event, and a durable
instance waited for ever. A scenario that modelled the host as a client passed, since that client did not need the event.

| Option | Why not |
|---|---|
| A statement of the language, with stored calls in the node | Changes the compiler, the stored format and the projection's proof |
| Store events until the host acknowledges them | Every event pays for a write, and the result still needs a request |
| A library procedure | Chosen. It needs nothing new in the node or the runtime |

These were rejected by argument, not measured.

`call_host` emits the call and waits until a volatile map has its result. A restart or a change of leader empties that map, which
ends the wait, so a durable caller emits again at once. A timeout covers a host that has lagged and lost the event. The id is in
the frame, and an event leaves only after its step is stored, so all attempts have one id.

The checker turns the event into a message to the same node. Its delivery chooses a listed result and runs the real completion
request. Engines and reductions see an ordinary message with several outcomes, so none needs a new argument. A restart drops the
message. A host could still complete the old attempt, but that equals a completion of the new one, which has the same id and results.

The first version completed a call outside the node's step. The continuation runs steps by another path, where the delivery was
unreachable code, so a call after a timeout would have failed the check. The result is now a choice of the step.

## Results

- All reductions agree with the oracle for two callers with a restart and a timeout, and for a replicated role with two failovers.
- `cluster/host_calls.rs` ends a host process during a call. After its restart the instance completes, with the same id.
- Run once by script, with three host processes on the replicated log: the leader ended during a call, and its successor repeated it.
- With the real log and one election, a check of one call did not end in 40 s. Without the election it takes 0.5 s. In the
  continuation, a leader without a majority repeats the call every 30 s with a growing state, until the limit of steps.

The wait is on a `bool`, so each batch of steps evaluates each waiting call. That was not measured with many calls.
