# Results of the long test campaigns

These runs take too long for every release, so each result names its version or commit. [Testing](../docs/internals/testing.md) has the commands.

## The fault test

Release builds of the store at `7526f44` on a 32-core AMD EPYC virtual machine, at a load average of 99 to 141. Each run took 420 s
and was made once. None found a violation or left a position unverified.

| Schedule | Topology | Seed | Background load | Faults | Operations linearized | Expiries checked |
|---|---|---|---|---|---|---|
| Faults | `short.toml` | 9301 | `mostly-transactions.toml` with 500,000 keys, 600/s | 95 | 120,392 | 1,123 |
| Faults | `tls.toml` | 9303 | | 151 | 196,654 | 1,216 |
| Faults | `busy-gateway.toml` | 9304 | | 132 | 195,511 | 1,337 |
| Faults | `rebuild.toml` | 9305 | `put.toml`, 3,000/s | 116 | 146,805 | 1,234 |
| Broken links | `tls.toml` | 9401 | | 61 relayed links | 269,032 | 1,902 |
| Broken links | `compaction.toml` | 9402 | `put.toml`, 3,000/s | 65 relayed links | 236,780 | 2,057 |

The longest wait for a commit on all shards was 2.1 s after the fault of a minority, and 7.1 s after that of a link or its relay.

The check last ran on `fleet.toml` before release 0.2.0, with up to 42,000 background commits per second and no violation.
It has not run at the target of 200,000. At `3325c33`, each of the seven mutations was detected with each of the seeds 1 to 3.

A model that wrote none of the code also checked histories with its own checker, which is not in this repository. [The journal](final-histories.md) has the results, including those on `fleet.toml`.

## Operator and client mistakes

