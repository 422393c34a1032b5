# The fleet on one machine

## Problem

1,000 nodes on 32 cores and one disk must commit 200,000 times a second at a p99 of 50 ms. The first
version had a p50 over 100 ms at half that rate. **The target is not met**; the current figures are in
[docs/performance.md](../docs/performance.md).

All runs below used `bench/measure_cluster.py` on an otherwise idle 32-core AMD EPYC virtual machine,
with the reference workload on 2 or 3 million keys, for 8 or 10 s at each rate. Each is a single run,
and the hosts are shared, so only large differences mean anything.

## The disk

A C program appended from one thread for each log, with direct writes and `fdatasync` (ext4 without a
journal, one virtio queue).

| Logs | Bytes | Interval | Allocation | Syncs/s | p50 | p99 |
|---|---|---|---|---|---|---|
| 320 | 12 KiB | saturated | prewritten | 27,800 | 11 ms | 22 ms |
| 320 | 12 KiB | saturated | reserved | 22,800 | 14 ms | 26 ms |
| 64 | 256 KiB | saturated | prewritten | 8,800 (2.3 GB/s) | 7 ms | 13 ms |
| 320 | 48 KiB | 15 ms | prewritten | 21,300 | 2.9 ms | 12 ms |
| 320 | 48 KiB | 15 ms | reserved | 19,100 | 13 ms | 32 ms |
| 192 | 54 KiB | 15 ms | reserved | 12,800 | 1.7 ms | 5.2 ms |

Latency stays low only below about 16,000 syncs a second, which is 50 rounds for each of 320 replicas.
Buffers on huge pages gained 5 to 12% at saturation, and `O_DSYNC` nothing; neither was adopted.

## What was tried

Latencies are commit p50 and p99 at 100,000 offered commits a second.

| Change | Before | After | Kept |
|---|---|---|---|
| `batch_interval` of 5, 10 or 15 ms instead of 0 | 121, 328 ms | 104-124, 296-335 ms | The disk was saturated in all four |
| Prewriting 16 MiB segments instead of reserving | mean sync 12 ms | 55 ms | No. 320 logs wrote their zeros in step, at 2 GB/s |
| Prewriting 2 MiB segments instead of reserving | 40, 77 ms | 44, 152 ms | Only for one-block batches |
| No checkpoint passes (a diagnosis, not an option) | 102 ms, infinite | 59, 272 ms | `checkpoint_ratio = 1` spreads them |
| Thrifty replication (`surplus_replica_interval` 60 ms) | 70, 108 ms; mean sync 17 ms | 49, 186 ms (with one election); 7 ms | Yes |
| 12 gateways at 4 ms instead of 8 at 3 ms | 49, 186 ms | 40, 77 ms | Yes |
| Reno instead of BBR on loopback | 12.7 kernel cores | 11.4 | Yes; within noise |
| `max_read_interval` equal to the batch interval | leaders 6.9 cores, 459 turns/s; 50, 80 ms | 5.7 cores, 289 turns/s; 55, 104 ms | Yes, for the CPU |
| All of these, with 20 ms batches, 100 ms for surplus replicas and link-time optimization | | 36, 58 ms | The shipped settings, except for the optimization |
| Disabling mimalloc's purging | | No change | No |
| Pinning gateways to their own cores | | Worse, with 40 elections | No |

The last two ran beside a few compiler processes.

Thrifty replication is in the transport, not in the choreography: it only delays messages, which the
checker already assumes, and it keeps member ids out of the log's state. The first design hedged (flush to
all replicas when a round is slow). It was dropped on paper, because a saturated disk makes rounds slow,
and hedging would then add syncs exactly when there are too many.

## Wrong guesses

- The disk was expected to be the only limit. With the data on tmpfs the fleet still refused requests at
  200,000 a second, with 26 cores busy.
- A request was expected to cost about 1 µs in a gateway. It takes 5,400 instructions, and about 10 µs here.

## Where the time goes

At 200,000 offered, 23 to 27 cores are busy: gateways 7 to 9, shard leaders 6 to 8, followers 5 to 6, and
the load generator 3. Most of it does not depend on the rate: at 100,000 it is still 17 to 22. A follower's
round (one read, one write, one sync) takes about 450 µs. The profile is flat, with no symbol of ours over
1.1%; the largest items are wakeups, zeroing new pages and `memmove`. That points to cold caches and TLBs after
each context switch rather than to any one function, but no hardware counters confirmed it.

## Collapse at 10 million keys

The tuning above used 2 million keys. On 10 million, two of three runs at 200,000 offered collapsed with about
60 elections, and the median is no better than the baseline's. Follower CPU rose from 5 to over 14 cores in them.
The suspected loop, not confirmed: a deposed leader with uncommitted changes rebuilds its role from the whole log,
which takes CPU and disk from the other groups and causes more elections. If so, dropping the overlay
([checkpoint-passes.md](checkpoint-passes.md)) was a mistake, and the fix is to keep the state when the
uncommitted batch turns out to be committed. A follower's inline sync also stops its loop while the disk stalls.
One run had syncs of 500 ms at 1,200 writes a second; discards after deleting segments are one candidate.

## One shard

On `single.toml` the leader is the limit, and 35% of its time is `memmove`. These are single runs of 6 or 7 s
with `bench/peers`, beside light load. With 4,096 puts outstanding it did 158,000 a second, and 218,000 with
almost no checkpoint passes: the passes rewrite the 256 MiB of retained global log, not only the keys.
Sizing the buffers of batches and payloads ahead, to avoid reallocation, gained nothing and was reverted.
`checkpoint_ratio = 1` lowered the p99 at 1,024 outstanding from 30 to 15 ms, and is in the topology.

## Not tried

- Flushing a gateway's requests once for each of the leader's batches, just before it, instead of every 4 ms.
- Removing the copies of a batch on a follower (socket, payload, entry, record, aligned block).
- Applying entries on followers in larger, rarer groups, and staggering checkpoint passes between shards.
- Commits batched by shard in the gateway, as reads are.
