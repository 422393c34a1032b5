//! Torn tails, damaged files and a failing file system.

use std::os::unix::fs::FileExt;

use proptest::prelude::*;
use tempfile::{TempDir, tempdir};

use crate::*;

/// Creates three segments, each with a one-block and a two-block batch.
fn create_three_segments() -> (TempDir, Vec<Record>) {
    let directory = tempdir().unwrap();
    let records = (0..3)
        .flat_map(|_| append_session(directory.path(), &[100, 5000]))
        .collect();
    (directory, records)
}

/// Reads the records and changes no file.
pub fn count_records(path: &Path) -> Result<usize> {
    let mut recovery = lock_directory(path)?.recover(Options::default())?;
    let mut record_count = 0;
    while let Some((offset, record)) = recovery.read_record()? {
        assert_eq!(record, create_bytes(offset, record.len()));
        record_count += 1;
    }
    Ok(record_count)
}

fn assert_corruption(path: &Path, expected_cause: &str) {
    let error = recover_records(path).unwrap_err();
    assert!(
        error.is_corruption() && error.to_string().contains(expected_cause),
        "{error}"
    );
}

/// Recovery syncs, so the exhaustive tests run in memory where that is possible.
pub fn create_memory_directory() -> TempDir {
    tempfile::tempdir_in("/dev/shm")
        .or_else(|_| tempdir())
        .unwrap()
}

#[test]
fn tail_torn_at_any_length_loses_only_the_last_batch() {
    let directory = create_memory_directory();
    append_session(directory.path(), &[100, 5000]);
    let path = &list_segments(directory.path())[0];
    let bytes = fs::read(path).unwrap();
    // The last four bytes are a stamp, without which the data is still complete.
    let complete_length = 4 * BLOCK_BYTES - 4;
    for length in 2 * BLOCK_BYTES..=4 * BLOCK_BYTES {
        let mut zeroed = bytes[..length].to_vec();
        zeroed.resize(bytes.len(), 0);
        for torn in [&bytes[..length], &zeroed] {
            fs::write(path, torn).unwrap();
            let record_count = count_records(directory.path()).unwrap();
            // A tear in the zero padding of the last sector leaves the record intact.
            let is_intact = record_count == 2 && length > 4 * BLOCK_BYTES - 512;
            assert!(
                is_intact || (record_count == 1 && length < complete_length),
                "length {length}"
            );
        }
    }
}

#[test]
fn log_continues_after_a_torn_batch_whose_later_blocks_were_written() {
    let directory = tempdir().unwrap();
    let mut expected = append_session(directory.path(), &[100, 12_000]);
    edit_file(&list_segments(directory.path())[0], |bytes| {
        bytes[2 * BLOCK_BYTES..][..512].fill(0)
    });
    expected.pop();
    assert_eq!(recover_records(directory.path()).unwrap(), expected);
    expected.extend(append_session(directory.path(), &[50, 60]));
    assert_eq!(recover_records(directory.path()).unwrap(), expected);
}

#[test]
fn bit_flip_in_any_written_byte_is_reported_or_harmless() {
    let directory = create_memory_directory();
    append_session(directory.path(), &[100, 5000]);
    let segment_path = list_segments(directory.path()).remove(0);
    for path in [segment_path, directory.path().join("manifest")] {
        let bytes = fs::read(&path).unwrap();
        let file = fs::File::options().write(true).open(&path).unwrap();
        for (position, byte) in bytes.into_iter().enumerate().take(4 * BLOCK_BYTES) {
            file.write_all_at(&[byte ^ 1 << (position % 8)], position as u64)
                .unwrap();
            let is_stamp = position % 512 >= 508;
            match count_records(directory.path()) {
                Ok(record_count) => assert!(is_stamp && record_count == 2, "byte {position}"),
                Err(error) => assert!(error.is_corruption(), "{error}"),
            }
            file.write_all_at(&[byte], position as u64).unwrap();
        }
    }
}

#[test]
fn erased_block_before_a_valid_batch_is_corruption() {
    for (segment_index, block_index) in [(2, 1), (1, 1), (1, 3), (0, 2)] {
        let (directory, _) = create_three_segments();
        edit_file(&list_segments(directory.path())[segment_index], |bytes| {
            bytes[block_index * BLOCK_BYTES..][..BLOCK_BYTES].fill(0);
        });
        assert_corruption(directory.path(), "but the records before it end at");
    }
}

#[test]
fn any_missing_file_is_corruption() {
    for file_name in [
        "000000000000.wal",
        "000000000001.wal",
        "000000000002.wal",
        "manifest",
    ] {
        let (directory, _) = create_three_segments();
        fs::remove_file(directory.path().join(file_name)).unwrap();
        assert_corruption(directory.path(), "is missing");
    }
}

#[test]
fn segment_of_another_log_is_corruption() {
    let ((directory, _), (other, _)) = (create_three_segments(), create_three_segments());
    fs::copy(
        &list_segments(other.path())[1],
        &list_segments(directory.path())[1],
    )
    .unwrap();
    assert_corruption(directory.path(), "names another log");
}

