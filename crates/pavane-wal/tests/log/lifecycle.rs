//! Appending, reading, deleting and reopening without faults.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc;

use pavane_wal::{Allocation, Error};
use proptest::prelude::*;
use tempfile::tempdir;

use crate::*;

#[test]
fn log_without_appends_has_no_segment() {
    let directory = tempdir().unwrap();
    let path = directory.path().join("missing/parent");
    assert_eq!(recover_records(&path).unwrap(), []);
    assert_eq!(fs::read_dir(&path).unwrap().count(), 1);
    assert!(list_segments(&path).is_empty());
}

#[test]
fn record_above_the_limit_of_a_shared_batch_is_recovered() {
    let directory = tempdir().unwrap();
    let records = [vec![1], vec![2; 257 << 20], vec![3]];
    let (mut writer, _) = open_log(directory.path()).unwrap();
    writer.append(0, &records).unwrap();
    drop(writer);
    let recovered = recover_records(directory.path()).unwrap();
    assert!(recovered.iter().map(|record| &record.1).eq(&records));
}

#[test]
fn invalid_append_is_refused_and_leaves_the_log_usable() {
    let directory = tempdir().unwrap();
    let (mut writer, _) = open_log(directory.path()).unwrap();
    assert!(matches!(
        writer.append(1, &["a"]),
        Err(Error::WrongOffset {
            offset: 1,
            end_offset: 0
        })
    ));
    assert!(matches!(
        writer.append(0, &["a", ""]),
        Err(Error::InvalidRecordLength { length: 0 })
    ));
    let oversized = vec![0; pavane_wal::MAX_RECORD_BYTES + 1];
    assert!(matches!(
        writer.append(0, &[oversized]),
        Err(Error::InvalidRecordLength { .. })
    ));
    assert_eq!(writer.append(0, &["a"]).unwrap(), 1);
    let reader = writer.create_reader();
    for (offset, length) in [(0, 2), (1, 1), (u64::MAX, 1), (0, usize::MAX)] {
        assert!(matches!(
            reader.read_range(offset, length),
            Err(Error::OutOfRange { .. })
        ));
    }
}

#[test]
fn every_allocation_mode_recovers_its_records() {
    for allocation in [
        Allocation::Adaptive,
        Allocation::Prewrite,
        Allocation::Reserve,
    ] {
        let directory = tempdir().unwrap();
        let options = Options {
            allocation,
            ..Options::default()
        };
        let recovery = lock_directory(directory.path())
            .unwrap()
            .recover(options)
            .unwrap();
        let mut writer = recovery.finish().unwrap();
        let expected: Vec<_> = (0..20)
            .flat_map(|_| append_batch(&mut writer, &[100_000, 7]))
            .collect();
        drop(writer);
        assert_eq!(recover_records(directory.path()).unwrap(), expected);
    }
}

#[test]
fn segments_are_recycled_and_their_stale_records_never_return() {
    let directory = tempdir().unwrap();
    let (mut writer, _) = open_log(directory.path()).unwrap();
    let mut records = Vec::new();
    let mut inodes = BTreeSet::new();
    // Open handles keep the file system from reusing the inode of a deleted file.
    let mut handles = Vec::new();
    for _ in 0..400 {
        records.extend(append_batch(&mut writer, &[1000]));
        writer.delete_prefix(writer.get_end_offset().saturating_sub(3000));
        for handle in list_segments(directory.path())
            .iter()
            .filter_map(|path| fs::File::open(path).ok())
        {
            if inodes.insert(handle.metadata().unwrap().ino()) {
                handles.push(handle);
            }
        }
    }
    drop(writer);
    assert!(inodes.len() <= 6, "{} files were created", inodes.len());
    let recovered = recover_records(directory.path()).unwrap();
    assert!(recovered.len() >= 3 && recovered.len() < 100);
    assert!(records.ends_with(&recovered));
}

