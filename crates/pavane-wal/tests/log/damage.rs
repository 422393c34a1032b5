//! With `copies_metadata`, damage to a segment costs only the payloads in the damaged blocks.

use std::ops::Range;

use pavane_wal::Reader;
use proptest::prelude::*;

use super::*;

/// The bytes at each end of a record that are no payload.
const METADATA_BYTES: usize = 10;
const RECORD_LENGTHS: [usize; 12] = [
    100, 9000, 50, 4100, 30, 20_000, 70, 70, 5000, 4028, 4030, 60,
];

fn list_payload_ranges((offset, bytes): &Record) -> Vec<Range<u64>> {
    Vec::from_iter(Some(
        offset + METADATA_BYTES as u64..offset + (bytes.len() - METADATA_BYTES) as u64,
    ))
}

fn remove_payload((offset, bytes): &Record) -> Record {
    let mut bytes = bytes.clone();
    let end = bytes.len() - METADATA_BYTES;
    bytes[METADATA_BYTES..end].fill(0);
    (*offset, bytes)
}

struct RecoveredLog {
    writer: Writer,
    records: Vec<Record>,
    damaged_ranges: Vec<Range<u64>>,
}

fn recover_log(path: &Path, starts_at_checkpoint: bool) -> Result<RecoveredLog> {
    let mut recovery = lock_directory(path)?.recover(Options {
        initial_segment_bytes: SMALL_SEGMENT_BYTES,
        max_segment_bytes: SMALL_SEGMENT_BYTES,
        copies_metadata: true,
        starts_at_checkpoint,
        ..Options::default()
    })?;
    let mut records = Vec::new();
    while let Some((offset, bytes)) = recovery.read_record()? {
        let record = (offset, bytes.to_vec());
        recovery.copy_missing_metadata(|| list_payload_ranges(&record))?;
        records.push(record);
    }
    Ok(RecoveredLog {
        records,
        damaged_ranges: recovery.take_damaged_ranges(),
        writer: recovery.finish()?,
    })
}

/// Appends `RECORD_LENGTHS` `cycle_count` times. The last record is the checkpoint.
fn write_records(writer: &mut Writer, cycle_count: usize) -> Vec<Record> {
    let append_record = |length| {
        let offset = writer.get_end_offset();
        let record = (offset, create_bytes(offset, length));
        writer
            .append_record(offset, &record.1, &list_payload_ranges(&record))
            .unwrap();
        record
    };
    let records = Vec::from_iter(
        RECORD_LENGTHS
            .repeat(cycle_count)
            .into_iter()
            .map(append_record),
    );
    writer.set_checkpoint(records.last().unwrap().0);
    records
}

fn create_log(cycle_count: usize) -> (tempfile::TempDir, Vec<Record>) {
    let directory = tempfile::tempdir().unwrap();
    let records = write_records(
        &mut recover_log(directory.path(), false).unwrap().writer,
        cycle_count,
    );
    (directory, records)
}

fn verify_log(reader: &Reader) -> Vec<Range<u64>> {
    let (mut offset, mut ranges) = (0, Vec::new());
    while let Some(verification) = reader.verify_batch(offset).unwrap() {
        assert!(verification.end_offset > offset);
        offset = verification.end_offset;
        ranges.extend(verification.damaged_ranges);
    }
    ranges
}

fn flip_first_batch(path: &Path) {
    edit_file(&list_segments(path)[0], |bytes| {
        bytes[BLOCK_BYTES + 40] ^= 1
    });
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn damaged_blocks_cost_only_their_payloads(
        faults in prop::collection::vec((any::<prop::sample::Index>(), 0..8usize, any::<bool>()), 1..6),
        starts_at_checkpoint: bool,
    ) {
        let (directory, expected) = create_log(3);
        for &(segment, block_index, is_zeroed) in &faults {
            edit_file(segment.get::<PathBuf>(&list_segments(directory.path())), |bytes| {
                let block = &mut bytes[block_index * BLOCK_BYTES..][..BLOCK_BYTES];
                if is_zeroed { block.fill(0) } else { block[40] ^= 1 }
            });
        }
        let log = recover_log(directory.path(), starts_at_checkpoint).unwrap();
        let skipped_count = if starts_at_checkpoint { expected.len() - 1 } else { 0 };
        prop_assert!(log.records.iter().map(remove_payload).eq(expected[skipped_count..].iter().map(remove_payload)));

        let reader = log.writer.create_reader();
        let ranges = verify_log(&reader);
        prop_assert!(starts_at_checkpoint || ranges == log.damaged_ranges);
        prop_assert!(ranges.iter().map(|range| range.end - range.start).sum::<u64>() <= (faults.len() * BLOCK_BYTES) as u64);
        for (offset, bytes) in expected.iter().rev() {
            let is_intact = ranges.iter().all(|range| range.end <= *offset || range.start >= offset + bytes.len() as u64);
            let result = reader.read_range(*offset, bytes.len()).ok();
            prop_assert_eq!(result.as_deref(), is_intact.then_some(&bytes[..]));
        }
    }
}

