# Latency on separate machines, hop by hop

## Problem

Release 0.3.0 had a p50 of 38 ms and a p99 of 78 ms at 206,000 commits per second, and nobody knew where the time went. It is
now 26 to 28 and 56 to 62 ms, so **the target of 50 ms is still missed**. Three of the ten milliseconds come from a flag of the load generator, and the
gateways' machines have 8 cores instead of 4. The old release was not run again. `docs/performance-machines.md` at f788f010 has the setup.

## Method

A temporary build sent a trace packet behind one commit in 61, along the commit's path. Each node added the times of its write, of the kernel's
receipt, of its read, and of the start and end of its round. Clock offsets came from the shortest of 60 UDP round trips. The mean
difference between a put's latency and its trace was 0.1 ms. The same build read constants from shared memory, which changed every
3 s, so each variant has about 9 s of one load. Steal moves a variant's p99 by 10 ms, so the tables compare the mean put.

| Hop, ms | Median put before | After | Median transaction before | After |
|---|---|---|---|---|
| The load generator's lag and coalescing | 3.7 | 1.5 | 3.6 | 1.5 |
| Until the gateway reads | 1.5 | 0.6 | 1.5 | 0.6 |
| Held for the shard's batch | 4.8 | 5.7 | 6.1 | 7.3 |
| To the leader, and until its batch | 5.0 | 5.3 | 6.3 | 6.0 |
| The shard's round | 4.3 | 4.3 | 4.8 | 5.0 |
| The vote's hop through the gateway | | | 4.8 | |
| To the sequencer, and until its round | 5.4 | 3.6 | 5.3 | 3.9 |
| The sequencer's round | 6.3 | 4.0 | 6.3 | 4.0 |
| To the gateway, and until it reads | 3.2 | 2.3 | 3.1 | 2.3 |
| To the client | 2.9 | 1.7 | 2.8 | 1.7 |

These are runs 2 and 11. The last kept change below then shortened the hold by 0.7 ms.

## Each change by itself

| Change | Mean put before; after, ms | Kept |
|---|---|---|
| The load generator coalesces for 1 ms instead of 4 | 38.6; 35.5 | As a flag. On one machine it costs 4.5 cores |
| Gateways at 1.5 ms instead of 3 | 38.6; 36.9 | Yes: a thread may make 90,000 calls a second instead of 30,000 |
| No surplus followers for the sequencer | 38.6; 36.9. Its round fell from 6.2 to 4.8 | Yes |
| Queueing weighs by the groups on the machine, 13 instead of 64 | 30.9; 30.7. The hold fell from 5.3 to 4.6. A cap of 10 ms gave 30.4; 29.0 | Yes |
| No surplus for shards, three times | 0.5 to 1.4 less | No: it doubles the followers' syncs |
| Reno instead of BBR, twice | 38.6; 37.4 and 29.9; 30.3 | No |
| Shard batches of 7; 5; 13 ms instead of about 10 | 0.2; 2.6; 1.2 more | No |
| Two shard rounds for each write of a gateway | 29.0; 29.1 | No |
| A lead time of 3.5; 6.5 ms instead of 5 | 30.4; 29.4 and 30.4, with the p99 in the opposite order | No |
| The sequencer at a fixed 4.5 ms | 31.7; 31.7 | No |
| Gateways at 0.5 ms; six reads for each interval | 0.4; 0.1 less | No |
| Earlier and more frequent bypass of a late follower | 31.7; 32.7 | No |
| A read budget of 0.4 ms | 28.9; 35.9 | No |
| Two of the sequencer's followers on idle machines | No gain, under more steal | No |

Two changes were not timed alone. Keepalive probes each second on idle connections were 17% of a gateway machine's sent packets; their period now grows with
the cluster, to 20 s here. Load process 0 sent its requests through the tunnel that carries the whole log; with `--dedicated-coordinator` it sends none.

Shorter batches lose because each packet lengthens the queue of a tunnel: the sequencer's has 10,000 to 17,000 packets a second each way. One packet for
each pair of machines, and a second round in flight, were not tried.

## What sets the p99

