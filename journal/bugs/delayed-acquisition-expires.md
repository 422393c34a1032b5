# A storage node lost leases whose acquisitions it had not heard of

**Found by** a model that wrote none of the code, testing known limits on real processes.

**How it showed.** The link from the gateway to a storage node broke for 1 s during its acquisitions. All 8 leases of 3.4 s expired, and got new tokens.

**Cause.** Only a handoff was repeated after a fraction of its `ttl_ms`. An acquisition waited for `coordinator_timeout`, 3 s, while nobody renewed its token.

**Fix.** The first attempt of an acquisition ends after half of its `ttl_ms`. With all timeouts of a handoff, the acquisitions for a stopped shard filled the gateway before its probes had found that shard.

**Test.** `acquisitions_whose_outcomes_are_lost_do_not_expire` in the store's simulation.

**Cost.** A slow acquisition of a short lease is sent once more.
