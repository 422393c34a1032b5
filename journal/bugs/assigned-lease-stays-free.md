# After the crash of a gateway, assigned leases stayed free for a quarter of their `ttl_ms`

Found by a model that wrote none of the code, testing assignments with faults.

After a conflict, a storage node [reads the lease](reassignment-misses-moving-lease.md) at one gateway, and tried again soon only if it was free. A missing answer now counts like
a free lease. The next acquisition finds another gateway by itself, so the read needs no retries of its own.

`storage_requests::an_acquisition_is_repeated_soon_if_the_read_after_its_conflict_is_lost` in the store's simulation failed before the fix, which changes only a deadline and has no cost.
