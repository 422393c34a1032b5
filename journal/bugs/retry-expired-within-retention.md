# A retry was refused as `expired` although its outcome was recorded

Found by a model that wrote none of the code, testing transactions and retries on a running cluster.

## Symptom

The retry of an acknowledged commit got `expired` 6 s and 1,020 outcomes later, while `read_log` still returned its entry. The oldest 256
outcomes of the shard were conflicts, and more leases than that had expired since the commit.

## Cause

The outcome of a commit on one shard holds its index, and the shard's runs map that to a position. When the log in memory was trimmed,
`Store::find_first_recorded_index` told which runs retries still needed. It read only the oldest 256 outcomes. If none had an index, it
assumed that every entry of the log has an outcome. An expiry has none, so the result was too high, and the run was dropped.

## Fix

`OutcomeQueue` lists the pages that have had an outcome with an index, so it finds the oldest exactly by reading at most two pages. The
list is derived, and no stored format changes.

Rejected: a scan of the whole queue, which holds up to 33 million outcomes, in one step; and dropping no run when the sample has no index,
which retains runs without bound on a shard that takes only transactions and expiries.

`forget_positions` has no other caller, and the outcome of a transaction holds its position itself. A position that 0.4.0 has already
dropped stays `expired`.

## Test and cost

`retries::a_retry_finds_its_position_among_conflicts_and_expiries` in the store's simulation failed before the fix. Its first version passed,
because the gateway still had the cut; it now restarts the gateways. The property test of `OutcomeQueue` compares the search with a scan.
The list takes 8 bytes for each 1,024 outcomes.
