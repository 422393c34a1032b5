# Faults at peak load on separate machines

## Problem

Leadership transfer, hedging, the detection of a cut-off gateway and admission had been tested only in simulations and on small
clusters. These are the runs of release 0.3.0, on 38 machines of 4 cores. [latency-on-machines.md](latency-on-machines.md) has the later ones, and
[separate-machines.md](separate-machines.md) the runs of release 0.2.0. That release was not run again on these machines, so
no comparison with it alternates.

## All runs

| Build | Source |
|---|---|
| A | A working tree shortly before 9576a4f, so without the leader's baseline |
| B | 515b4e7 |
| C | 54c8b71, with the first change below |
| D | 0582d6e, with the same |
| E | 030c46e, with the second change (44ab9c9) |

| Run | Build | Offered | Seconds | Load processes | Commits/s | p50; p99, ms | Stolen cores | Transfers for slowness |
|---|---|---|---|---|---|---|---|---|
| 1, 6 faults | A | 206,000 | 105 | 10, remote | 190,327 | 58; 239 | 10.6 | Not logged; 309 new leaders |
| 2 | B | 206,000 | 20 | 10, local | 202,365 | 41; 104 | 7.0 | 2 |
| 3, 9 faults | B | 206,000 | 125 | 10, remote | 195,817 | 44; 108 | 6.5 | 42 |
| 4, 7 faults | B | 206,000 | 115 | 10, remote | 194,175 | 43; 227 | 5.6 | 38 |
| 5 | B | 206,000 | 15 | 11, local | 203,985 | 36; 70 | 6.0 | 4 |
| 6, 28 faults | C | 206,000 | 335 | 11, remote | 204,001 | 56; 346 | 9.3 | 56 |
| 7 | D | 25,000 | 10 | 11, local | 24,964 | 37; 66 | 9.2 | 1 |
| 8 | D | 100,000 | 10 | 11, local | 99,249 | 43; 77 | 8.5 | 0 |
| 9 | D | 700,000 | 10 | 11, local | 503,159 | 554; infinite | 8.8 | 1 |
| 10 | D | 1,050,000 | 10 | 11, local | 518,862 | 2,949; infinite | 8.3 | 0 |
| 11 | D | 1,500,000 | 10 | 11, local | 479,056 | 7,483; infinite | 6.7 | 0 |
| 12, 2 faults and scans | E | 206,000 | 58 | 11, local | 204,118 | 45; 87 | 7.6 | 15 |
| 13 | E | 206,000 | 1,800 | 11, local | 204,505 | 38; 78 | 5.9 | 172 |

Commits failed only in runs 9 to 11: 460,790, 1,419,205 and 5,347,616. Their steal and transfers cover the last 10 s, with the
backlog. Two further runs missed their `--start-at`, and one did not start because of the defect of the coordinator below.
In runs 1, 3 and 4 the log reader fell 40, 13 and 21 s behind, so 5 to 8% of the commits conflicted. Runs with 11 processes have
it on its gateway's machine.

Run 13 had new data on the same machines. One shard machine disappeared in second 822 with its logs, so the cause is unknown; the
others had at most 2.2 GiB of anonymous memory. Six earlier changes of leader in its groups have no logged transfer, and were presumably
its own. Steal and transfers are those of the other 37 machines. The smaller cluster below ran during the first ten minutes.

## A slowdown became the baseline

Five leaders stayed on a machine whose packets were 20 ms late. A leader learns a new baseline when its count of outputs
rises, and the slowdown presumably raises that count, through retries and smaller batches. That is inferred from the effect of
the threshold, since a leader that stays logs nothing.

| The baseline is relearned at | Leaders that left | p99 during the fault, ms |
|---|---|---|
| 1.25 times the load (B) | 0 of 5 | 124 |
| 2 times (C) | 2 of 7 | 121; 117 |
| 4 times (E) | 8, all within 1.3 s | 82; 78, with local load |

The cost is that a sudden rise of less than four times can move a healthy leader.

