# Checks that are weaker than they were, or than they should be

A model that wrote none of the changes read 19 loosened or exempted checks at 9f516fc2, and named the edit that restores each. I then applied those edits, and ran each scenario once on a loaded machine.
Paths are below `protocols/`, except those of the store's tests.

## Restored

| Check | Edit and result |
|---|---|
| The fault test's `empty_diverged_replicas` and `attempt_command` | The first is deleted, and the second requires that the command ends, and each backup is restored |
| `witness-lost-disk` | With `Disk::Old` it found a bug: a candidate diverged over a late entry that it had adopted. It passes with the fix |
| `witness-elections` | Added again. It takes 300 processor seconds |
| `witness-replacement`, `resumption-and-*`, `superseded-*`, `resumed-snapshot`, `absent-writer*` | Their limits of 0 are deleted. `absent-writer-with-catch-up` is new |
| Moves with lost disks, and `routed-retry-below-floor` | Their limits are deleted. Those with old disks or a restore have a decoupled variant with losses, since the stateful search of two did not end within a minute |
| `refused-retry` | It expects the read beside the transaction, and the retry's message |
| `tests/cluster/rollback.rs` | After a rollback that a shard or gateway can prove, reads and commits without a watermark must be refused |

## Still weaker

| Check | Weakness | Attempt |
|---|---|---|
| The store's mutations of a failed minority | All three patch the election, and none a round | `until all` in the round of `handoff-with-failed-shard` is a violation only after 293 s and 13.5 GB, so it is no listed mutation |
| `metastore/src/scenarios/failed_minority.rs` | No timeout; losses only for a put; no abandonment or catch-up for a transaction; the transaction before a read is in the setup | Reads now span shards. None of the rest finished within 120 processor seconds |
| `metastore/src/scenarios/whole_store.rs`, `sequencer/src/scenarios/absence.rs` | No quick or nightly scenario of the store has the shipped window with a failover | Not tried |
| `examples/textbook-two-phase-commit` | Deadlock with losses is undecided | That search exceeded 30 GiB |
| `two-failovers`, `three-failovers`, `two-rejoins-*` | They have no result | Not run |
| `partial-recovery-and-elections` | No timeouts | It did not finish within 115 processor seconds even so |
| The fault test | No commit is required during a partition if shards move | Not tried |
| `whole-store` and its variants | A conflict now needs a report, so none is answered after the failover | `conflict-with-failover` covers that with one request |
| `accepted-loss-of-a-decision` | Its goal sees the repeated decision at the sequencer, not at the lagging shard | With `pull`, the search did not end within a minute |
| `sequencer-failover-to-old-disk` | No losses | With losses it has a violation, which is [an open bug](bugs/sequencer-leader-lacks-cuts.md) |
| `witnessed-cut`, `accepted-loss-of-a-decision`, `accepted-loss-after-a-decision` | No losses; the latter two also no timeouts or abandonments | The first was incomplete after 1,450 processor seconds, and the last after 100 s |

## As strict

| Check | Reason |
|---|---|
| The comparison of the engines | `compare_engines(3, 1)` is the former model, and `(2, 16)` is additional |
| The lease's `ttl_ms` | The search fires timers at any step. Only the continuation has a clock, where 12,000 renewals of a 1 ms lease exceeded the step limit |
| The lifetime of a grant in `pass_policy` | With 9 s, three timeouts still reach the exit that the scenario tests. With the default they would not |
| `retry-after-lost-reservation` | It equals the scenario before 647f8304 |
| Waits and disabled discovery in the cluster tests | They establish preconditions, fail on a timeout, and change no assertion |
