# A move dropped a recent outcome, and its target kept old ones

Both were found by a model that wrote none of the code, reading the import of outcomes.

## Symptoms and causes

A retry 0.1 s after its commit got `expired` if the shard had moved to a group that had dropped a higher id of that client. The import took every id below the
client's floor for one that had left this group's queue. That rule keeps outcomes from circulating with repeated moves, since each import makes them the newest.

A group without commits kept all imported outcomes, beyond `outcome_window` and `outcome_retention`. Only its own outcomes started a trim.

## Fix

A chunk carries a lower bound of each outcome's age, and the target remembers it for a further move. The floor now drops only outcomes that are older than `outcome_retention`.
The ages are volatile: after a failover the outcomes count as younger, which costs memory and no answer.

An import drops as many excess outcomes as it adds, and each run of `age_outcomes` drops up to 32,768. The limits count the shards that are being imported: without that, the first attempt
dropped the target's own outcomes, which the test that moves the stored shards of 0.5.0 showed.

| Rejected | Reason |
|---|---|
| The age in the source's queue alone | Outcomes would never expire while a shard moves more often than every 50 s |
| A flag on imported outcomes | The bug would remain for the second move |
| The age from the position | A conflict has none |

## Tests and cost

In the simulation's `moves/outcomes.rs`, before the fix:

- `a_recent_outcome_outlasts_moves_to_groups_that_have_dropped_higher_ids`: `left: Err(Refusal { kind: Unknown, .. })`, `right: Ok(Committed { position: 521, version: 1 })`.
- `outcomes_expire_although_their_shard_keeps_moving`: `[100, 100]` outcomes after 200 s.
- `a_group_without_commits_keeps_imported_outcomes_within_its_limits`: `left: 32`, `right: 2`.

Scenarios `retry-below-floor-of-target` and `routed-retry-below-floor`, mutation `floor-drops-recent-outcome`. A chunk has one more byte for each outcome. An idle group now drops its expired outcomes beyond `min_outcome_count`, as a busy one did.
