# Short turns at a gateway

## Problem

A gateway's one thread took 27 µs for a commit with its three reads, in turns of milliseconds. The gateway of the log
reader stalled its other clients with each page. **The goal of 15 µs is missed**: these changes shorten the event loop, and
barely lower the process's total.

| For a commit with its three reads | Floor | Before |
|---|---|---|
| 1.0 sends, at 5.3 µs on loopback without a wakeup, and 0.8 reads at 0.7 µs | 6 µs | About 12 µs |
| About 20,000 instructions (estimated) | 3 µs | About 15 µs, mostly cache misses. After `memmove` at 6%, no function has 2% |

## Method

One gateway, 64 shards of one replica on tmpfs with 8 ms batches, 64 client connections, the reference mix at 20,000 commits/s.
The 32-core AMD EPYC virtual machine had a load average of 40 to 85, and the gateway often fell behind. Each `perf` figure is
**one run**. Counts are from Callgrind on `request_cost` ([deferred-responses.md](deferred-responses.md)).

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| Log pages: no call result, no sort, transactions joined as bytes, the response taken without a copy | Instructions for an entry at the gateway (`request_cost log`; a long copy counts one for each byte) | 4,750 | 1,560 |
| | Misses of a 1 MiB cache | 107 | 36 |
| | Instructions at the shard | 2,260 | 1,960 |
| Writes to clients, with their encryption, on a second thread | That thread's share of the samples, without TLS | | 25%, 18% |
| `recv` instead of `read` | Samples in the layers above TCP | 1.8% | 0.5% |
| Client buffers prefetched for a batch of responses; payloads dropped after all copies | Samples in those functions; `memmove` rose by 0.9 points | 3.3% | 2.2% |
| Pages, the thread, the flush order and the timeout index together, beside a reader that asks for 200,000 entries/s | Entries/s | 102,000 | 195,000 |
| | CPU time of a turn: p99, maximum | 48, 122 ms | 12, 17 ms |
| Peers flushed before clients; a cut read and answered at once | Not measured by itself | | |
| Timeouts indexed by block of 32 frames | Not measured by itself | | |
| A payload of 256 KiB or more goes to the thread without a copy; slices of 64 KiB instead of 128 | `memmove` in the longest 3% of the turns, beside that reader | 4.0 ms | 2.2 ms |
| | CPU time of a turn: p99, maximum | 12, 17 ms | 9, 14 ms |

**Pages.** The result of a `call` is encoded and decoded, so `query_snapshot` leaves its answers in a field that its caller empties in
the same step. A merge yields after each slice, and a turn runs four slices of each page. A shard's share, about 20 KiB
among 64 shards, is still one step.

**The writer thread** starts at a load of 50%, or with a large write. It costs a wakeup for each flush and moves buffers between cores,
so it saves no CPU. It takes no writes to peers, which would queue behind a page.

**Late responses.** Flushing in every turn would double the sends. The runtime knows no cuts, but the slowest tenth of the responses
arrive with them. So those trigger the flush, their usual source ends a paced wait, and reads wait for up to three intervals to share the write.

**Timeouts.** `run_round` had 6% of a gateway's samples on separate machines, and 0.3% here. The guess is that each short `sleep` scanned
a frame table that a burst had enlarged.

## What failed

| Attempt | Result |
|---|---|
| One io_uring submission for 64 sends or receives of 1,200 bytes (a C program, thread CPU time, three alternations) | A send takes 5.35 to 5.60 µs against 5.29 to 5.53, and a receive 0.75 to 0.84 against 0.69 to 0.75 |
| Thin LTO, on 0.3.0 | 3,573 instructions for a mixed request against 3,549, and 174 s of CPU for each link |
| One codegen unit, on 0.3.0 | 3,592, and 4% fewer for a transaction. The default profile stays |
| Prefetching the tokens of a batch's responders | The stall moved to the prefetch: 3.0% to 2.5% of the samples. Removed |

## What remains

- A Python reader with 16 pages in flight got 313,000 entries/s beside 5,000 commits/s, against 189,000 before. 800,000 is not shown.
  Slices bound each page, not their sum, so the p99 of a turn was then 14 ms, against 28.
- One run with TLS, in which the gateway kept up, took 72 µs for a commit, 42% of it on the writer thread. It has no baseline. Runs
  without TLS took 38 µs after the changes and 40 before.
- TLS had 10% of an overloaded gateway's samples, without its copies. Input is copied four times, which the unbuffered API of rustls would avoid.
- `update_holds` has 0.25%.
- Panic and target settings were not tried.
