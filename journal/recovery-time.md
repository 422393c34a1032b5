# Recovery from the last checkpoint

## Problem

A cold restart took 17 to 20 s. Each replica read its whole log, only to learn the term, length and offset of each
entry, and then read most of it again to rebuild its role. On one machine the first read ran at the disk's limit of
2.5 GB/s. Keeping minutes of the global log on disk would have tripled it.

## Options

| Option | Outcome |
|---|---|
| Larger or parallel reads | Not tried: the disk was saturated |
| Read through the page cache, for the rebuild | Not tried: it saves only the second read, and needs memory for every log |
| Start at the node's last checkpoint pass, which already lists the entries' offsets | Chosen |
| For reads of skipped records, an index at the end of each segment | Rejected: another format, and a segment that ended in a crash lacks it |
| A binary search, since each block names its batch | Chosen: about eight reads of 8 KiB, and none for a sequential reader |
| Verify the skipped segments in the background | Rejected: the same reads, now beside the load |

A node used to write no pass while spilled entries kept the previous one. It now writes one after changes of 64 times the
pass's size, which adds at most 1.6% to its bytes. The manifest names the pass, and the end of the log at that time: if the
disk has lost that end, a role could otherwise look empty.

Damage before the checkpoint is found only by the rebuild, in the middle of a step. A panic there would repeat at each
start. The process executes itself again instead, and verifies everything, so a replica still rejoins without an operator.
Nodes that cannot do that, embedded or without peers, never skip.

## Result

`bench/measure_restart.py --duration 10`: 1,000 nodes and 10 million keys on a 32-core AMD EPYC virtual machine. One
executable, alternately with and without `PAVANE_VERIFY_LOG=1`; those with it also padded to 4 KiB. No load ran during the restart.

| | Whole log | From the checkpoint |
|---|---|---|
| Read until all replicas have started | 22,600 to 24,300 MiB | 5,000 to 6,500 MiB, with the first rebuilds |
| Median recovery of a replica | 4.7, 6.7, 6.6 s | 0.62, 0.56, 0.54 s |
| `pavane cluster start` returns | 9.6, 9.1, 8.8 s | 3.1, 3.0, 2.6 s |
| Every shard serves | 11.4, 12.5, 12.1 s | 5.7, 5.5, 6.2 s |

The rest is the start of 325 processes, the elections, and the leaders' rebuilds, which share the disk with the followers'.
