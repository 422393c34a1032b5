# The write-ahead log

## Problem

320 replicas share one disk. It does about twice as many syncs on prewritten files as on growing ones,
but at about 1 GB/s of log traffic, writing every byte twice is not free either. Recovery must also tell
a torn tail, which is dropped, from corruption, which must never be skipped.

## Allocating segments

`examples/measure_appends.rs` appends from one thread for each log. These are single runs of about a
second to a few seconds on a shared 32-core virtual machine with ext4, beside compilers and other load.
Two runs of one configuration differed by up to 45%, so they place the crossover and are not figures to quote.

| Logs | Batch bytes | Prewrite: syncs/s, p99 | Reserve (`fallocate`): syncs/s, p99 |
|---|---|---|---|
| 1 | 4,000 | 7,300, 0.4 ms | 4,300, 0.4 ms |
| 64 | 4,000 | 30,800, 5 ms | 16,300, 7 ms |
| 320 | 4,000 | 21,300, 46 ms | 16,700, 47 ms |
| 64 | 8,000 | 15,600, 11 ms | 16,400, 8 ms |
| 64 | 16,000 | 15,400, 18 ms | 14,700, 9 ms |
| 64 | 30,000 | 13,900, 25 ms | 20,100, 6 ms |
| 320 | 30,000 | 9,300, 158 ms | 12,500, 119 ms |
| 32 | 120,000 | 3,000, 52 ms | 7,000, 9 ms |
| 8 | 1,000,000 | 690, 24 ms | 1,310, 11 ms |

The logs grow throughout these runs and stay short, so the zeros are up to three times the data, because
each segment is twice the last and is prepared early. That is the worst case for prewriting. With
recycling (16 logs, 30,000 bytes, 1 MB retained) both did about 18,000 syncs/s.

Neither wins everywhere, so the default chooses for each segment by the mean batch size of the previous
one. The first guess for the threshold was 16 blocks (64 KiB). It was wrong: at 30,000 bytes prewriting
already lost a third of the throughput and had four times the p99. The threshold became 3 blocks, and then 1:
on the 1,000-node fleet, 320 logs that prewrote 16 MiB segments in step raised the mean sync from 12 ms to
55 ms ([fleet-on-one-machine.md](fleet-on-one-machine.md)). Prewritten segments are now at most 2 MiB.

## Torn tail or corruption

| Option | Outcome |
|---|---|
| One checksum for each batch | Rejected. Reading one spilled entry would verify the whole batch, and the search for a later valid batch could be misled by a user's value that looks like a header |
| One checksum for each block | Fixes both, since a header is always at a block boundary. But a bit flip in the last batch looks like a tear, which silently drops acknowledged data of an unreplicated role |
| Also a marker at shutdown | Does not help after a crash |
| Correcting single bits by the checksum | Rejected: about 1 in 130,000 torn blocks (32,768 of 2^32 syndromes) would be "corrected" to wrong data |
| Also a stamp in each sector | Chosen. It costs 32 bytes for each block. The tests flip every bit of a block and write every subset of its sectors |

Stamps work only if a position is written once for each salt: two torn attempts could otherwise add up to a
block with all stamps and a bad checksum. So after recovery the log continues in a new segment, which also
means that leftovers of a torn batch need no erasing.

## The manifest

With segment files named by offset, a missing first segment looks like compaction, a missing last one
looks like a shorter log, and switching segments needs a rename and a directory sync on the commit path.
Sequence numbers and a manifest that lists the live range detect both losses. The background thread updates
it ahead of time, so a switch costs an append nothing.
