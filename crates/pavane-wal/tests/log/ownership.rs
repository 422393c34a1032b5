//! Case S12: who may open a directory.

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
