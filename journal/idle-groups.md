# The wakeups of an idle group

## Problem

1,024 idle groups of three took 7.9 cores, against a target of 4. With 128 groups, a replica's event loop woke 24 times a second, for 100 µs each, and its log's threads 5 times.
The profile is flat: 61% is user time on cold caches and TLBs, and the largest function has 11%. So only the number of wakeups matters.

| Wakeups of a group in a second | Before | Change |
|---|---|---|
| Heartbeats: the leader, its followers, their answers | About 45 | Every 200 ms instead of 100 |
| `stall_timer`, which expired between any two heartbeats | 10 | It expires after the next heartbeat |
| Health probes | About 12 | Half as many while the leader has rank 0 |
| The timer of the links' pings | 3 | It waits up to 250 ms for another wakeup |
| The writer thread | 12 | 3, unless a rename is due |

## Failure detection

`election_timeout` counts from the last heartbeat, and is unchanged. So an idle group suspects a dead leader after 150 to 350 ms, instead of 250 to 350. Two things get worse:

- An idle leader that stalls for over 150 ms can be deposed, instead of 250. It has no uncommitted change, and the first entry restores the short interval.
- An idle leader that can send but not receive marks its heartbeats as stalled up to 100 ms later.

## Rejected

| Option | Against |
|---|---|
| No heartbeats until a request arrives, as in CockroachDB | The first request after a machine's death would wait for the whole timeout. It is the only way to the goal of one core |
| Heartbeats without answers | The links ping a peer after 250 ms of silence, so its pongs would replace the answers |
| Half as many probes in every idle group | Leadership then returned to rank 0 later than `failover_is_fast_and_the_replica_of_rank_zero_leads_again` allows |

## Result

`bench/measure_idle_groups.py` on an otherwise idle 32-core AMD EPYC virtual machine: 3.99 cores with all changes but that of the probes, in one run.
The groups served after 14.7 s. The 7.9 cores were measured on a busy machine, so the gain is not known exactly. The changes were not measured apart, and the final code was not measured.
