//! Decides whether a durable node without a replicated role has lost its log, or has never written one.
//!
//! Unlike a replica, such a node can serve for any time with an empty log.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::disk_history::{START_FILE, get_unix_time_ms};
use super::markers::{load_marker, save_marker};
use super::{ClusterDirectory, ConfigError, Manifest, NodeEntry};

const RECORD_VERSION: u32 = 1;

/// The result of the last start that found an empty log in a directory.
#[derive(PartialEq, Serialize, Deserialize)]
struct EmptyLogRecord {
    is_lost: bool,
}

/// What the manifest and a node's directory imply for an empty log.
pub(crate) struct EmptyLogEvidence {
    record_path: PathBuf,
    /// Whether an empty log is a lost one.
    pub(super) expects_data: bool,
}

impl EmptyLogEvidence {
    pub fn load(directory: &ClusterDirectory, node: &NodeEntry, manifest: &Manifest) -> Self {
        let name = &node.name;
        let record_path = directory.get_empty_log_path(name);
        let generation = directory.load_last_generation(name, manifest.cluster_id);
        let has_started_empty = match load_marker::<EmptyLogRecord>(&record_path) {
            Ok(Some(record)) => !record.is_lost,
            // Release 0.4.0 writes no record, and refuses each empty log after a data move.
            Ok(None) => generation.is_some_and(|generation| {
                node.data_move_generation == 0 || generation < node.data_move_generation
            }),
            Err(_) => false,
        };
        let is_unwritten = has_started_empty
            && generation.unwrap_or(0) >= node.min_data_generation
            && !directory.has_start_file(name);
        // The deadline covers the copies of the manifest from before the node's first write.
        let deadline_ms = (node.bootstrap_deadline_ms).or(manifest.bootstrap_deadline_ms);
        let expects_directory = node.data_move_generation > 0
            || deadline_ms.is_some_and(|deadline_ms| get_unix_time_ms() > deadline_ms);
        Self {
            record_path,
            expects_data: manifest.bootstrapped_groups.contains(name)
                || expects_directory && !is_unwritten,
        }
    }

    /// Records a start with an empty log. Call it before that start writes its placement record, which
    /// alone would pass for the directory of an unwritten node of release 0.4.0.
    pub(super) fn record_start(&self, is_lost: bool) -> Result<(), ConfigError> {
        let record = EmptyLogRecord { is_lost };
        match load_marker(&self.record_path) {
            Ok(Some(stored)) if record == stored => Ok(()),
            _ => save_marker(&self.record_path, RECORD_VERSION, record),
        }
    }
}

impl ClusterDirectory {
    fn get_empty_log_path(&self, name: &str) -> PathBuf {
        self.get_node_directory(name).join("empty-log.json")
    }

    /// Only a directory that has held data has that file.
    fn has_start_file(&self, name: &str) -> bool {
        self.get_node_directory(name).join(START_FILE).exists()
    }

    /// Records a start of `node` without durable state, which a later build may add. Call it before that
    /// start writes its placement record, which alone would pass for a refusal after a data move.
    pub(crate) fn record_stateless_start(&self, node: &NodeEntry) -> Result<(), ConfigError> {
        let path = self.get_empty_log_path(&node.name);
        if node.data_move_generation == 0 || path.exists() {
            return Ok(());
        }
        save_marker(&path, RECORD_VERSION, EmptyLogRecord { is_lost: false })
    }

    /// Reads the record of the node called `name`, unless its directory has held data.
    fn load_empty_log_record(&self, name: &str) -> Option<EmptyLogRecord> {
        let record = load_marker(&self.get_empty_log_path(name)).ok()?;
        record.filter(|_| !self.has_start_file(name))
    }

    /// Returns whether the last start of the node called `name`, which has no replicated role, took its
    /// empty directory for a lost one.
    pub fn has_lost_empty_log(&self, name: &str) -> bool {
        (self.load_empty_log_record(name)).is_some_and(|record| record.is_lost)
    }

    /// Returns whether that start took it for a new one, and the node has not written since.
    pub(super) fn has_unwritten_log(&self, name: &str) -> bool {
        (self.load_empty_log_record(name)).is_some_and(|record| !record.is_lost)
    }
}
