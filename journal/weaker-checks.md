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
| `accepted-loss-of-a-decision`, `accepted-loss-after-a-decision` | One timeout, in a variant without losses or abandonments | With the default timeouts, they were incomplete after 300 s on three threads, at 17 and 19 million states |
| `witnessed-cut` | No losses, so it decides deadlocks only without them. Safety needs none | With two it exceeded 10 GiB at 46 million states, and with one it was incomplete after 300 s, at 65 million |

## As strict

| Check | Reason |
|---|---|
| The comparison of the engines | `compare_engines(3, 1)` is the former model, and `(2, 16)` is additional |
| The lease's `ttl_ms` | The search fires timers at any step. Only the continuation has a clock, where 12,000 renewals of a 1 ms lease exceeded the step limit |
| The lifetime of a grant in `pass_policy` | With 9 s, three timeouts still reach the exit that the scenario tests. With the default they would not |
| `retry-after-lost-reservation` | It equals the scenario before 647f8304 |
| Waits and disabled discovery in the cluster tests | They establish preconditions, fail on a timeout, and change no assertion |

## Second review

Another model that wrote none of the changes read the edits of tests from 18d8f59c to ed622316, and two earlier ones.

| Edit | Was the old test wrong? | Verdict on the new one |
|---|---|---|
| The fault test's final log read | Yes, see below | It was weaker in one case: without unrecorded commits, a last page that expired during the read became an excused gap. It now fails there too |
| `bad_sector_stops_a_replica_only_if_it_could_hold_an_acknowledged_batch` | No, it has a further case | As strict. `up` now precedes the last commit, but each former case is still followed by a commit that needs the damaged replica |
| `change_boot_id` in `disk_evidence.rs` | No, a function was extracted | It edits the same files |
| `find_process` in the tests of `cluster/process.rs` | Yes. A concurrent `fork` shares the lock, and `Hidden` is documented for that kind of interval | As strict. A process that stays hidden fails it after 60 s, long before the child's 600 s end |
| The two timeouts of `former_machines.rs`, formerly 20 s | They bound no promise | As strict. A process that starts still ends by `timeout` and fails the test, and the cluster must still serve. The expected failure has 3 s, so under load it may not notice a fix |
| `allow_refusals("commit")` in `freeze-with-timeout`, the only new one since 0.6.0 | The scenario is new | Not justified, and deleted. The scenario passes without it, with the same 5,610 states |
| The limits of 0 in the two `accepted-loss-*-a-decision` | The scenarios are new | Those of losses and abandonments were not needed, and are deleted: 3.0 and 6.0 million states. The `-with-timeout` variants are new: 2.5 and 4.8 million |
| `relay_does_not_buffer_for_a_paused_destination` raises `backlog_bytes` | Yes, it required delivery of what a role may shed | As strict. The limits on the relay's memory and on the posts are unchanged |
| `accept_peer` in `wire_versions.rs` skips other connections | Yes | The same assertions apply to the first `Hello`. A peer connection that ends before it is now skipped too, which those tests are not about |
| `channel_and_codec_work_without_tokio` repeats an interrupted poll | Yes | As strict. Any other error, and a timeout, still fail it |
| Three expected failures became ordinary tests: an event's schema, a macro's directory, a custom `Durable` | No | Stricter. The last requires that the assignment is refused by a panic, where the expected failure had required that it is stored |
| `rollback_installs_no_earlier_release_once_a_replica_has_opened_its_data` also deletes the progress record | No, the fix changed the behaviour | It has one more refusal. Deleting `nodes/` alone no longer permits the rollback |
| The selection of an absent disk leaves `diverged-1/`; the outcomes of an idle target have a variant | The first had done more than the remedy says | Stricter |

**The [stale read](independent-check.md#a-false-violation-after-a-shortage) was the test's error.** The history is gone, so this rests on the code and on the author's account of the positions.
The checker excuses unread positions only before a later page, so skipping the last page made a correct "free" unexplained. That schedule has three key sets, and its last three entries are always the expiries of their leases,
which matches the three unread positions. A lease that was lost without an expiry would have left the log shorter. The new read cannot hide one either, since it only adds entries to the comparison:
`free_lease_without_an_expiry_in_the_log_is_rejected` shows the verdict for such a history.

**Arguments that no fix exists.** Each page ends with the verdict.

| Bug | Verdict |
|---|---|
| [A silent witness](bugs/sequencer-leader-lacks-cuts.md) | It proves a conflict of two promises. A complete fix exists at a cost in availability |
| [An overlooked permit](bugs/overlooked-permit.md) | A proof while the operator's declaration is trusted |
| [A gateway that outlives `accept-loss`](bugs/accept-loss-changes-versions.md) | A proof for the late response, but not for the changed version. A fix is left to try |
| [A conflict of 0.4.0](bugs/conflict-retry-refused-as-expired.md) | A proof, unless an operator declares the cluster's age |
