# An interval from the measured load

## Problem

The [pacer](pacing.md) gave each node a fixed budget of socket calls: a tenth of its machine's cores, divided by the nodes of its kind. That ignored whether the others were busy.

- Eight clients of one group among 64 drove its interval to the maximum of 21 ms, on an idle machine.
- On a saturated machine the budget stayed the same, although CPU time was then all that mattered.
- In one wide run below, a gateway had an interval of 0.1 ms on a machine that was two thirds busy.

## Options

| Rule | Result |
|---|---|
| The old budget, scaled by the idle share | On paper, the lone group still gets 19 ms: its share is the error |
| The time in which the loop does a fixed amount of work, scaled by the load | On paper, it is unstable at the sequencer, whose work is all fixed cost: the interval runs to its maximum |
| Feedback that holds the machine at half load | On paper, every interval is at its maximum once requests alone exceed that |
| **The least weighted sum of delay and CPU time** | Chosen |

An interval `T` with `c` calls costs `c / T`, and delays one request in `n` by `T / 2`. The sum is least at `T = a * sqrt(c * n)`. The first pacer had rejected that rule because it is never zero.
Here the price `a` is zero up to a utilization `u` of 15%, and then rises as `(u - 0.15) / (1 - u)` up to 70%.

- `u` is the busy share of the usable processors in `/proc/stat`. It is at least the share of its runnable time that the loop waits, which covers a cgroup's quota, and the share that its own calls take.
- `n` is the number of groups of the node's kind. For a leader it is at most the inverse of its share of the bytes that its peers send to all groups, which they report ten times a second.
- The price falls if the loops of one kind take under a tenth of the machine's busy time, since batching then frees little of it.
- Only a node with 500 calls a second reads those files, ten times a second.

It replaces the budgets of the machine and of the thread, and their growth rule. The terms for queueing rounds and for slow syncs stay, since they follow the disk.

## Measurements

1,000 nodes with 3 million keys on an idle 32-core AMD EPYC virtual machine. A temporary build switched the rule between loads of 6 or 7 s on one cluster, in the order of the rows. Each row is one load.
The price was 220 µs, a round counted as 40 calls, and `n` followed each node's share of the busy time. Intervals are those of gateways, the sequencer and shards.

| Layout and rate | Rule | p50; p99, ms | Server µs for a commit | Intervals, ms |
|---|---|---|---|---|
| Packed, disk, 206,000 | New | 20.8; 32 | 61 | 3.0, 2.3, 3.5 |
| | Old | 21.0; 48 | 67 | 1.5, 1.8, 2.8 |
| | New | 20.6; 39 | 60 | 3.0, 1.4, 3.5 |
| | Half the price | 19.3; 46 | 66 | 1.9, 2.8, 3.5 |
| | Half at the gateways | 20.0; 39 | 63 | 1.9, 1.4, 3.5 |
| | Twice the price | 22.0; 33 | 54 | 3.0, 1.8, 5.5 |
| | Old | 20.2; 50 | 65 | 1.9, 1.8, 3.5 |
| Packed, tmpfs, 25,000 | New | 10.7; 15 | 436 | 1.2, 0.7, 1.2 |
| | Old | 9.8; 13 | 550 | 0, 0.4, 1.4 |
| Packed, tmpfs, 500,000 | New | 31.3; 49 | 33 | 3.0, 2.8, 8.6 |
| | Old | 20.8; 36 | 39 | 3.0, 0.6, 2.3 |
| Wide, disk, 50,000 | New | 44; 91 | 298 | 3.0, 11, 13 |
| | Old | 40; 142 | 295 | 0, 2.3, 21 |
| Wide, disk, 206,000 | New | 61; 285 | 87 | 3.0, 5.5, 21 |
| | Old, with a throttled disk | 199; 302 | 86 | 0.1, 21, 21 |
| | Half the price, likewise | 193; 416 | 83 | 3.0, 21, 21 |
| | Twice at the shards | 67; 321 | 87 | 3.0, 21, 21 |

The rule saves up to a fifth of the CPU time, and costs latency at 500,000 a second. The optimum is flat: a factor of four in the price moves the p50 by 14% and the CPU time by 18%.

These runs also give the cost of a round: about 0.9 ms of CPU time in its group on tmpfs, and over 2 ms with five replicas on disk, against 6 to 11 µs for a gateway's call. So a round now counts as 120 calls, and the price is 120 µs.
That keeps the shards' intervals within a fifth, and shortens the gateways' by half below their maximum. **Those two values and the reports below ran at full size only on [separate machines](#separate-machines).**

## A machine that other programs load

The first version took `n` from the node's share of the machine's busy time. Beside compilers at a load average of 90 to 120, that share was tiny, so the one busy group of 64 looked like one of many.

| Eight HTTP clients of that group, 3 s each | Puts a second without pacing | With it |
|---|---|---|
| `n` from the busy time | 2,784 | 167 |
| `n` from the peers' reports, and the lower price | 1,977; 1,930 | 1,218; 1,892 |

No local counter distinguishes 63 busy groups from a compiler. A table in shared memory would, but only on one machine. The reports also give the right `n` to a leader whose machine has few of the groups.

## Restored

These were measured earlier, and had been left out of 0.7.0: a batch ends at 256 KiB and a busy leader reads early ([one shard](one-shard.md)); Reno replaces BBR, and no follower is deferred
between machines ([rounds on arrival](rounds-on-arrival.md)); small calls on Unix sockets stay in the event loop. They are in every row above.

## Separate machines

The question, which one machine cannot answer: each node now reads the load of its own machine, and learns its share from its peers. With few nodes on each machine, does the rule keep the latency of 0.7.0 at 206,000 and 515,000 commits a second, and where does the store saturate?

The layout is that of [the earlier runs](../docs/performance.md#separate-machines): 42 virtual machines with 198 cores, TLS, 1,000 nodes, 16 groups of three full replicas and two witnesses, and 10 million keys. The pause after the preload was 5 s instead of 20.
6e7ecaff and 2f412007 alternated three times. The latter also had the fix that counts each response of a batch, and has all other changes of the commit path, so the gain is not the pacer's alone.
Each run offered the three rates in turn, for 12 s each. Cells are medians and ranges. Every answer was verified, and none was wrong.

| Offered | Build | Thousand commits/s | p50, ms | p99, ms | Runs with failed commits | Cores of gateways; shards | Stolen cores |
|---|---|---|---|---|---|---|---|
| 206,000 | 6e7ecaff | 205 | 31 (30–41) | 104 (91–109) | 0 | 14.5; 14.0 | 9–10 |
| | 2f412007 | 205 | 26 (26–27) | 76 (40–91) | 0 | 10.7; 15.6 | 5–11 |
| 515,000 | 6e7ecaff | 502 (481–502) | 49 (45–51) | 291 (183–702) | 0 | 16.1; 18.1 | 8–12 |
| | 2f412007 | 508 (508–509) | 32 (31–35) | 113 (85–127) | 0 | 12.7; 19.0 | 7–9 |
| 900,000 | 6e7ecaff | 595 (581–599) | 388 (295–400) | Infinite | 3 | 14.8; 20.3 | 6–10 |
| | 2f412007 | 794 (695–813) | 88 (68–176) | 2,210 (673 to infinite) | 1 | 14.1; 23.3 | 6–7 |

The latency is lower at every rate, and the saturated rate is 1.3 times as high. No target for separate machines is met. The lowest p99 at 206,000 is of the run with the least stolen time.
The shards take more CPU time than before at the same rate. At 900,000 the log's reader lags by 7 to 11 s in both builds. Which node saturates first was not determined, and the wide layout was not run.