#[test]
fn free_files_are_recycled_after_a_restart() {
    let directory = tempdir().unwrap();
    for _ in 0..3 {
        append_session(directory.path(), &[5000]);
    }
    open_log(directory.path()).unwrap().0.delete_prefix(10_000);
    let paths = list_segments(directory.path());
    let handles: Vec<_> = paths
        .iter()
        .map(|path| fs::File::open(path).unwrap())
        .collect();
    let mut expected = recover_records(directory.path()).unwrap();
    for _ in 0..2 {
        expected.extend(append_session(directory.path(), &[7]));
    }
    assert_eq!(list_segments(directory.path()).len(), 3);
    assert!(
        handles
            .iter()
            .all(|handle| handle.metadata().unwrap().nlink() == 1)
    );
    assert_eq!(recover_records(directory.path()).unwrap(), expected);
}

#[test]
fn concurrent_reader_gets_correct_bytes_or_a_range_error() {
    let directory = tempdir().unwrap();
    let (mut writer, _) = open_log(directory.path()).unwrap();
    let reader = writer.create_reader();
    let (sender, receiver) = mpsc::sync_channel::<u64>(0);
    let thread = std::thread::spawn(move || {
        for end_offset in receiver {
            // The newest record is retained until the next offset is received.
            assert_eq!(
                reader.read_range(end_offset - 5000, 5000).unwrap(),
                create_bytes(end_offset - 5000, 5000)
            );
            let offset = end_offset.saturating_sub(15_000);
            match reader.read_range(offset, 5000) {
                Ok(bytes) => assert_eq!(bytes, create_bytes(offset, 5000)),
                Err(error) => assert!(matches!(error, Error::OutOfRange { .. }), "{error}"),
            }
        }
    });
    for _ in 0..200 {
        append_batch(&mut writer, &[5000]);
        sender.send(writer.get_end_offset()).unwrap();
        writer.delete_prefix(writer.get_end_offset().saturating_sub(10_000));
    }
    drop(sender);
    thread.join().unwrap();
}

#[derive(Clone, Debug)]
enum Operation {
    Append(Vec<usize>),
    DeletePrefix(prop::sample::Index),
    Read(prop::sample::Index, usize),
    Reopen,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let length = prop_oneof![1..20usize, 4020..4040usize, 1..50_000usize];
    prop_oneof![
        5 => prop::collection::vec(length, 0..4).prop_map(Operation::Append),
        2 => any::<prop::sample::Index>().prop_map(Operation::DeletePrefix),
        3 => (any::<prop::sample::Index>(), 0..60_000usize).prop_map(|(index, length)| Operation::Read(index, length)),
        1 => Just(Operation::Reopen),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn log_agrees_with_a_vector_of_records(operations in prop::collection::vec(generate_operation(), 0..40)) {
        let directory = tempdir().unwrap();
        let (mut writer, mut records) = open_log(directory.path()).unwrap();
        let mut retained_offset = 0;
        for operation in operations.into_iter().chain([Operation::Reopen]) {
            let end_offset = writer.get_end_offset();
            let retained_bytes = (end_offset - retained_offset) as usize;
            match operation {
                Operation::Append(lengths) => records.extend(append_batch(&mut writer, &lengths)),
                Operation::DeletePrefix(index) => {
                    retained_offset += index.index(retained_bytes + 1) as u64;
                    writer.delete_prefix(retained_offset);
                }
                Operation::Read(index, length) => {
                    let offset = retained_offset + index.index(retained_bytes + 1) as u64;
                    let length = length.min((end_offset - offset) as usize);
                    let bytes = writer.create_reader().read_range(offset, length).unwrap();
                    prop_assert_eq!(bytes, create_bytes(offset, length));
                }
                Operation::Reopen => {
                    drop(writer);
                    let recovered;
                    (writer, recovered) = open_log(directory.path()).unwrap();
                    prop_assert!(records.ends_with(&recovered));
                    prop_assert!(recovered.first().map_or(end_offset, |record| record.0) <= retained_offset);
                    prop_assert_eq!(writer.get_end_offset(), end_offset);
                }
            }
        }
    }
}
