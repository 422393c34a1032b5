//! Which process may open a directory.

use pavane_wal::Error;
use tempfile::tempdir;

use crate::*;

#[test]
fn second_opener_is_refused_until_the_writer_is_dropped() {
    let directory = tempdir().unwrap();
    let (writer, _) = open_log(directory.path()).unwrap();
    let message = recover_records(directory.path()).unwrap_err().to_string();
    assert!(message.contains("in use by another process"), "{message}");
    drop(writer);

    let locked = lock_directory(directory.path()).unwrap();
    let _recovery = locked.recover(Options::default()).unwrap();
    assert!(matches!(
        locked.recover(Options::default()),
        Err(Error::Locked { .. })
    ));
    assert!(matches!(
        locked.set_aside_files(),
        Err(Error::Locked { .. })
    ));
}

#[test]
fn directory_of_another_node_or_cluster_is_refused() {
    let directory = tempdir().unwrap();
    let expected = append_session(directory.path(), &[10]);
    for (cluster, node) in [("cluster", "other"), ("other", "node")] {
        let locked = Directory::lock(directory.path(), create_identity(cluster, node)).unwrap();
        let error = locked.recover(Options::default()).err().unwrap();
        assert!(!error.is_corruption());
        let cause = format!(
            "belongs to node `node` of cluster `cluster`, not to node `{node}` of cluster `{cluster}`"
        );
        assert!(error.to_string().ends_with(&cause), "{error}");
    }
    assert_eq!(recover_records(directory.path()).unwrap(), expected);
}

#[test]
fn old_copy_opens_even_when_copied_over_newer_files() {
    let (directory, backup) = (tempdir().unwrap(), tempdir().unwrap());
    let mut expected = append_session(directory.path(), &[10, 5000]);
    copy_files(directory.path(), backup.path());
    append_session(directory.path(), &[9000; 20]);
    copy_files(backup.path(), directory.path());
    assert_eq!(recover_records(directory.path()).unwrap(), expected);
    expected.extend(append_session(directory.path(), &[3000; 20]));
    assert_eq!(recover_records(directory.path()).unwrap(), expected);
}

#[test]
fn newer_format_version_is_refused_and_is_not_corruption() {
    let directory = tempdir().unwrap();
    append_session(directory.path(), &[10]);
    edit_file(&directory.path().join("manifest"), |bytes| {
        bytes[8] = 3;
        bytes.truncate(bytes.len() - 4);
        bytes.extend(crc32c::crc32c(bytes).to_le_bytes());
    });
    assert!(matches!(
        recover_records(directory.path()),
        Err(Error::UnsupportedVersion { version: 3, .. })
    ));
}

#[test]
fn append_to_a_deleted_segment_fails() {
    let directory = tempdir().unwrap();
    let (mut writer, _) = open_log(directory.path()).unwrap();
    append_batch(&mut writer, &[10]);
    fs::remove_file(&list_segments(directory.path())[0]).unwrap();
    let error = writer.append(10, &["lost"]).unwrap_err();
    assert!(error.to_string().contains("was deleted"), "{error}");
}

#[test]
fn deletion_of_an_earlier_segment_or_the_manifest_ends_the_appends() {
    for is_manifest in [false, true] {
        let directory = tempdir().unwrap();
        append_batch(&mut open_log(directory.path()).unwrap().0, &[10]);
        let (mut writer, _) = open_log_with(directory.path(), Options::default()).unwrap();
        append_batch(&mut writer, &[10]);
        let path = match is_manifest {
            true => directory.path().join("manifest"),
            false => list_segments(directory.path()).remove(0),
        };
        fs::remove_file(path).unwrap();
        let error = (0..120).find_map(|_| {
            std::thread::sleep(std::time::Duration::from_millis(500));
            writer.append(writer.get_end_offset(), &["next"]).err()
        });
        assert!(error.unwrap().to_string().contains("was deleted"));
    }
}
