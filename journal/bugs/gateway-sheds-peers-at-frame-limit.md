# Small requests for a stopped shard took a gateway past `frame_limit`

Found by a model that wrote none of the code, testing sustained load. A retried read has three frames, so 350,000 waiting reads reached the limit
before their shard's share did, and the gateway dropped cuts and renewals. [The share of a stalled shard](dead-shard-fills-gateway-limits.md)
now keeps their number far below it; that entry has the tests and the cost.
