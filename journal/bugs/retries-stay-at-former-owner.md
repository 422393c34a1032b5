# Requests for a moved shard failed if its former owner was down

Found by a model that wrote none of the code, testing moves.

## Symptom and cause

A gateway with an old map sent a read, a put, a renewal and a transaction to a stopped group that had given the shard away. It learned the new map after 3 s, but those requests
failed after 12 to 16 s. Only a `WrongGroup` reply routed a request again. If the former owner waited for an operator instead, the gateway never fetched the map.

## Fix

Each retry compares its keys with the current map, and takes a difference for `WrongGroup`. `ask_all_groups` also runs while a group waits for an operator.
The attempt in progress still ends by its timeout, so such a request takes up to 6 s.

## Tests

In the simulation's `moves/routing.rs`, `running_requests_leave_a_former_owner_that_is_down` failed for all six kinds of request, and
`a_gateway_finds_a_shard_whose_former_owner_waits_for_an_operator` with "shard-0 is behind the sequencer".

The scenario `former-owner-with-old-disk` has a mutation. `silent-former-owner` has only a reachability goal, since any attempt may also time out at the new owner.
That goal is also reached if retries ignore the map: such a mutation survived, even with `fails_expectation`. So only the simulation tests show this fix.

## Cost

Each retry looks its keys up in the map again, if a shard has moved.
