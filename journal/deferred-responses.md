# One frame for a batch of requests

## Problem

The gateway's thread was the first to saturate: 9 µs for a request, half of it in user space, after the work in
[request-cost.md](request-cost.md). Each batched request still had a frame, an entry, a wait and a second step.

| For a single-key request | Least possible | Goal | Before | After |
|---|---|---|---|---|
| Instructions, without the runtime | About 200 (estimated): a hash and two copies | 1,500 | 6,128 | 3,558 |
| Misses of a 1 MiB cache | About 10 (estimated): 300 bytes, twice | | 35 | 26 |
| Copies of a value that is read | 2 | 2 | 4 | 3 |

**The goal is missed**, as is that of 6 µs for a transaction on two shards, which takes 34,000 instructions.

## Method

`protocols/metastore/examples/request_cost.rs` runs one gateway, 64 unreplicated shards and the sequencer in one process, with
12 requests for each shard and round, as on the fleet. Callgrind counted `release` builds with overflow checks and
`--LL=1048576,16,64`. The counts include about 200 instructions of the harness, and neither the runtime's handling of
packets nor system calls. The shards empty the cache between the gateway's turns.

`perf` gave shares on a real cluster: 8 shards of 3 and one gateway at 15,000 commits/s. That 32-core virtual machine was
overloaded by other work, so nothing was timed, and each share is from one run.

## Results

Instructions for each request, with the misses in brackets. A mixed load has one put to three reads.

| Step (cumulative) | Read | Put | Mixed | Transaction | Mixed, at the shards |
|---|---|---|---|---|---|
| Start (3a375ef) | 5,732 (29) | 6,952 (46) | 6,128 (35) | 41,698 (73) | |
| `defer` (f458b5f) | 4,489 (20) | 5,605 (36) | 4,927 (24) | 42,014 (61) | |
| No entry for a first step; cheaper lookups and allocation | 3,327 (19) | 4,412 (34) | 3,749 (23) | 38,478 (57) | 5,114 |
| Other work (674eb8d) | 3,314 (18) | 4,311 (31) | 3,736 (23) | 37,984 (68) | 5,249 |
| Values in one buffer; cheaper turns; a frame less for a transaction | 3,151 (21) | 4,299 (32) | 3,563 (25) | 34,476 (63) | 4,213 |
| Other work (5ca9d8b) | 3,132 (21) | 4,313 (32) | 3,558 (26) | 33,929 (74) | 4,633 |
| That without overflow checks | | | 3,515 | 34,502 | 4,630 |
| That with `--profile production` | 3,014 | 4,049 | 3,391 | 31,432 | 4,321 |

The changes within a step were built together. These gains, for a mixed request, are the differences in the functions that each touched.

| Change | Instructions |
|---|---|
| A frame that ends in its first step gets no entry | About 550 |
| The allocator's stacks have no destructor, so an access tests no state | 130 |
| A batch reserves its vectors once | About 130 |
| Deferred tokens in a direct-mapped table, not a hash map | About 120 |
| `memchr` for the tag of a key | 20 |
| At a shard, the test for changes skips volatile fields | About 550 |
| At a shard, a trigger that cannot be the next evaluates no guard | 150 |

## Decisions

**`defer` is a statement that ends the instance.** A library call could not have stopped the frame from also
returning. A `Responder` holds the boot nonce, the procedure and the instance counter, not the runtime's token:
tokens are reused, so a copy would answer another client. The node keeps the tokens, and so detects a second
response, enforces `limit`, and refuses the requests of a deposed leader. The checker needed no change. It tracks
requests by token, and reports one without a response as a deadlock. The type is `Clone`, because
`#[pavane::data]` requires that and decoding would copy it anyway.

**A sweep finds dropped responders.** Such a request had no answer, and counted toward `limit` for ever. `Drop` cannot tell, since
responders are cloned and encoded, and a plain timeout would end long polls. A sweep searches the encoding of the role for the
responders of old requests, and refuses those that it misses twice. A role without an old request encodes nothing, and durable
fields are encoded only after a record has held a responder. The pause of a large role with long polls was not measured.

The reference semantics and the random programs do not cover `defer`. It is projected exactly like `refuse`.

**A batch waits for the least count that any of its requests needs**, and repeats. A read of an unsequenced value
used to wait for the cut of the batch's last commit.

**The allocator keeps the addresses of free blocks in arrays.** Following the link inside a block took 4.3% of the
gateway's samples, because most blocks are cold when they are freed. It is now 0.9%, and fell from 2.3% to 1.2% on leaders.
Stacks for blocks up to 16 KiB and the early reuse of the payload arena came with it, and were not measured by themselves.

**The values of a batch's reply share one buffer.** This saves an allocation at each end and about 160 instructions for a
read, but adds up to three misses, because Borsh zeroes a cold buffer before it fills it. The shares in `perf` did not
change noticeably. It stays for the allocations.

## What failed

| Attempt or guess | Result |
|---|---|
| Frames are most of the cost | They were 30%. The rest is flat: after `memcpy` at 8%, no function exceeds 6% |
| Commits encoded into one buffer on arrival | 50 more instructions and 2 fewer misses for a put, and a further copy at the shard. Removed |
| Overflow checks are expensive | 1% in the gateway, nothing at the shards |
| io_uring (not built) | Entering system calls and finding their files took under 2% of the samples. The work inside them remains: sends 27%, reads 9% |

## What remains

- The kernel has 35 to 45% of a gateway's samples, mostly for sends. Only fewer sends reduce that.
- A transaction takes 15 steps and computes a key's shard 18 times, and each call encodes and decodes its result.
- Each response is a `Bytes`, whose two atomic operations have 2.7% of the samples.
- A cut costs the sequencer 4,400 instructions for each source. TLS was not examined.
