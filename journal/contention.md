# Contended transactions

## Problem

With syncs of 150 ms, a contended transaction took up to 25 s in the fault test
([independent-check.md](independent-check.md)). With `all-zipf.toml` at 200,000 commits per second on the
fleet, more than half of the 64-shard transactions ended as `unknown`.

## Method

All tables are in simulated time: production nodes in the cluster of `protocols/metastore/tests/simulation`, with two
gateways and unreplicated shards that read their input once in each round. CPU time does not count there, and the
latencies are no prediction for the fleet. The drivers were temporary; `contention.rs` keeps a short form of the first.

## Slow rounds

Each client commits four transactions on the same 12 keys of 4 shards. It retries at a random gateway after 200 ms, and
that timeout grows by a fifth each time. Rounds and syncs take 150 ms, so strict turns would take 300 ms for each client.
There were four causes:

| Change | Cause |
|---|---|
| Join | Each retry took the locks by itself, even after the commit had its outcome. A gateway now joins it to the running request. |
| Oldest first | Waiters got a released key in their order of arrival, which differs between shards, so each holder died at another shard. They now wake by age. |
| No overtaking | A prepare that arrived in the same turn as the holder's decision applied it and took the key, before any waiter ran. With paced input that is the usual case. It now queues. |
| Longer expiry | The oldest transaction waited at one shard for longer than `prepare_timeout`, and expired at the others. The timeout is now at least eight syncs. |

The longest commit over five seeds; "none" means that some client had not finished after 60 s:

| Changes | 4 clients | 8 clients |
|---|---|---|
| Before | none | none |
| Join alone | 12.7 s | 26.0 s |
| Oldest first alone | 6.7 s | 17.8 s |
| No overtaking alone | none | none |
| Longer expiry alone | 17.4 s | none |
| All but the longer expiry | 4.4 s | 11.1 s |
| All but no overtaking | 5.1 s | 13.7 s |
| **All** | **3.1 s** | **9.2 s** |

With rounds of 18 ms and syncs of 6 ms, it went from 0.48 to 0.29 s and from 0.92 to 0.80 s. Fairness raises the median, there
from 83 to 154 ms with 4 clients, because a client no longer runs its four commits in a row. On real processes (debug builds,
a loaded machine, a `batch_interval` of 150 ms, one run), four such clients took at most 2.1 s; earlier runs had taken 9.9 and 12 s.

A fourfold `prepare_timeout` for every retried attempt did as well as the one by sync time, and would also cover a slow
neighbour. But a gateway's failure would then lock hot keys for 2 s on healthy disks.

Only the join and the queueing are visible to the checker. `contention-12` grew from 110,458 to 136,727 states.

## Hot keys

The load was the part of `all-zipf.toml` at 200,000 commits per second that touches its 30 hottest keys, on 64 shards with
rounds of 18 ms: 15,000 conditional commits a second, of which most conflict, and 20 unconditional transactions on all shards.

No compare-and-set or narrow transaction was refused, before or after, nor were 100 puts and 100 reads a second of the hottest key.
Their p99 stayed below 170 ms, and under 1,900 of these requests were in progress. The same part of `mostly-transactions.toml`
(1,000 keys) had no refusal of any kind. `hot-shard.toml` was not simulated: it loads one shard, not one key.

Almost every 64-shard transaction writes the hottest key, and holds it for at least two rounds, so 27 a second is the
ceiling. At 9 a second they took 0.2 s. At 20 they formed a backlog whose attempts, busy at one shard, kept their other 63 keys
locked, and only 7 a second committed. The four changes above did nothing for that. They now retry less often, and give up
after 10 attempts. Two seeds of 16 s:

| | Wide: committed | Refused | Two-key: committed | p99 | Read of the hottest key, p99 |
|---|---|---|---|---|---|
| Before | 128, 134 | 204, 170 | 460, 589 | 162, 157 ms | 151, 150 ms |
| After | 204, 207 | 112, 105 | 1,604, 1,690 | 128, 131 ms | 116, 122 ms |

In `mostly-transactions.toml` it raised their p99 from 134 to 168 ms. A longer backoff with all 40 attempts refused nothing
in 12 s, but only because the backlog outlasted the run. Eight attempts without a longer backoff committed no more than before.

**A third of these transactions is still refused.** Locks cannot serve that rate. Unconditional writers would have to share a
key, ordered by their cut, and for that the sequencer would have to assign versions. [hot-keys.md](hot-keys.md) describes that design.

## The leases that did not expire

Once, on a mutant of the log, three leases were still held 120 s after a cold restart. The run's output shows that reads of
them were answered without a pause throughout, and that commits on all other keys had succeeded. The three were on one shard. So either
that shard's leader had no timers for them, or undecided parts locked all three and no data key.

Reading the expiry, the timers, the key index and the rebuild of parts found no way to either. The expiry's wait for a lock has no timeout,
and is never abandoned. A part that was restored below the abort floor would hold its locks for ever, but no path to such a part was found. 400 seeds of
`a_lease_expires_after_crashes_during_fenced_writes`, on unreplicated shards, passed. **The cause is still unknown**; the run's disks were not kept.
