# The single runs behind the figures of 0.6.0

[Performance](../docs/performance.md) has the method and the medians.

## One machine

| Layout | Release | Run | Commits/s | p50, ms | p99, ms | Failed commits | Server cores | Stolen cores | Disk writes, MB/s |
|---|---|---|---|---|---|---|---|---|---|
| Packed | 0.6.0 | 1 | 205,002 | 77 | 205 | 0 | 11.7 | 8.8 | 273 |
| | | 2 | 205,463 | 34 | 61 | 0 | 12.2 | 6.0 | 245 |
| | | 3 | 205,611 | 23 | **93** | 0 | 11.7 | 0.0 | 268 |
| | 0.5.0 | 1 | 205,062 | 38 | 1,562 | 0 | 11.4 | 2.1 | 238 |
| | | 2 | 205,529 | 29 | **50** | 0 | 12.0 | 5.8 | 243 |
| | | 3 | 205,725 | 13 | 27 | 0 | 12.1 | 0.0 | 285 |
| Wide | 0.6.0 | 1 | 202,015 | 343 | 3,795 | 274 | 18.7 | 5.6 | 400 |
| | | 2 | 205,316 | 40 | 236 | 0 | 17.3 | 0.0 | 424 |
| | | 3 | 205,345 | 40 | **321** | 0 | 17.7 | 0.1 | 418 |
| | 0.5.0 | 1 | 148,815 | 441 | Infinite | 3,100,480 | 16.6 | 7.9 | 287 |
| | | 2 | 199,368 | 114 | **Infinite** | 265,256 | 17.5 | 4.3 | 417 |
| | | 3 | 205,242 | 37 | 705 | 0 | 15.7 | 0.0 | 436 |

The median p99 is bold. A failed commit counts as infinite latency. The host stole over a tenth of the cores in six of the twelve runs, so only the third runs compare under equal conditions.

**The packed layout misses 50 ms in each of these runs, and its p50 is above that of 0.5.0 in each.** Its commits wait for all three full replicas, and those of 0.5.0 for two.
Three further runs of that commit on another host had a p99 of 738, 97 and 46 ms, with 4.3, 0.4 and 0.4 stolen cores. Its 64-key transactions have a p99 of 102 ms (76–272), against a target of 250.

**The wide layout misses 150 ms in every run**, and its 64-key transactions miss their target at 315 ms (308–4,346). Its p99 is below that of 0.5.0 in each run.

## Separate machines

A fourth run of 0.5.0 in the wide layout had 28 and 71 ms. With 8 groups the p99 of 0.6.0 is probably worse. At 515,000 the log's reader lagged by at most 1.1 s, against 3.9 to 6.7 s.

In one sweep of each release with 16 groups (10 s a rate; 0.6.0 is 8517c869), **0.6.0 had the higher p50 at every rate**: 21 to 36 ms against 12 to 19 up to 350,000 a second. Its hosts also stole more, 21 to 30 cores against 14 to 19.
At 25,000 a second its p50 was 12, 19, 22 and 33 ms in four runs with 11, 21, 26 and 28 stolen cores, and that of 0.5.0 was 12 and 15 ms with 14 and 19. A regression at low rates is not excluded.
Offered 1,200,000, it committed 751,000 a second and 2.3 million commits failed. Offered 1,350,000, 32 groups committed 759,000, and 917,000 with two gateways on each machine (one run each, of an earlier build).
