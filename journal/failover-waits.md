# The waits of a restart, a partition and a transfer

## Problem

At 206,000 commits per second a rolling restart had a worst latency of 0.5 to 1.6 s, the loss of a zone 1.1 to 2.7 s, and a healthy
half hour at least 172 transfers for slowness ([faults-on-machines.md](faults-on-machines.md)).

## The waits

The figures of the log are from its simulation: 64 groups of three, 1 ms messages and 2 ms syncs.

| Wait | Change | Before | After |
|---|---|---|---|
| A new leader needs a surplus follower, whose catch-up is paced until the leader stalls | No pacing until the term's first commit | 278 ms to a leader | 83 ms |
| A stopping leader finds all followers in a paced rebuild, and exits after 2 s | It asks again, they rebuild at full speed, and it waits up to `drain_timeout` | 2,123 ms to a successor | 73 ms |
| Each queued append applies a whole slice of a rebuild | Four times its own size | 14 entries for each small append, where the log ended | At most 3 |
| A request that the router held is delivered, and its frame also times out and retries | Only lost requests expire | | Not measured alone |
| A returned prepare can follow its own abort, and hold locks for `prepare_timeout` | Frames expire after the former leader's answer to a probe | | Found by reading; not reproduced |
| After a partition each connection waits up to 1 s for its next SYN | A further socket every 100 ms | | See below |

A plain connect timeout would never connect over a longer round trip, so the first socket stays open.

The first test of queued appends passed without the change, because the whole rebuild fitted into the queued appends. It now uses small appends.

## On a cluster

Five zones as network namespaces on one 32-core AMD EPYC virtual machine with a load average of 45 to 75. Five shards, the sequencer, five
gateways, `batch_interval` of 15 ms, and the reference mix at 8,000 commits per second with five keys in the widest transaction. A routing rule cut off the zone with the leaders
of the sequencer and of one shard for 7.8 s. Healthy half seconds had worst latencies of 70 to 200 ms.
"After" also has the [direct votes](direct-votes.md) and their shorter timeouts. Cells give the worst latency of each run in ms.

| Event | Before | These changes without the direct votes | After |
|---|---|---|---|
| Cut in both directions | 1,187; 1,041 | 1,056 | 632; 668, and one widest transaction in each: 1,037; 1,063 |
| Its end | 548; 268 | 224 | 147; 104 |
| The zone cannot receive | 1,117 | | 720 |
| Its end | 199 | | 236 |
| Seven restarts of leaders and gateways | 447; 152 | 406, beside compilations | 313; 601 |

So the start of a partition gained from the transactions' timeouts, and only its end from the changes here. The restarts show no gain. Their worst
latencies were at the sequencer's transfer, except for one transaction at a shard's, the 601. Two runs had further spikes away from any event:
425 ms, and 1,016 ms while the shared disk's syncs took up to 395 ms.

## The policy

Of 199 logged transfers for slowness, 175 were for steal alone, 13 for CPU waits and 8 for the round trip. Steal came in bursts on most hosts,
so a leader often moved to a host whose next burst was due. A leader is now compared with its followers' recent maxima.

A model of the policy replayed each second's steal of 26 machines of that run, for 65 random groups. The last columns give the fraction of
seconds in which a leader with that steal would count as slow.

| Past steal counts for | At most | Transfers | At 33% | At 51% |
|---|---|---|---|---|
| 0 s, as before | | 217 | 0.58 | 0.88 |
| 3 s | | 147 | 0.39 | 0.80 |
| 45 s | 10% | 95 | 0.04 | 0.88 |
| **45 s; 90 s** | **15%** | **55; 40** | 0.04; 0.01 | 0.88 |
| 45 s | 20% | 43 | 0.04 | 0.43 |

The cost is that leaders spent 400 to 435 of 113,100 seconds with more than 40% steal, instead of 75. Among quiet hosts nothing changes.
The other metrics count for 4 to 8 s, which covers a group that was slow as a whole and whose leader recovers last.

## Not done

- A deposed leader with uncommitted changes still rebuilds its role. Avoiding that needs an undo record for every kind of durable field.
- An unloaded put still has two syncs in sequence and nine hops, each with one wakeup. `strace` shows a `pwrite`, an `fdatasync`, a `statx` and an
  unsynced write of the progress marker before each acknowledgement; the last two detect lost files. etcd needs one sync. The large term that remains is
  the sequencer's round, whose removal is a second commit path ([one-shard.md](one-shard.md)).
- A partition shorter than 3 s keeps its connections, which then wait for TCP's retransmission timer.
