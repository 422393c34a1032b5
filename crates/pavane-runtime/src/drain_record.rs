//! The file that keeps a node from starting between the seal of a drain and `down`.
//!
//! A new process would run its `on start` procedures and triggers, and so leave durable instances that the
//! next build refuses.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io, ops::Range};

use serde::{Deserialize, Serialize};

use crate::config::{ConfigError, write_file_atomically};

const FILE_NAME: &str = "drain.json";

/// The time by which a record outlasts its seal, so that most renewals need no write.
const RENEWAL_MARGIN: Duration = Duration::from_secs(5);

/// The time by which the deadlines of one command's seal may differ between replicas.
const MAX_SEAL_SKEW: Duration = Duration::from_secs(1);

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
    /// The latest end of a seal that a command has given this process, and so the other replicas.
    announced_deadline: Option<Instant>,
    /// Whether a replica has passed on a seal, and not yet its end.
    is_following: bool,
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
            announced_deadline: None,
            is_following: false,
        })
    }

    /// Records that the node is sealed for `ttl`.
    pub fn store_seal(&mut self, ttl: Duration) -> Result<(), String> {
        let now = SystemTime::now();
        let ttl = ttl.min(Duration::from_secs(u32::MAX.into()));
        let deadline = now + ttl;
        self.is_following = false;
        self.announced_deadline = self.announced_deadline.max(Some(Instant::now() + ttl));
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

    /// Returns the rest of the command's seal, or 0 if that has ended before the replicas expect it to.
    #[inline]
    pub fn get_announced_ttl(&self) -> Option<Duration> {
        let ttl = (self.announced_deadline?).checked_duration_since(Instant::now())?;
        Some(self.end_time.map_or(Duration::ZERO, |_| ttl))
    }

    /// Returns whether the `ttl` of a replica applies. It does not for a seal that a command has given this process
    /// too, since that reaches it again, and may overtake the replica.
    pub fn follow_seal(&mut self, ttl: Duration) -> bool {
        if ttl.is_zero() {
            return std::mem::take(&mut self.is_following);
        }
        let is_later = self.announced_deadline.is_none_or(|deadline| {
            ttl > (deadline + MAX_SEAL_SKEW).saturating_duration_since(Instant::now())
        });
        self.is_following |= is_later;
        is_later
    }

    /// Records that the seal has ended.
    pub fn erase_seal(&mut self) {
        if self.end_time.take().is_some()
            && let Err(error) = erase_drain_record(&self.node_directory)
        {
            tracing::warn!("cannot delete `{FILE_NAME}`, which delays the next start: {error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replica_follows_only_a_seal_that_outlasts_that_of_its_last_command() {
        let directory = tempfile::tempdir().unwrap();
        let mut record = DrainRecord::verify_start(directory.path().to_owned(), "build").unwrap();
        let [short_ttl, ttl, long_ttl] = [1, 3600, 7200].map(Duration::from_secs);
        record.store_seal(ttl).unwrap();
        record.erase_seal();
        assert!(!record.follow_seal(short_ttl) && !record.follow_seal(Duration::ZERO));
        // The command of the next drain does not reach this process.
        assert!(record.follow_seal(long_ttl) && record.follow_seal(Duration::ZERO));
        // The end of a followed seal does not end that of a later command.
        assert!(record.follow_seal(long_ttl));
        record.store_seal(ttl).unwrap();
        assert!(!record.follow_seal(Duration::ZERO));
    }
}
