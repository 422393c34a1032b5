# One controller for batching

## Problem

Four pacing mechanisms had six settings and two parameters, and `fleet.toml` and `machines.toml` set them differently.
With them the fleet held a p99 of 50 ms only at 50,000 commits a second, and without them not even there.

## Budget

The fleet on one 32-core AMD EPYC virtual machine at 206,000 offered, for each commit with its three reads.

| Term | 0.2.0, tuned | Now, untuned | Limit at this rate |
|---|---|---|---|
| Disk requests; a sync is three | 0.19 | 0.17 | About 0.21, beside this load |
| Disk bytes, with inodes | 2,900 | 2,200 | 2,000 without the inodes' 230 ([disk-syncs.md](disk-syncs.md)) |
| Gateways' socket calls | 2.2 | 1.8 | |
| Leaders' socket calls | 0.5 | 0.4 | |
| Gateways | 38 µs | 27 µs | 155 µs for everything, with the load generator's 17 |
| Shard leaders | 31 µs | 24 µs | |
| Followers | 23 µs | 19 µs | |
| Sequencer and storage nodes | 6 µs | 4 µs | |

Half of the CPU time is the kernel's. Disk requests set the latency: they force 21 ms between a shard's batches.

## Options on paper

| Rule | Why not |
|---|---|
| The interval is a multiple of the round's duration | It delays an idle cluster on a long path, where nothing queues |
| The interval is the square root of a batch's fixed cost over the node's share of the traffic | It gives 11, 5 and 1.4 ms for leaders, gateways and the sequencer, close to the tuned ratios, but is never zero |
| Feedback on queueing alone | It spends all CPU up to the point of congestion |
| **A budget of calls, and feedback on queueing above it** | |

## On one machine

206,000 offered on 1 or 2 million keys for 10 or 12 s, alternating. Cells are the commit p50, then the p99, in ms. The first
second of such a run usually sets its p99. Some candidate runs instead varied a constant every 4 s; they are listed below.

| Change | Before | After | Kept |
|---|---|---|---|
| The controller (58c397a) against tuned 0.2.0 | 81, 609; 33, 85; 31, 85 | 38, 115; 35, 80; a third lost its summary | Yes |
| The same at 50,000, one run | 24, 40 | 29, 58 | |
| One write to a leader for each batch, and two reads for each interval (a670f3c) | 51, 530; 35, 76; 34, 94 | 38, 97 | For the count: a gateway's writes fell from 24,000 to 19,500 a second, and the sequencer's from 75 to 29 a round |
| A surplus for the sequencer | 52, 637; 40, 129 | 43, 156; 40, 131 | For the count: its followers sync in 58 to 70% of the rounds |
| Phases for the groups again, a hold of 100 ms, and one futile bypass in 50 rounds instead of 5 (0582d6e) | 43, 469; 38, 107; 40, 140 | 40, 100; 32, 73 with varied constants | Yes. The three were not separated |
| A round weighs 159 calls instead of 36, and the cap is 21 ms instead of 18 (989accb). 10 million keys, 60 s, on different hosts | 37, 514 | 32, 69; 32, 66; 34, 72 | Yes. A follower's mean sync fell from 4.9 to 3.3 to 4.1 ms |

The last weight is fitted to this fleet, and the fleet's leaders sit at the cap. On this machine the controller therefore
finds what tuning had found, and no more. It is slower than tuned 0.2.0 at 100,000 a second (p50 29 against 26 ms).

| Experiment | Result |
|---|---|
| Fixed batches of 10 or 13 ms | A p50 of 50 to 77 ms instead of 40 to 46: the mean sync rose to 10 ms |
| 13 ms with almost no bypass | 39 to 49 ms. A bypass adds syncs when a shared disk is saturated |
| Half the lead time | 30 instead of 33 ms, in one slice, and nothing on separate machines. Not adopted |
| One read for each interval instead of two | No difference |
| All processes kept off the core that handles the disk's interrupts | No gain |
| `SCHED_BATCH` | No gain |
| **Data on tmpfs**, with batches of 8 to 14 ms (a diagnosis) | **p50 21, p99 43 ms** over 24 s |
| [Group commit across processes](shared-ring.md) | Halved the sync time in short runs, and showed no gain at full size |

## On separate machines

38 machines of 4 cores, 1 million keys. One load of 86 s changed a constant every 4 s, so each row is the median of about six seconds.

| Variant | p50 | p99 |
|---|---|---|
| The controller, at about 10 ms | 39 | 80 |
| Fixed at 7; 10; 14 ms | 42; 40; 39 | 88; 79; 75 |
| 10 ms, without holding output for leaders | 45 | 95 |
| 10 ms, one read for each interval | 43 | 84 |
| 10 ms, without a surplus | 41 | 87 |
| 10 ms, with 0.6 or 1.5 times the lead time | 42; 41 | 82; 80 |
| 10 ms, gateways at 1.5 ms instead of 3 | 41 | 85 |

A commit spent 29 to 34 ms between the gateway's read and its response, and the client's side added 6 to 8. The gateway's thread ran 63 to 73%
of the time, and waited 12 to 22% for a core. No interval closes that gap.

## Wrong guesses

- That phases were unnecessary, since their gain had never been shown. Removing them coincided with slower syncs, so they returned.
- That feedback on queueing would find the knee by itself. Its equilibrium needs a standing queue of a quarter of the interval,
  so even at 50,000 a second it kept the disk saturated. The budget has to bind first.
- That the disk's completions waited for a core. `ksoftirqd` waited 4 to 16% of the time, with or without competition.
- That a prototype of the appends predicts the fleet. It did 22,000 syncs a second at 2 ms on an idle machine; the fleet gets 6 ms at 13,000.

## Not tried

- One connection and packet for each pair of machines, and cuts along a tree.
- Prepares in the gateways' batches. A transaction takes 6 ms longer than a put, and transactions set much of the p99.
- Touching fresh memory ahead on another thread. The first seconds of a load take 300 to 900 huge page faults a second.
