# Transactions that waited for a stopped shard delayed the retries at a healthy one

Found by a model that wrote none of the code, testing other fixes.

## Symptom and cause

With `instance_limit = 300`, reads of a large value took 9 s. A transaction counts toward the load of each of its shards, and `can_start_retry`
lacked the exception that the admission of requests makes for that.

## Fix

While a group is stalled, a retry that does not need it is limited only by `instance_limit` itself. That includes the reads of one key without the sequencer, which
had the same delay. Moving the counts to the stalled shard would need a list of the requests.

## Test and cost

`shares::requests_that_wait_for_a_stalled_group_delay_no_retry_at_another_shard` in the store's simulation got 4 of 20 answers before the fix, which has no cost.
