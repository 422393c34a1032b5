# The waits after a leader's process dies

## Problem

At peak, the slowest commit after SIGKILL of a leader took 0.3 to 1 s. The target is 250 ms. The election itself needs the successor's rank delay of 25 to 56 ms,
and three rounds with two syncs.

## Waits for a timeout

`tests/simulation/failover_latency.rs` of the store kills a leader with 24 seeds: two groups of shards and the sequencer, with three replicas each, 1 ms messages,
and 2,000 requests a second on 600 keys. The figures are the worst of all seeds, in simulated time.

| Dead leader | Cause | Change | Before | After |
|---|---|---|---|---|
| A shard, loaded | It had answered a part as prepared or waiting, and then lost its vote. The gateway watched only the sequencer | It also watches the leaders of the transaction's shards | 2,013 ms | 149 ms |
| The sequencer, idle | A committed cut's notification was lost, and no later cut covered the entry | A gateway with at most 256 permits retries at the change of leader | 510 ms | 78 ms |

A transaction does not watch a shard that has no known leader. Its part is held for the next one, and a retry would overtake it. A loaded gateway does not watch for a lost cut:
the next cut ends that wait, and a retry of every batch would double the new leader's first load. Both exceptions are reasoned, not measured.

**Wrong guess.** Waits of 420 ms looked like split votes. The test had announced the disconnection before the dead leader's last messages, which revoked the hint. TCP does not reorder them.

## The exit of a large process

On a cluster, a shard's failover took 160 ms longer than the sequencer's. Linux frees a process's pages before it closes its sockets, so the followers learned of the death late.
A Python process on a loaded 32-core AMD EPYC virtual machine gave these times from SIGKILL to the end of its socket:

| Memory | Small pages | Huge pages |
|---|---|---|
| 10 MiB | 2 ms | |
| 500 MiB | 104 and 114 ms | 4 ms |
| 2,000 MiB | 354 ms | 13 ms |

| Option | Result |
|---|---|
| Huge pages | Their faults stall the event loop ([page-faults.md](page-faults.md)) |
| A robust futex, which the kernel releases first | Only peers on the same machine can see it |
| A thread without descriptors that exits last | The order of the threads' exits cannot be controlled |
| **A second process that shares the address space** | The node only drops a reference. The second process waits for the end of a pipe, and then frees the pages |

A replica starts that process at 128 MiB, under the name `pavane-memory`. The cost is that `ps` lists the memory twice. If both are killed at once, as by the OOM killer,
either may free the pages, and the failover is at worst as slow as before.

## On a cluster

`bench/measure_failover.py --kill-count 2 --restart-seconds 35`: the packed fleet at 200,000 commits a second, on the disk of an otherwise idle 32-core AMD EPYC virtual machine.
Commits 5100e7e9 and 4150e4e9 ran alternately, three times each. Cells have the slowest commit of each event in ms, run by run. No commit failed, and no answer was wrong.

| Event | Before | After |
|---|---|---|
| No fault, 6 s | 115; 72; 191 | 139; 344; 137 |
| A shard's leader is killed | 400, 349; 288, 251; 264, 394 | 179, 167; 248, 418; 303, 321 |
| The sequencer's leader is killed | 234, 295; 256, 273; 313, 397 | 280, 228; 388, 224; 324, 484 |
| The p99 of the 100 ms after the first kill of a shard's leader | 342; 254; 217 | 115; 128; 216 |
| Rolling restart of a gateway | | 137; 364; 184 |
| Of the sequencer's replicas | | 369; 270; 197 |
| Of a group of shards, its first 35 s | | 376; 180; 552 |

**The target of 250 ms is missed.** The median worst latency of a shard's failover fell from 318 to 275 ms, which is within the spread of the runs. The sequencer's did not fall, as expected
of a small process under load. The host stole 2.2 cores in the second run after the change, and at most 0.3 in the others. The two changes were not measured apart on the cluster.

## What remains

- The machine is near saturation at this rate. Without any fault, single seconds had commits of 200 to 900 ms, and a stall's backlog takes several rounds to drain.
- A failover or transfer of the sequencer loses its partial votes. Each such transaction retries, waits 50 ms for its earlier attempt to expire, and raises an abort floor that also aborts others.
- Leadership transfers coincided with latencies of 520 to 560 ms in several runs, which suggests `prepare_timeout`. A part that still waits for a lock when its retry passes
  is prepared afterwards, and nothing shortens its timer. That cause is a guess; no test reproduces it.
- A restarted replica of a loaded group needs 15 to 20 s to serve, since its rebuild is paced. A rolling restart of one group thus takes about a minute.

## Later changes

| Change | Reason | Its own gain |
|---|---|---|
| A retry aborts its earlier part after 10 ms instead of 50 (cd858b0f) | At 40,000 commits a second, three of four failovers delayed puts by at most 86 ms, and transactions by 130 | Not measured alone |
| A catch-up chunk ends after 4 ms of reads (e0a57e57) | A leader's turns took up to 66 ms beside a restarted follower, partly in disk reads | Not measured at peak |
| The purge after a move takes a quarter of the keys in a step (cdb2194c) | The slowest commits of a move, 223 ms, came at its end | Not measured |

One run at peak with the first of them and [short trims](bugs/trim-stalls-leader.md) gave 187 and 189 ms for a shard's leader, and 224 and 258 ms for the sequencer's. [The manual](../docs/performance.md#failures-at-peak) has all events.

- A paused leader cost 791 ms (a shard) and 636 ms (the sequencer) at peak, and 529 and 526 ms at 60,000 a second. There the successor led after 406 and 429 ms. The shard's backlog was
  answered only 85 ms after that, which suggests the router's `probe_timeout`; that is a guess.
- A group's rolling restart had commits of 623, 362 and 455 ms at peak, without a turn over 66 ms or a sync over 7 ms then. The cause is not known. With all three changes, at 60,000 a second on tmpfs, its slowest commit took 85 ms.
- Skipping the dead leader's part of the rank delay would save 25 ms. It was not built: a voter that has yet to see the closed connection would refuse the pre-vote.
- Reading chunks in the background was not built. The checker explores a pending read for each entry, so the empty replies would multiply the states of every scenario with a catch-up.
