# Slow machines

## Problem

Between machines, one stalled gateway or leader explained 96% of the slowest commits. [The first policy](leadership-transfer.md) had four faults:

| Fault | Effect |
|---|---|
| A leader had to be slower than its own past | [One that was slow from its election stayed](bugs/slow-leader-becomes-baseline.md) |
| Retransmissions were counted for the machine | [Leaders moved to a lossy receiver](bugs/leadership-moves-to-lossy-machine.md) |
| Only the machine's counters showed lost CPU time | A throttled or paused process was never slow |
| Balance moved any leader | At peak, one moved to a machine with 69% steal and saturated: 525,764 commits failed |

## Metrics that a leader and a follower share

The baseline existed because a leader's own traffic raises its metrics. Each metric now excludes that, so replicas are compared only with each other.

| Metric | Value | Slow above | Why the leader's load does not raise it |
|---|---|---|---|
| Round trip to a majority | The second shortest of 7 probes | Twice the peer's, plus 3 ms | A queue delays some probes, and a slow path all |
| Sync | The median of 7 | Three times, plus 8 ms | Followers write the same |
| Timer lateness | The fourth highest of the last 16 maxima of 250 ms, of a thread that sleeps for 10 ms | Twice, plus 8 ms | The thread does no work |
| Steal | The median of 7 | Twice, plus 20 points | It is the host's |
| CPU pressure | The same | 1.5 times the peer's or 35%, plus 15 points | A calm machine with one leader has 35% |
| Loss | That of the majority's worst link, or the leader's excess on the link to this follower | Three times, plus 0.5 points | It is a ratio |

The timer's thread runs only while the replica writes, and only in groups that span machines. It wakes 100 times a second.

| Option | Verdict |
|---|---|
| The lateness of the event loop's own timers | Rejected on paper: a loaded leader's waits end by input, and a pause within a turn counts as its work |
| The fraction of the time that the thread is late | Rejected on paper: 30 ms in every 500 is 6%, like ordinary steal, but it sets the p99 |
| The highest lateness | Rejected on paper: one burst would move a leader after it has ended, and start its backoff |
| Every replica blames its worst link's other end | Rejected on paper: a follower has one busy link, so a lossy follower would blame its leader |

A leader now moves if half of its followers are faster, not most. With three full replicas and a third of the machines noisy, 44% of the noisy leaders have
one noisy follower. The successor must be no slower in any other metric.

A leader that is over 20% busy never moves for balance. The cost is that a machine that returns at peak leads nothing until the load drops, or another is slow.

## Gateways

A client's probes compare mean latencies. A gateway that pauses for 20 ms in every 100 has a mean that is a tenth higher, and kept its traffic.

| Option | Verdict |
|---|---|
| Count the probes that are much later at one gateway | Rejected on paper: a gateway gets about 50 probes in 2 s, and a missed batch already makes one of two copies a round later |
| Compare the tails of all requests by gateway | Rejected on paper: it suits the load generator, but an ordinary client uses one gateway |
| Probe when a gateway falls silent | Rejected on paper: it detects only pauses longer than a request |
| **The gateway reports its timer lateness** | Chosen. It needs no statistics, so it works at ten requests a second, and costs no packet while it is below 4 ms |

A client leaves a gateway above twice the median's lateness plus 8 ms, so at least half of them keep their traffic. It stays if its probes show that the others are slower still.
Delay, loss and a saturated gateway remain with the probes and hedges.

## Measured

`bench/measure_degradation.py --rate 40000`, alternating with 6e7ecaff, on 7 cores of a 32-core AMD EPYC virtual machine. All processes of a machine pause for 25 ms in every 100.
Cells are the median second's p99 in ms before the pauses, and from 2 s after they begin, in three runs. No commit failed.

| Paused | 6e7ecaff | 155afd67 | Transfers | The remedy that acts |
|---|---|---|---|---|
| A shard's leader | 20 → 44; 21 → 40; 17 → 40 | 13 → 16; 15 → 15; 13 → 15 | 1, and none before | The leader's timer lateness |
| The sequencer's leader | 20 → 39; 19 → 37; 19 → 38 | 14 → 15; 14 → 13; 13 → 14 | 1 | The same |
| A gateway | 17 → 15; 19 → 16; 18 → 18 | 13 → 15; 14 → 13; 14 → 14 | 0 | None shows: the probes already detect pauses of this length |
| A third of each kind | 16 → 46; 20 → 55; 19 → 54 | 13 → 16; 14 → 13; 15 → 15 | 3 | Both |

The healthy p99 differs for other changes. The gateway's report has a gain only in the simulation, with pauses of 20 ms beside a latency of 8 to 36: without it the p99 is over 1.3 times the healthy one, and with it 1.00 times.
`status` named the machine in each case with one, and two or three of the four in the last; it named no healthy one. The cause of those omissions was not examined. A witness runs no probe.

With a delay of 12 ms each way at a leader from its election, the p50 of a put is 13 ms instead of 125. With 10% of a follower's inbound packets lost, no leader moved in 48 s. Each is one run.

Not measured: the peak rate, separate machines, steal, throttling, a lossy leader on real sockets, and a processor that is slow without any pause, which no metric detects.