#[test]
fn corrupt_files_are_set_aside_and_the_log_restarts_empty() {
    let (directory, _) = create_three_segments();
    for (expected_name, expected_segment_count) in [("corrupt-1", 3), ("corrupt-2", 1)] {
        edit_file(&list_segments(directory.path())[0], |bytes| {
            bytes[BLOCK_BYTES + 50] ^= 1
        });
        assert_corruption(directory.path(), "block 1 fails its checksum");
        let destination = lock_directory(directory.path())
            .unwrap()
            .set_aside_files()
            .unwrap();
        assert_eq!(destination, directory.path().join(expected_name));
        assert!(list_segments(&destination).len() >= expected_segment_count);
        assert_eq!(append_session(directory.path(), &[100])[0].0, 0);
    }
}

#[test]
fn interrupted_move_of_the_files_is_completed_by_the_next_lock() {
    for prefix in ["corrupt", "outdated", "diverged"] {
        let (directory, records) = create_three_segments();
        let path = directory.path();
        let staging_path = path.join(format!("{prefix}.partial"));
        // A move that has renamed no file has not begun.
        fs::create_dir(&staging_path).unwrap();
        assert_eq!(count_records(path).unwrap(), records.len());
        assert!(!staging_path.exists());

        // The rename of the second segment fails.
        let locked = lock_directory(path).unwrap();
        let obstacle = staging_path.join("000000000001.wal");
        fs::create_dir_all(&obstacle).unwrap();
        let result = match prefix {
            "corrupt" => locked.set_aside_files(),
            "outdated" => locked.set_aside_outdated_files(),
            _ => locked.set_aside_diverged_files(),
        };
        assert!(result.is_err());
        drop(locked);
        fs::remove_dir(obstacle).unwrap();

        assert_eq!(count_records(path).unwrap(), 0);
        let destination = path.join(format!("{prefix}-1"));
        assert_eq!(count_records(&destination).unwrap(), records.len());
    }
}

#[test]
fn reader_reports_a_bit_flip_after_recovery() {
    let (directory, _) = create_three_segments();
    let (writer, _) = open_log(directory.path()).unwrap();
    edit_file(&list_segments(directory.path())[0], |bytes| {
        bytes[3 * BLOCK_BYTES + 50] ^= 1
    });
    let reader = writer.create_reader();
    assert!(reader.read_range(100, 5000).unwrap_err().is_corruption());
    assert_eq!(reader.read_range(0, 100).unwrap(), create_bytes(0, 100));
}

#[test]
fn failure_to_prepare_a_segment_poisons_the_log_and_loses_nothing() {
    let directory = tempdir().unwrap();
    let (mut writer, _) = open_log(directory.path()).unwrap();
    let obstacle = directory.path().join("000000000001.wal");
    fs::create_dir(&obstacle).unwrap();
    let record_count = (0..100)
        .take_while(|&offset| {
            writer
                .append(
                    offset,
                    &create_bytes(offset, 1).chunks(1).collect::<Vec<_>>(),
                )
                .is_ok()
        })
        .count();
    assert!((1..100).contains(&record_count));
    fs::remove_dir(&obstacle).unwrap();
    assert!(matches!(
        writer.append(record_count as u64, &["a"]),
        Err(pavane_wal::Error::Poisoned { .. })
    ));
    drop(writer);
    assert_eq!(count_records(directory.path()).unwrap(), record_count);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn overwritten_or_truncated_file_gives_corruption_or_a_correct_prefix(
        file_index in 0..3usize,
        position in any::<prop::sample::Index>(),
        garbage in prop::collection::vec(any::<u8>(), 0..6000),
        should_truncate in any::<bool>(),
    ) {
        let directory = create_memory_directory();
        let records: Vec<_> = (0..2).flat_map(|_| append_session(directory.path(), &[100, 5000])).collect();
        let file_name = ["manifest", "000000000000.wal", "000000000001.wal"][file_index];
        edit_file(&directory.path().join(file_name), |bytes| {
            let start = position.index(bytes.len().min(4 * BLOCK_BYTES));
            let end = if should_truncate { bytes.len() } else { bytes.len().min(start + garbage.len()) };
            bytes.splice(start..end, garbage);
        });
        match recover_records(directory.path()) {
            Ok(recovered) => {
                prop_assert!(records.starts_with(&recovered));
                prop_assert!(file_index == 2 || recovered == records);
            }
            Err(error) => prop_assert!(error.is_corruption(), "{}", error),
        }
    }
}

fn list_intact_offsets(path: &Path) -> Result<Vec<u64>> {
    let recovery = lock_directory(path)?.recover(Options::default())?;
    recovery
        .iter_intact_records()
        .map(|result| Ok(result?.0))
        .collect()
}

#[test]
fn intact_records_omit_exactly_the_damaged_batches() {
    // A segment has its header, a batch of one block, and one of two.
    let cases = [
        (0, 0, 0..2),
        (0, 1, 0..1),
        (1, 2, 3..4),
        (1, 3, 3..4),
        (2, 1, 4..5),
    ];
    for (segment_index, block_index, omitted_indices) in cases {
        let (directory, _) = create_three_segments();
        let mut expected = list_intact_offsets(directory.path()).unwrap();
        assert_eq!(expected.len(), 6);
        expected.drain(omitted_indices);
        let damage_block = |segment_index: usize, block_index: usize| {
            edit_file(&list_segments(directory.path())[segment_index], |bytes| {
                bytes[block_index * BLOCK_BYTES + 40] ^= 1
            })
        };
        damage_block(segment_index, block_index);
        assert_eq!(list_intact_offsets(directory.path()).unwrap(), expected);
        damage_block(2, 2);
        assert!(
            list_intact_offsets(directory.path())
                .unwrap_err()
                .is_corruption()
        );
    }
}
