# A delayed request ended a later move, or started a cancelled one

Found by models that wrote none of the code, checking recorded histories of moves.

## Symptom and cause

Only a release raised a shard's epoch, so all moves and cancellations between two releases had the same one. A cancellation that a paused gateway had delayed
ended a later move, and a delayed request started a cancelled move again.

## Fix

Each cancellation raises a number in `Moves::cancellations`, with a marker. It does so without a running move too, whose request may have yet to arrive. The `epoch`
of the API is the greater of the owner's number and the ownership epoch, and a release takes that plus 1. A cancellation with an old epoch is refused while the shard is being copied.

An earlier fix raised the ownership epoch, and was withdrawn: after an `accept-loss`, a cancellation that was never committed could outrank the release, and the owner purged the shard.
The new number never decides ownership, but a move that follows such a cancellation has a higher epoch than the release. So the reconciliation also drops the move of a shard that the group no longer owns.

## Tests and cost

In the simulation's `moves.rs`, `a_delayed_cancellation_does_not_end_a_later_move` and `a_cancellation_also_ends_a_request_that_has_yet_to_arrive` failed with `left: Ok(())`, `right: Err(Invalid)`,
and `a_delayed_retry_does_not_restart_a_cancelled_move` with "the delayed request restarted the cancelled move". `a_group_drops_its_move_of_a_shard_that_it_has_lost` covers the accepted loss.
Scenario `request-after-cancellation`, mutation `cancellation-keeps-the-epoch`.

`Moves` has an added field. The random histories counted their moves by the sum of the epochs, which cancellations now raise, so they count the changes of owners.
