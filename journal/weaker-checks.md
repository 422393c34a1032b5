# Checks that are weaker than they were, or than they should be

A model that wrote none of the changes read 19 loosened or exempted checks at 9f516fc2. It ran no scenario, so no edit below is known to pass or to finish. Paths are below `protocols/`, except those of the store's tests.

## Still weaker

| Check | Weakness | Edit that restores it |
|---|---|---|
| The store's mutations of a failed minority | All three patch the election, and none a round or the sequencer's group | Add `leader.acknowledgements ... until all` on `transaction-with-failed-sequencer` and `handoff-with-failed-shard`, as before 5dbed674. They ended as incomplete then |
| `metastore/src/scenarios/failed_minority.rs` | The read spans no shards, the requests have two clients, and there is no catch-up, timeout, loss or abandonment | `create_read(&[0, 1])`, one `Client`, and no limits |
| `replicated-log/src/scenarios/witnesses.rs` | `witness-elections` is gone | Add the scenario: 3 replicas, 3 elections, 1 write, 1 catch-up, 2 pulls |
| `metastore/src/scenarios/whole_store.rs`, `sequencer/src/scenarios/absence.rs` | No quick or nightly scenario of the store has the shipped window with a failover | Delete the window of 1, and move both extended scenarios into the nightly suite |
| `examples/textbook-two-phase-commit` | Deadlock with losses is undecided | Delete `allow_losses(0)`. That search exceeded 30 GiB |
| `two-failovers`, `three-failovers`, `two-rejoins-*` | The first two do not finish, and the others have no recorded result | Run the latter. The former need a cheaper search |
| The refused read in `metastore/src/scenarios/outages.rs` | Any `Overloaded` meets the goal, also one at admission | Expect a read and a commit in the gateway's load, and match the retry's message |
| `absent-writer*` | Limited faults | Delete the limits |
| `metastore/src/scenarios/moves.rs`, and the fault test's partitions | No losses, and no commit during a partition if shards move | Delete `allow_losses(0)`. Pause the moves, and choose the key by `list_shards` |
| `omit_timeouts` in `replicated-log/src/scenarios/resumption.rs`, and `partial_recovery.rs` | No timeouts | Delete the limits |
| The store's `tests/cluster/rollback.rs` | Only a client with a watermark is expected to notice the rollback of every disk | Add the expected failures of `cada7313^` and `23cda0bb^` |

## As strict

| Check | Reason |
|---|---|
| The comparison of the engines | `compare_engines(3, 1)` is the former model, and `(2, 16)` is additional |
| The lease's `ttl_ms` | The search fires timers at any step. Only the continuation has a clock, where 12,000 renewals of a 1 ms lease exceeded the step limit |
| The lifetime of a grant in `pass_policy` | With 9 s, three timeouts still reach the exit that the scenario tests. With the default they would not |
| `retry-after-lost-reservation` | It equals the scenario before 647f8304 |
| Waits and disabled discovery in the cluster tests | They establish preconditions, fail on a timeout, and change no assertion |
