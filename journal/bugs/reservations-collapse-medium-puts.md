# Waiting reservations took the processor of a shard

**Found by** a model that wrote none of the code, testing other fixes.

**How it showed.** After a pause of 0.8 s, 4,000 puts of 8,200 bytes a second at 16 gateways fell to 762 a second until the load ended.

**Cause.** The new wait for a reservation was a `bool`, so each round evaluated thousands of them, and each scanned the granted ones. The queue thus kept itself full.

**Fix.** Each waits on its own `Signal`, which the end of an earlier reservation notifies.

**Tests.** The scenario `reserved-transactions` catches `granted-reservation-is-not-notified`. No test measures the processor time; the finder's load on a cluster showed it.

**Cost.** None.
