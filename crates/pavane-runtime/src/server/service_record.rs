//! Records the executable with which a node has served, from which `pavane cluster` learns that a
//! rollout has completed. On several machines, that happens after `up` has returned.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::config::ClusterDirectory;

/// Returns a text that differs for each other file, and after each write to this one.
fn identify_executable(path: &Path) -> io::Result<String> {
    let metadata = fs::metadata(path)?;
    let (seconds, nanoseconds) = (metadata.mtime(), metadata.mtime_nsec());
    Ok(format!("{} {seconds}.{nanoseconds:09}\n", metadata.ino()))
}

impl ClusterDirectory {
    fn get_service_record_path(&self, name: &str) -> PathBuf {
        self.get_root().join(format!("markers/{name}.served"))
    }

    /// Records that the node called `name` serves in this process. It needs no sync, since each start repeats it.
    pub(super) fn record_service(&self, name: &str) -> io::Result<()> {
        let text = identify_executable(Path::new("/proc/self/exe"))?;
        let path = self.get_service_record_path(name);
        (DirBuilder::new().recursive(true).mode(0o700)).create(path.with_file_name(""))?;
        let mut options = File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        options.open(path)?.write_all(text.as_bytes())
    }

    /// Returns whether the node called `name` last served with the file at `executable_path`.
    pub fn has_served(&self, name: &str, executable_path: &Path) -> bool {
        let record = fs::read_to_string(self.get_service_record_path(name));
        (record.ok().zip(identify_executable(executable_path).ok()))
            .is_some_and(|(recorded, expected)| recorded == expected)
    }
}
