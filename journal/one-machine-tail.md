# The tail of the fleet on one machine

## Problem

At 206,000 offered, the packed layout had a commit p99 of 93 ms (46 to 738), where 0.5.0 with 8 groups of three had 27 on a calm host. The wide layout had 321.
The suspects were the wait for all three full replicas, the batch schedule, deferral at the sequencer, bulk writes, and the handovers to the log's thread.

## Method

A temporary build recorded each hop of every process in shared histograms, one for each 250 ms, and read switches from the same memory. One load could thus alternate
variants every 2 s. It also logged the CPU time and the page faults of each turn over 8 ms. All runs are from otherwise idle 32-core AMD EPYC virtual machines, with
10 million keys and 1,000 processes. Each is one run. A cell has the p50 and the p99 in ms. No answer was wrong.

## Where a packed commit spends its time

| On a calm host | Disk | tmpfs, 3 million keys |
|---|---|---|
| Commit | 15; 43 | 10; 17 |
| Of that, from the gateway's read to its response. The rest is the coalescing of both sides' writes | 9.3; 26 | 4.5; 9.4 |
| A shard's interval; the gateways' lead time | 2.7; 1.4 | 1.4; 0.7 |
| A shard's round | 2.0; 6.2 | 0.6; 3.3 |
| Its sync | 1.0; 2.8 | |
| The sequencer's interval | 1.8 | 0.5 |
| Its round | 1.7; 4.7 | 0.5; 1.9 |

No hop explains a p99 of 60 ms or more. A few half seconds with a p99 of 120 to 220 ms did, and each had turns of 30 to 78 ms on a leader.

## What was ours

| Cause | Evidence | Change |
|---|---|---|
| The index of the outcomes allocated its next table at once | Turns of 42 to 47 ms with about 2,200 page faults, on leaders and followers, 36 to 45 s into the load. That is a table of 8 MiB at 17 µs a fault | Each append clears 64 buckets of the next table |
| Every trim of the global log was copied into one undo record | Found beside this work, with larger groups | The trim takes many steps |
| Witnesses were engaged when the whole machine was slow | With 13 stolen cores they wrote 108 MB/s more, to the disk that was late. A preload wrote 13.1 GB instead of 8.6 into the host's cache | [A policy for each placement](witnesses.md#when-to-engage) |

## What was not

These alternated within one load, at 1.5 to 4.5 stolen cores in the left half and none in the right.

| Variant | Commit | Variant | Commit |
|---|---|---|---|
| Default | 20; 52 | Default | 15; 43 |
| Witnesses never engaged, as in the rest of this half | 22; 46 | Gateways ignore the schedule | 15; 32 |
| Always engaged | 26; 55 | Nobody holds output for a batch | 15; 35 |
| Shards' interval of 6 ms | 24; 47 | That, with gateways at 1.2 ms instead of 3, for one more core | 13; 36 |
| 1.5 ms, and 1 ms at the sequencer | 27; 62 | Leaders read every 0.3 ms | 15; 62 |
| No surplus and no deferral at the sequencer | 22; 46 | No surplus at the sequencer | 15; 41 |
| 256 KiB of zeros ahead of the writes, which spares most syncs the inode | 33; 255 | | |

The p99s of the right half mostly show which variant met a long turn. Whole runs with 2 to 4 stolen cores gave 24; 45 for 8 groups of three, and 23; 48 for three full replicas whose witnesses
were never engaged. So the wait for all three costs little, which was the main wrong guess. The disk refuses `FALLOC_FL_WRITE_ZEROES`, which would spare the inode without the zeros.

## The wide layout

Its p99 is 55 to 80 ms until the host throttles the disk. Of 335 MB/s of records, 296 are values, and padding adds 22. No encoding gets below the throttled rate of about 300,
so none was built.

| Throttled periods | Records, MB/s | Syncs/s | Sync | Commit |
|---|---|---|---|---|
| Pauses of 200 times the excess, the default | 219 to 263 | 8,500 to 9,000 | 18 to 21; 37 to 41 | 99 to 112; 146 to 166 |
| Of 1,000 times | 203 to 208 | 8,600 to 9,000 | 18 to 20; 33 to 44 | 100 to 106; 143 to 168 |

Fewer bytes changed nothing, but the rate of syncs was always just below the 9,100 that 192 replicas offer at the longest interval of 21 ms.
We guessed that the disk was limited by requests, and let congestion double the interval. The rate fell to 5,200 syncs a second, a sync still took 12 to 23 ms, and the commit p99 of such periods
was 142 to 236. Whole runs had 649, 254 and 216. It was not kept.

Followers now defer 32 MiB instead of 12, since the throttled periods outlasted the queues. That was not measured alone. It postpones more bytes and saves none: two of the three final runs
ended with 28 and 31 MiB deferred on the fullest sampled follower. The failover with such queues was not measured.

## Result

[Performance](../docs/performance.md#1000-nodes-on-one-machine) has the final runs. Single packed runs on calm hosts had a p99 of 62 ms before the gradual clearing and 47 after it, on
different hosts and with other changes between them. With 6.5 stolen cores the p99 was 188.

Leaders still have turns of about 25 ms, with up to 18 ms of kernel time, few faults and about 80 preemptions. They coincide with the worst seconds. A guess, not tested, is that the leader
then runs on the core that takes the disk's interrupts.
