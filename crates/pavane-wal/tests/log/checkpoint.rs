//! Recovery that starts at a checkpoint, and reads of the records that it skipped.

use proptest::prelude::*;

use crate::corruption::create_memory_directory;
use crate::*;

const OPTIONS: Options = Options {
    copies_metadata: false,
    metadata_sync_interval: std::time::Duration::ZERO,
    acknowledged_offset: None,
    initial_segment_bytes: 256 << 10,
    max_segment_bytes: 256 << 10,
    allocation: pavane_wal::Allocation::Adaptive,
    starts_at_checkpoint: true,
    skips_damaged_prefix: false,
};

/// Appends one record for each of `lengths`. The checkpoint starts at the third from the end.
fn create_log(path: &Path, lengths: &[usize]) -> Vec<Record> {
    let (mut writer, _) = open_log_with(path, OPTIONS).unwrap();
    let records: Vec<_> = lengths
        .iter()
        .flat_map(|&length| append_batch(&mut writer, &[length]))
        .collect();
    writer.set_checkpoint(records[records.len() - 3].0);
    records
}

#[test]
fn short_log_is_replayed_whole() {
    let directory = create_memory_directory();
    let expected = create_log(directory.path(), &[10_000; 50]);
    assert_eq!(
        open_log_with(directory.path(), OPTIONS).unwrap().1,
        expected
    );
}

#[test]
fn damage_before_the_checkpoint_fails_the_read_and_a_full_recovery() {
    let directory = create_memory_directory();
    let records = create_log(directory.path(), &[10_000; 100]);
    edit_file(&list_segments(directory.path())[0], |bytes| {
        bytes[100_000] ^= 1
    });
    let (writer, replayed) = open_log_with(directory.path(), OPTIONS).unwrap();
    assert_eq!(replayed, records[97..]);
    assert!(
        writer
            .create_reader()
            .read_range(0, 200_000)
            .unwrap_err()
            .is_corruption()
    );
    drop(writer);
    assert!(
        recover_records(directory.path())
            .unwrap_err()
            .is_corruption()
    );
}

#[test]
fn missing_or_emptied_segment_before_the_checkpoint_is_corruption() {
    let directory = create_memory_directory();
    create_log(directory.path(), &[10_000; 150]);
    let path = &list_segments(directory.path())[1];
    edit_file(path, |bytes| bytes.truncate(BLOCK_BYTES));
    assert!(
        open_log_with(directory.path(), OPTIONS)
            .err()
            .unwrap()
            .is_corruption()
    );
    fs::remove_file(path).unwrap();
    assert!(
        open_log_with(directory.path(), OPTIONS)
            .err()
            .unwrap()
            .is_corruption()
    );
}

#[test]
fn damaged_prefix_is_skipped_wherever_the_damage_is() {
    let options = Options {
        skips_damaged_prefix: true,
        ..OPTIONS
    };
    // The header, the first batch, a later one, and all batches of a segment.
    for range in [
        0..1,
        BLOCK_BYTES..4 * BLOCK_BYTES,
        30_000..30_001,
        BLOCK_BYTES..usize::MAX,
    ] {
        for segment_index in 0..2 {
            let directory = create_memory_directory();
            let (mut writer, _) = open_log_with(directory.path(), OPTIONS).unwrap();
            let mut records = Vec::new();
            for _ in 0..4 {
                (0..3).for_each(|_| records.extend(append_batch(&mut writer, &[10_000])));
                writer.close_segment();
            }
            writer.store_checkpoint(records[9].0).unwrap();
            drop(writer);
            edit_file(&list_segments(directory.path())[segment_index], |bytes| {
                (bytes.iter_mut().take(range.end).skip(range.start)).for_each(|byte| *byte ^= 1)
            });
            assert!(
                recover_records(directory.path())
                    .unwrap_err()
                    .is_corruption()
            );
            let (writer, replayed) = open_log_with(directory.path(), options).unwrap();
            assert_eq!(replayed, records[9..]);
            let reader = writer.create_reader();
            for (index, (offset, expected)) in records.iter().enumerate() {
                match reader.read_range(*offset, expected.len()) {
                    Ok(bytes) => assert_eq!(bytes, expected),
                    Err(error) => assert!(
                        error.is_corruption() && index / 3 == segment_index,
                        "{index}: {error}"
                    ),
                }
            }
        }
    }
}

#[test]
fn checkpoint_whose_end_is_lost_is_not_used() {
    let directory = create_memory_directory();
    let mut expected = create_log(directory.path(), &[10_000; 100]);
    let mut paths = list_segments(directory.path());
    paths.retain(|path| {
        fs::read(path).unwrap()[BLOCK_BYTES..]
            .iter()
            .any(|&byte| byte != 0)
    });
    edit_file(paths.last().unwrap(), |bytes| {
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap() - 1000)
    });
    expected.pop();
    assert!(
        open_log_with(directory.path(), OPTIONS)
            .err()
            .unwrap()
            .is_corruption()
    );
    expected.extend(append_session(directory.path(), &[20_000]));
    assert_eq!(
        open_log_with(directory.path(), OPTIONS).unwrap().1,
        expected
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn skipped_records_are_readable_in_any_order(
        lengths in prop::collection::vec(prop_oneof![1..600usize, 4020..4040usize, 10_000..90_000usize], 100),
        indices in prop::collection::vec(0..100usize, 50),
    ) {
        prop_assume!(lengths[..97].iter().sum::<usize>() > 600_000);
        let directory = create_memory_directory();
        let records = create_log(directory.path(), &lengths);
        let (mut writer, replayed) = open_log_with(directory.path(), OPTIONS).unwrap();
        prop_assert_eq!(&replayed, &records[97..]);
        let reader = writer.create_reader();
        for (offset, expected) in indices.iter().map(|&index| &records[index]).chain(&records) {
            prop_assert_eq!(&reader.read_range(*offset, expected.len()).unwrap(), expected);
        }
        writer.delete_prefix(records[indices[0]].0);
        drop(writer);
        prop_assert!(recover_records(directory.path()).unwrap().ends_with(&records[indices[0]..]));
    }
}
