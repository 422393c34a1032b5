# A shard's memory layout

## Problem

Every replica applies every commit, and 320 replicas share one machine's caches, so the cost of a
commit is its number of cache misses. The memory target is 100 bytes for each key and replica beyond
its own bytes, and the goal is 48.

The test: 32 stores in one process, each with 156,250 keys of 16 bytes and values of mean 256 bytes,
applying batches of 50 skewed puts from 10,000 clients in turn. The machine was shared, so times
varied by a factor of two between runs. Only resident sizes and profile shares are given here.

## Keys

| Layout | Overhead for each key | Notes |
|---|---|---|
| `BTreeMap` with inline keys | Not built | About six levels, most of them cold |
| Hash table of boxed entries, glibc | 61.4 B | `malloc` and `free` were over 45% of the profile: freeing a cold block reads both of its neighbours |
| The same with mimalloc | 81.5 B | Its size classes are coarse |
| **Hash table of 5-byte handles into an arena** | 38.8 B | No function above 10% of the profile |

Both hash tables include an ordered index for scans and checkpoints. It holds front-coded copies of the
keys, and only a creation or deletion touches it.

The arena has classes in steps of 16 bytes up to 2 KiB ([now 8 for small ones](large-groups.md)). Slab allocators never return a class's pages
when value sizes shift, so a class with an eighth of its slots free moves its last entry into a hole
at each further release. The hash table has 64 partitions, because one rehash of ten million entries
would stall a leader for longer than an election timeout.

At first a follower touched the buckets and entries of 64 of them in two
short loops, so that their misses overlap. That came together with the arena, and was not measured
alone. The two together were faster than boxed entries in most alternating runs, but not in all;
the memory is the certain gain.

## The global log

The plan was to share each value between the table and the log by reference counting. Under Zipf
0.99 most logged values are overwritten before they leave the log, so little would be shared, and
each entry would cost a count, a cold read when it is trimmed, and a `free`. The log instead copies
the record into 32 KiB segments. On disk each value is still written once: one record changes the
table, the log and the outcomes.

A checkpoint writes segments from the newest to the oldest, so the part that is trimmed while it runs
is never written. Trimmed segments are reused, since the allocator would return their pages to the kernel.

## Outcomes for retries

The first version had a queue for each client, in a hash map. It took about half of a follower's
time, as much as the table: three dependent misses to find the client, one for its queue, and
frequent growth of 640,000 small queues.

Now all outcomes are in one queue, and each links to the previous one of its client. The leader puts
the client's number and the link in the record, so a follower appends and does one independent store.
A request above its client's highest id needs no search. Otherwise the chain is followed until an
outcome that was the highest of its time lies below the request, so a search is as long as the
reordering. An outcome that leaves the queue becomes its client's floor, which keeps an idle client's
last request answerable. [Deduplication](deduplication.md) describes what replaced the chains.

## Prefetching

The test: 40 leaders and 40 followers in one process, each with 156,250 keys, taking batches of 60 puts
and 180 reads in turn, mostly on cold keys. An 8-core AMD EPYC virtual machine, two runs before and
three after, alternating. The times are for one operation, and the changes were measured together.

| | Leader's put | Follower's put | Read | 300 bytes of a pass | Logged bytes |
|---|---|---|---|---|---|
| `hashbrown`, with loads as prefetches | 1,186; 1,442 ns | 687; 800 ns | 244; 255 ns | 845; 1,062 ns | 355 |
| Linear probing, with prefetch instructions and variable-length integers | 1,033; 1,140; 1,060 ns | 678; 766; 738 ns | 149; 163; 153 ns | 268; 246; 200 ns | 313 |

`hashbrown` does not tell where a lookup will read, and its control bytes and buckets are two misses. A
bucket now holds 24 bits of the hash beside the handle, so a batch can prefetch the bucket, the page's
address and the slot in three loops, and growth reads no entry. The prefetch instruction is the one
`unsafe` line of the store.

The follower was expected to gain most, and gained nothing. Its time moved into the prefetch
instructions themselves. The likely cause is page walks, of which few overlap: a put touches five or six
pages. These machines have no counters to confirm it. At 0.7 µs, applying costs the fleet's followers 0.6 of their 5 cores
at 200,000 commits a second, so the rest was left alone.

## Bytes of a transaction

A part was logged whole when it was prepared (a `Table` of attempts) and again when it committed. One
durable field cannot refer to another, so the parts moved into the store, and a decision now only names
its part. A rebuild may meet a decision whose prepare precedes it.

| Option | Against |
|---|---|
| Write all parts in the first chunk of each pass | Parts pile up while the sequencer is down, and the chunk would have no bound |
| Log the values again if a pass has begun since the prepare | The store is not told when a pass begins |
| Number the parts, to save 17 bytes of each decision | The numbers depend on the order of prepares, which would multiply the checker's states |
| Write the parts first, and until then apply only the changes of parts (chosen) | The rebuild has one more state |

The skipped changes are no loss: the rest of the cycle of passes restores what they wrote.

## On a cluster

`small.toml` with a fleet shard's share of the log (4 MiB) and its outcome window (65,536), after the
preload and 30 s of the reference mix from 10,000 clients. Keys and values average 268 bytes. The ranges are
the resident sizes of all followers or leaders in one run, on an 8-core AMD EPYC virtual machine.

| Keys in each shard | Follower | Beyond the bytes, for each key | Leader | Beyond the bytes, for each key |
|---|---|---|---|---|
| 0 (idle) | 6.0–6.2 MiB | | 6.0–6.3 MiB | |
| 156,250 | 74–81 MiB | 230–280 B | 88–103 MiB | 320–420 B |
| 1,562,500 | 498–514 MiB | 66–77 B | 515–519 MiB | 78–80 B |

Each further key costs about 51 bytes. The other 30 MiB of a follower do not depend on the keys: the
process, the retained log, outcomes, clients and buffers. 50,000 clients instead of 10,000 added 2 MiB.

The first such run gave 70 bytes for each further key, where the earlier test had given 39. A page of the arena was 32
slots, and mimalloc rounded it up to a size class. Pages now nearly fill a power of two.
