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
