# The fleet on one machine

## Problem

1,000 nodes on 32 cores and one disk must commit 200,000 times a second at a p99 of 50 ms. The first
version had a p50 over 100 ms at half that rate. The current figures are in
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

## Collapse at 10 million keys: the first guess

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

## The collapse was the disk

With slow syncs and long turns logged, three of three runs at 200,000 offered showed the same order of events:
syncs of 0.15 to 4 s on all replicas at once, 2 to 5 s later leaders stepping down, then the rebuilds. The fleet wrote
650 MB/s at 100,000 commits a second, twice what had been estimated: passes doubled every byte, and a transaction's
values were logged twice.

The 2.3 GB/s above is a burst. The C program, shaped like the fleet (192 logs at the interval, 128 at 100 ms, five at
4 ms), in one sequence on one machine:

| Interval | Offered | Seconds | Achieved | Sync p50, p99 |
|---|---|---|---|---|
| 20 ms | 600 MB/s | 4 | 639 MB/s | 1.0, 2.4 ms |
| 14 ms | 600 MB/s | 4 | 627 MB/s | 7.9, 17.5 ms |
| 20 ms | 1,200 MB/s | 42 | 691 MB/s | 11, 255 ms |
| 20 ms, overwriting, directly afterwards | 600 MB/s | 4 | 444 MB/s | 37, 76 ms |
| 20 ms, overwriting | 1,200 MB/s | 20 | 910 MB/s | 6, 165 ms |

The stalls of five fleet runs fit a bucket of about 15 GB that refills at 550 MB/s, but later ones did not: two runs stalled
for 3 and 8 s at the start of the load, 35 to 40 s after the preload began and after 20 idle seconds. The host's disk is
shared, and its behaviour was not determined. A sync is three requests here, also when it overwrites: the data, the inode
(for the modification time, since the file system has no journal) and the flush.

| Change | Bytes at 206,000 offered |
|---|---|
| Start | About 1,200 MB/s (654 MB/s measured at 100,000) |
| Phased passes ([checkpoint-passes.md](checkpoint-passes.md)), and integers of variable length in commits | 690 MB/s, with 3 million keys |
| A transaction's values logged once | 507 MB/s with 2 million keys, 562 MB/s with 10 million |

Keys and values alone are about 320 MB/s on five replicas, and inodes and padding about 75 MB/s.

A stall now costs only its own time. A leader whose own syncs are slow waits four sync times for a majority, a follower
rebuilds at a bounded rate and does not campaign meanwhile, and log lines are written by another thread. Before, each
of six runs with a stall had 28 to 64 elections. Of six afterwards, four had none, one had 1, and one had 16, after leaders'
turns of over 150 ms while freed memory was still purged after a second. The three changes were not measured separately.

Two designs were dropped on paper. A ping that followers answer without their disk cannot tell a deposed leader from a slow
one, because the term is the replica's. Undoing uncommitted changes needs the old value of every write, in every durable type.

## From 60 ms to 50

Single runs at 206,000 offered. The hosts' noise is as large as most of these effects: one setting gave a p99 of 50 and of
75 ms within ten minutes, and a host that withheld 5 to 9 cores gave over 150 ms with every setting.

