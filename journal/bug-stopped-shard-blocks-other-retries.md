# Transactions that wait for a stopped shard can fill `instance_limit`, and delay a healthy shard's large reads

**Open. Found by** a model that wrote none of the code, testing other fixes.

**Cause.** `can_start_retry` counts them against each of their shards.

**Proposed fix.** Count them only against the stalled one.

**Test.** `tests/known-bugs/load/stopped-shard-blocks-other-retries` is expected to fail.
