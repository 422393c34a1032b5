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
overloaded for 10 to 15 s after [an outage](sequencer-outage-livelocks-shards.md) had ended.

Refusing every request for a stalled shard was rejected: a gateway promises to retry for 14 s, and light clients keep that. Teaching each limit
of the runtime about shards would put the store into the runtime.

## Tests and cost

Three tests of `stalled_shards` in the store's simulation failed before the fix. A stall of one shard that lasts beyond about 2.5 s, or up to 6 s with
64 shards, now causes refusals where it used to build a backlog. The shipped clients retry them. [bounded-steps-store.md](../bounded-steps-store.md) lists all shares.

## The windows of admission

That fix left the last row of the table: 2,048 requests had started before the probes knew, and held the window for 14 s. A running request now leaves all
windows once it is older than `max_queue_delay` and four times the mean latency of those that succeed. A fixed age was rejected, because it would
open the windows in a real overload or a stall of everything.

`requests_that_wait_for_a_stopped_group_do_not_fill_a_window` in the runtime completed 6,276 of 27,000 requests before this change. The requests for one slow
shard no longer hold back those for the others, and only the gateway's shares limit them.