In run 11 the gateways with little steal had a p99 of 46 to 53 ms, and one that lost two of its eight cores had 92 ms. Its client, gateway and tunnel all
wait for the host. Replacing one term by its median in the traces lowers the p99 by at most 8 ms, for the way to the leader, where a late write costs a whole batch.

## All runs

Runs 1 to 11 have the temporary build, and most mix variants. Keys are 10 million unless noted.

| Run | Build, about | Offered | Seconds | Commits/s | p50; p99, ms | Stolen cores |
|---|---|---|---|---|---|---|
| 1, ten shard machines, 2M keys | Before 5c151b3 | 206,000 | 20 | 192,762 | 53; 1,533 | 6.3 |
| 2, 2M keys | The same | 206,000 | 74 | 201,728 | 38; 73 | 9.5 |
| 3, 1M keys | The same | 206,000 | 74 | 200,144 | 30; 60 | 9.4 |
| 4 | 07524e1, without 32cab68 | 206,000 | 56 | 204,395 | 32; 62 | 9.2 |
| 5 | The same | 206,000 | 38 | 204,366 | 30; 71 | 6.9 |
| 6 | 07524e1 with 46d2fa1 | 206,000 | 74 | 204,509 | 29; 57 | 7.9 |
| 7 | The same | 206,000 | 38 | 204,477 | 31; 66 | 9.4 |
| 8, one load thread | The same | 900,000 | 12 | 627,655 | 1,622; infinite | 9.8 |
| 9, also 20 gateways | The same | 900,000 | 12 | 582,513 | 1,684; infinite | 8.3 |
| 10, three threads | The same | 900,000 | 12 | 808,481 | 91; 1,099 | 8.9 |
| 11 | a3c0cf2 | 206,000 | 74 | 203,860 | 30; 65 | 11.4 |
| 12 to 14, incomplete | 160b77d with 026a400 | 206,000 | 60 each | | 28; 53, 28; 51 and 30; 58 | About 10 |
| 15, incomplete | The same | 25,000 | 12 | | 29; 46 | 8.3 |
| 16, restarts and kills | 026a400 | 206,000 | 320 | 204,170 | 27; 416 | 8.6 |
| 17, eight load machines, floods and power losses | The same | 206,000 | 165 | 203,396 | 36; 130 | 12.7 |
| 18, 20 gateways | e520639 | 1,000,000 | 15 | 666,147 | 407; infinite | 9.1 |
| 19 | The same | 1,350,000 | 15 | 793,046 | 993; infinite | 8.1 |
| 20 | The same | 2,700,000 | 15 | 650,846 | Infinite | 9.4 |
| 21 to 23, 52 cores, 3M keys | The same | 10,000; 40,000; 250,000 | 10 each | 10,000; 39,760; 100,493 | 33; 52, 43; 77 and 8,397; infinite | 1.5 to 2 |
| 24, restarts of the sequencer | 810a882 | 206,000 | 108 | 204,412 | 31; 359 | 9.3 |

- The reports of two of the ten load processes of runs 12 to 15 were deleted by mistake. They were the two largest, and so probably the slowest: those percentiles are too low.
- In runs 8 and 9 the load generator fell 5 to 8 s behind. It now starts a thread for each 150,000 requests a second.
- Four attempts gave no result. Two met a race in a node's first start (fixed in 8106e84), and one missed its `--start-at`. On 98 cores, 1,507 leases
  were not acquired within 120 s. A compiler ran on the storage nodes' machine at the time, but **the cause was not established**.
- The floods of reads missed their start, or gave no report.

## The return of a restarted sequencer

In run 16 a graceful stop of the sequencer's leader cost at most 251 ms, but its return to rank 0 raised the p99 of a second to 0.7 to 1.6 s, and twice ended in an election. Returns without a restart
cost nothing. A profile of one showed two thirds of the samples in P-384: the certificates use P-256, but rustls 0.23.49 prefers P-384 for the key exchange.
The shards' leaders also took the restarted process for one that knew them, so it probed all 320 replicas.

With X25519 and repeated announcements (run 24), no turn of the sequencer exceeded 150 ms and no election followed, but **the worst latencies were still 766 to 1,106 ms**.
The sequencer then sends little for about half a second, with its thread partly idle. That is unexplained. Opening a successor's connections before the transfer is the next thing to try.
The stops of that run cost 259 to 348 ms.
