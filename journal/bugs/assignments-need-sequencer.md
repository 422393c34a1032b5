# The requests to the storage nodes needed the sequencer, and took 14 s to fail

Found by a model that compared the manual with that of 0.4.0, which promises four attempts of 2 s, and names no other group.

## The sequencer

The [generations](late-duplicate-releases-leases.md) were stored only there.

| Option | Against |
|---|---|
| Store them once the sequencer is back | A restart of the gateway and the storage nodes loses an acknowledged release |
| One shard, or a majority of the groups | One stopped shard then stops these requests, always or in a small cluster |
| The sequencer or else every shard (chosen) | A reader needs the sequencer and any one shard |

A new process of a storage node needs those two for its first acquisition anyway. After that, its own generation covers every acknowledged request, so a gateway
that cannot read them uses that. If no such node runs and the sequencer is silent, the gateway adds 2^32 ([now 1,024](restore-repeats-assignment-generation.md)) to the highest generation of all shards, and stores the sum there.
That exceeds whatever only the sequencer has. `get_assignment_generation` also sends its number to the storage nodes, or a later request might not find it.

The requests are still refused if the sequencer and a shard are both silent, or if all shards are and no running storage node has had a lease. Two
disjoint sets of groups cannot both order them.

## The attempts

[Dead connections](dead-idle-connections.md) lose every message of the first 7 s, which is why the attempts had been lengthened. They take 2 s again, and the last
repeats its message at 7.5 s.

## A released lease was held for 3 s

The new timing made an existing test find this. If the message of `pass_policy` for a released lease overtook its grant, the successor waited `coordinator_timeout`
for a policy. It now releases the lease after 200 ms.

## Tests and cost

Three tests of `storage_requests` in the store's simulation failed before these fixes: with `unavailable`, after 14,018 ms, and with 33 of 300 leases held. The
scenario `release-without-sequencer` catches `release-stored-at-one-shard`, `shard-generations-not-read` and `volatile-shard-generations`, and `assignment-without-sequencer` catches `no-generation-gap`.

A shard has one more durable field. A request sends one more message to each shard, and takes 1 s without the sequencer. `get_assignment_generation` takes two rounds to the storage nodes.
