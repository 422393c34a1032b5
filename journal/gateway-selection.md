# How clients choose gateways

## Problem

At 206,000 commits per second, the clients of a gateway whose machine lost a third of its CPU had a p99 of 441 ms, and
stayed. A zone that was cut off from the other servers failed 745,193 commits in 20 s: its gateways reported that they
served, and the load generator did not retry refusals. The two clients and the generator each had their own rules.

## Evidence that a gateway is at fault

| Option | Verdict |
|---|---|
| A latency average for each gateway | Rejected on paper. A client that uses one gateway has no samples of the others, and samples from different moments blame a gateway for a stall of the whole store. |
| The fraction of hedges that win | Rejected on paper. Hedges are the slow tail of the first gateway, and during a failover the later attempt wins because it finds the new leader. |
| **Probes**: the same request, at the same time, at two gateways | Chosen. Shard, key, disk and moment are equal, so only the gateways differ. It costs 1.6% more requests, at most 200 a second for each client, and no latency. |

A probe's lag is the difference of the two latencies over the smaller one, limited to 4. A refusal counts as 1, so that random
refusals under overload average out, and it is ignored if the other gateway has recently refused too.
A mean lag above 0.35 divides the gateway's traffic by four. Traffic returns linearly within 5 s, because a gateway with too
little CPU looks healthy once it is idle. The first version always divided by four; a client with 10 requests a second then
still used a gateway that was 400 ms late after 2 s, so the largest lag now removes all traffic at once.

Being down is a flag apart from the weight. With one number for both, a cold restart would set all weights to 0, and the first
gateway to answer would get every client.

## Budget

Each answer earns 0.02 tokens. A hedge costs 1, and so does a retry at a gateway that has refused anything within 300 ms.
Another retry costs 0.01: the backlog of a dead gateway drains at once, and general overload gets 2% of retries.

## Simulation

`cargo test -p metastore-cli --lib balancer -- --nocapture`: 8 gateways, 5,000 requests a second, healthy latencies of 8 to 36 ms.
The simulated gateways have no queue, except under overload, so this does not show oscillation.

| Fault | Result |
|---|---|
| One gateway 25 or 400 ms late, 200 ms late for a quarter of its requests, refusing, dead or silent | No failure. p99 from 2 s on: 35.4 ms, as when healthy |
| None | 1.016 attempts for each request, no move |
| All 300 ms late; a stall of 700 ms; a failover of one shard in four | 1.026, 1.027 and 1.032 attempts, no move |
| Three times the capacity | 1.032 attempts, no move |

## A gateway that is cut off

Silence of the shards does not tell a partition from a failover: with few shards, one machine can lead every group. Cuts do not
tell it either, because they still arrive when only the outbound direction is cut. So a busy gateway pings the sequencer every
100 ms. After one missed answer it also pings the shards and the other gateways. After three, it refuses unless a group or a
majority of gateways has answered. With that majority alone it waits 3 s more.

Waiting requests are refused by `Context::interrupt_requests`, and not by a `scope` around each: a scope's condition is evaluated for
every waiting frame, and most requests have no frame of their own. A refusal of kind `Unknown` promises nothing, so it is always correct.

## Several load processes

Each process needs every key's version to verify its answers, and used to read all 10 million keys. Now each writes or reads its
share, and they exchange about 6 bytes for each key. Replaying the preload from the log would need no exchange, but the reader
would have to keep up with 2.5 GB of values before the log drops them.

## On a cluster

8 shards, 5 gateways, the reference mix at 10,000 commits a second with 10,000 leases of 6 s. Single runs of 10 s on a 32-core EPYC
virtual machine with a load average of 60, so the latencies say little. No commit failed, and no lease was lost.

| Fault | Hedges | Retries | Moves | Worst commit, ms |
|---|---|---|---|---|
| None | 698 | 0 | 1 | 255 |
| Two gateways cut off outbound | 882 | 8,375 | 5 | 729 |
| Two gateways killed | 161 | 751 | 4 | 600 |
| One gateway paused | 376 | 1,123 | 2 | 568 |
| The sequencer's leader killed, then a shard's | 407 | 0 | 0 | 700 |
