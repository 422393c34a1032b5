# Keeping and regaining leases

Two reports of lost leases were reproduced in the deterministic simulation, with 30 leases of 1 s.

| Fault | Before | Cause | Change | After |
|---|---|---|---|---|
| Each of two gateways is cut off for 4 s | 42 losses | The holder waited 3 s for its gateway, and then drew any, including the same | A renewal that finds its predecessor unanswered moves to another gateway | None |
| The holders are cut off for 2 s | No lease held 1 s after the heal | Only the handoff timer acquired a lease, up to 1.5 handoff intervals later | That wait is split into steps of half the time to live | All 30 held |

A shorter timeout for renewals was rejected: with a short lease on a slow store, every answer would come too
late, and the holder would never learn of a loss.

Scans that were refused at `page_limit` were not a leak: the count falls again after both failures and results.
The default of 1,024 is half a second of a failover at 2,000 scans per second at one gateway.

## Several dead gateways, and the cost of a lease

Killing 2 of 5 gateways still cost 59 of 1,500 leases. A lease had three tries, each at a random other gateway, and a handoff
stopped its renewals and then waited 3 s for each dead gateway. 100,000 leases of 6 s took 7 cores in 665 storage nodes.

A holder now repeats a renewal or a handoff after each tenth of the time to live, at twice as many gateways each time. Late answers
count, which removes the objection to a short timeout above. The order of gateways is kept, so a shard's failover opens one further
connection. A gateway sends a partial answer when a shard is late, so that its holders stay.

Cores for 10,000 leases of 6 s in 66 storage nodes, a tenth of that fleet, with 8 shards and 5 gateways. Single runs on a loaded
32-core EPYC virtual machine:

| | Storage nodes | Gateways | Shards |
|---|---|---|---|
| No leases | 0.001 | 0.006 | 0.09 |
| One renewal message for each holder and each shard; no timer for a lease that is only held | 0.015 | 0.036 | 0.13 |
| Also a handoff of each lease every 30 s, one at a time | 0.19 | 0.18 | 0.68 |
| The same handoffs in groups of 16 | 0.04 | 0.08 | 0.39 |

A handoff by itself wakes idle processes several times. The rate of handoffs is unchanged, but each node sends them in bursts.
