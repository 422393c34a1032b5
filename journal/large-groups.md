# Rebuilding a large group

## Problem

A group of 40 million random keys took 298 s to restart, and 349 s to refill a wiped replica. In a replay of 8 million, about 70% of the
time went to the ordered index: each key missed the cache at every level of a `BTreeMap` and in its block.

All runs had keys of 24 random bytes, values of 32, and three replicas on one 32-core AMD EPYC virtual machine with other load. **Each figure is one run.**

## Cold restart

| Change, added to the previous ones | Keys | Until a scan is answered | For each key | Load average |
|---|---|---|---|---|
| None | 8 million | 22.1 s | 2.8 µs | About 20 |
| The index is built afterwards, by a sample sort on 8 threads | 8 million | 4.5 s | 0.56 µs | 22 |
| The hash partitions are updated on 8 threads | 6 million | 3.4 s | 0.57 µs | 26 |
| | 40 million | 25.7 s | 0.64 µs | 26 |
| A thread reads the log ahead, and a replica without a leader does not pause between slices | 6 million | 2.4 s | 0.40 µs | 30 |

The parallel partitions gained nothing by themselves, although they halved the event loop's processor time to 0.25 µs for each key: the loop then waited
for direct reads of 128 KiB, and for 1 ms after each slice. That serial part (expanding, copying, page faults) was 0.14 µs in the last run, which bounds 40 million keys at
about 6 s. The disk delivers the three logs in 3 s at best.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The unit of parallel work | The 64 hash partitions. A write takes a fresh slot at once, and its old slot is freed after the batch, so the threads only read the arena | [A table for each shard](shards-and-groups.md) |
| Threads in a deterministic core | Fork and join within a step, on disjoint data, through a pool that the runtime supplies | A background build: its end would be an event that the checker must order |
| The sort | Sampled bounds, so that each step sorts independent ranges of about 8,192 keys. It needs a handle of 5 bytes for each key | Sorted runs and a merge, which is serial and copies every key |
| Changes during the sort | The log pauses the replay. Any other caller restarts the sort | A second structure for them |
| Pace | By the groups on the machine. At 64 groups on one machine it is what it was | By those of the cluster, which slowed each replica as machines were added |

A slice now ends after 10 ms. Each partition has its own series of sizes: all 64 would otherwise grow within about 100,000 keys, several in one step.

## The other recoveries

| Under 25,000 puts a second | Before, 4 million keys, load average 19 | After, 8 million, load average 70 |
|---|---|---|
| A wiped replica serves | 19.9 s | 10.3 s |
| A deposed leader could lead again | 0.12 s | 0.04 s |
| Longest turn, at most | 512 ms, with the pause of the leader | 64 ms |

Neither was run at 40 million keys. There the longest turn was at most 64 ms in the restart, but between 128 and 256 ms in the preload, for a cause that is not known.

## At 40 million keys, under load

One run of the steps of `bench/measure_restart.py` at commit 4150e4e9, at a load average of 22 to 33, and up to 76 in the preload. The 25,000 puts a second
beside the faults went to a million of the keys. Their p99 was 131 ms; none failed, and no answer was wrong.

| Measure | Result | Target |
|---|---|---|
| Cold restart, until a scan is answered | 20.3 s | 30 s |
| A wiped replica serves | 40.3 s | 60 s |
| A deposed leader could lead again | 0.04 s | 1 s |
| Longest turn in those three | At most 64 ms | 100 ms |
| Longest turn in the preload of 314 s | 218 ms | 100 ms: missed |
| Memory for a key beyond its bytes | 69 to 77 bytes | 73 |

That turn was the only one that a replica logged. It was the leader's, at the end of the preload. Its cause is still unknown.

## The live index, and memory

The index has pages of 128 blocks with packed bounds, and inserts 32 keys together, so that their misses overlap. The pages alone did not shorten a preload (52 and 57 s for
8 million keys), which was limited by its four commits in flight. With 16, and the grouped insertions, 4 million took 15.6 s instead of 24.0. A leader still spends about 2.8 µs on a new key.

Slots up to 128 bytes have steps of 8. On paper a key now takes 53 bytes beyond its own: 17 in its slot, 12 in the hash table and 24 in the index. The resident set at 40 million keys
had 73 to 75, of which 7 are the global log in memory. Part of the rest stayed in the heaps of the idle rebuild threads. They now end with the
rebuild, which lowered 8 million keys from 126–128 to 112–122 bytes.

## 100 million keys on one machine

`bench/measure_cluster.py` with `fleet-packed.toml` and `small-items.toml`, at 200,000 commits a second for 30 s, at commit 4150e4e9. Other programs used about half of the cores.
The preload took 151 s. The 24 full replicas and 16 witnesses had 36.6 GiB of memory and 20.6 GiB on disk. No commit failed, and no answer was wrong.

The p50 was 27 ms and the p99 684 ms. The first seven seconds had a p99 of 463 to 737 ms each, for a cause that is not known; the other 23 had 44 to 203 ms, with a median of 81.

### On an idle machine

One run each at 206,000 commits a second for 30 s, with [short trims](bugs/trim-stalls-leader.md) and [truncated keys](truncated-keys.md). `perf` sampled the event loops at 200 Hz.

| Keys | p50, ms | p99, ms | The p99 of single seconds | Server cores | Stolen cores | Turns over 25 ms |
|---|---|---|---|---|---|---|
| 10 million | 19 | 38 | 27 to 73 | 11.9 | 1.5 | 2 |
| 100 million | 16 | 56 | 32 to 96 | 13.0 | 0.2 | 12 |

The slow first seconds did not recur. **The ratio of 1.5 misses the target of 1.3**, and its cause is not known. The long turns took 30 to 53 ms on leaders, with half of their samples in
the kernel's `spin_unlock_irqrestore`. The allocator's purge was a wrong guess, at least on another machine, where it took 2 to 4 ms. There the visits of checkpoint passes took about
a fifth of a leader's time, before their prefetches were batched. The preload had one turn of 105 ms, mostly in page faults.

### 40 million keys again

One run of `bench/measure_restart.py --duration 2 --fault-duration 0` at commit d7abc4ab, at a load average that fell to 8. The preload took 175 s instead of 314. After a cold restart a scan was answered in 9.8 s, and
all replicas served in 35 s. A key took 54 to 56 bytes beyond its own, and 51 to 60 after the restart. The longest turn was between 64 and 128 ms until the restart, and at most 64 ms in it:
the histogram has no bound at 100 ms, so that target is not shown. The wiped replica and the deposed leader were not measured again.
