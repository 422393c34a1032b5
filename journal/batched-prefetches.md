# Page walks, and what a saturated store spends

## Problem

A commit with its three reads took 43 µs of server CPU when saturated, against a target of 35. Earlier work had left a flat profile, in which
the hottest single instructions were prefetches. All figures are from 32-core AMD EPYC virtual machines, without hardware counters.

| Random access to 4 GiB, in a C program | Small pages | Huge pages |
|---|---|---|
| A load that depends on the previous one | 502 ns | 301 ns |
| Independent loads in a tight loop | 23 ns | 24 ns |
| 300 bytes, prefetched 64 at a time in a tight loop | 35 ns | 48 ns |

A follower nevertheless spent 220 ns on the prefetch of one bucket. A prefetch that misses the TLB retires only after its nested page walk. About 100
instructions of decoding and hashing, with mispredicted branches, lay between two of them, so the walks ran one after another.

## Roofline

A commit with its reads takes 16,500 instructions in a gateway and 25,000 in a leader (Callgrind, `request_cost reference replicated` with 8 groups).
With the followers and the runtime that is an estimated 55,000, or 11 µs at 1.5 instructions a cycle on a shared core. Socket calls, wakeups and tmpfs take 10 µs.
So this design's floor is about 21 µs, and the goal of 15 needs fewer instructions and fewer messages, not fewer misses.

## Changes

`perf` on two groups with 2 million keys at 100,000 commits a second, beside other load. A cell is µs for each commit in the functions that the change touched, in **one run**.

| Change | Where | Before | After |
|---|---|---|---|
| `PrefetchBatch` collects addresses and issues them in one loop | The followers' prefetches of the table | 1.42 | 0.42 |
| | The leaders' | 1.20 | 0.67 |
| Parts of transactions are prefetched | Their checks | 0.53 | 0.12 |
| Outcome chains are prefetched beyond the first element | Their lookups for single commits | 0.34 | 0.13 |
| The filter of locks has a bitmap, and grows with the locks | Reads' lookups of locks | 0.26 | Under 0.09 |
| Small calls on plain Unix sockets stay in the event loop | The kernel time of gateways, all threads | 5.6 | 4.4 |
| The allocator's stacks grow to 512 KiB, and prefetch eight blocks at once | The gateways' allocations | 0.54 | 0.21, on all 1,000 nodes |
| Gateways prefetch a batch before they encode or answer it; slack after a long slice; no `Record` for a commit; rehashing in groups | Not measured by themselves | | |

## What failed

| Attempt or guess | Result |
|---|---|
| An exact allocation for each response, to avoid the two atomic operations of a shared buffer | Worse: 0.85 µs against 0.35. The stall of the atomics moved to stores into scattered cold blocks |
| The allocator prefetches one block with each allocation | 0.42 to 0.59 µs on that instruction, as much as the misses that it replaced. Eight at once overlap |
| Huge pages for the whole heap, again | User time fell by 6 to 7% in gateways and leaders and not in followers, in one pair. A fresh huge page still faults for about 4 ms |
| Instructions dominate | A gateway runs 0.7 of them in a cycle |

## Result

On an otherwise idle machine, three alternating runs at 650,000 offered took 50.8, 43.5 and 42.8 µs before, and 42.9, 39.3 and 33.2 µs after, together with the [changes for a busy leader](one-shard.md#an-idle-leader-under-full-load)
and other work. The host stole 0.2, 2.0 and 0.5 cores before, and 3.0, 1.8 and 0.1 after. **The median misses 35 µs.**

The unloaded p50 of one shard rose from 1.38 to 1.46 ms. The guess is the prefetching code on cold caches, which a batch of one operation now skips. That was not measured again.

## Overload

One run of 10 s at each rate on an otherwise idle machine, on tmpfs, with 2 million keys, before the changes for a busy leader:

| Limit | Thousand commits/s offered | Committed | Conflicts in the run, thousands |
|---|---|---|---|
| Two gateways for four groups | 230; 280; 380 | 208; 215; 202 | 42; 76; 126 |
| One leader behind four gateways | 160; 200; 240; 320 | 158; 176; 164; 159 | 12; 57; 96; 88 |

So 90 to 94% remain at 1.8 times the peak. Conflicts, which do not count, are a fifth to two fifths of that loss: a compare-and-set that waits for a second finds its key changed. At a saturated
gateway every request also passes through the admission's queue, which takes a tenth of its loop.

A `max_queue_delay` of 40 ms was to shorten those waits. On a machine with a load average of 63 it committed 73,000 a second beside 113,000 with the default, because the window
shrinks for as long as the latency exceeds its target, whatever the cause. Admission was left unchanged.

## Other workloads

1,000 nodes on tmpfs, with at most 1 million keys, one run of 5 s each. A cell has thousand commits a second, and the p99 in ms. **The machine's load average differed**: 26 to 41 and 17 to 27 in the packed runs
before and after, and 83 to 132 and 40 to 70 in the wide ones. So the table shows only that nothing collapses. No commit failed, and no answer was wrong, also in `flood-reads`. The other workloads and `bench/measure_interfaces.py` were not run.

| Workload | Offered | Packed, before | After | Wide, before | After |
|---|---|---|---|---|---|
| `all-zipf` | 200,000 | 179; 50 | 181; 16 | 157; 1136 | 174; 120 |
| `hot-shard` | 100,000 | 100; 29 | 100; 12 | 98; 247 | 99; 80 |
| `many-clients` | 200,000 | 198; 63 | 199; 23 | 185; 1385 | 195; 129 |
| `mostly-reads` | 40,000 | 40; 15 | 40; 19 | 39; 97 | 40; 51 |
| `mostly-transactions` | 100,000 | 94; 110 | 97; 26 | 89; 262 | 89; 226 |
| `fenced-zipf` | 50,000 | 45; 48 | 45; 19 | 43; 82 | 44; 73 |
| `many-leases` | 200,000 | 198; 71 | 199; 19 | 192; 651 | 194; 260 |
| `small-items` | 200,000 | 198; 91 | 199; 19 | 196; 127 | 196; 177 |
| `put` | 100,000 | 100; 17 | 100; 9 | 100; 50 | 100; 40 |
| `hot-key` | 25,000 | 25; 32 | 25; 8 | 24; 91 | 24; 73 |
| `large-values` | 1,000 | 0.99; 24 | 0.99; 8 | 0.97; 61 | 0.97; 70 |

## What remains

At 558,000 commits a second the packed layout took 34 µs in one run: gateways 12.3, leaders 11.6, followers 8.2. Transactions are a tenth of the commits and about 3.6 µs, mostly in B-trees
and small allocations. The `fallocate` of tmpfs takes 0.6 to 3.5 µs, depending on whether the host has already backed the pages.
