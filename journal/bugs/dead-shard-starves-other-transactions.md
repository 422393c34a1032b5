# Transactions for a stopped shard starved those on the healthy ones

Found by a model that wrote none of the code, testing transactions with a shard down.

## Symptom and cause

8 to 14% of the transactions on two healthy shards ended as `unknown`. Others, which also needed a stopped shard, locked a shared key in each of
their attempts, and grew older for 14 s, so the healthy ones died at their locks.

## Fix

A transaction makes no attempt while one of its shards is [stalled](dead-shard-fills-gateway-limits.md). It waits at its gateway, and each
timeout counts as an unanswered attempt, so it gives up as late as before. A new `start_cut` for each attempt was rejected, because a retry must not be
younger than its own earlier attempt.

## Test and cost

`stalled_shards::a_transaction_that_waits_for_a_stalled_shard_locks_nothing` in the store's simulation failed before the fix. A transaction
resumes one probe after its shard. A shard whose every answer takes more than twice `probe_interval` gets no transactions.
