//! The padding of batches to 4 KiB pages, and the logs of release 0.4.0, whose batches share pages.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;

use tempfile::TempDir;

use crate::corruption::{count_records, create_memory_directory};
use crate::*;

const SECTOR_BYTES: usize = 512;
/// The first is longer than a block, so that the segment is not prewritten.
const RECORD_LENGTHS: [usize; 3] = [5000, 100, 4200];
/// The sectors of the last batch in the log of 0.4.0. The segment header has 8, and the other batches 10 and 1.
const LAST_BATCH_SECTORS: std::ops::Range<usize> = 19..28;

/// Returns a copy of the log that `append_session` of release 0.4.0 wrote for `RECORD_LENGTHS`.
fn copy_released_log() -> TempDir {
    let directory = create_memory_directory();
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/log-0.4.0");
    copy_files(&source, directory.path());
    directory
}

/// Appends a record of `length` bytes, and then overwrites each 4 KiB page that the append has changed.
/// A disk with physical sectors of that size may do so when it loses power. Expects the earlier records.
fn verify_torn_append(path: &Path, earlier_lengths: &[usize], length: usize) {
    let (mut writer, mut expected) = open_log(path).unwrap();
    for &length in earlier_lengths {
        expected.extend(append_batch(&mut writer, &[length]));
    }
    let previous_contents: BTreeMap<_, _> = (list_segments(path).into_iter())
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect();
    append_batch(&mut writer, &[length]);
    drop(writer);
    for segment_path in list_segments(path) {
        let mut previous = previous_contents
            .get(&segment_path)
            .cloned()
            .unwrap_or_default();
        edit_file(&segment_path, |bytes| {
            previous.resize(bytes.len(), 0);
            let pages = bytes
                .chunks_mut(BLOCK_BYTES)
                .zip(previous.chunks(BLOCK_BYTES));
            // The header of a segment is synced before its first batch is written.
            for (page, _) in pages.skip(1).filter(|(page, previous)| page != previous) {
                page.fill(0xa5);
            }
        });
    }
    assert_eq!(recover_records(path).unwrap(), expected);
}

#[test]
fn torn_physical_sectors_destroy_no_earlier_batch() {
    for length in RECORD_LENGTHS {
        verify_torn_append(create_memory_directory().path(), &[5000, 100], length);
    }
}

#[test]
fn released_log_that_ends_inside_a_page_is_safe_to_append_to() {
    let directory = copy_released_log();
    let bytes = fs::read(&list_segments(directory.path())[0]).unwrap();
    let last_position = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    assert_eq!(last_position / SECTOR_BYTES + 1, LAST_BATCH_SECTORS.end);
    verify_torn_append(directory.path(), &[], 5000);
    verify_torn_append(directory.path(), &[5000], 100);

    let (writer, records) = open_log(directory.path()).unwrap();
    let lengths = records.iter().map(|(_, record)| record.len());
    assert!(lengths.eq(RECORD_LENGTHS.into_iter().chain([5000])));
    for (offset, record) in records {
        assert_eq!(record, create_bytes(offset, record.len()));
        let bytes = writer.create_reader().read_range(offset, record.len());
        assert_eq!(bytes.unwrap(), record);
    }
}

#[test]
fn any_subset_of_the_last_batch_loses_only_that_batch() {
    verify_lost_sectors(&copy_released_log(), &Vec::from_iter(LAST_BATCH_SECTORS));

    // With padding to pages, the last batch has the sectors 32 to 47. Those from 41 hold only padding.
    let directory = create_memory_directory();
    append_session(directory.path(), &RECORD_LENGTHS);
    verify_lost_sectors(&directory, &Vec::from_iter((32..=41).chain([47])));
}

/// Zeroes each non-empty subset of `sector_indices`, which begins with the data sectors of the last batch.
/// That batch must be dropped exactly if one of those is lost.
fn verify_lost_sectors(directory: &TempDir, sector_indices: &[usize]) {
    let path = &list_segments(directory.path())[0];
    let bytes = fs::read(path).unwrap();
    for lost_mask in 1..1u32 << sector_indices.len() {
        let mut torn = bytes.clone();
        for (bit_index, sector_index) in sector_indices.iter().enumerate() {
            if lost_mask >> bit_index & 1 == 1 {
                torn[sector_index * SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
            }
        }
        fs::write(path, torn).unwrap();
        let is_intact = lost_mask.trailing_zeros() as usize >= LAST_BATCH_SECTORS.len();
        let record_count = count_records(directory.path()).unwrap();
        assert_eq!(record_count, 2 + usize::from(is_intact), "{lost_mask:b}");
    }
}

#[test]
fn bit_flip_in_any_byte_of_a_short_block_is_reported_or_harmless() {
    let directory = copy_released_log();
    let path = &list_segments(directory.path())[0];
    let bytes = fs::read(path).unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    for position in BLOCK_BYTES as u64..(LAST_BATCH_SECTORS.end * SECTOR_BYTES) as u64 {
        let byte = bytes[position as usize];
        file.write_all_at(&[byte ^ 1 << (position % 8)], position)
            .unwrap();
        match count_records(directory.path()) {
            Ok(record_count) => assert!(position % 512 >= 508 && record_count == 3, "{position}"),
            Err(error) => assert!(error.is_corruption(), "{error}"),
        }
        file.write_all_at(&[byte], position).unwrap();
    }
}

#[test]
fn record_of_every_length_is_read_back() {
    let directory = create_memory_directory();
    let (mut writer, _) = open_log(directory.path()).unwrap();
    let reader = writer.create_reader();
    for length in BLOCK_BYTES..2 * BLOCK_BYTES {
        let (offset, expected) = append_batch(&mut writer, &[length]).remove(0);
        assert_eq!(reader.read_range(offset, length).unwrap(), expected);
        writer.delete_prefix(offset);
    }
}
