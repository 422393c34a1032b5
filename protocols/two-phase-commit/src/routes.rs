//! Whether a [`Coordinator`]'s map has changed since it routed a request.
//!
//! A group that is down cannot refuse the keys that have left it, so each attempt compares them with the map.

use crate::{Action, Attempt, Commit, Coordinator, Outcome, RequestError};
use pavane::prelude::*;

impl Coordinator {
    /// Whether `key` is known to have left `group`.
    pub fn has_key_moved(&self, group: Member, key: &[u8]) -> bool {
        !self.moved_shards.is_empty() && self.moved_shards.find_group(key, group) != group
    }

    /// The same for any key of `commit`. A commit without keys is routed by the empty one.
    pub fn has_commit_moved(&self, group: Member, commit: &Commit) -> bool {
        match commit.iter_keys().next() {
            Some(_) => commit.iter_keys().any(|key| self.has_key_moved(group, key)),
            None => self.has_key_moved(group, &[]),
        }
    }

    pub(crate) fn has_attempt_moved(&self, group: Member, attempt: &Attempt) -> bool {
        match &attempt.action {
            Action::RecordConflict { home_key, .. } => self.has_key_moved(group, home_key),
            _ => self.has_commit_moved(group, &attempt.commit),
        }
    }

    /// Returns the error of a request for `key` that makes no further attempt at `group`.
    pub fn get_final_error(&self, group: Member, key: &[u8]) -> RequestError {
        match self.has_key_moved(group, key) {
            true => RequestError::WrongGroup,
            false => RequestError::TimedOut,
        }
    }
}

/// Returns the outcome of a commit that makes no further attempt at its groups.
pub(crate) fn get_final_outcome(has_moved: bool) -> Outcome {
    match has_moved {
        true => Outcome::WRONG_GROUP,
        false => Outcome::Unknown,
    }
}
