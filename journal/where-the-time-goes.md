# Where the time of a commit goes

The main job at full size: the reference workload at 206,000 commits a second, on 1,000 nodes with 10 million keys, on disk. The machine is an otherwise idle AMD EPYC
virtual machine with 32 cores and one disk. The code is 92f6f42c, which is 0.7.0 with [stage timings](stage-timings.md). Each column is **one run**. No commit failed, and no answer was wrong.

```sh
bench/measure_commit_path.py --stages packed:disk:206000:40 wide:disk:206000:25
```

## Against the limit

| | Packed: 8 groups of 3 full replicas and 2 witnesses, 945 storage nodes | Wide: 64 groups of 5, 665 storage nodes | Limit |
|---|---|---|---|
| Commit p50; p99 at the client, ms | 26.4; 340 | 68.9; 636 | 7 to 9; 15 to 25 packed. A p99 of 31 wide |
| Server CPU for a commit with its three reads, µs | 68: gateways 26, leaders 21, followers 16, sequencer 4 | 92: 29, 28, 32 and 3 | 41 to 86 packed, by its intervals |
| Appended; written by the device, MB/s | 221; 277 | 326; 454 | 158 and 264 are values. The host throttles from 300 to 400 on |
| Stolen cores | 0.4 | 0.2 | |
| Highest rate on tmpfs at a p99 of 50 ms (3 million keys) | 397,000; it saturates at 507,000, with 39 to 44 µs | | 2,100,000 |

The limits were measured earlier on machines of this type, with bare programs. The packed one has the same connections, processes, tables and synced logs, and two rounds, but no transactions,
recorded outcomes, checkpoints or faults. The wide one only passes and syncs the bytes, in bursts of seconds.

## By stage

Cells are the p50; p99 in ms, interpolated in the nodes' histograms from 15% of the run on. In brackets is each node's own p99: that of the median node, at 90% of the nodes, and of the last.

| Stage | Packed | Wide |
|---|---|---|
| At the gateway, until the batch is sent | 1.2; 13 (13, 14, 14) | 9.9; 24 (24, 24, 24) |
| From there until the shard's reply is read | 6.6; 35 (35, 37, 37) | 15; 84 (84, 85, 85) |
| Of that, the shard's round | 2.4; 11 (10, 12, 12) | 5.0; 61 (61, 70, 79) |
| Of that, the leader's sync | 1.2; 5.4 (5.3, 5.6, 5.6) | 2.7; 37 (34, 44, 48) |
| From the reply until the cut is stored: two further rounds | 11; 63 (63, 64, 64) | 29; 119 (118, 119, 119) |
| Of that, the sequencer's round | 1.9; 7.0 | 4.0; 30 |
| **A commit at its gateway** | **20; 105** (105, 106, 106) | **57; 189** (189, 189, 189) |
| A transaction there | 21; 119 (116, 126, 126) | 60; 192 (192, 219, 221) |
| A read there | 10; 73 (73, 73, 73) | 37; 178 (178, 179, 179) |
| The hold of a write to a client | 1.1; 6.0 (6.0, 6.1, 6.3) | 0.1; 4.4 (4.4, 4.6, 4.8) |

The rest of the client's p50, 6 and 12 ms, is that hold, the client's own coalescing of up to 4 ms, and the time unread in sockets.

## Computing, sending, on disk, waiting

Shares of an event loop's time in percent, from `/proc`: the median node, and in brackets the one at 90%. Kernel time is mostly socket calls. The log has a thread of its own, so a loop waits while it syncs.

| Loop | Computing | Kernel | Runnable without a core | Waiting for input, its interval or a round |
|---|---|---|---|---|
| Packed gateway | 33 (34) | 18 (19) | 3 (3) | 45 |
| Packed leader | 36 (39) | 10 (10) | 3 (4) | 51 |
| Packed full follower | 11 | 4 | 3 | 83 |
| Packed sequencer | 20 | 12 | 6 | 63 |
| Wide gateway | 34 (34) | 10 (11) | 31 (32) | 25 |
| Wide leader | 6 (6) | 2 (2) | 7 (8) | 85 |
| Wide sequencer | 18 | 9 | 23 | 51 |