#[test]
fn truncated_synced_tail_is_damage_and_not_a_torn_write() {
    let (directory, expected) = create_log(1);
    for path in list_segments(directory.path()) {
        edit_file(&path, Vec::clear);
    }
    let mut log = recover_log(directory.path(), false).unwrap();
    assert_eq!(
        log.records,
        Vec::from_iter(expected.iter().map(remove_payload))
    );
    assert_eq!(
        log.damaged_ranges.last().unwrap().end,
        log.writer.get_end_offset()
    );
    let appended = write_records(&mut log.writer, 1);
    drop(log);
    assert_eq!(
        recover_log(directory.path(), false).unwrap().records[expected.len()..],
        appended
    );
}

#[test]
fn recovery_replaces_missing_and_damaged_metadata() {
    for is_deleted in [true, false] {
        let (directory, expected) = create_log(1);
        let path = list_segments(directory.path())[0].with_extension("meta");
        match is_deleted {
            true => fs::remove_file(path).unwrap(),
            false => edit_file(&path, |bytes| bytes[60] ^= 1),
        }
        assert_eq!(
            recover_log(directory.path(), false).unwrap().records,
            expected
        );
        flip_first_batch(directory.path());
        let records = recover_log(directory.path(), false).unwrap().records;
        assert_eq!(records[0], remove_payload(&expected[0]));
        assert_eq!(records[1..], expected[1..]);
    }
}

#[test]
fn deleted_records_without_metadata_get_it_at_the_next_recovery() {
    let (directory, _) = create_log(1);
    let path = directory.path();
    let mut writer = recover_log(path, false).unwrap().writer;
    let expected = write_records(&mut writer, 1).split_off(2);
    writer.delete_prefix(expected[0].0);
    drop(writer);
    let mut segment_paths = list_segments(path);
    for segment_path in &segment_paths {
        fs::remove_file(segment_path.with_extension("meta")).unwrap();
    }
    for _ in 0..3 {
        assert_eq!(recover_log(path, false).unwrap().records, expected);
    }
    segment_paths.retain(|path| path.with_extension("meta").exists());
    edit_file(&segment_paths[0], |bytes| bytes[BLOCK_BYTES + 40] ^= 1);
    assert_eq!(recover_log(path, false).unwrap().records, expected);
}

/// Release 0.6.0 wrote this log, and panics in its recovery. Segment 1 has deleted records at the offsets 100, 200
/// and 300, and a retained one at 400. The first two have no frame, and the third has the end sector of the fourth.
fn copy_mispaired_log() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let fixture_path = Path::new("tests/fixtures/mispaired-metadata-0.6.0");
    copy_files(fixture_path, directory.path());
    directory
}

fn flip_mispaired_batch(path: &Path) {
    edit_file(&list_segments(path)[1], |bytes| {
        bytes[3 * BLOCK_BYTES + 40] ^= 1
    });
}

#[test]
fn log_that_release_0_6_0_panics_in_has_all_records() {
    let (directory, expected) = (copy_mispaired_log(), [(400, create_bytes(400, 100))]);
    for _ in 0..2 {
        let log = recover_log(directory.path(), false).unwrap();
        assert_eq!(log.records, expected);
    }
    flip_mispaired_batch(directory.path());
    let log = recover_log(directory.path(), false).unwrap();
    assert_eq!(log.records, expected);
}

#[test]
fn frame_with_the_end_of_a_later_batch_does_not_hide_that_batch() {
    let directory = copy_mispaired_log();
    flip_mispaired_batch(directory.path());
    assert!(recover_log(directory.path(), false).is_err_and(|error| error.is_corruption()));
}

#[test]
fn manifest_and_its_copy_replace_each_other() {
    let (directory, expected) = create_log(1);
    for name in ["manifest", "manifest.copy", "manifest"] {
        edit_file(&directory.path().join(name), |bytes| bytes[20] ^= 1);
        assert_eq!(
            recover_log(directory.path(), false).unwrap().records,
            expected
        );
    }
}

#[test]
fn recovery_rewrites_the_header_of_each_metadata_file() {
    for starts_at_checkpoint in [false, true] {
        let (directory, expected) = create_log(3);
        for extension in ["meta", "wal"] {
            for path in list_segments(directory.path()).iter().take(2) {
                edit_file(&path.with_extension(extension), |bytes| bytes[0] ^= 1);
            }
            let log = recover_log(directory.path(), starts_at_checkpoint).unwrap();
            assert_eq!(log.records.last(), expected.last());
        }
    }
}

