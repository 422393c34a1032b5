# Wire versions and the list of gateways

## Negotiation

Every release so far changed a packet, and both sides needed the same version byte, so every upgrade was a full stop.
The preamble now has a range, and the accepting node answers with the newest common version or with both ranges.

| Option | Verdict |
|---|---|
| The connecting side waits for the answer | Rejected: it adds a round trip to each reconnection of a peer, and so to a failover |
| It sends at once, but only packets that its whole range has | Chosen. A version may add or retire packets, but never changes an encoding |
| A relay negotiates with each end | Rejected: it forwards bytes without decoding them. The two ends negotiate through it |
| Also speak version 5 | Not attempted. The messages of the store have changed too, so 0.5.0 needs a stop anyway |

The first five bytes keep their layout, so 0.5.0 and this release each give the other a readable refusal. That was run
in both directions with the released executables. No second version exists yet, so the tests play a newer peer and a newer
client by their bytes.

One run used a real second build, whose only edit was the range 6 to 7, and declared the pair compatible. Eight nodes on one
shared 32-core machine were restarted onto it and rolled back, under 2,000 commits a second from a client of version 6. New nodes
spoke 7 with each other and 6 with the rest. No commit failed, the slowest took 57 ms, and the verification found no violation.
That build had no new packet.

Negotiation covers Pavane's packets. Checking two versions of a protocol together, a rollout command and finalization are not built.

## Discovery

A client kept the addresses that it was given, and failed once those gateways had moved. It now asks the gateway of
an attempt for the list, at most every 3 s. It is on by default, so it must not break a client that worked before.

| Hazard | Rule |
|---|---|
| Behind a proxy or a tunnel, the listed addresses are unreachable or belong to other hosts | A list that lacks the address of the connection is ignored |
| Another cluster listens at a listed address | A discovered address requires the id of the cluster that listed it |
| A gateway that is cut off has an old list | An address changes only with a higher generation |
| A firewall admits only the given gateways | Those stay the first choice. The others get probes, hedges and retries |
| A proxy answers the path itself | A malformed list is ignored |

The first version made discovered gateways equal to the given ones. That spreads the load, but moved a healthy client to
an address that it had never reached, and needed name lookups during a call. The cost of the rule above is that clients
which all have the same single address use it until it is slower than the others.
