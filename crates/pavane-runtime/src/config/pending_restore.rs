//! The marker that exists while `pavane cluster restore` exchanges the files of the nodes.

use std::fs::{self, File};
use std::path::PathBuf;

use super::{ClusterDirectory, ConfigError, write_file_atomically};

impl ClusterDirectory {
    fn get_pending_restore_path(&self) -> PathBuf {
        self.get_root().join("restore.pending")
    }

    /// Durably keeps every node of this directory from starting until [`Self::finish_restore`].
    pub fn begin_restore(&self) -> Result<(), ConfigError> {
        write_file_atomically(&self.get_pending_restore_path(), &[], 0o600)
    }

    /// Durably lets the nodes start again. The caller has synced their files.
    pub fn finish_restore(&self) -> Result<(), ConfigError> {
        let path = self.get_pending_restore_path();
        fs::remove_file(&path)
            .and_then(|()| File::open(self.get_root())?.sync_all())
            .map_err(|error| ConfigError::from_io(&path, error))
    }

    /// Fails between [`Self::begin_restore`] and [`Self::finish_restore`].
    pub fn verify_no_pending_restore(&self) -> Result<(), ConfigError> {
        let path = self.get_pending_restore_path();
        match path.try_exists() {
            Ok(false) => Ok(()),
            Ok(true) => Err(ConfigError::from_message(
                &path,
                "a restore has not finished, so nodes/ may mix two states; run `pavane cluster restore` again",
            )),
            Err(error) => Err(ConfigError::from_io(&path, error)),
        }
    }
}
