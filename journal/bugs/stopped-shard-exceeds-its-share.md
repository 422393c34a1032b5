# A stopped shard could take eleven twelfths of `request_limit`

Found by a model that compared the manual with that of 0.4.0, which promises eight ninths.

## Cause

Until the probes know, requests on a stopped and a healthy shard fill the shares of both. A [reserve](../bounded-steps-store.md) above eight ninths served
the requests that avoid one of the two, including those for the stopped one.

## Fix

The reserve now lies below eight ninths. Requests on several shards stop at six sevenths, and the reserve takes no shard beyond eight ninths. Removing it would
refuse the healthy shard's requests until the probes know.

## Test and cost

`shares::a_stopped_shard_takes_at_most_eight_ninths_of_the_request_limit` in the store's simulation found 330 of 360 before the fix. A gateway holds 3.6% fewer
transactions on the same shards.
