# A rollback to before a cancelled move restored deleted keys

Found by a model that wrote none of the code, checking recorded histories of moves.

## Symptom and cause

A target returned to a snapshot from the middle of a copy that was later cancelled. It served, and kept the partial copy for ever. When the shard came from a
third group, the two copies were merged, and about 130 of 4,000 deleted keys existed again.

`end_import` appended no marker for a cancellation, although the source forgets the move once the target has confirmed it. And a first chunk ended only the
earlier copies of its own source.

## Fix

`end_import` appends a marker whenever it raises the source's marker id, so the sequencer's comparison detects the rollback. A first chunk that overlaps the copy
of another source gets `Busy`. That case remains after an `accept-loss` that skipped the target; the move then waits until it is cancelled, or the target accepts the loss too.

Rejected: ending the other source's copy. A delayed first chunk would end an import that its source has released, and both copies would be purged.

## Tests and cost

In the simulation's `moves.rs`, before the fix:

- `the_rollback_of_a_target_to_before_a_cancellation_is_detected`: "the target serves with the partial copy of a cancelled move".
- `a_copy_is_not_merged_with_that_of_another_source`: `left: Some(Item { key: "{tag1}0", value: Some("1"), version: Some(1) })`.

Scenario `cancellation-with-old-shard`, mutation `cancellation-has-no-marker`. A cancellation adds one entry without writes to the log.
