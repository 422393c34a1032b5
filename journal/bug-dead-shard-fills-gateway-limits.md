# Requests for one stopped shard made a gateway refuse those for the others

Three models that wrote none of the code found it, testing transactions, recorded histories and sustained load.

## Symptoms

Each request for a stopped shard waits 14 s, and only their number was divided by shard. They filled every other limit.

| Limit | Filled by |
|---|---|
| 256 MiB of parameters | 19 MB of commits a second; renewals were then refused, and leases expired |
| `page_limit` | 73 scans a second |
| A healthy shard's share of `request_limit` | Requests that touch both shards |
| `frame_limit` | 30,000 reads a second; the gateway then dropped cuts and renewals |
| A greedy connection's window of 2,048 | A quarter of 12,000 puts a second |

## Fix

A member is *stalled* once it has missed two probes in a row, which a failover does not cause. The stalled shards share 512 commits, 512 reads and
an eighth of `page_limit`, and the rest is refused as `overloaded`. While one is stalled, the other shards are limited only by the gateway's
totals. Before the probes know, the dynamic threshold applies to the bytes of commits as well as to their number.

A stalled sequencer gives each shard a larger share, of 16,384. Without it, the retries of 200,000 waiting transactions kept a shard's leader
overloaded for 10 to 15 s after [an outage](bug-sequencer-outage-livelocks-shards.md) had ended.

Refusing every request for a stalled shard was rejected: a gateway promises to retry for 14 s, and light clients keep that. Teaching each limit
of the runtime about shards would put the store into the runtime.

## Tests and cost

Three tests of `stalled_shards` in the store's simulation failed before the fix. A stall of one shard that lasts beyond about 2.5 s, or up to 6 s with
64 shards, now causes refusals where it used to build a backlog. The shipped clients retry them. Lease requests have no share.

## Still open

The last row of the table is not fixed. Its script, `dead-shard-fills-greedy-window` in `tests/known-bugs`, measured about 850 of 9,000 commits a
second on the healthy shards after the fix.
