# Without the sequencer, two handovers hid an earlier move from a gateway

Found by a model that wrote none of the code, reviewing the fixes of moves.

## Symptom and cause

A gateway with an old map refused every read and renewal of a moved shard, if the sequencer had stopped during later handovers at both its former and its current owner.
A group whose last change of ownership had no position reported none of its moves.

## Fix

`report_ownership` omits only a release without a position. A gain needs none, since the source sends it only once its release has one. `list_shards` still waits for both.

## Test

In the simulation's `moves/outages.rs`, `a_gateway_learns_of_an_earlier_move_during_handovers_at_both_groups` got `Unavailable`.
The scenario `gain-without-position` has a mutation.

## Cost

No further message or stored data.
