# Repairing a damaged log entry by entry

**Problem.** A replica set its whole log aside at the first damaged block. With one flipped bit in a different entry on each of two replicas, and
a third replica one commit behind, the group stopped although every entry had an intact copy. Nothing read old segments, so such damage accumulated.

The obstacle is that a damaged record also held the replica's own facts: its term, a truncation, the positions of entries. No peer has those. Alagappan
et al. (FAST 2018) store them apart from the entries. Here, that is the record without its spilled payloads.

| Where the facts come from | Result |
|---|---|
| Inferred from the intact records, as in 0.5.0 | Kept only for damage without a copy. It gives only the log's end, and not if the last record is damaged. Deleting it was wrong: with one flipped bit on each of two replicas, 0.5.0 served its own data directory, and the new build did not |
| A copy in the next batch | Not built. One bad range covers both, and the last batch needs an extra write when the log goes idle |
| A second file, synced with each batch | Not built: a second sync on the commit path |
| A second file, written after the sync and left to writeback | Chosen. It changes no existing format, and recovery refills it. It took 5.7 MB beside 314 MB of segments in the load test below |

| Where the repaired payload goes | Result |
|---|---|
| Over the damaged block | Not built. A block may also hold truncated or dropped payloads that no peer has, and zeros in their place would have a valid checksum |
| A second `SpillSequence` of the replica | Chosen. The checker sees it. The damaged block stays until compaction |

**An entry without any intact copy.** If it is uncommitted and ends the longest log, it blocks every `recover`, so it must be discarded. Counting the replicas that
lack it is not enough: the append may still be in flight, and complete a majority with the acknowledgement of the replica that has discarded it. The peers
therefore raise their terms as they answer (mutation `entry-query-keeps-the-term`). The paper lets the elected leader decide; ours has by then appended
after the entry.

**Wrong guess.** Damage before the checkpoint seemed to need nothing new. But the search for a batch in a skipped segment followed block headers, so one
damaged block also failed reads of intact entries after it. The search now skips invalid blocks.

**The tail of an unreplicated log.** Lost final sectors equal a torn write, unless something was stored after the sync and before the reply. The progress
record is that, once it is synced. A write beside the batch's own would turn each ordinary power loss into a reported loss. In 0.5.0, a shard of one replica started
on such a log, and only the sequencer's comparison noticed.

**An applied entry without any intact copy** blocked each catch-up and backup until compaction dropped it, which an idle group never does. After a failed repair, the leader's replica now
makes its role write the next chunk of a checkpoint, up to 4 MiB for each attempt. If the entry is then retained only for readers of the log, catch-ups and backups begin after it.
Dropping the entries up to it was rejected: the only intact copy may be on a replica that is down. The scenario is `damaged-applied-entry-2`; one with a catch-up did not finish in 26 minutes.
A mutation that omits the checkpoint survives it, because a second read always succeeds in the checker; the simulation test failed without it.

**Verifying the metadata files.** Each pass of the background verification now ends by appending the frames that a file lacks. Only the node knows the positions of a record's payloads, so such a frame
has the whole record, and does not fit where the damaged one was. The writer and the verification therefore share the end of the active file. Records that recovery skipped get no frame, which would double a log of 0.5.0.

## Measurements

Median `compare_and_set` latency in ms, from `metastore bench` with `small.toml`, 10,000 keys and 2,000 commits/s for 5 s, on one shard and one sequencer. The runs alternated, on a
32-core virtual machine with a load average near 46 from other work. The second build also has other changes since 0.5.0.

| Replicas | 0.5.0 | With metadata files, or the second sync |
|---|---|---|
| 3 | 10.0, 12.5, 8.8 | 10.9, 13.0, 7.8 |
| 1 | 7.0, 5.3, 6.9 | 9.8, 9.7, 15.8 |

With 3 replicas the 99th percentiles were 32, 37 and 33 ms against 33, 34 and 57 ms; with one, 22, 19 and 21 ms against 190, 26 and 38 ms.

Under that rate for 45 s, 96 random writes of 1 byte to 16 KiB went into the segment files of all six replicas, and all were killed twice. They repaired 115
entries, set no log aside, and served again after 3.2 and 4.1 s. The benchmark found no violation.

## What remains

| Case | Result |
|---|---|
| A needed record is damaged or deleted in both files | The log is set aside, and supplies [only the later entries](bugs/corrupt-majority-lacks-commit.md) |
| A record is damaged before it has a copy: in a log of 0.5.0 at its first start, or [just before a power loss](bugs/deleted-segment-discards-log.md) | The same. On a majority that stops the group, unless the later records show the logs' ends and an intact replica has them |
| A commit is damaged on one replica, and the other that had it returns to an old disk without noticing | It is discarded, unless a later entry or an announcement shows the commit |
| The background verification finds damage on a node with unreplicated state | It is logged. A checkpoint pass from memory could replace it |
