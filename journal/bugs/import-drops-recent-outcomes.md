# A move dropped recent outcomes of shards that were within `outcome_window`

Found by a model that wrote none of the code, reviewing the fixes of moves.

## Symptom and cause

Two groups had 4 shards each, with about 80% of `outcome_window` for each shard. After one move, about 1,400 of 6,400 retries got `expired`. An outcome does not name its keys, so the target
imports those of all shards of the source. Its limit grew by the window of only one, and it dropped its own outcomes first.

## Fix

A chunk carries the source's multiple of `outcome_window`. The target adds it to its own until the imported outcomes have left its queue, up to one window for each shard of the store.
A group also keeps the window of a released shard, or of a cancelled copy, for that time. `outcome_retention` and `min_outcome_count` drop outcomes as before.

The next import at first reused the window of a shard that had left, so a group that gained, released and gained a shard dropped its own outcomes early. Each import now adds a window.
It starts from none if the queue has only outcomes of one shard that has left, which keeps the bound of `a_group_without_commits_keeps_imported_outcomes_within_its_limits`.
The first version also did so if that shard had brought the outcomes of others, which a model that wrote none of the code showed (`an_idle_target_keeps_the_outcomes_that_an_earlier_shard_has_brought`).
The second version read the count of foreign shards for that, which the limit of one window for each shard reduces to 0 after some imports. Another such model showed it on processes. The mark of an only shard is now cleared before that limit applies,
at no cost (`an_idle_target_keeps_those_outcomes_after_repeated_imports`, and the scenario `outcomes-after-repeated-imports` with its mutation).
`a_target_keeps_its_outcomes_although_a_shard_has_just_passed_through_it` failed before. The scenario `outcomes-of-two-source-shards` has a mutation for the source's windows.

## Tests and cost

In the simulation's `moves/outcomes.rs`, `a_target_keeps_its_outcomes_although_its_source_has_several_shards` and `outcomes_outlast_moves_from_several_sources_and_a_further_move`
got a refusal for a retry. For `outcome_retention` after a move, the target can hold as many outcomes as it and its sources together.