Of a packed commit's 26 ms, its three syncs take about 3.3, and the rest of its three rounds 3.4. About 13 ms it waits for the next batch of a leader or the next turn of a node, and 6 between the client and the gateway.
These are differences of medians.

## Why the last were last

- **No node is last.** Each stage's p99 differs by under 10% between the median gateway and the last, and a round's by 13% (packed) and 30% (wide) between leaders. All wait for what they share.
- **That is the disk.** A bare sync beside the cluster had a p99 of 20 ms in both runs, and 3 to 5 ms in seven later packed runs of 7 s whose commit p99 was 32 to 50 ms. A commit needs three rounds of different groups, and a cut waits for the slowest report, so
  the stage after the reply has the longest tail. In the wide layout the disk is at the rate that its host sustains, and the gateways also wait for cores a third of the time.
- The client's p99 is three times the gateways'. It includes the first 15% of the run and the admission's queue, which the histograms omit. They were not separated.

On 44 separate machines with 199 cores, 6e7ecaff had earlier shown 39; 208 ms against a limit of 5.9; 57. There, 96% of the slowest commits had passed one machine whose host took a quarter to a half of its time,
and each machine's p99 for the stage in the gateway was 12, 147 and 428 ms.

## What follows

Machines are busy, and commits mostly wait. The waits are intervals, which exist because a turn and a round cost so much CPU time. So each loop gets less to do ([the gateway](gateway-cost.md)),
the intervals [follow the load](measured-pacing.md), and a commit takes a round less.

## After the first changes

770c8558 has [the cheaper gateway](gateway-cost.md) and [shard](shard-rounds.md), [the new pacer](measured-pacing.md) and [admission](admission.md), and still three rounds. It ran alternately with 6e7ecaff on the same type of machine,
three times each. Cells give every run, in order. No answer was wrong, the host stole at most 0.1 cores, and commits failed only beyond saturation. The stages were not timed again.

```sh
bench/measure_commit_path.py packed:disk:206000:60 packed:tmpfs:400000+:6 wide:disk:206000:25
```

| | 6e7ecaff | 770c8558 | Target |
|---|---|---|---|
| Packed, disk, 206,000/s: p50, ms | 23.4, 22.2, 22.8 | 20.8, 20.4, 21.4 | 14 |
| The same: p99 | 60, 206, 44 | 66, 46, 59 | 50 |
| Wide, disk, 206,000/s: p50 | 64, 56, 56 | 49, 52, 50 | |
| The same: p99 | 372, 112, 124 | 129, 255, 139 | 150 |
| The same: elections | 0, 0, 0 | **2, 0, 1** | 0 |
| Packed, tmpfs, steps of 6 s: p99 at 500,000/s | 645, 51, 54 | 31, 30, 34 | |
| The same at 625,000/s | Saturated | 49, 46, 122 | 50 at 800,000/s |
| The highest rate, in thousands | 465, 497, 502 | 772, 724, 745 | |
| Server CPU for a commit at that rate, µs | 46, 39, 44 | 28, 31, 30 | 20 |
| Goodput at about 1.3 times that rate | 99% or more | **68, 90, 69%** | 80% |

- The store saturates 1.5 times higher. On disk the p99 has not changed beyond the spread of the runs: it follows the p99 of a bare sync, and the bytes written are the same, 283 MB/s.
- At 206,000/s a commit still takes 57 to 62 µs, against 62 to 65, because the pacer shortens its intervals while cores are idle.
- The two rows in bold are regressions, and neither is diagnosed. In the two worse overloads, the generator's CPU time for each commit rose from 8 to 21 µs, and the gateways' from 12 to 18, which suggests that refusals and their retries take the cores.
