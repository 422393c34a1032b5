//! Records the executable with which a node has served, from which `pavane cluster` learns that a
//! rollout has completed. On several machines, that happens after `up` has returned.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::build_record::BuildRecord;
use crate::config::ClusterDirectory;

/// Returns a text that differs for each other file, and after each write to this one.
fn identify_executable(path: &Path) -> io::Result<String> {
    let metadata = fs::metadata(path)?;
    let (seconds, nanoseconds) = (metadata.mtime(), metadata.mtime_nsec());
    Ok(format!("{} {seconds}.{nanoseconds:09}\n", metadata.ino()))
}

const OWN_EXECUTABLE: &str = "/proc/self/exe";

impl super::Server {
    /// Returns the text of this node's service record, unless it stands for no installed executable.
    ///
    /// An embedded node stands for the one of its build. If plain Cargo has built its host, it stands for
    /// the one with which it was declared compatible at its start.
    pub(super) fn identify_served_executable(&self) -> Option<io::Result<String>> {
        if self.control.owns_process {
            return Some(identify_executable(Path::new(OWN_EXECUTABLE)));
        }
        let path = (self.deployment.directory.get_root().join("bin")).join(&self.entry.kind);
        let text = identify_executable(&path);
        let (installed, own) = (
            BuildRecord::read_executable(&path)?.identity,
            &self.deployment.build.identity,
        );
        let is_unrecorded = BuildRecord::read_executable(Path::new(OWN_EXECUTABLE)).is_none();
        (own.id == installed.id || is_unrecorded && own.is_compatible(&installed)).then_some(text)
    }
}

impl ClusterDirectory {
    fn get_service_record_path(&self, name: &str) -> PathBuf {
        self.get_root().join(format!("markers/{name}.served"))
    }

    /// Records that the node called `name` serves with the executable `text`. It needs no sync, since each start repeats it.
    pub(super) fn record_service(&self, name: &str, text: &str) -> io::Result<()> {
        let path = self.get_service_record_path(name);
        (DirBuilder::new().recursive(true).mode(0o700)).create(path.with_file_name(""))?;
        let mut options = File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        options.open(path)?.write_all(text.as_bytes())
    }

    /// Returns whether the node called `name` has served from this directory, with any executable.
    pub fn has_service_record(&self, name: &str) -> bool {
        self.get_service_record_path(name).exists()
    }

    /// Returns whether the node called `name` last served with the file at `executable_path`.
    pub fn has_served(&self, name: &str, executable_path: &Path) -> bool {
        let record = fs::read_to_string(self.get_service_record_path(name));
        (record.ok().zip(identify_executable(executable_path).ok()))
            .is_some_and(|(recorded, expected)| recorded == expected)
    }
}
