# `list_shards` and `move_shard` failed at one failover

Found by a model that wrote none of the code, checking recorded histories of moves.

## Symptom and cause

Both got 503 after 0.1 s if any group changed its leader, since each of their messages had one attempt.

## Fix

Both retry like a scan. The attempts of `move_shard` name one epoch, so it takes effect once, and a refusal after an unanswered attempt becomes `unknown`.

## Tests and cost

`moves::routing::the_requests_of_an_operator_outlast_a_failover` in the simulation got `Unavailable` for both. Scenarios `listing-with-timeouts` and `repeated-cancellation`,
mutation `repeated-request-takes-a-new-epoch`. While a group is down, the refusal comes after 14 s instead of 2 s.