#[test]
fn damage_to_both_copies_of_a_record_is_corruption() {
    let (directory, _) = create_log(1);
    edit_file(
        &list_segments(directory.path())[0].with_extension("meta"),
        |bytes| bytes[60] ^= 1,
    );
    flip_first_batch(directory.path());
    assert!(recover_log(directory.path(), false).is_err_and(|error| error.is_corruption()));
}

#[test]
fn recycled_metadata_files_add_no_record() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = recover_log(directory.path(), false).unwrap().writer;
    for _ in 0..6 {
        let records = write_records(&mut writer, 1);
        writer.delete_prefix(records[0].0);
    }
    let end_offset = writer.get_end_offset();
    drop(writer);
    let log = recover_log(directory.path(), false).unwrap();
    assert_eq!(
        (log.writer.get_end_offset(), log.damaged_ranges),
        (end_offset, Vec::new())
    );
    drop(log.writer);
    let paths = fs::read_dir(directory.path())
        .unwrap()
        .map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension() == Some("meta".as_ref())) {
        assert!(path.with_extension("wal").exists(), "{path:?}");
    }
}

/// Returns the numbers of repaired and of unreadable records.
fn repair_metadata(reader: &Reader) -> (usize, usize) {
    let (mut offset, mut counts) = (0, (0, 0));
    while let Some(repair) = reader.repair_metadata(offset..u64::MAX).unwrap() {
        offset = repair.end_offset;
        counts = (
            counts.0 + repair.repaired_count,
            counts.1 + repair.unreadable_count,
        );
    }
    counts
}

#[test]
fn verification_detects_a_corrupt_metadata_file() {
    let damages: [fn(&Path); 3] = [
        |path| edit_file(path, |bytes| bytes[60] ^= 1),
        |path| edit_file(path, |bytes| bytes.fill(0)),
        |path| fs::remove_file(path).unwrap(),
    ];
    for damage_file in damages {
        let (directory, expected) = create_log(3);
        let log = recover_log(directory.path(), false).unwrap();
        assert_eq!(repair_metadata(&log.writer.create_reader()), (0, 0));
        damage_file(&list_segments(directory.path())[0].with_extension("meta"));
        assert!(repair_metadata(&log.writer.create_reader()).0 > 0);
        assert_eq!(repair_metadata(&log.writer.create_reader()), (0, 0));
        drop(log);
        flip_first_batch(directory.path());
        assert_eq!(
            recover_log(directory.path(), false).unwrap().records,
            expected
        );
    }
}

#[test]
fn repair_of_the_active_metadata_file_shares_it_with_the_writer() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = recover_log(directory.path(), false).unwrap().writer;
    let offset = writer.append_record(0, &create_bytes(0, 100), &[]).unwrap();
    let path = list_segments(directory.path())[0].with_extension("meta");
    edit_file(&path, |bytes| bytes[60] ^= 1);
    assert_eq!(repair_metadata(&writer.create_reader()), (1, 0));
    (writer.append_record(offset, &create_bytes(offset, 100), &[])).unwrap();
    assert_eq!(repair_metadata(&writer.create_reader()), (0, 0));

    edit_file(&path, |bytes| bytes.fill(0));
    flip_first_batch(directory.path());
    assert_eq!(repair_metadata(&writer.create_reader()), (1, 1));
}

#[test]
fn deleted_segment_costs_only_its_payloads_if_a_later_one_shows_its_end() {
    for starts_at_checkpoint in [false, true] {
        let (directory, expected) = create_log(3);
        let segments = list_segments(directory.path());
        segments[..2]
            .iter()
            .for_each(|path| fs::remove_file(path).unwrap());
        for _ in 0..2 {
            let log = recover_log(directory.path(), starts_at_checkpoint).unwrap();
            assert_eq!(log.records.last(), expected.last());
            assert!(starts_at_checkpoint || log.records[0] == remove_payload(&expected[0]));
            assert_eq!(verify_log(&log.writer.create_reader())[0].start, 0);
        }
    }
}

/// A link to `/dev/null` takes the place of each metadata file, since a sync of that device fails.
#[test]
fn metadata_file_is_synced_without_a_further_append() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = recover_log(directory.path(), false).unwrap().writer;
    writer.append_record(0, b"first", &[]).unwrap();
    let path = list_segments(directory.path())[0].with_extension("meta");
    let link_path = directory.path().join("link");
    std::os::unix::fs::symlink("/dev/null", &link_path).unwrap();
    fs::rename(link_path, path).unwrap();
    _ = writer.append_record(5, b"second", &[]);
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(20);
    while writer.poll_failure().is_ok() {
        assert!(std::time::Instant::now() < deadline, "no sync");
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    let error = writer.poll_failure().unwrap_err().to_string();
    assert!(error.contains("sync") && error.contains(".meta"), "{error}");
}
