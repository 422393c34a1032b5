# Reading the log at the rate of the store

## Problem

`metastore log` printed 25,000 to 95,000 entries a second. On separate machines the load generator's reader fell 11 s behind at 500,000 commits a second,
and its stale versions made 8% of the commits conflict.

| Cause | Change |
|---|---|
| The command waited for each page, and wrote each line with its own system call and a dozen allocations | One buffer for each page, formatted in that page's task, and a table for the escapes |
| The generator read in rounds: one page, then up to 16 at once until the end that the first had shown | `LogReader`, for both. Each page extends the known end, so up to 32 stay in flight |
| One task verified all values | Each page's task verifies its own |
| That task encoded every entry once for each subscriber | One digest for all, with a short list of identities for each |
| rustls read 4 KiB with each system call | A buffer of 64 KiB below it |

The window starts at one page, and halves when a page takes a second. With a fixed window, 48 MiB of pages would time out behind each other on a slow link.

## Results

One run each on a 32-core AMD EPYC virtual machine with a load average of 15 to 33, with data on tmpfs. The changes were not timed separately.

| Measure | Before | After |
|---|---|---|
| `metastore log` of 500,000 puts of 256 bytes and their preload, entries/s | 84,000 | 447,000 |
| The same with `--json` | 95,000 | 360,000 |
| CPU time of the generator's reader for an entry, with TLS and four subscribers | | 2.1 µs, of which 0.07 are sequential |
| The replay of another process's entry, with 3 million keys | | 0.31 µs |
| The event loop of the reader's gateway for an entry, while the reader catches up | | 0.6 µs |

At 1,200,000 entries a second that extrapolates to 2.5 cores for the reader, 0.4 for each verifier, and 0.7 of one gateway's loop. `--log-endpoint` therefore takes several gateways.

Three runs of 5 s on an otherwise idle machine of that type, on tmpfs:

| Measure | Result |
|---|---|
| `metastore log --limit 1000000`, through eight gateways | 561,000, 635,000 and 684,000 entries/s |
| One generator process, 1,200,000 puts/s offered to 12 groups of one replica | 1,192,000, 1,199,000 and 1,199,000 verified a second |
| The reader's greatest lag there | 2.7, 1.5 and 0.6 s |
| The same with the reference mix at 550,000 offered, which saturates the machine | **7.9, 7.1 and 5.1 s** |

So the reader still falls behind on a saturated cluster. The cause is not known. One guess is that pages wait in the gateways' long turns, which merge four slices each, and that the window then halves.

## The other interfaces

`bench/measure_interfaces.py`, before these changes, on four shards of three replicas. Each figure is calls or lines a second.

| | HTTP | Rust | Python |
|---|---|---|---|
| Put; read of 256 bytes, one at a time | 869; 2,169 | 1,381; 2,653 | 607; 924 |
| 256 at once | 39,838; 42,452 | 72,906; 145,892 | 733; 921 |
| 60,000 bytes, 8 at once | 3,142; 5,436 | 3,579; 6,408 | 652; 730 |

The preload wrote 925,000 keys a second, and a `metastore get` took 8 ms.

`metastore scan` printed 107,000 keys a second, and 113,000 with buffered output and the next page in flight. The guess that it had the log's fault was wrong:
a gateway gives long queries an eighth of its time, by design.

The Python client takes a millisecond for a call at any concurrency. It passes each call through two threads, so that signal handlers and forks are safe.
That is the largest gap that remains.
