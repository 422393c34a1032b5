# Truncated keys in the ordered index

## Problem

A key of 24 random bytes took 73 to 76 bytes beyond its own, against a target of 73 and a goal of 40. Front coding saves nothing on random keys, so the ordered
index held a second copy of each: 24 bytes on paper, and about 30 with the allocator's size classes. Its `BTreeMap` of pages also took 15% of a preload's samples.

## Options

| Option | Against |
|---|---|
| The index holds handles | A value of another size moves its entry, so most puts would touch the index. Each comparison misses the cache |
| A shorter slot header | 3 bytes on average |
| The distinguishing prefix, and 30 bits of the hash (chosen) | An insertion must sometimes fetch a neighbour's key |

A visit already found each entry through the hash table, so the fingerprint replaces the hash of the key, and adds no miss. A key is truncated only if that saves space:
sequential keys stay as they were. The index is in memory only, so no stored format changes.

Two keys can share a fingerprint, so a prefix must be unique by itself. An insertion that starts with a neighbour's prefix makes that neighbour whole. With one spare byte
in each prefix, that affects about 2% of the keys on paper. A key that is inserted at either end of a block stays whole, since the strings with its prefix could lie in the next block.
The newest 32 keys are in no block yet, so a lookup excludes them.

The root is now a packed array of bounds, like a page.

## Result

Two groups with 12 million keys each, after the preload and 30 s at 50,000 commits a second. One run each, on a busy 32-core AMD EPYC virtual machine.

| | Before | After |
|---|---|---|
| Private memory of a follower | 1,599 MiB | 1,377 MiB: 19 bytes less for each key |
| Of a leader | 1,689 MiB | 1,430 MiB; this includes [the smaller undo records](bugs/trim-stalls-leader.md) |
| Preload | 54 s | 44 s; the machine's load differed |

With 100 million keys in eight groups, on an otherwise idle machine, leaders were resident in 55 bytes for each key beyond its own, and followers in 54. That includes the outcomes and the log in memory.
