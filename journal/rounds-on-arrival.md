# Rounds that start on arrival, and machines that lose CPU time

## Questions

One machine has no network delay, and its packets cost no tunnel's time. So it cannot answer these:

1. What does one hop cost between two machines, at which percentile, and does that depend on the packets or on the wakeups? Five machines with a bare TCP echo answer this.
2. Where do a commit's p50 and p99 go in both layouts on 200 cores, and which links carry the packets?
3. Does one minimum interval serve as well there as the batch schedule with its holds and lead times?
4. Which event loop saturates first in the packed layout, and do engaged witnesses lower that limit?
5. Do a billion keys hold on separate machines, through a failed machine and a restart of the cluster? One machine's memory holds only 100 million.
6. What do the kept changes gain against release 0.5.0, and with one slow machine?
7. Do the transfers for pressure cause the longer tail of the first final runs?

## A hop

Five virtual machines of 4 cores echoed 200 bytes to each other every 4 ms, twice for 8 s. **The delay belongs to single machines, and lasts for a minute or more.**

| Pair | Round trip p50, ms | p99, ms |
|---|---|---|
| Two machines whose hosts steal under 0.3 cores | 1.4 to 1.7 | 6 to 8 |
| One of those, and one that loses 1.1 to 1.2 cores | 3.0 to 3.8 | 11 to 17 |
| One of those, and the worst, whose timers were 12 ms late at the p99 | 1.8 to 4.6 | 33 to 36 |

The rate mattered less: the p50 was 3.5 ms at 800 packets a second, and 4.9 at 12,800. A burst of 64 packets cost a third to a half less CPU time than 64 spread ones.
A commit has 3.5 round trips, so its p99 is that of the worst machine on its path.

## Method

39 to 44 machines with 169 to 199 cores and TLS: 22 for shards, five for the sequencer, two for storage nodes, 9 or 14 with a gateway and a load process, and one for the log's reader.
The reference workload had 1 million keys. A temporary build changed its constants every 1 to 2 s of one load in a balanced random order, and kept a histogram of each stage.
The hosts stole 17 to 30 cores. No answer was wrong. A variant's p50 has a standard error of 1 to 3%, and its p99 one of 10 to 20%.

## Where the time goes

| Stage, p50; p99 in ms | 8 groups, 25,000/s | 8 groups, 206,000/s | 64 groups, 206,000/s |
|---|---|---|---|
| Held at the gateway | 0.6; 4 | 0.5; 7 | 4.8; 12 |
| From there until the shard's reply is read | 7.2; 32 | 11.0; 62 | 14.8; 70 |
| Of that, the shard's round | 2.7; 10 | 3.6; 15 | 4.4; 18 |
| From the reply until the cut is read | 4.3; 12 | 4.2; 12 | 6.4; 17 |
| Of that, the sequencer's round | 2.3; 5 | 2.3; 7 | 2.7; 5 |
| Commit, at the client | 15.0; 53 | 21.1; 133 | 34.0; 170 |
| Read, at the client | 10.8; 50 | 17.7; 115 | 29.3; 148 |

The p99 is in no round. It comes from event loops that are half busy on a machine that loses half of its CPU time, and so saturate:

- A leader's replies took a mean of 10 to 12 ms on machines with under 3% steal, 16 to 18 at 23%, and 27 to 40 above 50%. The group with the hottest key reached 100 ms at 22%.
- The clients of a gateway with under 15% steal mostly had a p99 of 70 to 100 ms, and those of one with 40 to 60% had 180 to 450. The load process shares that machine, so no server can avoid it.

## One interval instead of the schedule

Each gateway wrote to a leader at most once in a fixed interval, with no announcement or lead time, and the leader began a round on arrival once its own interval had passed.
Cells are the commit p50 in ms, at 206,000 a second unless stated.

| Intervals of the gateway; the leader, ms | 64 groups | Packets a second | 8 groups | 8 groups, 25,000/s |
|---|---|---|---|---|
| **The schedule**, at 10.5; at 1.5 with 8 groups | **34.8** | 211,000 | 21.2 | 15.3 |
| 10; 10 | 37.2 | 224,000 | | |
| 5; 10 | 38.0 | 256,000 | | |
| 10; 7 | 37.9 | 247,000 | | |
| 7; 7 | 38.1 | 264,000 | | |
| 1.5; 1.5 | | | 21.5 | 14.7 |
| 2; 1 | | | 20.7 | 15.3 |

**The schedule stays.** One interval loses 7 to 9% in the wide layout, where a request then waits half an interval twice, and shorter intervals lose more in packets than they save.
It gains at most 4% in the packed layout, where the schedule holds almost nothing: below about 1.5 ms, rounds already start on arrival.

## Each change by itself

