# A deleted segment, a bad sector without data, or a bit flip after a power loss cost a replica its log

**Found by** models that wrote none of the code, testing disk faults.

**How it showed.** Each entry was intact on some replica, and the group stopped.

| Fault | Cause | Fix |
|---|---|---|
| Two replicas each lacked a segment | A missing file was corruption, although its metadata file described every record | It reads as an empty file, so its entries are damaged and get repaired |
| One sector after the last batch returned `EIO` | The search for a torn batch passed the error on | After an unwritten block, the search skips the sector |
| Two replicas each had one flipped bit after a power loss | The metadata files were left to the kernel's writeback, for up to 30 s | The log's background thread syncs them 256 ms after a write |

A deleted segment, or an unreadable block right after the last batch, may hide a further batch. Recovery therefore accepts it only if a later segment continues at that offset,
or, for a deleted one, if the progress record is exact and is not beyond it. Otherwise the error stands.

**A regression.** The first version let that record excuse an unreadable block too. A model that wrote none of the code killed a node during a sync, and failed one read of that batch at the next start.
The start dropped it, and once it was readable again it overlapped the next segment, so the log was corrupt. That part was undone, and has returned with what it lacked: recovery now truncates the segment after its last batch, and syncs that, before it writes another.
After a power loss the record is not exact, the sector may hold an acknowledged batch, and the start still waits for the other replicas.
A deleted last segment with such a batch has the same effect if someone puts it back after a start.

**Tests.** `deleted_segment_costs_only_its_payloads_if_a_later_one_shows_its_end` failed with "the segment is missing", `metadata_file_is_synced_without_a_further_append` with "no sync", and
`majority_with_deleted_segments_supplies_the_commit_that_the_intact_replica_missed` with "its stored data is lost". `bad_sector_stops_a_replica_only_if_it_could_hold_an_acknowledged_batch` failed with "the log is kept". It also requires the truncation.

**Cost.** Each such sync commits the file system's journal, off the commit path. With more than 8 replicas on a host the interval grows by 32 ms for each, so a host makes at most about 31 rounds a second.
Their effect on latency was not measured.
