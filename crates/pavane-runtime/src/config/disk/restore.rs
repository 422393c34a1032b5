//! The first start of a restored node, which imports `restore.image` before the directory becomes current.
//!
//! | Step | The next start, after an interruption |
//! |---|---|
//! | The permit is bound | Uses it again |
//! | A record with offset 0 and the time of the restore replaces the permit | Imports the image |
//! | The image is imported | Imports it again |
//! | The record gets the end of the log | Stores the superblock |
//! | The superblock is stored | Deletes the image |
//!
//! An acceptance takes the place of the first two steps, and lasts until the superblock is stored.

use std::path::PathBuf;
use std::{fs, io};

use pavane_core::Node;
use pavane_wal::Directory;

use super::NodeDisk;
use super::superblock::DirectoryState;
use super::verdict::Verdict;
use crate::NodeError;
use crate::backup::{IMAGE_NAME, IMPORT_NAME, find_image, import_image};
use crate::config::files::{access_file, sync_path};
use crate::config::{ClusterDirectory, ClusterId, ConfigError};

impl ClusterDirectory {
    /// Returns the path of the whole image for `cluster_id` in the directory of the node called `name`.
    pub(super) fn find_image(
        &self,
        cluster_id: ClusterId,
        name: &str,
    ) -> Result<Option<PathBuf>, ConfigError> {
        let path = self.get_node_directory(name);
        find_image(&path, cluster_id)
            .map_err(|error| ConfigError::from_io(&path.join(IMAGE_NAME), error))
    }
}

impl NodeDisk {
    pub(super) fn find_image(&self) -> Result<Option<PathBuf>, ConfigError> {
        self.directory.find_image(self.cluster_id, &self.node.name)
    }

    /// Call it once the directory is current, and before anything depends on its log.
    pub(super) fn remove_image(&self) -> Result<(), ConfigError> {
        while let Some(path) = self.find_image()? {
            access_file(&path, fs::remove_file)?;
            sync_path(&self.get_path("."))?;
        }
        Ok(())
    }

    /// Returns the offset in the progress record, if that describes this directory's lineage.
    fn get_recorded_offset(&self) -> Option<u64> {
        let record = (self.progress).read_facts(self.superblock.lineage_id, self.file_ids)?;
        record.has_same_lineage.then_some(record.end_offset)
    }

    /// Returns whether the directory has an image, and no start has finished replacing its log with that.
    pub(super) fn is_restore_unfinished(&self) -> Result<bool, ConfigError> {
        let is_unused =
            self.superblock.state == DirectoryState::Empty || self.get_recorded_offset() == Some(0);
        Ok(is_unused && self.find_image()?.is_some())
    }

    /// Returns the image that replaces the log if a permit or an acceptance makes this directory current.
    pub(super) fn find_unused_image(&self) -> Result<Option<PathBuf>, ConfigError> {
        let Some(path) = self.find_image()? else {
            return Ok(None);
        };
        let has_segments = Directory::has_segments_at(&self.get_path("."))
            .map_err(|error| ConfigError::from_io(&path, io::Error::other(error)))?;
        // Release 0.6.0 kept the image of a replica that had caught up from its leader.
        let is_needed = !has_segments
            || path.ends_with(IMPORT_NAME)
            || self.superblock.state == DirectoryState::Empty
                && self.get_recorded_offset().unwrap_or(0) == 0;
        Ok(is_needed.then_some(path))
    }

    /// Records that this directory has used the permit of the restore at `restore_time_ms`.
    pub(super) fn begin_restore(&mut self, restore_time_ms: u64) -> Result<(), ConfigError> {
        self.sync_node_files()?;
        if self.superblock.state == DirectoryState::Empty {
            self.summary.restore_time_ms = self.summary.restore_time_ms.max(restore_time_ms);
            return self.begin_lineage(self.superblock.clone(), 0);
        }
        // Release 0.6.0 has exported the directory before its import.
        self.store_activation(0, restore_time_ms)
    }

    /// Performs the remaining steps of a restore, if a permit or an acceptance has allowed it. The log is locked
    /// as `log_directory`.
    pub(super) fn finish_restore(
        &mut self,
        log_directory: &Directory,
        create_node: impl Fn() -> Node,
    ) -> Result<(), NodeError> {
        let path = self.get_path(".");
        let import_image = |image_path: PathBuf| {
            // A replica that waited for its permit may have received entries from a leader.
            if !image_path.ends_with(IMPORT_NAME) && log_directory.has_segments()? {
                log_directory.set_aside_outdated_files()?;
            }
            import_image(&image_path, log_directory, &create_node).map_err(|error| {
                let path = path.clone();
                NodeError::Recovery { path, error }
            })
        };
        self.verify_identity()?;
        let mut end_offset = self.get_recorded_offset().unwrap_or(0);
        let accepted_offset = self.get_acceptance().map(|accepted| accepted.end_offset);
        match self.compute_verdict(accepted_offset.unwrap_or(end_offset)) {
            Verdict::Accepted => {
                self.find_unused_image()?.map(import_image).transpose()?;
            }
            Verdict::Current => {
                let is_empty = self.superblock.state == DirectoryState::Empty;
                // Only `begin_restore` writes a record that names no other lineage for an empty directory.
                let is_begun = is_empty
                    && (self.progress.get_record())
                        .is_some_and(|record| record.lineage_ids[0] == record.lineage_ids[1]);
                let image_path = match self.find_image()? {
                    Some(image_path) if self.is_restore_unfinished()? => image_path,
                    None if is_begun => {
                        let message =
                            "the file is missing or incomplete; run `pavane cluster restore` again";
                        let path = self.get_path(IMAGE_NAME);
                        return Err(ConfigError::from_message(&path, message).into());
                    }
                    _ => return Ok(()),
                };
                if end_offset == 0 {
                    end_offset = import_image(image_path)?;
                }
                let restore_time_ms = if is_empty {
                    self.summary.restore_time_ms
                } else {
                    0
                };
                self.activate_directory(end_offset, restore_time_ms)?;
            }
            _ => {}
        }
        Ok(())
    }
}
