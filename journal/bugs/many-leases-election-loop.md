# One failover of a shard with many leases started an election loop

Found by a model that wrote none of the code, testing transactions and leases on a running cluster.

## Symptom and cause

With 600,000 to a million leases on a shard, each new leader spent 1 to 2 s in its first step and was deposed before it had answered
anything. `Grantor::watch_leases` listed every lease and set its timer in that step.

## Fix

The leader keeps a cursor, and `continue_watch` starts `step_weight_limit` timers in each turn of the event loop. The shard serves meanwhile:
a timer that starts later only extends its lease, and a renewal or a change starts its own. After a recovery the cursor waits until the shard
serves, where all keys used to be queued for one step of `restart_timers`. An expiry that falls due while the shard does not serve now waits too.

A `yield` in a loop was rejected, because a turn runs several rounds of yields. A longer election timeout after a failed term would
end the loop, but would leave each failover as long as that step.

The other long steps of a new leader are in [the outage of the sequencer](sequencer-outage-livelocks-shards.md).

## Test and cost

`bounded_steps::a_restarted_shard_starts_the_timers_of_its_leases_in_bounded_steps` in the store's simulation. After a failover, an abandoned
lease expires later by one turn for each 8,192 leases before it.
