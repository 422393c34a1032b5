//! The file that keeps a node from starting between the seal of a drain and its stop.
//!
//! A new process would run its `on start` procedures and triggers, and so leave durable instances that the
//! next build refuses.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io, ops::Range};

use serde::{Deserialize, Serialize};

use crate::config::{ConfigError, write_file_atomically};

const FILE_NAME: &str = "drain.json";

/// The time by which a record outlasts its seal, so that most renewals need no write.
const RENEWAL_MARGIN: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Contents {
    build_id: String,
    period: Range<SystemTime>,
}

pub(crate) struct DrainRecord {
    node_directory: PathBuf,
    build_id: String,
    /// The end of the period that this process has stored.
    end_time: Option<SystemTime>,
}

/// Lets the node of `node_directory` start again after a drain.
///
/// # Errors
/// If its record exists and cannot be deleted.
pub fn erase_drain_record(node_directory: &Path) -> io::Result<()> {
    let path = node_directory.join(FILE_NAME);
    match path.exists() {
        true => fs::remove_file(path).and_then(|()| fs::File::open(node_directory)?.sync_all()),
        false => Ok(()),
    }
}

impl DrainRecord {
    /// Fails if a process of the build `build_id` has ended during a seal that has not expired.
    pub fn verify_start(node_directory: PathBuf, build_id: &str) -> Result<Self, ConfigError> {
        let (path, now) = (node_directory.join(FILE_NAME), SystemTime::now());
        let json = fs::read(&path).unwrap_or_default();
        if let Ok(contents) = serde_json::from_slice::<Contents>(&json)
            && contents.build_id == build_id
            && contents.period.contains(&now)
        {
            let remaining = contents.period.end.duration_since(now).unwrap_or_default();
            let message = format!(
                "the cluster is being drained, and a start could create durable instances; run `pavane cluster down` first, or start the node in {} s",
                remaining.as_secs() + 1
            );
            return Err(ConfigError::from_message(&path, message));
        }
        Ok(Self {
            node_directory,
            build_id: build_id.to_owned(),
            end_time: None,
        })
    }

    /// Records that the node is sealed for `ttl`.
    pub fn store_seal(&mut self, ttl: Duration) -> Result<(), String> {
        let now = SystemTime::now();
        let deadline = now + ttl.min(Duration::from_secs(u32::MAX.into()));
        if self.end_time.is_none_or(|end_time| end_time < deadline) {
            let contents = Contents {
                build_id: self.build_id.clone(),
                period: now..deadline + RENEWAL_MARGIN,
            };
            let json = serde_json::to_vec(&contents).map_err(|error| error.to_string())?;
            write_file_atomically(&self.node_directory.join(FILE_NAME), &json, 0o600)
                .map_err(|error| error.to_string())?;
            self.end_time = Some(contents.period.end);
        }
        Ok(())
    }

    /// Records that the seal has ended, or that the node stops.
    pub fn erase_seal(&mut self) {
        if self.end_time.take().is_some()
            && let Err(error) = erase_drain_record(&self.node_directory)
        {
            tracing::warn!("cannot delete `{FILE_NAME}`, which delays the next start: {error}");
        }
    }
}
