# Probes of a dead gateway starved the Python client's discovery

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** Up to a third of the active clients still had the old address 15 s after a move, and reached no gateway after the next.

**Cause.** The first attempt of each interval requested the list, and that was usually the probe of the old address.

**Fix.** An attempt at a gateway that is down leaves the discovery to another, unless all are down. It has no cost.

**Test.** `test_probe_of_a_gateway_that_is_down_leaves_the_discovery_due`.
