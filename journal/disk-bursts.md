# The bursts of a fleet on one disk

## Problem

At 200,000 commits a second the fleet had seconds with a p99 of 100 to 1,600 ms, also in layouts that leave room on the disk. On tmpfs it
had almost none. The suspects were new segments, discards, checkpoint passes, log reads, the scrubber, metadata files and the renamed progress record.

All runs are from otherwise idle 32-core AMD EPYC virtual machines (one virtio queue, ext4 without a journal), at 206,000 offered.
`bench/measure_cluster.py` now runs a **probe** beside the fleet: another process overwrites and syncs one block every 10 ms.

## The long bursts are the host's

One run each at commit 1502be0d, with 10 million keys for 60 s.

| Groups × replicas | Commit p50; p99, ms | Failed | Probe p50; p99; maximum, ms | Written; read, MB/s | Stolen cores |
|---|---|---|---|---|---|
| 8 × 3 | 16; 144 | 0 | 1.3; 11; 24 | 263; 15 | 2.4 |
| 8 × 5 | 81; infinite | 225,672 | 4.6; 817; 1,145 | 374; 125 | 2.1 |
| 64 × 5 | 1,155; infinite | 1,001,852 | 15; 1,284; 1,764 | 364; 188 | 5.1 |

With 8 × 5, the one bad second among the first 21 had a p99 of 909 ms and a probe of 607 ms. From then on the probe stalled repeatedly.
With 8 × 3 the probe's maximum was 3 to 7 ms for 42 s, and then 6 to 24 ms, while the p99 of a second rose from 22–72 to 32–373 ms. That probe is
too small to explain the 373 ms. Steal was not yet recorded for each second, so that burst stays unexplained.

Bare logs on the same machine, with direct writes and `fdatasync` every 4 ms. Each figure is a window of 5 s.

| Logs | Blocks | Offered, MB/s | Achieved, MB/s | p99, ms |
|---|---|---|---|---|
| 24 | Fresh | 270 | 270 for 40 s, then 260 | 2 to 3, then 7 |
| 40 | 6 GB, recycled | 820 | 801 to 819 for all 30 s | 2 to 7 |
| 40 | 20 GB, recycled | 820 | 267 to 815; 267 to 582 once it recycles | Up to 187 |

So recycling helps only while the whole log fits the host's cache, of 7 to 11 GB. The fleet stores 20 to 40 GB. A preload ran at 1,100 MB/s
for 9 GB, and then at 395 to 423 MB/s.

## What was ours

A sampler read the kernel stack of each event loop in uninterruptible sleep, six times a second.

| Finding | Change | Gain by itself |
|---|---|---|
| After a stall the global log's reader fell behind the part in memory. Its spans overlap, and the node cached one extent, so a saturated disk also read 125 to 188 MB/s | `BackgroundReader` caches 2 MiB, and continues a partly cached entry | Reading a log of about 117 MB took 459 MB from the disk, and now 122 MB |
| Followers waited in inline syncs, and every replica in the rename of its progress record | The log's thread does both, and owns `DiskHistory` | Below |
| Gateways waited for an RCU grace period in `accept` and `socket`, whenever their table of descriptors doubled | The table is grown before the process has a second thread | Not measured alone |
| On paper: a window of 16 large entries exceeds the 4 that a follower kept in memory, so it would read them back to apply them | It keeps 20, within 6 MiB | Not measured |
| On paper: the scrubber reads 16 MB/s, also from a saturated disk | Slow reads lengthen its pauses | None shown: the 60 s run below still read 16 MB/s |

Commit 12050874 against the same with these changes and [packed changes](bytes-on-disk.md), before the log was pipelined. Three alternating runs, with one million
keys for 12 s, which the host's cache absorbs. Each cell has the p50 and p99 in ms, and the stolen cores in parentheses.

| | Before | After |
|---|---|---|
| 8 × 3 | 14.5, 60 (0); 15.9, 32 (0.8); 14.3, 31 (0.1) | 22.8, 40 (3.5); 15.7, 27 (0.5); 14.4, 24 (0) |
| Server cores | 12.8; 12.2; 12.6 | 11.8; 12.7; 12.3 |
| 64 × 5 | 41, 131 (0); 51, 126 (2.0); 37, 86 (0) | 92, 355 (2.9); 39, 101 (0.1); 40, 94 (0.2) |
| Server cores | 18.7; 17.8; 17.0 | 18.8; 17.5; 17.9 |

One run of 64 × 5 afterwards, with 10 million keys for 60 s, had a p50 of 47 ms, a p99 of 750 ms and no failed commit. The probe had 2.7, 56 and 153 ms, and the
sampler found no blocked event loop in 711 scans. The host throttled for about 15 s. It stole only 0.1 cores, so the run does not compare with the first table.

## The cost: unloaded latency

Two more thread wakeups lie on a follower's path, and a commit passes two groups. With one put outstanding in `bench/peers`, on the `release` profile:

| | p50, ms |
|---|---|
| Followers sync inline (until commit 7777b754) | 1.16; 1.27; 1.24 |
| The log's thread syncs | 1.38; 1.45; 1.34 |
| etcd | 1.21; 1.11; 1.02 |

The thread was chosen, because a follower can then receive and apply during a sync, and a hung disk does not silence it. Polling for the completion
while the machine is idle might recover half of the difference. It was not built.

The sync itself is near its floor. These are medians of 800 appends of one block, in turns on a busy machine:

| File | `fdatasync`, µs | `O_DSYNC`, µs |
|---|---|---|
| Prewritten, direct: the log's choice for such batches | 298 | 327 |
| Reserved, direct | 487 | 429 |
| Reserved, buffered | 678 | |

## Wrong guesses

Segments, discards and metadata files caused no burst that was seen. The kernel of these machines keeps dirty pages for ten minutes, so metadata files are not even written during a run.

## What still blocks an event loop

A replica reads old entries synchronously when it serves a catch-up, a repair or a backup, and when it rebuilds its role.
