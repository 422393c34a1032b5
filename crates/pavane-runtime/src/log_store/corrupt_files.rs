//! Deletes the files that a replica has set aside as corrupt, if it needs their space and its group has all entries.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{fs, io, thread};

use pavane_wal::Directory;

use crate::replica_group::ReplicaGroup;

/// Those files hold a replica's state, and a replica saves space below this multiple of its state.
const MIN_FREE_SPACE_FACTOR: u64 = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

fn count_file_bytes(directory: &Path) -> io::Result<u64> {
    (fs::read_dir(directory)?)
        .map(|entry| Ok(entry?.metadata()?.len()))
        .sum()
}

/// Returns whether the directory at `path` has such files left.
fn delete_if_short(path: &Path, group: &mut ReplicaGroup) -> io::Result<bool> {
    let paths = Directory::list_corrupt_directories(path).map_err(io::Error::other)?;
    let byte_count = (paths.iter().map(|path| count_file_bytes(path))).sum::<io::Result<u64>>()?;
    let status = rustix::fs::statvfs(path)?;
    let free_bytes = status.f_bavail * status.f_frsize;
    // Each commit of this replica is on half of the others, and so on one of that majority.
    if status.f_blocks == 0
        || free_bytes >= MIN_FREE_SPACE_FACTOR * byte_count
        || !group.has_majority(|description| description.is_intact_voter)
    {
        return Ok(!paths.is_empty());
    }
    for path in paths {
        tracing::warn!(path = %path.display(), free_bytes, "deleting corrupt files, since the disk is short of space and a majority has intact logs");
        fs::remove_dir_all(path)?;
    }
    Ok(false)
}

/// Watches the corrupt files of a replica until it is dropped.
pub(crate) struct CorruptFileCleaner {
    _stop_sender: Sender<()>,
}

impl CorruptFileCleaner {
    /// Makes the first attempt before it returns, since the copy of the log would otherwise race with it.
    pub fn spawn(path: PathBuf, mut group: ReplicaGroup) -> io::Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let mut run_attempt = move || {
            delete_if_short(&path, &mut group)
                .inspect_err(|error| tracing::warn!(%error, "cannot delete the corrupt files"))
                .unwrap_or(false)
        };
        if run_attempt() {
            let repeat_attempts = move || {
                while stop_receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout)
                    && run_attempt()
                {}
            };
            (thread::Builder::new().name("corrupt-files".to_owned())).spawn(repeat_attempts)?;
        }
        Ok(Self {
            _stop_sender: stop_sender,
        })
    }
}
