# Admission, connection limits and the cost of queries

All figures are from `small.toml` on a 32-core AMD EPYC virtual machine with a load average of about 70, from single
runs unless a range is given. Counts and CPU times are usable; latencies there were not, so none is quoted.

[The last section](#one-scheme-with-deadlines-and-shares) describes today's scheme. It replaced the grace period, the greedy connections and the surge limiter of the earlier ones.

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
  A flood thus still adds a few milliseconds, and one over many connections adds up to `max_queue_delay`. Doing better needs [client identities](#floods-from-one-process).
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

## Floods from one process

On separate machines, reads on 64 connections raised the others' p99 2.4 times, and puts on one connection 2.5 times. No connection of
the first had half of the load. The second had the least window of 2,048, which at 37 ms is 55,000 puts a second beside 41,200 commits.
On 8 shards of one machine it left the gateways' CPU time unchanged, and cut socket writes from 22,000 to 13,000 a second: the
others presumably wait for longer rounds at the leaders, and not for a gateway's turn.

| Option | Verdict |
|---|---|
| Identify a client by its address or certificate | Rejected on paper: all clients of a machine, or of a cluster, share one |
| The rule for greedy connections, applied to processes | Rejected on paper: a normal load process has nearly all of its gateway's load |
| A fixed weight for writes | Rejected on paper: a flood of reads would get the weight of the others' writes, and saturate the gateway |
| A surge above the busiest steady process, in requests or bytes, limited by a rate that follows the others' latency | Oscillates: a simulated p99 of 50 ms, against 30 without the flood |
| The same, detected only every 50 ms | The first 50,000 requests left a queue of over 1 s in the simulation |
| **Detected on arrival, with a guaranteed rate and a window above it** | A simulated p99 of 36 ms for both floods, which get all of the spare capacity |

The guarantee lets a dead gateway's clients move to another without a limit. The cost is that a new heavy client beside steady ones
is held back for as long as it raises their latency, even if the cluster could serve it.

On the loaded machine, the victims' p99 varied fivefold between healthy seconds, so it shows no ratio. The flood of reads caused 944,000
refusals a second before, and none afterwards, while its served rate rose from 176,000 to 274,000.

## The load generator under overload

The servers shared one core, and two threads offered 800,000 requests a second, far above the capacity. Single runs on the loaded machine:

| Change | The generator's CPU time for a response | Share of the profile in `BinaryHeap::pop` |
|---|---|---|
| None | 2.3 µs | 58% |
| Refused requests ask for a retry in turn, 40,000 a second | 4.6 µs | 75%; the heap still held every request that had waited for a hedge |
| Also buckets of 1 ms instead of the heap, and a limit that covers those requests | 1.6 µs, at 744,000 responses a second instead of 314,000 | |
| Also at most 8,192 waiting requests, so that they stay in the cache | 1.7 µs. Removed | |

The first change thus gained nothing by itself here. It bounds the decisions about 100,000 refused requests to under three each in 4 s.
The generator still fell 6 s behind. With four threads and 240,000 requests a second, five times the capacity, it stayed within 17 ms, and
no lease expired. Successful commits then had a p50 of 0.8 s and a p90 of 8.5 s; over 40% of them succeeded after the load had ended.
A gateway spent 0.46 µs for a response before,
and 0.34 to 0.41 µs once it refused on arrival, with a smaller share of results.

## Other workloads

The variants of the reference workload ran for 8 s on 8 shards of three replicas and 2 gateways, mostly at a twentieth of their rates.
None had a refusal, a failed commit or a wrong answer. For `bursts.toml` the bursts were 4 s apart.

| Workload | Requests/s | Server CPU for a request, µs | Messages for a request |
|---|---|---|---|
| Reference, two runs | 37,000; 40,000 | 40; 50 | 0.31; 0.41 |
| 50,000 clients | 41,000 | 49 | 0.36 |
| All on Zipf 0.99 | 39,000 | 57 | 0.55 |
| Mostly reads | 40,000 | 71 | 0.55 |
| 5,000 leases of 6 s | 41,000 | 81 | 0.70 |
| Fenced writes | 28,000 | 99 | 1.13 |
| Directories | 17,000 | 99 | 1.48 |
| A hot shard | 20,000 | 158 | 1.35 |
| A hot key | 10,000 | 260 | 2.67 |
| Mostly transactions | 20,000 | 335 | 3.49 |

CPU time follows the count of rounds, which followed the machine's load, so these rows do not rank the workloads.

The gap that the code showed was in directories. Each scan and each read of several keys fetched all frontiers from the sequencer, which
would be 30,000 fetches a second on the fleet. Beyond four running fetches, a gateway's queries now share the next one: 100 concurrent reads
take under 10 answers instead of 100. Such a query waits for up to one more round trip. Sharing within each turn would avoid that wait, but would merge
only a few queries, and add a `yield` to every scenario with a query. With the limit, five scenarios that were compared keep their state counts.

## HTTP and Python

| Instructions, with a value of 256 bytes | Read | Put |
|---|---|---|
| Gateway, over HTTP on 64 connections | 32,000 | 45,000 |
| Python client, with a thread for each request | 589,000 | 619,000 |
| With a thread only for a late request, and one write | 472,000 | 489,000 |
| `http.client` alone | 322,000 | |

The client's CPU time for a read fell from 4.9 to 2.0 times that of `http.client` alone, because a thread is mostly the kernel's work.
The cost is that a gateway that stops in the middle of a response is hedged only after the attempt's timeout.
Of the gateway's read, hyper takes 31%, formatting the watermark 10%, escaping the value 9% and parsing the JSON 8%.

## One scheme, with deadlines and shares

Three mechanisms had grown beside each other, and each had a cliff: [a new client](bugs/new-client-gets-zero-goodput.md) got no results, [an overload](bugs/overload-goodput-gap.md)
began with a second without any, and HTTP had no identity. What remains is one window, a queue for each client, and a search for the window's delay.

### The window

| Option | Verdict |
|---|---|
| A target near the unloaded latency | Rejected on paper: a store that batches needs latency for its rate, and the wide layout has 100 ms and more below saturation |
| Follow the gradient of the rate | Rejected on paper: each of n gateways sees an elasticity of 1 − 1/n, so all would grow without bound |
| **The peak rate times a loose target**, with overtaken requests counted in that rate | Chosen. The earlier objection, that requests for a stopped shard fill it, falls with that count |

Below saturation a request costs an addition and a comparison at its start, and the update of two sums at its end. The rest is paid once for each read.

What failed in the simulation (`cargo test -p pavane-runtime --lib admission -- --nocapture`), whose service takes 10 ms and 100,000 requests a second:

| Attempt | Failure | Now |
|---|---|---|
| The unloaded latency rises only at the least window | A service that slowed to 400 ms stayed near that window, and refused 83% | A latency that a smaller window does not lower is the new base |
| A window that stays during a stall | 20,000 requests that waited for a later one never started, in a test of real processes | From one second on it grows with a time constant of 1 s |
| Any standing queue that does not shrink sheds | On a starved machine, a test's single burst of 5,000 requests was refused | Only one that still has arrivals, and is long or has expiries |
| The newest first only after `max_queue_delay` | With timeouts of 100 ms, 84% of the capacity: requests started just before their deadlines | Also after a quarter of the timeout |

### Light clients

Fair shares alone keep a light client from being refused, but it shares the leaders' queues with the flood, which the loose target fills. So beside light clients the delay shrinks until the rate falls.
Cells are the light client's p50 in ms, and the total rate as a part of the capacity, beside three times that capacity.

| The capacity with which a step's rate is compared | ±40% of noise | Rounds with 3 ms of overhead | Both |
|---|---|---|---|
| The highest smoothed rate | 89; 98% | 163; 98% | 183; 91% |
| The smoothed rate 0.3 s after the congestion began | 33; 98% | 13; 72% | 12; 68% |
| **The mean of two steps, once it has stopped growing** | 37; 98% | 40; 91% | 53; 87% |

The second also refused a new client below saturation, as the surge limiter had: it took the rate of that client's ramp for the capacity.
A light client is therefore still slower beside a flood than alone. With rounds, 90% of the rate needs rounds of ten times their overhead, and its requests are in those rounds.
Only a priority at the leaders could separate them.

### Refusals

A refusal on arrival copies nothing, and its packet has 13 bytes. An HTTP request is refused only after it has waited: its client sends the next one after the answer,
and parsing that costs nearly as much as serving it. A request behind one with a longer timeout is refused when it is reached, not at its own deadline.

A deadline counts from the time at which the socket was seen readable. The time in a socket's buffer before that is unknown, which is one reason to read a flood instead of pausing it.
Clients do not yet stop sending first attempts to gateways that refuse most of them. That will matter once a request costs a gateway less than about 40 refusals.

### Measured

`bench/measure_degradation.py overload flood`, alternating with 6e7ecaff on a 32-core AMD EPYC virtual machine, three runs each. The 26 nodes share one core under overload, and two beside the flood.
Their capacity is the median of three seconds, which varies by a third between runs, so some cells exceed 100%.

| Measure | 6e7ecaff | 155afd67 |
|---|---|---|
| The worst second after the first, at 1.5 times the capacity | 75, 66, 74% | 149, 40, 77% |
| At 3 times | 0, 0, 0% | 80, 66, 114% |
| At 10 times | 0, 0, 0% | 21, 74, 20% |
| A light client's p99 alone, ms | 25, 33, 32 | 31, 37, 23 |
| Beside three times the capacity | 66, 60, 62 | **127, 154, 162** |
| That flood's part of the capacity | 0, 0, 0% | 29, 91, 87% |

**The targets of 80% at ten times the load, and of an undisturbed light client, are missed,** and the light client is slower than when the flood got nothing.
In one diagnostic run the gateways' turns took 3 to 10 ms instead of 0.2, and they refused up to six requests for each result. The guess is that reading and refusing takes the cores that the leaders share with them,
and leaves a turn only its least 0.5 ms for starts. Reading light clients first was added for that, and was not measured by itself. The next step is to refuse in the client what its gateways would refuse.

On a busy machine, a client with half of the capacity that starts beside a steady one now gets 1.00 of the rate that it gets when both start together, instead of none.