| Change | Keys, seconds | Commit p50, p99 before | After | Kept |
|---|---|---|---|---|
| mimalloc keeps freed memory | 3M, 15 | 40, 135 ms; followers 4.5 cores | 36, 85 ms; 3.9 cores | Yes, for a minute. A huge page that the host must back takes 6 to 10 ms to fault |
| No huge pages | 3M, 15 | 36, 85 ms | 35, 92 ms | No |
| `SCHED_BATCH` | 1.5M, 8 | 30-33, 53-65 ms | 29-34, 53-114 ms | No. Five pairs showed no consistent gain |
| Gateway turns of 2 ms, `batch_lead_time` of 1.5 ms | 1.5M, 8 | 33, 58 ms | 30, 59-65 ms | No. A late write misses a whole round |
| Turns of 3 ms, lead time of 5 ms, cuts every 2 ms | 1.5M, 8 | 33, 58 ms | 31, 53 ms | Replaced by the next but one |
| Batches every 17 ms instead of 20 (15 ms: 33, 55 ms) | 1.5M, 8 | 32, 60 ms | 30, 50 ms | 18 ms, for slack on a slow disk |
| A cut starts the gateways' turns (`wake_paced_peers`) | 1.5M, 8 | 36, 75 and 34, 75 ms | 30, 58 and 34, 87 ms | Yes, for the median; not shown beyond noise |
| Cuts every 1 ms | 1.5M, 8 | 30, 58 ms | 28, 51 ms | Yes |
| 8 gateways instead of 12 (16: 31, 54 ms) | 1.5M, 8 | 30, 58 ms; 21.3 cores | 29, 51 ms; 19.5 cores | 10, for slack when one fails |
| Link-time optimization | 1.5M, 8 | 30, 58 ms; 22.4 cores | 30, 58 ms; 21.3 cores | Not as the default |
| Clients coalesce for 2 ms instead of 4 | 1.5M, 8 | 29, 59 ms | 30, 65 ms; one more core | No |
| Data on tmpfs (a diagnosis) | 1.5M, 8 | 29, 59 ms | 25, 59 ms; median second 49 | |

Replacing the manifest freed a block, which this file system discards at once. It now exchanges two files. Its effect was
not measured.

## Groups in step

An idle leader starts a batch at once, and a stalled disk releases all leaders at once. With a plain interval they then stay in
step. That would explain a mean sync of 2.5 ms where the C program, whose logs were evenly spread, took 1.0 ms. Each group now takes
its batches on its own phase of the wall clock. **The gain is not shown**: the one comparison met a host that withheld cores, and the
latency followed that. It was kept for the reasoning. Commit p50 and p99 at 206,000 offered, with the cores withheld:

| Plain interval | Own phases |
|---|---|
| 59, 608 ms (0.3) | 153, 591 ms (5.6) |
| 50, 164 ms (1.5) | 83, 342 ms (4.1) |
| 87, 907 ms (10.2) | 50, 276 ms (3.7) |
| 248, 879 ms (7.6) | 34, 89 ms (0.1) |

## Losing and regaining a failure domain

At 206,000 offered on 3 million keys, one replica of every group was killed, and started again 8 s later. The changes in a row
were measured together.

| Event | Before, one run | Cause | Change | After, two runs |
|---|---|---|---|---|
| Kill | 4,384 commits ended as `unknown` | Each of 13 leader changes timed out every frame that had sent to two groups | A frame keeps a bit for each group | 2 and 0 |
| Start | All 65 groups held elections, 570,000 commits failed, and it had not recovered after 9 s | 65 recoveries, rebuilds and catch-ups at full speed; a leader read 8 MiB in one step | Pulls and rebuilds wait a multiple of the sync time; chunks of 512 KiB; recovery reads 256 KiB at a time | Back at 90% after 1.7 and 2.5 s, with no failed commit |

A fixed rate for catch-up was dropped on paper: one that spares the fleet's disk never reaches the leader of a single busy shard.
The idle I/O class was too, because continuous syncs would starve it.

## Both layouts against 0.5.0

Commit 207be027 against 0.5.0 (f788f010), on an otherwise idle AMD EPYC virtual machine with 32 cores and one disk: 206,000 offered
for 60 s on 10 million keys, in the order of the table. Both used the `bench/measure_cluster.py` of 207be027. Packed is 8 groups of three full
replicas and two witnesses with 945 storage nodes; for 0.5.0 it is 8 shards of three replicas with 961. Wide is 64 groups of five
full replicas with 665. No run had a violation or an election. The probe is a separate process that overwrites and syncs one block.

