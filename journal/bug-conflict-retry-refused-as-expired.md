# The retry of a transaction got `expired` instead of its recorded conflict

Found by a model that wrote none of the code, checking recorded histories of retries.

## Symptom and cause

A transaction's home had recorded its conflict and few other outcomes. Its other shard had dropped later outcomes of the same client and voted
`expired`, which outranks a conflict. That order exists because before 0.3.0 any shard could hold the outcome, so the conflict may be the
effect of a commit that the other shard has forgotten.

## Fix

A shard stores `lacks_legacy_outcomes` when it records its very first outcome. Such a shard leaves the question to the home.

Letting a conflict that the home had already recorded outrank `expired` was rejected. The first retry of a forgotten old commit would record
a conflict and answer `expired`, and the second would answer `conflict` for a request that took effect.

Data of 0.3.0 and 0.4.0 does not show whether it began before 0.3.0, so its shards still vote `expired`.

## Test and cost

`retries::a_recorded_conflict_outlasts_the_outcomes_of_another_shard` in the store's simulation. The shard has one more durable field.
