# Groups that come and go, and the balancer

**Decision.** The manifest only grows. A group keeps its index and name for good, and has a presence that only rises: staying, leaving, retired. The runtime knows nothing about
shards. A protocol sees who is leaving, and says with one gauge when that group can go.

## Why

- Stored data names members by index, so a retired group stays as an entry. Presences merge by their maximum, like generations, so they need no order of delivery.
- The initial shards derive from the number of groups that were not added. An added group owns nothing, and so can start before anyone knows of it.
- A node sends its placement ahead of its messages, so a receiver knows every group that a message names.
- The global log merges the groups' own logs. Moving old entries with a shard would need a second copy protocol, so a leaving group waits until the log has expired them. On an idle store that takes `min_retained_bytes` of commits.
- A group closes durably before it retires, and then refuses chunks. A move that races with the removal is therefore cancelled, or keeps the group open. The reconciler believes the gauge only from a majority, since a leader's may be uncommitted.
- The balancer runs beside the sequencer's leader, of which there is one, and stores nothing. An order names the source's revision, so a late one has no effect. It needs no controller.
- A sample is the first key of a batch, weighted by the batch's size. That costs three comparisons for each batch, and nothing for each key.

## What each group stores for all

| State | With a changing set of groups |
|---|---|
| Reassignments | Each owner knows how it got its hashes, so a gateway whose map names a retired group asks all. After `accept-loss`, group 0 takes the hashes that nobody claims |
| Generations of assignments | A move carries them, and a group without hashes does not answer alone |
| Evidence of the sequencer's history | No leaving group becomes a witness |

## Measurements

One run of `bench/measure_fleet.py operations --machines 600 --zones 5 --groups 64 --gateways 10 --storage-nodes 400` on 32 cores, with `resizing` and `balancing` beside it from its third minute, just before ab39337d.
The idle agents took all cores: each read all of `/proc` twenty times a second, to stop an empty list of nodes. So each load generator missed its start and exited, and `certificates renew` refused because 179 nodes did not answer.

| Without load | Seconds |
|---|---|
| Create 605 nodes on 600 machines | 56 |
| `restart`, killed and repeated | 137 |
| With a million keys, from 4 groups to 7; then to 2; remove a gateway | 26; 19; 5 |

The empty groups did not retire, since no commit moved the log on. After the fix, each of 7 agents of a topology with 600 machines took 0.4% of a core instead of 18%.
The balancer has spread a load only in the simulation, where 4,000 reads a second on one of four groups are even within two minutes.

## Not done

- The checker starts after a change, so that all nodes know of it. The simulation's `history_with_added_and_removed_groups_is_linearizable` covers nodes that learn late.
- The balancer ignores the size of the data, apart from avoiding a target that is short of memory or disk. It never merges shards on purpose.
- Prometheus has the load of each group. That of each shard is only in `list_shards`, since the shards' numbers change.
