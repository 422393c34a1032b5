# The second start after a power loss or an upgrade panicked

**Found by** a model that wrote none of the code, testing replication under power losses.

**How it showed.** After a power loss under load, or the upgrade from 0.5.0, the first start served. The next one, and each later one, panicked in
`BatchMetadata::new` with `range end index 382 out of range`. The replicas of a group compact at the same time, so it often hit a majority.

**Cause.** Recovery rewrote the missing frames of a `.meta` file only for the records that it returned, and not for the deleted ones at the start of the first segment.
At the second start such a record stayed in `uncopied_record`, because a batch that has a frame did not clear it. It was then paired with the payload ranges and
the end sector of the first retained record. If that record had no payload, the start succeeded and stored a frame with the wrong end sector. After damage to that frame's batch,
recovery skipped the following one without an error.

**Fix.**

- Each batch clears `uncopied_record`, and `BatchMetadata::new` asserts that the end sector fits the header.
- `MetadataFile::load` drops a frame whose end sector contradicts its header or overlaps the next frame, and recovery then rewrites it. The header alone is not enough, because
  the short blocks of 0.3.0 and 0.4.0 allow eight end sectors.
- Deleted records get frames too, so damage to one no longer costs the log.

| Rejected | Reason |
|---|---|
| Only clear the field | The wrong frames that 0.6.0 has stored remain |
| Frames without contents for deleted records | A power loss can restore an earlier manifest, under which they are retained |

**Tests.** In `tests/log/damage.rs` of `pavane-wal`: `deleted_records_without_metadata_get_it_at_the_next_recovery`, and two tests on a log that 0.6.0 wrote and panics in,
`log_that_release_0_6_0_panics_in_has_all_records` and `frame_with_the_end_of_a_later_batch_does_not_hide_that_batch`. All three fail on 0.6.0.

**Cost.** The new frames of deleted records include their payloads: at most one segment, once after a power loss or an upgrade. No format changes.