| Change | Commit p50 without; with, ms | Kept |
|---|---|---|
| Witnesses stay engaged | 29.6; 26.4 and 26.4; 23.5 with 8 groups. The round's p99 fell from 23 to 9. At 515,000/s with 32 groups, 41.9; 44.5 | [By a policy](witnesses.md) |
| No deferred followers between machines | 36.8; 34.8, 29.6; 29.6 and 38.1; 38.7 with 64 groups. The round's p99 fell from 30 to 18, from 18 to 10 and from 15 to 13 | Yes, for the rounds' tail |
| Reno instead of BBR | 29.6; 27.9, 26.4; 24.9 and 24.6; 24.2 | Yes |
| No backoff of the pipeline term | 23.4; 21.2 and 16.0; 15.3 with 8 groups and 9 gateways. 23.7; 24.2 with 16 and 14. 35.9; 38.7 with 64 | Half of the backoff, which was not timed alone |
| No congestion term | 24.2; 26.3 | No |
| A leader writes its report before its replies | 24.6; 24.2 and 36.8; 38.7 | No |
| A leader reads at once | 21.5; 21.3 and 14.7; 15.0 | No |
| No I/O threads | 24.2; 23.8 | No: within the error |
| Batches of 14 ms instead of 10.5 | 38.7; 36.9, while an equal variant had 36.8 | No |

## Leaders that follow the pressure, reverted

The rule for a slow leader needs twice its followers' steal plus 20 points, at most of them. Where a third of the machines lose over 40%, it rarely holds.
With 52dbf44a a leader also compared four-second means, and moved to any better machine. A transfer took 2 to 40 ms, and did not show in its group's mean latency for that second.

| Cost of a machine | Result |
|---|---|
| Steal alone | Up to 12 of 64 leaders gathered on one machine, and their replies took 21 to 29 ms against 17 |
| Twice the steal plus the contention, with a margin of 30 points | At most 7. But a saturated leader with 22% steal stayed for a minute, because a calm machine with one leader already has 35% contention |
| **Steal plus the contention above 35%**, with a margin of 15 points | Below. A margin that fell with the loop's idle time was not measured alone: that hint made `two-probes-2` exceed its 200 s. A margin of 10 points transferred in bursts of 2 s |

The second rule had one run with and one without it in each layout. With 16 groups that was 28; 115 against 31; 190, under 23 and 32 stolen cores. With 64 it was 36; 1,116 against 33; 246, under 20 and 14.
**Those runs show nothing**, since the steal differs. A group whose three full replicas all lose CPU time has nowhere to go. A slow processor without steal is not detected.

The third rule then alternated with the same build without any transfer (`health_interval = "10s"`), and with 7c595ee2. Cells are the p50; p99 in ms (stolen cores), at 206,000 a second for 15 s on 1 million keys.

| Layout | With the rule, a4c24a64 | Without transfers | 7c595ee2 |
|---|---|---|---|
| 8 groups, 169 cores | 20; 113 (14), 19; 434 (14), 20; 1,072 (12) | 26; 214 (20), 36; 103 (14), 61; 181 (16) | 27; 184 (11), 30; 99 (16), 35; 149 (18) |
| 64 groups, 199 cores | 33; 1,533 (32), 68; 952 (47) | 67; 878 (38), 77; 1,583 (36) | 44; 1,481 (35), 58; 1,050 (38) |

**It lowers the packed p50 by a third, and raises the median p99, so it was reverted.** Most seconds were better: one run had a p99 of 36 to 117 ms in 11 of its 15 seconds. But ten seconds after a
transfer the rule for balance moves the leader back, because a machine looks calmer once it no longer leads. At least two of the three spikes of 0.5 to 1.6 s began with such a transfer, as far as the logs' times show.
A second attempt should not move a busy leader for balance, and should measure a machine's speed as well as its steal.

## Not built

| Design | Bound from the trace |
|---|---|
| The sequencer's replicas send acceptances to the gateways | It saves one hop from a follower to its leader: 1.1 ms of 15, or 1.3 of 21. A gateway would receive four times the packets for cuts. A third more packets lengthened each round by 0.3 ms |
| A shard's followers report to the sequencer | The same hop. The sequencer's machine already sends 13,000 to 17,000 packets a second, and would receive four times the reports |
| A read without a round, under a lease | 3 to 4 ms of a read, and nothing of a commit. It would make safety depend on clocks |

Neither of the first two touches the p99, so they were not model-checked.

## Saturation

With 32 groups and 14 gateways, each gateway's loop saturated first, at 46,000 commits a second, while 2 of its machine's 6 cores were idle. Offered 800,000 the store committed 649,000, and offered 1,100,000 it committed 577,000,
both with refusals. The leader of the hottest key was next. Engaged witnesses did not change that.

## Against release 0.5.0

[The manual](../docs/performance.md#separate-machines) has the runs, and those with a billion keys. They show no gain in the p99. Their two sets of machines lost more CPU time than the one above.
In the wide layout the build with the reverted rule had a worse p99 than 0.5.0 in all three pairs, and so had the build without it. Its followers also use about 8 more cores without deferral, which may hurt on the slowest machines; that was not separated.
The first run with a billion keys ended when `up` timed out at a node of another machine, and the script deleted the store. The script's times of 1.5 and 5.5 s for a restart are those of `up`, not until the groups serve.

## Wrong guesses

- That the holds were the largest item. They are in the wide layout, but their packets cost more.
- That packets set the round trip. Steal does, up to about 12,000 a second.
- That transfers are harmless, because each takes milliseconds and the first spike that was examined began before its transfer. The machine that takes over can be the worse one.