`cargo test -p metastore-cli --test cluster` covers them in `placement`, `lost_history`, `lost_machines`, `rollback`, `client_errors`, `backups`, `restores`,
`processes`, `certificates` and `upgrade`, which opens the data directories and backups of each release,
and `cargo test -p metastore-cli --test independent mistakes` covers concurrent commands, damaged backups and invalid certificates.
[The journal](independent-check.md#concurrent-and-interrupted-commands) lists further mistakes that were tried once.
Lost data lists the mistakes that still lose commits. Larger upgrades to 0.3.0 were compared once, each from a
cluster of 2 shards × 3 that was killed under load:

| Release, topology values | Size | Keys | Log entries | Leases | Retries with the same outcome | Now `expired` |
|---|---|---|---|---|---|---|
| 0.1.0, defaults | 595 MiB | 52,728 | 142,846 | 122 | 1,634 | 0 |
| 0.1.0, its `fleet.toml` | 442 MiB | 103,705 | 56,087 | 164 | 1,440 | 1 |
| 0.2.0, defaults | 416 MiB | 52,980 | 173,581 | 133 | 1,793 | 0 |
| 0.2.0, its `fleet.toml` | 493 MiB | 59,186 | 16,963 | 403 | 2,738 | 2 |

No key, lease or log position was missing. In the first row, 41 log entries differed from the release's own recovery;
in later runs only unacknowledged entries differed, which 0.1.0 itself orders differently between recoveries. Retries of conflicts that expired
are [fixed](deduplication.md#outcomes-from-before-030).

Two further clusters of each of 0.1.0, 0.2.0 and 0.3.0 were killed under load and upgraded to 0.4.0. All 1,800 keys and 300 leases, and the
log entries and retries of 28,689 acknowledged requests, were intact.

## The projection

| Exploration | Bound | Requires |
|---|---|---|
| No fault | 20,000 states | Every execution is allowed and complete. Every behaviour of the global program occurs. |
| One crash; one failed `scope`; if volatile, one loss and one abandonment | 20,000 states each | Every execution is allowed. A durable one is complete. |
| Two crashes; a crash with a duplicate or an abandonment | 1,000 states each | The same, on a sample. With a duplicate, completion is not required. |
| `--conformance` | 20 schedules | No violation. |
| Production nodes with simulated time and disks; half with crashes, losses and duplicates, and half with an `unacknowledged_limit` of 1 | 32 schedules | Every execution is allowed, and a durable one is complete. Every frame and buffered message is reclaimed. |
| Production nodes with three concurrent requests | 8 schedules | Each response is the value of a `return` that answers no other request. |

A behaviour is the set of all histories, with their values. The required behaviours omit
interruptions of `within` and `scope`, and gathers with more replies than they need. Completion is not
required of a program that can withhold a message for which a name waits without a timeout. Seeds whose
programs have more than 48 paths are skipped.

The first 1,800 programs of the current generator show no failure. The full run of version 0.2.0, whose generator had no
`wait`, early timeouts or writes in an interrupted `par`, gave these counts (seeds 0 to 17,205).

| Count | Value |
|---|---|
| Seeds skipped for their number of paths | 5,812 |
| Programs refused, because a decider cannot address a name that depends on it | 194 (1.7%) |
| Programs explored | 11,200 |
| Of those, exhaustively without a fault and with each single fault | 10,540 |
| States; executions compared; fault-free behaviours | 70,752,894; about 828,000; 106,794 |
| Of the first 1,500, programs with entries for the collector; those entries | 537; 12,285 |
| Programs with a wrong, missing or deadlocked execution, or an entry that is never reclaimed | 0 |

The tool plants each of three bugs in 40 programs, by changing the compiler's input or output. A bug
can land in code that no execution reaches, so the run requires each kind to be detected, not each copy.

| Planted bug | Detected in |
|---|---|
| One label is not sent | 37 of 40 |
| Different actions of two arms are merged | 37 of 40 |
| A frame saves the wrong resume point | 32 of 40 |

## The checker against production nodes

Each random program runs 8 times on production nodes with a simulated
clock, network and disks. A run has real log records, checkpoint passes and replay, steps that share a
sync, flow control with limits of 1, the collector, losses, duplicates, slow peers and up to two crashes.
In a quarter of the runs the role is replicated, and fails over while the deposed leader still receives messages.
In another quarter, a crash leaves an old or empty disk.

The stateful engine, with all reductions and verified symmetry, then gets the faults of that run as budgets, and the property
that the run's outcome never occurs. A complete search that passes is a failure of the test.

| Outcome | Expected violation | Search |
|---|---|---|
| The final durable state of all members, including what each client got | An invariant | Pruned: a node halts once its records are no prefix of the expected ones |
| The same, for the first run of each program | An invariant | Not pruned |
| The same, for a quarter of the runs | An invariant | Pruned, by the decoupled engine |
| The records of a deposed leader | An assertion | Pruned |
| A request that never ends | A deadlock | Not pruned |

A search is undecided after 2,000 states, 200 in the second row and 20,000 in the fourth. The full run has ten times those limits,
and one of 3 s. A search runs again without symmetry if that is refuted, or if it is pruned and undecided. The budget of abandonments also counts
the frames that end with an abandoned or interrupted one. Each durable message to a deposed leader or a node with an old or empty disk may count as a duplicate.

A test fails unless the programs use every statement kind, trigger and optional clause of the compiler's syntax tree. They also have:

| Subject | In the programs |
|---|---|
| Families | Ordered, or in about a third of the programs symmetric. Some of those read a member's id, which refutes symmetry |
| Requests | Guards, limits and two concurrent clients. A responder answers, refuses, is dropped, or first travels to a peer |
| Joins | `()`, `Max`, `Min`, options and pairs |
| Durable fields | Changes of `Cell`, `Table`, `Sequence`, `SpillSequence` and `Logged`, including `mem::take`, `swap` and `replace` |
| `context` | Ranks, flags, `has_lost_disk`, `interrupt_requests` and gauges; one comparison of a duration or pressure in a step; whether archived entries change a field |

The endings, in which all arms share a `return` or a `refuse` or a timeout fires early, always run with two clients.
Both drivers run one projection, so their traces are also compared with the global program.

The log of the replicated role is a test protocol whose failovers the run controls, and whose nodes have rank 0 or none. No run replaces or adds a
node, or changes the build, so migrations and `#[resume_legacy_frames]` do not occur. Nor do `get_output_count` and a `Durable` type of your own.

```console
$ cargo test -p pavane-conformance --test differential     # 20 programs, 30 endings, and the planted differences
$ cargo run --release -p pavane-conformance -- --differential --count 10000
$ cargo run --release -p pavane-conformance -- --differential --print 3009
```

The second prints its totals after each round. Both runs count each mechanism of the runtime, and fail if one never acts. The first also requires the
detection of five planted differences, which `--plant` adds to the second: a crash that loses a synced record,
a duplicated volatile message, and a checker without abandonment, flow control or deposed leaders.

To split the full run, give each machine its own `--first-seed`, at least ten times its `--count` apart, and `--output FILE`. Then
`--differential --pool FILE...` prints the totals, refuses a seed that occurs twice, and fails if a program was started and has no report.

The full run started 12,733 programs with the node and checker of `af80b27`, in 30 minutes on ten 8-core virtual machines (AMD EPYC).
The table has the outcomes of 10,201. The other 2,532 (19.9%) have no result, because their five rounds were stopped.
An undecided outcome is neither confirmed nor refuted.

| Outcome | Reached | Undecided | Missed |
|---|---|---|---|
| Final state | 77,417 | 4,191 (5.1%) | 0 |
| Final state, not pruned | 8,008 | 2,193 (21.5%) | 0 |
| Final state, by the decoupled engine | 19,728 | 674 (3.3%) | 0 |
| Records of a deposed leader | 3,580 | 294 (7.6%) | 0 |
| A request that never ends | 538 | 80 (12.9%) | 0 |
| All | 109,271 | 7,432 (6.4%) | 0 |

Each stopped round waited for one batch of 25 programs. The slowest had seed 200359, one of whose steps has thousands of outcomes;
the verification of symmetry of `af80b27` is quadratic in that number.

### A short run at `90636269`

On 4 cores of a shared machine, from seed 700000: `--differential --count 100`, and `--count 200 --planted-count 4`.

| Outcome of 100 programs | Reached | Undecided | Missed |
|---|---|---|---|
| Final state | 766 | 34 | 0 |
| Final state, not pruned | 76 | 24 | 0 |
| Final state, by the decoupled engine | 193 | 7 | 0 |
| Records of a deposed leader | 30 | 4 | 0 |
| A request that never ends | 8 | 0 | 0 |

The 200 conformance programs had 1,839,425 states and 22,328 compared executions; 181 were explored exhaustively. Of 16 planted bugs, all but one dropped label were detected.
One program failed, seed 700379, by a fault of the oracle. A name decided a branch in which another name's timeout could `return`, so it has to await a label after the branch, but the oracle
required one atomic step across it. It now does so only if that name alone decides every jump. The seed then passed, and the same 15 planted bugs were detected, with all four split steps.

### The effects of faults, with each fix undone

Each change was made to the checker alone, and `cargo test -p pavane-conformance --test effects` run. The last three tests were added because no test failed, or none had such a wait.

| Undone | Tests that fail |
|---|---|
| A failover expires every timeout that awaits its group | `one_failover_expires_the_same_timeouts` |
| A durable message can die with its sender | `a_durable_message_ends_with_a_sender_that_never_returns` |
| A lost response is retried | `the_retry_after_a_lost_response_has_the_same_result` |
| A frame that awaits a loop is abandoned without keepalives | The three tests of pauses |
| Early messages are reclaimed | `the_same_early_messages_are_reclaimed` |
| The collector runs for a frame with a permit | `the_collector_releases_the_same_permits` |
| A failover expires a wait that watches the leader | `a_failover_expires_the_same_waits` |
| A restart repeats a node's durable messages to itself | `a_durable_message_to_its_own_node_survives_a_restart` |
| A state has the durations of its armed timers | `a_timeout_that_only_a_fault_shortens_has_its_own_duration` |

Host calls have a comparison, but no fix to undo. The false passes of symmetry, views and vacuity have no counterpart on production nodes, and tests of their own in pavane-checker.

## An installation outside the checkout

At `65130712`, once from a local git URL and once from the archives of `cargo package`, which replaced the registry. Both builds were unoptimized. The crate came from `pavane new`, and had a replicated role,
the log, `itertools`, `hex`, `sha2`, `thiserror` and `serde_json`. Its scenarios with `run_unreplicated` and with a log of three replicas were `passed, complete, compositional`.
The nightly gate passed with `--require-coverage`, `--mutations` and `--merge`. Four nodes served it, and kept its data across a restart. The first attempt found [a false rejection](bugs/downcast-counts-as-interior-mutability.md).

## Generated mutants

These are samples (`--sample 240 --time-limit 2`) as of `f8c90eb`, under the quick suites of each crate and of the crates that use it, without
unviable mutants. The explanations are model-labelled, and a doubtful survivor is left unexplained. Unit tests, simulations and
the nightly suite did not run.

| Crate | Mutants | Tested | Caught | Explained | Unexplained | Caught, of those not explained |
|---|---|---|---|---|---|---|
| `lease` | 205 | 205 | 146 | 34 | 25 | 85% |
| `sequencer` | 682 | 239 | 167 | 36 | 36 | 82% |
| `two-phase-commit` | 585 | 237 | 134 | 60 | 43 | 76% |
| `replicated-log` | 1,002 | 231 | 112 | 95 | 24 | 82% |
| `metastore` | 608 | 239 | 130 | 78 | 31 | 81% |
| `shard-store` | 1,353 | 237 | 142 | 33 | 62 | 70% |
| All | 4,435 | 1,388 | 831 | 336 | 221 | 79% |

```sh
pavane mutants -p sequencer -p two-phase-commit -p metastore --file protocols/sequencer --sample 240 --time-limit 2
```

On 8 cores of an AMD EPYC virtual machine, one build of 717 mutants of the store takes 22 s. With that time limit, a
survivor of the store takes up to about 35 s of one core.

### The functions with survivors

This selection is no random sample. It has the sampled mutants of each function with an unexplained survivor above, and every mutant of a
shard's locks and slices. The scenarios ran at `c293e3e`, `08e5b24` and `608ab71`, the older ones with `--time-limit 1`. The tests ran on the code of `c293e3e`.

| Crate | Tested | Caught by a quick scenario | Otherwise by a unit or simulation test | Explained | Unexplained |
|---|---|---|---|---|---|
| `lease` | 99 | 80 | 16 | 1 | 2 |
| `two-phase-commit` | 266 | 181 | 55 | 20 | 10 |
| `metastore` | 67 | 43 | 17 | 1 | 6 |
| `shard-store` | 95 | Not measured | 90 | 2 | 3 |

[The journal](generated-mutants.md) names those tests, and lists the unexplained survivors.

### The log and the sequencer

These are the samples of `--sample 240 --time-limit 2`, taken between `c293e3e` and `3c69a3b`; the log ran only under its own quick suite. The sequencer's survivors, and 12 of
the log's, then ran without the time limit. Some scenarios were written for these very mutants.

| Crate | Tested | Caught | Explained | Unexplained | Caught, of those not explained |
|---|---|---|---|---|---|
| `replicated-log` | 236 | 135 | 66 | 35 | 79% |
| `sequencer` | 239 | 193 | 33 | 13 | 94% |

## What each reduction of the stateful engine gains

| States explored by the stateful engine | `textbook-two-phase-commit` `three-shards` | `replicated-log` `catch-up-3` |
|---|---|---|
| Hashing only | 1,488,368 | 46,848,980 |
| Only `symmetry` | 264,484 | 23,438,594 |
| Only `dead-messages` | 343,184 | 12,608,775 |
| Only `deferral` | 37,507 | 1,344,201 |
| Only `deferral` and `deferred-views` | 9,191 | 879,486 |
| Only `dead-messages` and `stale-messages` | 343,184 | 202,179 |
| All but `symmetry` | 7,195 | 29,726 |
| All but `dead-messages` and `stale-messages` | 2,990 | 423,768 |
| All but `deferral` and `deferred-views` | 64,604 | 102,137 |
| All but `deferred-views` | 5,607 | 23,319 |
| All but `stale-messages` | 2,421 | 113,436 |
| All | 2,431 | 15,601 |

The counts are those of version 0.2.0, whose default budgets were smaller, from
`pavane check -p PACKAGE --scenario NAME --engine stateful --disable ...`. With
symmetry and deferral together, a count can vary slightly between runs on several threads, since it
depends on which state of an orbit is expanded.

In the full differential run of the engines in version 0.2.0, 15,602 of the 470,000 searches stopped at a limit of 40,000 states or 200 steps and were not compared.

## Fuzzing

| Target | Input | Executions |
|---|---|---|
| `wire` | A stream of binary packets, of every type | 67,536,346 |
| `http` | A stream of HTTP requests, and the JSON parameters of the store's procedures | Not run since it uses hyper |
| `message` | The payload of any message between the store's nodes | 37,361,485 |
| `request` | Up to 16 requests to a simulated store of 10 nodes, which must answer each | 400,220 |
| `wal` | The manifest and segments of a write-ahead log, with valid checksums, torn blocks and flipped bits | 713,310 |
| `record` | The records of a shard, the sequencer, a replica, or a node with durable frames: changes and checkpoint chunks | 2,839,743 |
| `store` | The changes and checkpoint chunks of a shard's keys, history and outcomes | 2,644,737 |

The executions are those of the last run, on version 0.2.0, which found nothing: 7 minutes for each target on one core of a
shared AMD EPYC virtual machine, from the corpus of earlier runs.

## The cost of compiling

The cost is linear in the length of the source, for given numbers of names and live variables. These are the MiB that the compiler allocates, from
`cargo test -p pavane-compiler print_compilation_times -- --ignored --nocapture`, which also prints
the times:

| Shape | 625 lines | 1,250 | 2,500 | 5,000 |
|---|---|---|---|---|
| One procedure of mixed statements | 140 | 281 | 563 | 1,126 |
| Procedures of 50 lines | 140 | 291 | 582 | 1,166 |
| One `match` with an arm on each line | 79 | 158 | 315 | 630 |
| An early return on each line | 120 | 240 | 480 | 961 |

Each statement takes steps for every name in scope, live variable and enclosing loop or region. A procedure
that takes more than 3,000,000 steps is refused, which bounds the time for any input. That allows about
1,500 messages among 250 names, or 1,000 variables that are live at once.

After an edit of the log's choreography, `pavane check` rebuilds it incrementally and completes its smallest
scenario in 3.0 to 3.5 s, with 6 to 11 s of CPU time, on a 32-core AMD EPYC virtual machine.
`bench/measure_edit_latency.sh` measures it.

## Failover times of the log

With the default parameters, on a simulated clock with 1 ms messages and 2 ms syncs
(`cargo test -p replicated-log --test simulation -- --nocapture`):

| Fault | Effect |
|---|---|
| A transfer | No leader for 14 to 17 ms |
| The leader's process dies | A new one serves after 42 ms |
| The leader's machine loses power | After 389 ms. With equal ranks, after a median of 398 ms at 3 replicas and 379 ms at 5 |
| The leader can send but not receive | After 490 ms |
| All disks stall, or all processes pause, for 10 s | No election |
| A follower dies or is cut off in either direction; its disk is slow | No election and no delay |

A deposed leader undoes its uncommitted batches, so these times do not depend on the size of the role.

## What the fixes of 0.5.0 cost

| Fix | Cost |
|---|---|
| Padding of the log | About 2 KiB more for each large batch |
| Shares for a stalled shard | After about 2.5 s, a gateway refuses its requests as `overloaded` beyond 512 commits and 512 reads |
| Bounded replies | One shard serves at most 192 MiB/s of large values and pages (`reply_bytes_per_second`) |
| Ordered assignments of leases | Three rounds instead of one, and five for a release. They are refused while both the sequencer and a shard are silent, and can be while all shards are |
| Queues of large commits | Commits of 8 KiB or more wait at their gateway (`large_commit_bytes`), which can take one more round. After a shard stops, large transactions on others can wait about 3 s |
| A window of at least 2,048 for a greedy client | At a capacity of 50,000 requests a second, others can wait 42 ms behind it instead of 14 ms |
| Bounded mailboxes | A volatile frame drops messages beyond `volatile_mailbox_bytes` (1 GiB) |
| Fair waits | A busy round evaluates each `bool` condition several times |
| Indices for reads at a cut | A shard with such reads indexes its recent writes |
| Order of keys in checkpoints | Followers and recoveries encode the chunks of a large `Table` again |
| Exact failover of timeouts | A frame that is answered by another name than it asked waits its whole timeout after a failover |
| Conversions of stored types | A build that has read data through an attribute cannot be rolled back |
| Further samples | A starting node samples each type without a `Schema` twice |
| Migrated keys | A table keeps a copy of each migrated key until its next change |
| Workers of the Python client | Each call passes through two further threads |
| Comparison of logs | 57 bytes in each append. A disk that missed a recovery, and returns with an uncommitted entry, needs the operator |
| Relays | Pings between replicas, and after 250 ms of silence. In single runs on 1,000 nodes with TLS, 7% more memory and about half as many descriptors again |
| Rising tokens | A restore onto empty directories can lower them if clocks were far ahead since an earlier restore ([journal](bugs/tokens-repeat-after-rollback.md)) |
| Witnesses of commits | About 30 bytes in each record, and one message and write for each peer in each busy second |
| Edits of `apply_change` | A graceful stop writes each `Logged` value: with 48 MB, writes wait 0.6 to 1.1 s instead of 0.1 to 0.4 s |
| Hashes of orders, widths and features | While an instance is stored, harmless changes of those that its code reads need `#[compatible_edit]` too |
| Unknown JSON fields and present values | An HTTP request is parsed once more and serialized once, and its result is traversed twice |
| Terms of idle leaders | Two messages, and one small write on each side, for each new leader of a shard that renews a lease or answers a conflict. A rollback of that term is refused even if no commit is lost |
| Delayed grants | One early renewal, which can also postpone a due one by a twentieth of `ttl_ms` |
| Watermark of the log | A client that has read the log calls `verify_history` twice in each epoch |
| Deadline for unreplicated nodes | After 24 hours, a durable one without its directory needs `accept-loss`, even if it has never written |
| Verified backups | `backup` reads the log of each stopped replica once more, and syncs each file that it copies |
| Suspension of callers | Each durable step visits up to 256 callers |
| Comparison of builds in `start` | It can wait 3 s for a silent node, if no other of that kind answers or one has another build or placement |
| Stricter checks | Searches with `Disk::Old` or late requests have more states. A deadlock beside a value that keeps changing is `incomplete` |

Together, the fixes cost the following on 1,000 nodes. The figures are the medians and ranges of three alternating runs of
`bench/measure_cluster.py --rates 200000 --duration 60`, on one otherwise idle virtual machine with 32 cores. Every answer was verified, and no commit failed in those runs.
In the warm-up runs, 2,103 commits failed at `99e1c02` (p99 2.9 s), and none in 0.4.0 (p99 1.0 s). The cause is not known.

| Figure | 0.4.0 | `99e1c02` |
|---|---|---|
| Commits a second | 199,356 (199,320 to 199,436) | 199,262 (198,987 to 199,315) |
| p50, ms | 32.3 (31.9 to 34.4) | 37.3 (35.5 to 37.6) |
| p99, ms | 341.5 (298.8 to 486.4) | 380.4 (361.2 to 613.9) |
| Server cores | 14.4 (14.1 to 14.8) | 16.0 (15.8 to 16.0) |
| `pavane cluster up`, s | 2.2 (2.1 to 2.2) | 4.5 (4.4 to 4.8) |

Each of the six runs had 10 to 15 consecutive seconds with a p99 above 100 ms, probably because of the host's disk.
