# Syncs and stalls of a shared disk

## Problem

The one-machine fleet wrote 560 MB/s in 12,000 syncs a second, and every run of 60 s stalled for 10 to 15 s
([fleet-on-one-machine.md](fleet-on-one-machine.md)). In short runs, 320 logs had a sync p99 of 60 to 82 ms and
five logs 7 to 8 ms, so the number of syncs was blamed, and a log shared by a machine's replicas was planned.

All figures are from otherwise idle 32-core AMD EPYC virtual machines (Firecracker, one virtio queue, write-back
cache, no FUA, ext4 without a journal, mounted with `discard`). The host cannot be observed, so what is said about
it is inferred. `bench/disk/append_designs.c` runs one process for each of 323 logs; its flags are in parentheses.

## Budget

| At 200,000 commits a second | The fleet at the start | Limit |
|---|---|---|
| Bytes to blocks not written recently ("fresh") | About 510 MB/s; keys and values are 320 | About 410 MB/s sustained; 1.6 GB/s for about 13 GB |
| Syncs | 12,000 to 15,000 a second | About 27,000 at 500 MB/s |
| Device requests in a sync | 3 in sequence: data, inode, flush | |
| CPU for a sync | 115 to 140 µs | 68 µs for the write alone |

## The stall is a limit on fresh bytes

Single runs of 55 to 64 s. In the upper half the batch size is fixed, so a delay lowers the rate. In the lower half
a batch holds what arrived since the last one, as in the fleet.

| Design | MB/s | Stall |
|---|---|---|
| Own logs, segments deleted after 48 MB (three runs) | 582 | From 20 to 23 s on: 255 to 460 MB/s, p99 100 to 270 ms |
| Own logs, nothing deleted | 523 | From 26 to 56 s: 380 MB/s, p99 80 ms |
| Five shared logs (`s`) | 502 | From 30 to 42 s: down to 300 MB/s, p99 up to 67 ms |
| Own logs that recycle 10.8 GB (`c`), 8 ms rounds | 500 | None; p99 8.5 ms |
| Own logs that recycle 1.3 GB (`r`), 8 ms rounds | 492 | None; p99 14 ms |
| Own logs, segments deleted after 16 MB, 8 ms rounds | 449 | None, but p99 25 ms once the discards begin |
| Own logs, 10 ms rounds | 305, 365, 406 | None; p50 2 ms, p99 21 (a busy host), 10 and 9 ms |
| The same | 445 | From 59 s on, p99 up to 730 ms |
| Five designs that alternate every second | 470; 550 | From 28 s; from 45 s. p99 of 130 to 2,100 ms in each of them |

The last row includes the shared log, no inode write (`f`) and no sync at all (`n`). So no arrangement of syncs removes
the stall. The host appears to cache about 13 GB and to write back about 400 MiB/s. The fleet's state is 15 GB, so
its logs cannot be recycled within that. It must log at most about 400 bytes for each commit and replica.
With the compressed changes and rarer passes of `ac91c1a`, three shards logged 330 to 335 in their first 300,000 commits.
The preload writes 17 GB in 14 s: with a pause of only 2 s after it, two of six fleet runs were limited from their start.

## What a sync costs

Three runs of 4 s each, with 8 ms rounds: 27,000 appends a second and 500 MB/s offered.

| Design | p50, ms | p99, ms | CPU, µs | Outcome |
|---|---|---|---|---|
| Own logs, reserved segments | 2.8-3.9 | 6.6-13 | 122-130 | Kept |
| Buffers on huge pages (`h`) | 2.3-3.6 | 5.9-11 | 126-129 | No clear gain |
| An inode block for each log (`i`) | 4.6-11 | 14-18 | 207-409 | Worse. The guess was that logs wait for each other's block; they share its write instead |
| Appends aligned to a 1 ms grid (`a`) | 4.1-6.6 | 6.2-15 | 141-149 | Worse. The kernel already merges 20 flushes into one |
| Recycled files (`r`) | 1.2-2.7 | 3.7-7.6 | 115-124 | Used whenever compaction has freed one |
| Recycled, flushed through another file (`rf`) | 0.5-0.9 | 1.1-1.8 | 81-103 | Rejected: Linux promises nothing about one file after a sync of another |
| The same on reserved segments (`f`) | 0.7-8.0 | 2.5-15 | 95-162 | Loses data: the inode records which blocks are written |
| Five shared logs (`s`) | 1.3-1.5 | 2.8-3.0 | 78-85 | Not built; see below |
| Shared recycled journal, own logs in pieces of 1 MiB (`srj`) | 1.6-2.1 | 13-18 | 83-88 | Worse: twice the bytes |

A shared log is the fastest sound design. With 10 ms rounds it gained 1 ms of p50 and 2 to 4 ms of p99. But a node's
directory would no longer hold its data, so it could not be copied, restored or emptied. Hard links to shared
segments would allow a copy, but restoring one in place would overwrite the neighbours' data. It exists only in the prototype.
The fleet's mean sync is 5 to 6 ms, against 2 ms in the prototype, so the real gain could be larger. That difference is unexplained.

## Padding to sectors

Padding to 4 KiB wasted 2 KiB in each sync. The last block of a batch may now have fewer than eight sectors.

| | Before | After |
|---|---|---|
| Prototype, 10 ms rounds, 360 MB/s of payload | 406 MB/s; p50 2.1, p99 9.2 ms | 365 MB/s; 1.9, 10.0 ms |
| Fleet, the two of three runs that were not limited; includes about 55 MB/s of inodes | 600, 611 MB/s | 568, 571 MB/s |
| Fleet, stored after the preload and 10 s | 24,300 to 25,400 MiB | 23,100 to 23,400 MiB |

The price: a write can now share a 4 KiB page with acknowledged data, so the disk must not tear a physical sector.
Rewriting the last page, as a buffered log does, would save a further 256 bytes, but would write acknowledged sectors again.
A header in each sector would cost 7%. The stamps now encode a block's start and length, because the halves of two torn
blocks would otherwise look like one damaged block.

## Not worth changing

In a profile of followers at 3,000 commits a second and shard, `memmove` was 3.0% and the checksum about 0.5%. `pwrite` and
`fdatasync` were 26%, for the three requests. The copies stayed. A leader's two thread wakeups overlap with its followers'
round trip, and stayed too.