| Version | Layout | Commits/s | p50, p99, ms | Read p99, ms | `transaction_64` p99, ms | Failed | Cores: server, stolen | Disk MB/s: written, read | Probe p50, p99, max, ms | Worst second: its p99, the probe's max, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | Packed | 205,661 | 14.6, 236.2 | 224 | 1,220 | 0 | 12.9, 0.0 | 277, 0 | 1.2, 4, 8 | 4: 1,589, 8 |
| 0.5.0 | Wide | 205,271 | 38.7, 331.8 | 282 | 451 | 0 | 16.6, 0.0 | 442, 0 | 2.2, 47, 126 | 46: 506, 126 |
| 207be027 | Packed | 205,679 | 16.7, 41.3 | 37 | 98 | 0 | 13.4, 0.1 | 274, 10 | 1.1, 4, 9 | 28: 109, 9 |
| 207be027 | Wide | 205,066 | 44.2, 1,024.5 | 971 | 1,252 | 0 | 18.3, 0.4 | 420, 9 | 2.7, 69, 151 | 48: 3,375, 151 |
| 0.5.0 | Packed | 205,634 | 20.1, 43.6 | 38 | 65 | 0 | 13.8, 1.5 | 258, 0 | 1.5, 7, 45 | 40 and 41: 79, 45 |
| 0.5.0 | Wide | 200,743 | 58.9, infinite | Infinite | Infinite | 145,265 | 18.8, 0.3 | 423, 49 | 4.5, 58, 92 | Nine of 45 to 54: infinite; 83 in the last |
| 207be027 | Packed | 205,686 | 16.6, 47.6 | 43 | 95 | 0 | 13.4, 0.2 | 275, 10 | 1.1, 4, 15 | 30: 137, 5 |
| 207be027 | Wide | 205,101 | 41.2, 501.8 | 450 | 650 | 0 | 18.5, 0.1 | 422, 11 | 2.4, 62, 107 | 49: 1,507, 107 |
| 0.5.0 | Packed | 205,718 | 14.0, 30.1 | 28 | 56 | 0 | 12.5, 0.0 | 281, 0 | 1.2, 4, 10 | 36: 104, 4 |
| 0.5.0 | Wide | 204,893 | 48.5, 2,953.2 | 2,943 | 3,203 | 0 | 17.8, 0.1 | 431, 149 | 3.6, 57, 116 | 42: 6,586, 74 |
| 207be027 | Packed | 205,645 | 18.2, 68.4 | 61 | 198 | 0 | 14.4, 0.1 | 272, 10 | 1.1, 5, 16 | 49: 487, 7 |
| 207be027 | Wide | 205,164 | 48.5, 369.7 | 301 | 508 | 0 | 18.6, 0.0 | 420, 12 | 2.8, 47, 129 | 57: 561, 129 |

- **Packed meets 50 ms by its median, 47.6, and is no faster than three replicas of 0.5.0, at 43.6.** It has five voters for the
  same disk bytes. The p99 of its median second is higher: 34, 41.5, 47 ms against 31.5, 35.5, 26.5.
- The probe does not explain the packed layout's worst seconds. In those of 207be027 it stayed within 12 ms, and no core was stolen. Their cause is unknown.
- **Wide misses 150 ms in every run.** All six runs degrade from between second 31 and 44, and the probe's p99 is 47 to 69 ms.
  In the first 30 s, the median second of 207be027 had a p99 of 68, 64.5, 88 ms.
- In its two worse wide runs 0.5.0 read 49 and 149 MB/s from the disk, and in one it failed commits. 207be027 read at most 12 MB/s and failed none.
  Its median p99 is 502 ms against 2,953, but 0.5.0 also had the best run, so three runs do not establish a gain.
- Server CPU did not fall, although the load generator now uses Unix sockets: 13.4 cores against 12.9 packed, and 18.5 against 17.8 wide.

These runs do not separate the changes. Also not measured: 8 groups of five full replicas in either version, and a wide run without a packed run before it on the same disk.

## Not tried

- Removing the copies of a batch on a follower (socket, payload, entry, record, aligned block). `memmove` is 6% of its time.
- Applying an entry after its successor's acknowledgement instead of before. It would save about 0.2 ms, and add a step to the checker's states.
- Asynchronous writes, which would save the two thread wakeups of a leader's sync.
