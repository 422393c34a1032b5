# Huge pages and link-time optimization for a large group

## Problem

A commit with its three reads should take 35 µs of server CPU on a saturated machine. At 500,000 offered on tmpfs, with 2 million keys, the packed layout
took 39.6 µs: 15.5 in gateways, 14.3 in leaders, 7.3 in followers and 2.2 in the sequencer. All figures are from 32-core AMD EPYC virtual machines.

A profile of two groups with 1.25 million keys each is flat:

| Share of all server samples | Where |
|---|---|
| 35% | The kernel, mostly socket calls and wakeups |
| 11% | The key table and the outcomes: prefetch instructions, and the loads after them |
| 6% | `memmove`, from over 30 callers. The largest has 0.6% |
| Under 1.5% each | Everything else |

Most samples of the key table were on the prefetch instruction itself, which waits for the walk of the page tables. [Huge pages were removed](page-faults.md)
because their faults stall the event loop, but that was measured on groups of 50 MB.

## Collapsing filled ranges on a thread

Once a second, a thread found the ranges of 2 MiB that small pages had filled (`mincore`), and collapsed them with `MADV_COLLAPSE`. Before each, it touched and freed
another huge page, so that the host's faults would not occur under the process's lock. 84% of a leader's heap ended on huge pages.

Two clusters ran at the same time on a machine that was overloaded 2.5 times, with 2 million keys and 40,000 commits a second. User time, in three windows of 6 s:

| µs for each commit | Small pages | Collapsed |
|---|---|---|
| Leaders | 13.4; 12.5; 14.4 | 13.7; 12.7; 13.8 |
| Followers | 8.4; 9.2; 10.1 | 8.7; 9.4; 9.3 |
| Gateways, which were the same in both | 10.6; 10.4; 11.2 | 10.6; 10.8; 11.1 |

There is no gain beyond the noise, and a collapse still took 1 to 22 ms. The guess was 10% of all server time. The host probably backs the guest with small pages, so
the TLB holds small entries either way. The thread was not kept.

## The profile of `pavane build`

One run each on an otherwise idle machine, with the data on tmpfs and 2 million keys:

| Server cores | `release` | `production`: fat LTO, one codegen unit |
|---|---|---|
| 206,000 offered | 15.5 | 14.9 |
| 500,000 offered | 19.6, or 39.6 µs | 18.5, or 37.4 µs |
| Commit p50; p99 at 206,000, ms | 9.9; 16.2 | 10.2; 17.6 |

`production` saves 4 to 6% of the CPU and no latency. It adds about 220 s to a first build of 140 s on 32 cores, and shares no artifact with `pavane check`, because
cargo compiles every dependency again for any LTO. That holds for thin LTO too, which was not timed. So `release` stays the default.
