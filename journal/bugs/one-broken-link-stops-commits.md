# One broken link stopped all commits

**Found by** two models that wrote none of the code, testing the log and transactions.

**How it showed.** The machines of a shard's leader and of the sequencer's leader could not reach each other. Both kept their majority through the
third machine, every commit ended as `unknown` for all 45 s, and every node reported that it served.

**Cause.** A message went only on the direct connection, and a leader stepped down only for what its own group showed.

**Fix.** The runtime pings a silent peer, finds a third node that reaches it, and connects through that node. The relay copies bytes between two
connections, so a tunnel is one connection to both ends. That keeps what the checker and the reconfiguration assume: no message is repeated, the placement
precedes all messages, a replaced process is refused, and a moved replica is reached only at its address. TCP's flow control bounds the relay's memory.

| Rejected | Why |
|---|---|
| A leader with a silent peer transfers | With the sequencer down, every shard would keep transferring. With gateways on all machines, no leader may reach all of them. It fixes one protocol |
| The relay forwards single packets on its existing connections | Each of the four guarantees would need a second implementation, and one slow destination would block or fill the others' queues |
| Send on both routes | Needs deduplication, and doubles the traffic of an overloaded node |
| Wait for TCP's timeout | It takes 3 s, and misses a paused relay |
| Open a tunnel without asking first | Each attempt to a paused node would leave a handshake in its listen queue |
| Close a tunnel at once when the link works | A false suspicion would lose messages without any fault |

On 1,000 nodes the first version had 49,000 descriptors instead of 31,000, after a burst in which the gateways connected to 665 storage nodes. Giving a TLS handshake
2 s more did not change that. The gateways' [long turns](../bounded-steps-runtime.md) are the likely cause, so a node no longer searches while it has unread input of the peer.
One run on an overloaded machine then still had 43,000. Before that change, the slowest commit with a dead zone took 0.53 s against 0.37 s without relays, and with two paused
leaders 0.56 s against 0.37 s. Neither fault opened a tunnel. These are single runs on a shared machine with 32 cores.

A model that tested the fix found that a paused relay to a moved replica was not replaced: the replica opened a new tunnel, and its peer, which writes only to its own, kept the old one. The peer now
answers each such tunnel with one of its own. A flag on the answer keeps two moved replicas from answering each other for ever.

**Siblings.** The link between two followers carries no messages, so replicas ping each other. A connection attempt to a node's former address
continued after its move; it now ends. The fault suite cuts pairs of nodes on purpose, and passes `drop_relayed` to keep those faults.

**Tests.** `crates/metastore-cli/tests/cluster/broken_links.rs` breaks each link of three and of five machines in network namespaces, with TLS and under load,
in each direction and in both. `crates/pavane-runtime/tests/cluster/relays.rs` covers failed relays, the return to the link, and the relay's memory.

**Cost.** A ping and a pong for a message to a peer that was silent for 250 ms, and for each pair of idle replicas each second. After a partition, TCP's backoff can make
nodes use a relay for three seconds. Wire version 5 has two more packets.
