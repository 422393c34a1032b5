# Scans for a stopped shard filled `page_limit` before the probes knew

Found by a model that wrote none of the code, testing outages under sustained load.

For 1.5 s, the scans of healthy shards were refused, because only a stalled shard had a share. The attempts of scans, and of log reads, now have the dynamic
thresholds of other requests. A limit on the scans over all shards would leave those with the tag of the stopped one.

`shares::pages_for_a_stopped_shard_leave_a_share_before_the_probes_know` in the store's simulation failed before the fix. At most six sevenths of `page_limit` can be at all shards at once.
