# A burst of large puts ended as `unknown` on a healthy store

Found by a model that wrote none of the code, testing recorded histories.

The gateways sent 200 MB to one shard at once. It dropped all beyond `backlog_bytes`, and the same happened to each of the three waves of retries.

A gateway now sends a shard no further batch while 4 MiB are unanswered, unless that shard is stalled. A random delay of the retries would still have spent their attempts.

`a_burst_of_large_puts_waits_at_the_gateways_and_is_not_shed` in the store's simulation was written with the fix. One gateway sends one shard about 4 MiB in each round.

## Still open

The gateways do not know of each other, so bursts at four or more of them can still exceed `backlog_bytes`.

On a heavily loaded machine, 3 of 4 runs with three gateways still failed, each with a change of leader.
