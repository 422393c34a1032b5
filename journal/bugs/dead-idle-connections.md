# Dead idle connections outlasted the attempts of `assign_leases`

Found by a model that read the code.

## Cause

On 1,000 nodes an idle connection is probed only after 20 s. After a power loss it therefore looks open, and loses every message until 3 s after
the first. A gateway and a storage node can each have such a connection. The attempts at 0 and 2 s were lost on the way there, and the answers to those at 4 and 6 s on the way back.

## Fix

The later attempts wait twice as long, as those for a shard do, so they start at 0, 2, 6 and 10 s. More frequent probes were 17% of a gateway's
packets ([latency-on-machines.md](../latency-on-machines.md)), and shorter attempts would discard slow answers.

## Test and cost

`assignments::the_attempts_to_reach_a_storage_node_outlast_a_dead_connection_in_each_direction` in the store's simulation models both connections, and
failed before the fix. It was not run on 1,000 nodes. A request for a storage node that is down is refused after 14 s instead of 8 s.
[A later fix](assignments-need-sequencer.md) restored the 8 s.
