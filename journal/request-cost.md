# The user-space cost of a request

## Problem

Once socket calls were batched, a gateway spent three quarters of its time in user space, and it is
the first node to saturate. `perf` showed no single cause: 19% in glibc's allocator, and the rest
spread over the frame table, where most samples were on loads that miss the cache.

## Method

Timings on the shared machine varied by a factor of three between runs, so changes were judged by
counts. One process ran a gateway, 8 unreplicated shards and the sequencer on a simulated clock:
400 requests per 3 ms tick, one put to three reads, syncs of 2 ticks, messages encoded as on the
wire. Callgrind counted the gateway's turns over 24,000 requests, with a last-level cache of 1 MiB,
the size of one core's L2. The counts include the warm-up and the encoding, and no system calls.

| Step (cumulative) | Instructions per request | L1 misses | Misses of 1 MiB |
|---|---|---|---|
| Start: glibc, `release` | 11,750 | 116 | 62 |
| mimalloc | 9,960 | 91 | 63 |
| Fat LTO, one codegen unit | 8,790 | 91 | 62 |
| Frames linked by handle; an index of slots only | 7,890 | 76 | 50 |
| Output buffers swapped; payloads encoded into a `Vec` | 7,740 | 69 | 45 |
| The same without LTO | 8,970 | 69 | 46 |
| Without LTO, with `#[inline]` on the codec of ids | 8,420 | 69 | 46 |
| Gateways batch single-key reads (a change of the protocol) | 6,190 | 56 | 33 |
| Indexed waits in a heap per signal | 5,400 | 51 | 31 |

## Decisions

**Frames are linked by slot and generation.** A call allocated a links block and a vector for the
caller and for the callee, and looked frames up by id to start the callee and to return. Now the
links are inline, and a frame enters the id index only if it blocks and can receive a message. The
index holds 4-byte slots instead of 40-byte entries. Saved states still hold ids, so the checker and
the runtime run the same code.

**Indexed waits are a hash map of heaps.** One B-tree of (signal, level, ticket) cost an insertion, a
range extraction and a removal that found nothing, for every wait. Now a cancelled wait only clears
its slot's ticket, and a sweep drops such waits once they are the majority. The wake order is the same.

**mimalloc, with huge pages deferred.** mimalloc asks for transparent huge pages, which raised an
idle node from 4 to 14 MiB. Disabling them at the top of `main` left 8 MiB, because the allocator has
touched two by then. `pavane cluster` therefore disables them before it starts a node (4 MiB), and the
node enables them once it exceeds 16 MiB. On shard replicas they cut page faults by a third to a half
(278 and 276 per second to 177 and 137). Their effect on TLB misses could not be measured: the
virtual machine has no hardware counters.

**LTO is a separate profile, `production`.** It saved 12 to 14% of the instructions before the `#[inline]`
attributes, and no cache miss. In `release` it would make every edit before `pavane check` pay for a
full link.

## Cache misses

On real sockets, nearly every first access to a request's state in a turn missed the cache: its table entry, its
frame, its wait, its client's buffer, and each new allocation. The runs are G and L of
[batch-schedule.md](batch-schedule.md), sampled with `perf`; the figures are milliseconds of user time in each second.

| Change | G, the gateway | L, the leaders |
|---|---|---|
| Before, three runs | 488, 486, 504 | 594, 587, 592 |
| Prefetching, and a stack of freed blocks for each size | 405, 421, 406 | 572, 546, 513 |

**Prefetching.** The scheduler loads the entries and frames of the next woken frames, the server loads a batch
of pending requests before it answers them, and a table loads its next free slot. That needed a slab of our own.

**The allocator.** mimalloc's free list was the largest symbol, at 7%: it reuses a block only after the rest of its
page. A stack of 63 blocks for each size, without prefetching, took the leaders from 530 to 474 in one earlier pair of
runs, and gained nothing in the gateway, which frees and allocates hundreds in a row. The stacks now hold 32 KiB each.

**Log pages.** A gateway decoded every entry of `read_log`, encoded and decoded it again to return from
`query_snapshot`, and encoded it for the client. On the fleet, one gateway does that for all 200,000 commits a second. It now
copies encoded entries, and decodes only transactions. In G, where the log has a twelfth of that rate, user time
fell to 374 in one run, which also had other changes.

Pinning the gateway to a core of its own made it no cheaper.

## What remains

[deferred-responses.md](deferred-responses.md) continues this work.
