# Where the written bytes go

## Problem

The disk of the one-machine fleet sustains [about 400 MB/s](disk-bursts.md). Five copies of the values are 296 MB/s, and `fleet.toml` wrote 430 to 476 while
nothing throttled it. With five replicas at 200,000 commits a second, one byte for each commit and replica is 1 MB/s.

## Account

From 80 consecutive records in the segments of one replica at the fleet's rate for each group: 3,200 commits a second, in rounds of 56.

| Bytes for each commit and replica | Before | After | Depends on |
|---|---|---|---|
| Values | 287 | 287 | |
| Keys, ids, hashes and the headers of commits, parts and decisions | 46 | 28 | |
| Field names, counters and runs; about 400 bytes for each record | 7 | 7 | Rounds |
| Block headers and stamps | 6 | 5 | |
| Padding to 4 KiB | 36 | 36 | Syncs |
| The inode, 4 KiB for each sync (calculated). It is overwritten, and logs that share its block share the write | Up to 73 | Up to 73 | Syncs |
| The metadata file, about 200 bytes for each record | 4 | 4 | Syncs |
| A checkpoint pass that rewrites no keys; it ran in about a third of the records | 53 while it runs | The same | |
| The sequencer, 5.4 KB for each cut, in segments that it recycles | About 15 | The same | |

Two of five replicas sync a fifth as often, so the fleet's mean of the rows that depend on syncs is lower.

## Packed changes

Each field took at least a byte, although most repeat or count up. They are now coded in a stream of bits, against a prediction. A batch names each boot nonce
and coordinator once, and the unshared end of a key or client id takes four bits for each character if it is hexadecimal or decimal. Binary keys and ids gain
about 5 bytes less. Batches stay independent, so the archive's reader can start at any entry.

| On those 4,314 commits | Bytes | Leader, ns | Follower, ns |
|---|---|---|---|
| Whole bytes | 333.3 | 119 | 87 |
| Bits | 315.0 | 155 | 132 |

| Written at 206,000 offered, MB/s; three alternating runs on 32 cores of an AMD EPYC | Before | After |
|---|---|---|
| 64 × 5 | 476; 461; 468 | 439; 442; 445 |
| 8 × 3 | 282; 275; 280 | 240; 265; 270 |

The first runs after had 3 stolen cores, and so fewer rounds. The second build also has the other changes of [disk-bursts.md](disk-bursts.md), which write nothing.
That removes about a seventh of the excess over the values. The goal was most of it.

## Not built

| Option | Would save | Against |
|---|---|---|
| Even and odd batches go to two regions. Each begins with the previous batch's last, partial block, and overwrites the partial block before that | All padding, as fresh blocks and as space | Writes 2 KiB more for each sync. A position is written twice for one salt, which ends the distinction of torn and damaged blocks |
| The partial block goes to one of two slots | The same | The same, and a fourth request in each sync |
| Padding to 512 bytes | 32 | [Loses acknowledged data](bugs/torn-physical-sector.md) |
| Prewriting every segment | Most inode writes | Doubles the bytes |
| Followers derive the content hash of an unconditional put | 4 | Each replica hashes each value |
| A decision names its part by a number | 2 | The reader of old entries needs state |
| Numbers in place of field names | 2 | A new record format |
| No second sync on an unreplicated node | A sync | Lost last sectors would [pass for a torn write](entry-repair.md) |

What remains depends on the number of syncs, so fewer and larger groups save more than any encoding.
