# One shard against etcd and ZooKeeper

## Problem

One shard committed 3.0 times as fast as ZooKeeper, where 5 is required, and was slower than etcd when
unloaded. The current figures are in [docs/performance.md](../docs/performance.md).

All runs here used `bench/peers` on one 8-core AMD EPYC virtual machine, for 3 or 4 s each, alternating. Its
halted processors took milliseconds to wake: the same build did 50,000 puts a second with an unloaded p50
of 7.7 ms, and 101,000 with 1.8 ms beside one idle-priority busy loop on each core. So all systems ran
beside such loops. The host's speed still drifted by a factor of 1.5 between rounds.

## Throughput

| Build (`release` profile) | Puts/s, 1,024 outstanding | 4,096 outstanding | Unloaded p50, ms |
|---|---|---|---|
| Version 0.1.0 | 166k; 178k; 226k | 161k; 200k; 259k | 1.11; 1.04; 0.97 |
| With commits batched in the gateway, [slow queues in passes](checkpoint-passes.md#queues-in-a-pass) and [prefetching](store-memory-layout.md#prefetching), together | 251k; 325k; 326k | 327k; 500k; 544k | 1.09; 0.92; 0.84 |
| Also with the report in its own commits' batch | 284k; 344k; 370k | 401k; 556k; 628k | 0.99; 0.78; 0.89 |
| etcd | 23k; 29k; 30k | 24k; 31k; 27k | 1.10; 0.85; 0.69 |

Later, with the `production` profile and on a slower host:

| System | Puts/s, 1,024 outstanding | p99, ms | 4,096 outstanding | p99, ms | Unloaded p50, ms |
|---|---|---|---|---|---|
| Pavane | 253k; 253k; 240k | 10; 11; 11 | 408k; 438k; 325k | 24; 24; 29 | 1.01; 1.04; 1.33 |
| ZooKeeper | 30k; 30k; 27k | 66; 75; 80 | 29k; 28k; 25k | 213; 402; 463 | 0.72; 0.98; 0.97 |
| etcd | 24k; 22k; 23k | 93; 99; 91 | 21k; 23k; 18k | 268; 242; 318 | 1.04; 0.95; 1.13 |

## One unloaded put

`perf record` of the system calls of all processes showed a round without an entry between the shard's
round and the sequencer's. The node ran the log's leader before the replicated role, so the batch was taken
before the role's `report` condition had run, and the report waited for the next round. The replicated role
now runs first. One put of 1,130 µs after that:

| Part | µs |
|---|---|
| Client, gateway and shard leader, to the follower's write | 195 |
| The follower's write and sync | 345 |
| Its acknowledgement, the report and the cut, to the write of the sequencer's follower | 210 |
| That write and sync | 180 |
| Its acknowledgement, the notice and the response | 200 |

No timer is on the path. What remains is two syncs and nine hops of 30 to 80 µs, so the unloaded latency
is about etcd's, and not reliably below it.

| Tried | Result | Kept |
|---|---|---|
| Sending to the followers before waking the leader's own writer | Median 0.84 against 0.92 ms, but better in only two of five pairs | No |
| `surplus_replica_interval`, so that one follower syncs at a time | Median 1.11 against 1.09 ms in six pairs | No |
| A warm-up at each load in the harness. After heavy load the shard's next segments are reserved, not prewritten, which probably explains its slower sync above | Not measured alone | Yes, for all systems |

Not tried: polling instead of sleeping, which costs a core for each node; and assigning positions in the
shard when there is only one, which removes a sync but adds a second commit path that no larger cluster uses.

## An idle leader under full load

Release 0.6.0 committed 256,000 puts a second at only 6.5 µs each. The leader's event loop was the limit, at about 2.9 µs a put on a busy machine, and was idle for 30% of the time:

- It slept on unread input until its batch was due, because "waking earlier would gain nothing". That is false once the input's steps take milliseconds.
- Its interval rose to a whole round, and a round grows with its batch. So a third of all outstanding puts moved together, and the gateway, the leader and the followers took turns.
- A follower applied more than 512 KiB before it began to sync the next append.

| Change, on a 32-core machine beside other load; two runs each | Thousand puts/s, 4,096 outstanding | 8,192 outstanding |
|---|---|---|
| With [batched prefetches](batched-prefetches.md), on tmpfs | 319; 268 | 454; 369 |
| At the same time: also early reads, and applying up to 2 MiB during the sync | 330; 289 | 463; 401 |
| That build, on disk | 319; 266 | 377; 322 |
| **Alternating with it: a batch ends at 256 KiB** | 350; 254 | 473; 384 |
| At 128 KiB | 337; 372 | 444; 494 |

128 KiB may be better here. It was rejected because it would shorten the interval of a packed group at 200,000 commits a second while the disk is congested.

## Polling

On an otherwise idle machine, where etcd's unloaded p50 was 1.07 ms, every event loop and log writer polled before it slept. One run each:

| Polling, µs | 0 | 100 | 400 | 2,000 | 0, on tmpfs |
|---|---|---|---|---|---|
| p50, ms | 1.52 | 2.02 | 1.71 | 1.11 | 0.88 |
| Server CPU for a put, ms | 1.9 | 4.3 | 9.8 | 13.7 | 1.3 |

Twelve busy cores do not reach etcd, so polling was not kept. A trace shows about 0.25 ms that could go: 50 µs of progress records after each sync, 25 µs for each wakeup of a leader's own writer before it sends,
and 150 µs in the leader's turn. That is not enough either. Only a commit without the sequencer's sync would be.

## What projection costs

[`bench/hand-written-log`](../bench/hand-written-log/src/main.rs) against the projected log, with the `production` profile:

| Log | Writes/s, 1,024 outstanding | 4,096 outstanding | Unloaded p50, ms |
|---|---|---|---|
| Projected | 348k; 306k; 218k; 244k | 308k; 307k; 241k; 281k | 0.38; 0.40; 0.41; 0.39 |
| Hand-written | 275k; 235k; 270k; 211k | 336k; 279k; 299k; 281k | 0.35; 0.47; 0.41; 0.39 |

The medians give 109% and 101%, and single pairs 80% to 130%, so the difference is below the noise. With the
`release` profile, four pairs gave 98% and 106%. A round's frames are spread over hundreds of writes. Both logs run
in the same node and store the same `Table`, so this does not show what those cost.

The first hand-written runs failed: a follower that stalled shed appends, and that log has no catch-up.
Both now run with queues of 512 MiB.
