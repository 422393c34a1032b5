# While a shard was stopped, the client never repeated the requests of a paused gateway

Found by a model that wrote none of the code, testing the Rust client under two faults.

## Symptom and cause

About 100 puts for a healthy shard failed after 30 s. A retry at a gateway that has recently refused anything costs a whole token. The refusals
for the stopped shard kept every gateway in that state, and the calls for that shard took all tokens.

## Fix

The first repetition of a request whose gateway has failed costs a hundredth of a token, in both clients. That adds at most one attempt to
each request, so it cannot feed an overload. A budget for each shard would need the routing hash in the clients.

## Test and cost

`the_first_retry_after_a_failure_needs_no_whole_token_at_a_refusing_gateway` in the balancer's tests. It has no other cost.
