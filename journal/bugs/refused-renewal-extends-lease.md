# A renewal that was refused as `unavailable` had extended the lease

Found by a model that wrote none of the code, testing one-way partitions.

A gateway that got no answers from a shard refused `renew_lease` as `unavailable`, which promises no effect, although each of its four attempts had
restarted the timer. It now answers `unknown`. The other requests that end as `unavailable` after an attempt only read.

`contact::a_renewal_that_may_have_reached_its_shard_is_refused_as_unknown` in the store's simulation failed before the fix. The HTTP status is 504
instead of 503. The shipped clients retry both.
