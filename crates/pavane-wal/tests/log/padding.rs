//! Batches that are padded to sectors, and therefore share 4 KiB pages.

use std::os::unix::fs::FileExt;

use crate::corruption::{count_records, create_memory_directory};
use crate::*;

const SECTOR_BYTES: usize = 512;
/// The first is longer than a block, so that the segment is not prewritten.
const RECORD_LENGTHS: [usize; 3] = [5000, 100, 4200];
/// The sectors of the last batch. The segment header has 8, and the other batches 10 and 1.
const LAST_BATCH_SECTORS: std::ops::Range<usize> = 19..28;

#[test]
fn large_batches_are_padded_to_a_sector() {
    let directory = create_memory_directory();
    let expected = append_session(directory.path(), &RECORD_LENGTHS);
    let bytes = fs::read(&list_segments(directory.path())[0]).unwrap();
    let last_position = bytes.iter().rposition(|&byte| byte != 0).unwrap();
    assert_eq!(last_position / SECTOR_BYTES + 1, LAST_BATCH_SECTORS.end);
    assert_eq!(recover_records(directory.path()).unwrap(), expected);
}

#[test]
fn any_subset_of_the_last_batch_loses_only_that_batch() {
    let directory = create_memory_directory();
    append_session(directory.path(), &RECORD_LENGTHS);
    let path = &list_segments(directory.path())[0];
    let bytes = fs::read(path).unwrap();
    for lost_mask in 1..1u32 << LAST_BATCH_SECTORS.len() {
        let mut torn = bytes.clone();
        for (bit_index, sector_index) in LAST_BATCH_SECTORS.enumerate() {
            if lost_mask >> bit_index & 1 == 1 {
                torn[sector_index * SECTOR_BYTES..][..SECTOR_BYTES].fill(0);
            }
        }
        fs::write(path, torn).unwrap();
        assert_eq!(count_records(directory.path()).unwrap(), 2, "{lost_mask:b}");
    }
}

#[test]
fn bit_flip_in_any_byte_of_a_short_block_is_reported_or_harmless() {
    let directory = create_memory_directory();
    append_session(directory.path(), &RECORD_LENGTHS);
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
