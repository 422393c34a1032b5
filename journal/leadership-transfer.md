# Leadership transfer and failover time

## Problem

Leadership moved only after an election timeout. A slow leader set the p99 of the whole store, a planned stop cost as much as a
crash (0.5 to 0.7 s), a leader that could not receive stalled its group for 1.9 s, and after faults machines led 0 to 7 groups for good.

## Budget

A successor needs one majority round for its term and one for its first entry: two round trips and two syncs. Before them the old
leader commits at most two batches. On the simulated clock (1 ms messages, 2 ms syncs, five replicas) a round takes 4 ms.

| Change | Event | Before | After |
|---|---|---|---|
| Transfer | A planned stop | 398 ms, as a crash | 14 ms |
| A closed connection ends the trust | The process dies | 398 ms | 42 ms |
| `election_jitter` of 125 ms instead of 250 | Power loss, equal ranks, median | 398 ms | 379 ms |
| Stalled appends delay no election | The leader cannot receive | 1.9 s | 490 ms |
| The end of a timeout counts from a step | All processes pause for 10 s | An election | None |
| A stalled leader writes to its own disk | A shared disk stalls just after the leader's sync | An election | None |

Power loss misses the goal of 200 ms. That needs an election timeout near 150 ms, which was not tried: round trips on shared
hosts have a p99 of up to 40 ms, and a false election costs a rebuild.

## The transfer

Raft's `TimeoutNow` costs a message and the candidate's sync before the vote. Here the old leader multicasts the ballot and the
votes go to the successor, which accepts only a ballot that it could have sent itself. The safety argument is that of an election.
`transfer-13` has 61 states, and `transfer-and-election-13` 417.

On 20 real processes (debug build, loaded 32-core machine), one of three transfers of the sequencer delayed a transaction
by 533 ms, against at most 87 ms otherwise. That is `cut_timeout`: a proposal is a one-way message, and a former leader dropped it. It now
returns such messages to their senders. A crash still loses them, and those transactions wait for the timeout.

## The policy

These signals were rejected by reasoning, without a measurement.

| Signal | Why not |
|---|---|
| The duration of the leader's rounds | A follower has none to compare with, and a hot shard lengthens it |
| Round trips on the wall clock | They include the prober's own turns, so a busy leader looks slow. Probes use idle time |
| The thread's scheduling delay | A leader and a follower wake differently on equal machines. The machine's counters are symmetric |
| A high percentile of round trips, for loss | Eight probes a second cannot show 1%. TCP's retransmission count can |
| Probes from every replica at the leader's rate | 20,800 messages/s for 65 groups of five. Followers probe every 2 s unless their leader appears slow, which gives 5,200 |

One mistake: a follower counted its sync time only if its applied index had moved. Busy followers apply in groups of 16, so they
reported zero, and a slowdown of all disks caused a transfer. The age of the last write replaced that test.

A second mistake was to take machines for symmetric. On 38 virtual machines that pay for each packet, the sequencer's leader left
its own machine under load without a fault, and one or two shard leaders moved every 5 s. A leader must now also be slower than its own
baseline at that load. [faults-on-machines.md](faults-on-machines.md) has its measurement.

Slowness that follows the leadership would move it for ever. With the doubling backoff, and no transfer while two peers are in theirs,
the simulation makes 14 transfers in five minutes. The margins come from the round trips and steal seen on shared hosts; only that of steal was adjusted on a cluster.

## Catch-up

The one-machine fleet set three parameters, because 65 replicas that return at once each pulled 8 MiB every two syncs. Those
values would starve the follower of a hot shard. A follower now copies its group's share of `chunk_bytes` every 50 ms, plus twice what its leader
appends. With 64 groups, a follower of a 2 MB/s group peaks at four times its leader's rate, and one of a 100 MB/s group
catches up within the time that it missed. The effect on the fleet's p99 is not measured.