Steal moved a leader every 3 to 4 s without a fault. The p99 of those seconds was no worse, but each transfer starts a backoff,
and two backoffs block a transfer that is needed. With a margin of 20 points instead of 10 (C), run 6 had half as many for each
second as run 3, under more steal.

## Each fault

Cells give the p99 of seconds 2 to 8 and the worst latency, in ms. The p99 before the first fault was 86, 79 and 90 in runs 3, 4 and 6.
Faults were 7 to 20 s apart, so a worst latency can be an effect of the previous fault or of steal.

| Fault | Run 3 or 4 | Run 6 | Run 6 again |
|---|---|---|---|
| Gateway: CPU | 94; 336 | 100; 375 | 111; 553 |
| Gateway: network | 99; 295 | 101; 226 | 105; 367 |
| Gateway: disk | 78; 198 | | |
| Shard machine: CPU | 85; 303 | 98; 791 | 117; 322 |
| Shard machine: network | 124; 293 | 121; 332 | 117; 397 |
| Shard machine: disk | 83; 379 | 96; 549 | 107; 647 |
| Sequencer: CPU | 102; 492 | 108; 463 | 113; 442, as a follower |
| Sequencer: network | 81; 315 | 155; 322 | 98; 229, as a follower |
| Sequencer: disk | 88; 205 | 96; 220 | 105; 228 |
| Shard's leader killed | 77; 245 | 106; 199 | 110; 700 |
| Sequencer's leader killed | 86; 1,655 | 104; 848 | 99; 705, with a follower |
| Zone without power | 93; 1,098 | 96; 1,327 | 125; 2,671; the load ended 6 s later |
| Zone cannot send | 95; 1,262 | 111; 1,139 | 471; 1,253 |
| Zone cannot receive | 79; 1,802 | 109; 1,409 | 130; 1,229 |
| Restart of three machines | 99; 489 | 105; 1,548 | 1,049; 1,622 |
| Move of a replica | 84; 224 | | |

Run 1 also moved a replica, in 23 s, without a failed commit.

On a fifth of the cluster (build E, ten other machines), restarts 13 s apart had worst latencies of 197, 184 and 186 ms for a shard
machine, 198, 237 and 483 for a gateway, and 281, 182 and 184 for the sequencer's machine. The floods ran there too. The
flooding process also follows the log, and abandons a request after 1 s.

## Open

- A flood over many connections, or of puts on one, more than doubles the others' p99. Fairness is for each connection at a
  gateway, and there is none at the shards.
- The end of a partition raises the p99 of two seconds to 170–500 ms, and twice caused an election. Presumably the zone's
  gateways serve again while some of their connections still wait for a retransmission.
- In run 6 the sequencer's leadership moved for steal, the successor lost it in an election 0.7 s later, and it moved again: a p99
  of 930 ms. Two of its returns to rank 0 coincide with a p99 above 500 ms, and give the 1,548 and the 471 above. The 1,622 coincides with its transfer before a stop.
  Most of its transfers cost little, and the difference was not examined.
- The sequencer's slow network in run 6 had a p99 of 155 ms although the leadership moved within 1 s.
- The first two or three seconds of a load have up to three times the p99.
- The p50 at 25,000 commits per second is that of 206,000. Release 0.2.0 had 24 ms, with tuned intervals and chosen hosts.
- One election fell in the preload before run 7.
- After a start, `cluster status` once listed a stuck instance of `nominate_successor` on one replica.

## The coordinator's port

In consecutive runs a load process connected to the previous run's process 0, which still served its digest. It failed when that
exited, and the new process 0 waited for two minutes. Process 0 now answers the greeting, and the others retry until it does.

## Floods

On a fifth of the cluster, with a healthy p99 of about 60 ms, three trials each. The others' p99 was 66 ms (61–72) beside 1,000,000 reads
per second on one connection, 144 (93–446) with 64 connections, and 151 (103–206) beside 200,000 puts per second on one.
