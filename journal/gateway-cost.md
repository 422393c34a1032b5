# Less work for each request at a gateway

## Problem

A gateway took 26 µs for a commit with its three reads at 206,000 a second, and 16 at saturation, where all servers together may take 20 ([the table](where-the-time-goes.md)).
The profile was flat. Of 18 µs at one gateway with 50,000 commits a second, in one run of `perf` beside other load:

| Part | µs |
|---|---|
| Kernel: socket calls and wakeups | 8.0 |
| Decoding, allocating, encoding and freeing keys and values, and their copies | 2.7 |
| The runtime's packets, admission and responses | 1.4 |
| The steps of requests | 0.9 |
| Deferred requests, and a reference-counted buffer for each response | 0.9 |
| Frames of batches and transactions | 0.9 |
| Handing calls on Unix sockets to other threads | 0.6 |
| Functions below 0.2% each | 2.6 |

## Changes

**Requests stay encoded.** `#[encoded]` leaves the parameters in the connection's buffer for the first step, `Viewable` reads them in place, and `EncodedList` carries them to the shard.
An [earlier attempt](deferred-responses.md) had decoded a commit and then encoded it into a buffer, which gained nothing.

| Option | Why not |
|---|---|
| A hook that may take a request before its procedure starts | The logic of admission and routing would exist twice, and one copy outside the choreography |
| Parameter types that decode lazily | They would change the public request types, and still copy |
| A procedure that takes all requests of a socket read | Each is refused, counted and answered by itself, so only the 300 instructions of starting an instance would be shared |

**Reads of one key share an entry** of an unsent batch. `memchr` over one byte of each key's hash finds it, so there is no table to allocate or to encode for the checker.
A first version answered any number of merged reads, which let a gateway bypass a shard's limit on large values; a simulation test caught that. Beyond 64 KiB of copies, readers of a large value now ask again, unmerged.

**Batches have up to 256 operations** instead of 64. Splitting one into its retries was quadratic, and is now one pass.

**Consecutive responses share a buffer,** which the runtime copies to the connections with fixed headers. It counts the requests of one client and turn together.

**The load generator** reads the log through views, draws 512 keys at a time, and prefetches instead of loading. It verifies what it did before.

## Results

1,000 nodes, packed, on an idle 32-core AMD EPYC virtual machine, with the old pacing on both sides. Cells are µs for a commit with its reads, from one or two runs.
The later build also has the new admission, and keeps small calls on Unix sockets in the loop.

| | Gateways before | After | Load generator before | After |
|---|---|---|---|---|
| 206,000 a second on disk; 10 million keys before, and 3 after | 26.3 | 22.6, 21.8 | 15.7 | 13.4, 12.9 |
| 500,000 on tmpfs, 3 million keys | 15.8 | 13.4 | 10.8 | 9.1 |

With [the new pacing](measured-pacing.md) the gateways take 20.5 and 12.7. The store still saturates near 550,000 a second, at its leaders.

## Prefetching, and what is left

Nine tenths of the samples in `Responder::take_token`, 5% of the process with its inlined copy, were one load of the table of deferred requests. A batch now prefetches its requests' entries in one loop, and those and the runtime's lie within one cache line each.
Three clusters with one gateway each ran at the same time, twice, at 30,000 commits a second on a machine with a load average of 80 to 120:

| The gateway's µs for a commit | User | Kernel |
|---|---|---|
| 0.7.0 | 10.7; 11.0 | 9.9; 11.5 |
| Before the prefetch | 7.7; 7.7 | 6.0; 5.8 |
| With it, and with the shorter intervals of the final pacing | 7.3; 7.0 | 6.1; 5.9 |

| Idea | Measurement | Built |
|---|---|---|
| Transactions without frames, clones and three ordered maps | They take 29,000 instructions each, but without any the gateway's user time only fell from 6.4 to 5.3 µs | No |
| Intervals of up to 6 ms at gateways | At 4.8 ms instead of 3, kernel time fell from 5.0 to 4.5 µs. The clients' writes set the number of reads | No |
| Several event loops in a gateway | A loop now takes 10 µs at 60,000 commits a second, socket calls included, and [threads](io-threads.md) take over those and TLS. More loops would send more batches, as more gateways do | No |

A read still takes about 2,400 instructions beside its copies, and a put 2,600 (`request_cost`, before the prefetch). About 600 of them start the instance, and 300 are its permit and its deferral.
The kernel has a third of the time, for 0.6 calls a commit.
