# Less work for a shard's leader and followers

## Problem

A commit with its three reads took 22 µs at its leader and 14 at two followers, where all servers together may take 20. All figures are from 32-core AMD EPYC
virtual machines without hardware counters.

`shard_cost` runs two groups of three replicas, the sequencer and some gateways on one thread without I/O, under the reference mix:

```sh
cargo run --release -p metastore --example shard_cost -- 1000000 400 800000
```

There a leader took 7.7 µs and 25,000 instructions, and two followers 3.6 µs and 13,600. So most of the cost in a real cluster lies outside the role: a round costs each replica
three wakeups of about 25 µs, and runs on cold caches. With 2,000 rounds a second, wakeups were 25% of a leader's samples and 45% of a follower's. Inside the role, cache misses
cost more than instructions.

## Changes

Nanoseconds are those of the touched functions for a commit, from `perf` on `shard_cost` beside other load, in **one run**. No stored format or message changed.

| Change | Where | Before | After |
|---|---|---|---|
| A Bloom filter in each bucket of the outcomes, so a new request reads no element | The leader's lookup | 700 ns | 60 ns |
| [`PrefetchBatch`](batched-prefetches.md), with keys, outcomes and parts in one loop | The leader's reads of entries | 553 ns | 176 ns |
| | The followers' prefetches | 780 ns | 430 ns |
| Locks in hash tables instead of B-trees behind a filter | A read's lookup of a writer | 213 ns | Under 20 ns |
| Those three, with parts kept encoded and integers coded a word at a time | The leader; the followers | 25,000; 13,600 instructions | 21,700; 12,700 |
| Commits decoded into one reused value, arena pages that grow, and a hash of the key for each entry without a position | The leader; the followers | 21,700; 12,700 instructions | 20,800; 13,100 |
| A generated scan of a role's durable fields, instead of visits through `dyn Durable` | At 5 commits a round: leader; followers; sequencer | 43,200; 39,700; 17,300 instructions | 39,200; 32,800; 13,000 |
| Free slots are prefetched with their batch, instead of one with each allocation | The leader's allocation of slots | 376 ns | 15 ns, and more in the batch's loop |
| Held locks are prefetched with their decisions | The leader's release of locks | 164 ns | About 50 ns |

Callgrind counts a copied byte as an instruction, which is a quarter of the leader's total.

The scan and `PrefetchBatch` are in the framework, so every role gets the first and any local code can call the second. The checker still visits every field, because it verifies each.

## Results

Simultaneous runs of `shard_cost` on a loaded machine, in µs for a commit:

| Changes | Leader | Two followers |
|---|---|---|
| The first five rows | 7.7 to 5.3 | 3.6 to 2.7 |
| The sixth, with [encoded batches](gateway-cost.md) | 5.5 to 5.3 | 3.0 to 2.9 |
| The last two, in the quietest of three pairs. The unchanged gateways took 3% less there too | 4.7 to 4.5 | 2.5 to 2.3 |

At a load average of 90, five simultaneous runs of all builds differed as much within a build as between them.

A real cluster gains less. It had two groups of three full replicas and two witnesses, four gateways, 1.5 million keys on tmpfs, 50,000 commits a second and rounds of 8 ms.
These are three alternating runs at a load average of 66 to 103. The later build lacks the last two rows, and has the gateway's changes too.

| µs for a commit with its reads | 6e7ecaff | 87955e94 |
|---|---|---|
| Leaders | 11.9; 12.2; 11.8 | 10.4; 9.5; 10.2 |
| Full followers | 7.4; 7.6; 7.3 | 7.2; 6.8; 6.9 |
| The sequencer's five replicas | 3.9; 3.7; 4.1 | 3.5; 3.6; 3.8 |
| Gateways | 19.5; 20.8; 19.5 | 13.9; 13.5; 14.0 |

So leaders gain 16% and followers 7%, and **all servers take 35 µs against a target of 20**. The later build seemed to fault more pages, but over 45 s the memory of both grew equally.

## What was not done

| Option | Why not |
|---|---|
| Packing, checksums and the index on other threads | Checksums are on the log's thread already. Packing takes 0.28 of a leader's 10 µs, less than a wakeup for each round. The ordered index changes only with a new key |
| An index of outcomes that grows fourfold, to rehash less | It would save 0.2 µs, only while the queue grows. At twice the load a bucket is rarely empty, so its filter would keep the bits of trimmed elements. That is calculated |
| Fewer copies | A leader copies a written value about a dozen times, and all its copies take 0.8 to 1 µs. In `shard_cost` none takes over 0.1, and most cross an interface that owns its bytes |
| Fewer bytes on disk | At 206,000 commits a second, the calculated MB/s are: changes 195, padding 16, inodes 32, the sequencer 12, checkpoints at most 15. Segments are recycled, but only once the log has reached its retention of 6 minutes |

Engaged witnesses add two copies, so [they wait longer on one machine](witnesses.md#when-to-engage), as at 7954ffc0. That was not measured again.

## What remains

Of a leader's 14 µs with 16 gateways, 50,000 commits a second in two groups and rounds of 4 ms, in one run beside other load:

| Part | µs |
|---|---|
| Socket calls and wakeups of the event loop | 4.0 |
| The log's and the followers' writer threads, mostly `fallocate` on tmpfs | 1.5 to 2.2 |
| The key table, nearly all of it page walks | 1.9 |
| Copies | 1.0 |
| Page faults, until the history has its 256 MiB | 0.7 |
| Functions below 0.2 each | About 5 |

The first two fall only with fewer batches and rounds.
