# Bytes and processor time of a commit on a shard

All runs had the reference mix and a fleet shard's 156,000 keys, on a 32-core AMD EPYC virtual machine that was overloaded
two- to threefold. Counts are exact; times are inflated.

## Bytes

The disk takes about 410 MB/s of fresh blocks, which is 400 bytes for each commit and replica. The table is from the files of one follower.

| Bytes for each commit | Before | After |
|---|---|---|
| Values | 289 | 289 |
| Keys, client ids, and the headers of commits, parts and decisions | 20 + 21 + 23 + 12 + 7 | 35 |
| Field names, counters, runs and the replica's own record, at 40 and 200 commits a round | 7 | 3 |
| Checkpoint passes | 112 | 1 in the first 185,000 commits |
| Written to the disk at 3,130 commits a second, three alternating runs of 15 s | 547; 510; 483 | 332; 332; 330 |
| Preload of 41 MB, in MB | 46.3 | 43.8 |

The last two rows include the write-ahead log's smaller padding, about 50 bytes. In a long run passes should add about
25 bytes, which is calculated, not measured.

- **Rare passes** gave 111 bytes ([log-from-disk.md](log-from-disk.md)).
- **Compression within a batch** gave 48. Integers become differences, and ids and keys lose the prefix that they share with the
  previous one, so random ids and keys gain about 25 bytes less. It is a layer over the records, which the store's history keeps
  uncompressed. It cost about 1,100 instructions for each put at first. LZ4 was not tried: values are incompressible, and each match costs 3 bytes.
  A table of client numbers would be state that a reader of old entries lacks.

## Processor time

User time for each commit, at 3,130 a second and rounds of 10 ms, in three alternating runs:

| | Before | After | Goal |
|---|---|---|---|
| Follower | 4.6; 4.5; 5.0 µs | 3.9; 3.9; 3.9 µs | 1 µs |
| Leader, with three reads and the log's reader | 17.4; 17.7; 19.9 µs | 18.8; 17.1; 17.8 µs | 3 µs |

The second build also has the concurrent work on locks, leadership and the gateway. The goals were missed. The profile is
flat: prefetches of the table take 10 to 15%, copies 7%, allocation 8%, and nothing else reaches 4%. A put is 7,000 instructions on a
leader, so nearly all of the time is cache and TLB misses after each wakeup, and much of it is for each round: at four times the rate and 200
commits a round, a follower took 2 µs and a leader 10.

| Change | Gain by itself |
|---|---|
| A follower applies 16 entries or 128 KiB at once | 5.7 to 4.4 µs, one run each |
| A counting filter before the locks' tree | Its searches fell from 6.6% to 3.8% of a busy leader |
| Prefetching the buckets of the outcomes' rehash | From 6.1% to 3.8% of a busy follower |
| Fast paths for short integers and shared prefixes | 7,410 to 6,970 instructions for a put |
| Pages of the log are encoded without building entries | Not measured alone |
| `MADV_COLLAPSE` on the heap that predates huge pages, on half of the followers in one run | 11% of their user time, for 15 MB each and 40 to 400 ms of copying. Not kept |

A deposed leader with an uncommitted batch still rebuilds its role. Keeping the batch would rarely help: under load the
role has further changes behind it.

## Later changes

| Change | Gain by itself |
|---|---|
| A follower applies its batch in `apply_batch`, after its acknowledgement | Not timed alone. It takes 1 to 2 ms out of one round in 6 to 16, and adds one turn for each batch |
| An append rehashes 4 outcomes instead of 16 | Not measured alone |
| The key index seeks without copying keys | Not measured alone. The copies were the largest item in the profile of a rebuild |
| No passes for doubling while the state is below a 24th of the free space | 370 to 359 logged bytes for each commit, in one pair of 60 s after a preload, with 170 MB of disk for each replica |
| Chunks are 16 times smaller while syncs take over 30 ms, for at most one usual interval | Not measured |

A preload had taken six of a cycle's eight passes, so rewriting began within a minute of load. The fourth change postpones that. It does not
lower the bytes of a long run, in which each cycle still writes the state once.

Outside rewriting, one follower's files held about 360 bytes for each commit at 25 commits a round: 327 of the store's changes (289 are values),
7 of counters, runs and slices, 4 of passes over the runs, 4 of passes over the log's index, and the rest framing and padding. On paper, a mask for
repeated header bytes would save 7 more, and deriving the content hash 6. Neither was built.
