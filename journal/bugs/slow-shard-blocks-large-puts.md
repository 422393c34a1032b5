# One of ten gateways got only a tenth of a shard's capacity for large commits

Found by a model that wrote none of the code, testing [the queue of large commits](burst-of-large-puts-ends-unknown.md) before its release.

With syncs of 100 ms and 9 MB of transactions a second at one gateway, 64% were refused. That gateway ran four at a time, although the others were idle.

A gateway now runs up to all of `large_commit_bytes`, and every part beyond its share takes a reservation. The shares are a third as large, so that both fit `backlog_bytes`.
Larger shares would bring back the shedding when all gateways are busy.

`large_commits::one_of_many_gateways_gets_the_capacity_of_a_slow_shard` in the store's simulation failed before the fix. More commits take the round of a reservation.
