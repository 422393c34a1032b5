# A sequencer that regained the leadership stalled commits

**Found by** the developers, [on separate machines](../latency-on-machines.md#the-return-of-a-restarted-sequencer), where the worst latency was 766 to 1,106 ms.

**Cause.** Nodes connect on demand, and none sends to a follower. A restarted replica therefore took the leadership without connections, and every shard and gateway
began its TLS handshake at once.

**Fix.** A node that uses a group reopens its failed connections to that group's replicas, after 1 s and at most 20 in a second. The leadership returns after 10 s.
Connecting to all replicas of each group was rejected: a new sequencer would begin four further handshakes for each shard.

These runs had 64 shards and six gateways over TCP, with 10,000 commits a second and their data in memory, on one 32-core virtual machine with a load average of 80 to 190.

| Build | Worst latency at each return, ms |
|---|---|
| Before, without TLS | 199, and twice below 150 |
| Before, three runs | 324, 385, 311; 276, 239, 232; 356, 291, 234 |
| After, two runs | 164, 157, 183; three times below 150 |

The first run after the fix had such values between the returns too. **The run on separate machines was not repeated**, so a further cause there is possible.

**Siblings.** A shard's replica gets its connections in the same way. A follower that a node has never probed still has none at its first term.

**Test.** `gateways_reconnect_to_a_restarted_replica_before_it_leads` failed before the fix.

**Cost.** One connection attempt in each second for a dead replica, from each node that uses its group.
