# Admission, connection limits and the cost of queries

All figures are from `small.toml` on a 32-core AMD EPYC virtual machine with a load average of about 70, from single
runs unless a range is given. Counts and CPU times are usable; latencies there were not, so none is quoted.

## Problem

| Input | 0.2.0 | Now |
|---|---|---|
| 100 concurrent scans with limit 65,536 over 70,000 keys | All 503; leaders lost; a replica at 473 MiB | All 200; no election; 48 MiB |
| 200 HTTP bodies that stop after 4 MiB | Gateway at 1,240 MiB | 264 MiB, until their timeout |
| 1,100 partial requests to a leader with a file limit of 1,024 | `/status` times out | 200 |
| Both gateways, then the whole sequencer, paused for 2 s at 25,000 commits/s and 75,000 reads/s | Not run; the shipped topologies needed two settings for it | No refusal with defaults |

The budget: a request takes about 2 µs of a gateway. At three times saturation there are two refusals for each result, so
keeping 95% allows 50 ns for a refusal: one copy, and no allocation, decoding or formatting.

## HTTP

hyper on a tokio thread would add two wakeups to each request and a thread to each node. Its connection is a future over any
reader and writer, so the event loop polls it over the channel's buffers, and TLS, pacing and limits stay shared with the typed
protocol. A request is still one `epoll_wait`, one read and one write (`strace -c`). `describe_store` on 64 connections took
17.2–17.8 µs of CPU in 0.2.0, and 12.2–15.9 µs afterwards, other changes included.

## Connections

Refusing new connections at a limit lets idle ones lock everyone out, and peers arrive at the same port. So a node evicts.
It needs no list of descriptors to keep a reserve: the kernel assigns the lowest free one, which bounds the number of others.

## Stall or overload

After a stall of two seconds, the queue looks like overload for several more. Options that were rejected by analysis:

| Option | Why not |
|---|---|
| A limit on running requests | One that holds a failover puts seconds of queue at the leaders under overload, beyond `reply_timeout` |
| The time for which a socket has been readable | It sees only the kernel's buffer, and a busy closed-loop client never drains its socket |
| A window of the completion rate times a delay | Requests for a stopped shard fill it, and block the other shards |

Requests therefore move from the socket to a queue with their arrival times. The window follows only successful requests,
and applies to each connection, which makes it max-min fair. Shedding begins after a grace period that stalls extend.

With both gateways on one core, a load of 20 reads for each put gave 450–690 results for each millisecond of their CPU at
168,000 requests/s, and 510–750 at 504,000, of which a million were shed in 10 s. There was no election and no lost lease,
also with all replicas on one core instead. The generator could not sustain its rate, so this does not establish the 95%.

What failed:

- Overload first ended after one calm second. Clients back off for that long, so it ended, and a new grace period built a new
  backlog. It now lasts 3 s.
- A connection was first greedy at an eighth of the load, with a window of at least 256. The shipped clients probe every gateway,
  so light connections always exist: one busy connection was held to 58,000 requests/s with nobody to protect. By rates alone, a
  flood beside victims is the same as a busy client beside probes. The rule now needs half of the load and allows 2,048.
  A flood thus still adds a few milliseconds, and one over many connections adds up to `max_queue_delay`. Doing better needs client identities.
- A turn whose budget ended with the last queued request left a zero deadline, and the gateway spun.

## Queries

A semaphore would let queries for a stopped shard block the rest, and would tie throughput to the round trip. Pausing after each
query in proportion to its cost has neither fault, and needs no clock in the choreography. Charging by `limit` would make listing
a small directory expensive, hence the first pass. For `limit` 100 each of 64 shards now sends at most 8 items instead of 67.

| Gateway CPU for one request, over all its steps | Typed | HTTP |
|---|---|---|
| Scan, 2,048 items | 2.8 ms | 6.6 ms |
| Log page | 3.5 ms for 4,096 entries | 34 ms for 4 MiB |
| Read of 10,000 keys | 9.5 ms | 35 ms |

The first estimate of 300 ns for an item was a third of this, and JSON dominates over HTTP. The estimate is now 800 ns, and large
bodies are converted on another thread. A leader spends 0.8 to 2.2 ms on its quarter of these. Merging is still one step, and
the answers are encoded and decoded once more when `query_snapshot` returns; those are the next terms to remove.
