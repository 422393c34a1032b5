# Requests for shards and generations had no watermark

**Found by** a model that wrote none of the code, testing the clients' detection of rollbacks.

**How it showed.** As a gateway's first request, `list_shards`, `move_shard` and `get_assignment_generation` succeeded without `Pavane-Watermark`, so a client could not notice that their store was rolled back.

**Cause.** Their answers from the groups and the sequencer had no watermark to raise. The same held for `assign_leases` and `release_assigned_leases`.

**Fix.** Each such answer has one, which the gateway verifies and raises like any other. Answers from two epochs count as missing.
`describe_store` and `get_holder_statistics` read no stored state, and `verify_history` has its watermark in the result, so they still need no header.

**Test.** `requests_for_shards_and_generations_have_watermarks` in the store's simulation.

**Cost.** 24 bytes in each of those answers.
