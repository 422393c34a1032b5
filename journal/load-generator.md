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

## Where it stands

These runs used a throwaway in-memory server with a thread per connection, on a 32-core machine under
other load, so they are hints. At 1 million commits and 3 million reads per second for 6 s, the
generator used 8 to 9 cores, of which a third was kernel time, and its schedule lagged by up to 170 ms.
The verifier's one thread needed about 1.5 times as long as the load, so beyond roughly 600,000
commits per second a long run needs several processes. At 200,000 commits per second it used 5.4
cores; that server is woken by every write, which a busy gateway is not. Each report states the
generator's own CPU use.
