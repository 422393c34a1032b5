# One batch for each gateway, shard and round

## Problem

On the fleet, a shard leader takes one batch of its log every 20 ms, and a gateway flushes every 4 ms. So
each of the 12 gateways wrote to each of the 64 leaders five times for each round, and only the last
write mattered for latency. A batch of reads held about three keys, and every commit had its own pair of
messages, two frames and two timeouts. The gateways used 8.7 cores at 200,000 commits per second.

## Method

An 8-core AMD EPYC virtual machine on a busy host: a load that misses 512 KiB of cache took 200 ns
there, and a socket call about 15 µs. Two cut-down fleets kept one side's share of the reference workload,
with unreplicated shards, a sequencer of three, and runs of 11 s:

| Name | Shards | Gateways | Commits/s | Has the load of |
|---|---|---|---|---|
| G | 64 | 1 | 16,667 | One of the fleet's gateways |
| L | 8 | 12 | 25,000 | Eight of its leaders |

Later runs used `SCHED_BATCH`. Without it, and with half of the cores idle, the gateway waited 305 ms of each
second on the run queue, preempted by the processes that it woke; with it, 172 ms.

## Commits in the batch

Single-shard commits now share the reads' batch. Nothing in a batch waits at the shard, so one locked key
cannot delay the others: its commit runs again by itself, which costs it a round. The batch waits for
the cut, and a request waits once, without a timeout of its own.

**By itself this gained almost nothing**: in an earlier, larger L, gateways went from 2.86 to 2.81 cores and
leaders from 1.94 to 1.88. A batch for each turn holds four requests, so its own frames and messages weigh almost as much.

The extra round was expected to hurt contended workloads. With all operations on Zipf 0.99 (8 shards, 10,000
commits/s, one run each) the p99 of compare-and-set rose from 55 to 61 ms, and that of all commits fell from
60 to 56 ms.

## When to send

Only the last option was built.

| Option | Why not |
|---|---|
| A longer flush interval | Adds half of it to every request |
| Send when the last batch is answered | The answer comes early in the interval, so most requests would miss a round |
| Rounds on a grid of the wall clock | Clock skew would cost a round, and a late round would leave the grid |
| **The leader announces its next batch** | |

The log calls `announce_batch_interval`, and the transport adds the time to the leader's answers. A paced
gateway reads that packet up to 4 ms late, so a plain delay would end the hold too late. The packet therefore
carries the leader's clock, and the receiver keeps the least difference to its own. The sequencer's slices
and the prepares of transactions are held by the same mechanism.

The batch in the choreography follows the hold through `wait gateway.(context.is_batch_due(shard))`. A timer
would have needed a budget in every scenario. One condition that sends all due batches would send all of them
in the checker, which would then miss the orders in which only some are held. Each batch is therefore an
instance of its own, with a `yield` before that wait, and the checker delays each independently.

G with holding on and off (`batch_lead_time = "1s"`), two runs each:

| | Gateway cores | Its writes/s | Commit p50 | p99 |
|---|---|---|---|---|
| Off | 0.84, 0.82 | 23,000 | 30, 31 ms | 73, 64 ms |
| On | 0.75, 0.73 | 17,000 | 30, 29 ms | 63, 53 ms |

A leader also reads only when its batch is due. In G that cut its turns from 310 to 121 a second, and the
leaders from 2.96 to 2.15 cores (one run each). `max_read_interval` had done so only for leaders that were busy enough to pace.

The first version had a p99 of 73 and 66 ms in the runs beside those above. Three changes followed, measured
only together: a turn that an acknowledgement starts polls the other connections before it takes the batch; a
gateway ends its hold by the length of its recent turns, not by its nominal interval; and the replicated
role's timers wait for the next batch, which saves 19 turns a second.

## Result

Version 0.1.0 with its `max_read_interval` against this one, alternating, three runs each. The new build also has the
changes of [request-cost.md](request-cost.md), smaller log records and a newer load generator.

| | | Gateway cores | Leader cores | Commit p50, ms | p99, ms |
|---|---|---|---|---|---|
| G | Before | 0.81, 0.82, 0.85 | 3.39, 3.28, 3.27 | 36, 31, 32 | 70, 60, 116 |
| | After | 0.61, 0.62, 0.63 | 2.36, 2.31, 2.31 | 28, 27, 26 | 56, 51, 45 |
| L | Before | 1.75, 1.64, 1.56 | 0.96, 0.90, 0.85 | 28, 26, 26 | 49, 46, 45 |
| | After | 1.46, 1.38, 1.34 | 0.71, 0.69, 0.68 | 23, 23, 23 | 38, 38, 40 |

**The goal of 4 µs for each request in a gateway is missed**; G takes 9 µs on this machine. Half of that is
the kernel, and three quarters of the remaining socket calls are on client connections: 53 of them, read and
written every 4 ms. Halving the rate only took the gateway from 0.74 to 0.61 cores. Only a longer interval or fewer
connections reduce that, and the first adds latency.

## The sequencer over time

Latency had risen after 25 minutes in [separate-machines.md](separate-machines.md). G ran for 17 minutes at 10,000 commits
per second, with `cut_interval = "1ms"` for more cuts. The sequencer's leader stayed at 12 MiB and used 0.34 to 0.54 cores
in each minute, with no upward trend, and the commit p50 went from 27 to 23 ms. Nothing there grows with uptime; a
cause that needs the full rate, or more time, is not excluded.
