# The load generator and its verifier

## Problem

The generator shares 32 cores with a cluster of 1,000 processes. It must offer up to 1 million
commits and 3 million reads per second on 640 connections, and check every answer. A task and a
boxed future per request, or a linearizability search over a saved history, would cost more than the
store.

## Sending

Each load thread runs one event loop over its connections. It writes the Borsh layout directly, from
a key index and a 32-bit nonce, so a request allocates nothing and a retry regenerates its value.

Socket writes dominate at the reference rate: 800,000 requests per second on 640 connections are only
1,250 per connection. Options:

| Option | Result |
|---|---|
| One write per request | 800,000 writes/s at more than 10 µs each: over 8 cores, and as many in the gateways. Not built. |
| A fixed delay per connection | Adds that delay to the unloaded latency. Not built. |
| A token bucket of 20,000 writes/s, overridden after 4 ms | Chosen. 116,000 writes/s at the reference rate; one write per request at 500 requests/s. |

`epoll_wait` rounds its timeout up to milliseconds, which would count as latency from the scheduled
arrival. An idle thread therefore waits in `ppoll` on the epoll descriptor.

Zipf ranks come from an alias table over about 3,000 geometric buckets instead of rejection-inversion,
which needs several `powf` calls per sample. A rank's probability is within 0.2% of the exact one.

## Verifying

The store publishes its serial order, so no search is needed: replay the log, and check each answer
at the point where it claims to have taken effect.

| Option | Result |
|---|---|
| Check each read against a shared table of the latest versions | Misses torn reads and ignored conditions. |
| Keep a chain of recent writes per key | The hottest key gets 5% of the puts, so a lookup walks thousands of entries. |
| Hold the replay at the oldest outstanding request, and keep only current states | Chosen. 24 bytes per key. A stalled request costs memory until it times out. |

The first design assumed that a version is a position. It is not, so a read that returns a version
newer than the replayed state waits in a hash table for that write. Such a read also cannot raise the
highest observed position, which would hide a later read of an older state. The verifier therefore
tracks the latest send time of anything that the replay has passed, and rejects a waiting read that
was answered before it.

The first design also had an "unknown" initial state per key, which excused a read of a never
committed value on any cold key. Now the initial state is exact: it is the preload's own
acknowledgements if the log grew by exactly the preload's commits, and otherwise a read of every key.

## What failed

- Under overload, hundreds of thousands of reads wait, and scanning them for missed deadlines in every
  replay round took 11% of the generator's samples. The scan is now amortized over replayed entries.
- A profile at 4 million requests/s put 8% of all samples on one load: the lookup of the request that a
  response belongs to. Responses of one socket read are now prefetched together.
- At that rate the verifier fell behind, its replay rounds grew, and faulting in their temporary
  vectors made it slower still (page allocation was 10% of all samples). It now replays in steps of
  1,024 positions, and prefetches key states: 6,400 samples for the verifier's thread became 4,200 to
  4,800.

## One log reader for several processes

Eight processes each read the whole log, 70 MB/s at 200,000 commits per second. Three fell behind the
retention, and left 442 million answers unverified ([separate-machines.md](separate-machines.md)).

| Option | Result |
|---|---|
| Send all answers to one verifier | One thread would check every answer of the run, and clocks of different machines would be compared. Not built. |
| A form of `read_log` without values | Nobody would verify the log's values, and the store would still serve eight readers. Not built. |
| One digest for all subscribers, in Borsh | 50 bytes per entry, so seven subscribers equal another copy of the log. Not built. |
| A digest for each subscriber, with varints and only its own identities | Chosen. About 15 bytes per entry, against about 330 in the log: 1.9 MB for about 125,000 entries in a run of eight processes on one machine, in which every answer was verified. |

Every process still replays every entry, so that cost does not shrink with the process count.

## The time to recover

The target is 90% of the throughput on all shards. A shard answers in batches 20 ms apart, so its count in a
window of 100 ms varies by a fifth without any fault. The report instead sums each shard's deficit against
90% of its offered commits from the fault on, and takes the time at which that sum is greatest. It needs no
window. A second outage can hide behind the surplus of a drained backlog; the worst latency still shows it.
The first form counted any deficit, so a shard that was 40 ms slower 300 ms after the fault had not recovered.
Deficits within the latency target of 50 ms now do not count.

## CPU time

`perf` sampled a quarter of the reference load (50,000 commits and 150,000 reads per second on 160
connections) against three gateways. The machine was oversubscribed, so only shares and counts are given.

| Share of samples | Before | Change | After |
|---|---|---|---|
| Socket writes | 35% | Coalescing is checked every 1 ms instead of 250 µs | 12% fewer writes |
| Sleeping and waking | 7% | The same | 2% |
| Socket reads, of which empty acknowledgements | 13%, 6 to 8% | A connection's waiting requests are written before its second read in a row, and carry the acknowledgement | 9% of the segments sent are empty, instead of 22% |
| The generator's own code | 40%, no function over 4% | mimalloc, as in the nodes | Not measurable beside the noise |

The longer tick adds about 0.4 ms to a request and as much to a response, and the early writes take some
of that back. The guess that empty acknowledgements were rare was wrong: Linux sends one whenever two short
segments are read without a write between them, and gateways flush slightly more often than the generator.

Half of the time is TCP's work for each segment, and the count of segments is the connection count divided
by the coalescing delay. The remaining ways to lower it cost latency or change the workload: a longer delay,
reading a connection only when it is written (2 ms more on average), or fewer connections.

## Against an in-memory server

These runs used a throwaway in-memory server with a thread per connection, on a 32-core machine under
other load, so they are hints. At 1 million commits and 3 million reads per second for 6 s, the
generator used 8 to 9 cores, of which a third was kernel time, and its schedule lagged by up to 170 ms.
The verifier's one thread needed about 1.5 times as long as the load, so beyond roughly 600,000
commits per second a long run needs several processes. At 200,000 commits per second it used 5.4
cores; that server is woken by every write, which a busy gateway is not. Each report states the
generator's own CPU use.
