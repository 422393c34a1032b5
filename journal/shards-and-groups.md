# Shards apart from replication groups

## Problem

A shard was a replication group. Each group has a fixed cost: with 64 of them on one machine, about 13 cores did not depend on the rate,
and the batch interval was 21 ms even at 25,000 commits a second. With 8 groups, a user lost seven eighths of every limit on retention, and the
unit in which data could later move became eight times as large.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Existing data | The map of epoch 0 is computed from the number of groups and `shards_per_group`. A group's adjacent intervals have the union that it had before, so nothing is stored or migrated, and the parameter may change at a restart | A stored map from the start: a migration, for a value that nothing can change yet |
| A table for each shard | One table and one ordered index for each group | A scan would merge one index for each shard. Each arena wastes about 45 slots in each size class, an estimated 12 MB for 8 tables. The speed of a rebuild would depend on the topology and on tags. [Rebuilds](large-groups.md) are parallel over the table's 64 hash partitions instead |
| A misrouted key | The group hashes each key of a commit or a read and compares it with its own intervals, whatever the epoch of the request | Trusting an equal epoch: it would save a hash of a short key, and accept a gateway's bug |
| A request from a newer epoch | No answer, so the gateway repeats it | A refusal: the group may own the key once it has applied its slices |
| A scan | Needs an equal epoch, since no key shows that an interval is missing | |
| Limits | `retained_bytes`, `outcome_window` and `min_outcome_count` are multiplied by the group's shards | Doing so for the limits on queues, which protect one process, and for `idle_client_limit`, since most clients use every shard |
| `shard-store` used three types of `sequencer` | They moved to `global-order` | Generic parameters on the store, for one use |

The benchmark already put the keys of a transaction on distinct groups, as far as there are any, and filled up with further keys.

## What a move needs

Moves were [built later](shard-moves.md), partly in another way. With this layout, the source walks its ordered index with a key cursor and selects by hash, as a checkpoint pass does by phase. The
target must hide the interval from scans in the same way. `OwnedShards` becomes durable, with its absence meaning epoch 0. Gateways must learn a map from a cut, and
route a retry again: today it keeps its first group. Storage nodes compute their lease's group for epoch 0 (`rotation.rs`), and a renewal is not compared with the map.
