//! What a coordinator asks of one participant. A shard stores the attempts that it has prepared.

use crate::Commit;
use global_order::TransactionId;
use pavane::prelude::*;

/// What a participant is asked to do with a commit.
#[pavane::data]
pub enum Action {
    /// Apply it. All of its keys are on this shard.
    Apply,
    /// Record that a shard has found a conflict.
    RecordConflict {
        /// [`Commit::hash_content`] of the whole transaction.
        content_hash: u64,
        /// Whether to record as well that no shard knew of an earlier commit with these ids.
        needs_confirmation: bool,
        /// A key whose group records the outcome.
        home_key: crate::Key,
    },
    /// Lock its keys, which are this shard's part of a transaction.
    Prepare(Part),
    /// Tell whether its writes are this shard's part of the transaction at `position`.
    CompareWrites {
        /// The position of a transaction whose outcome has no content hash.
        position: u64,
        /// Its version.
        version: u64,
    },
}

/// Describes one shard's part of a transaction.
#[pavane::data]
pub struct Part {
    /// The index of each of its writes in the whole transaction.
    pub write_indices: Vec<u32>,
    /// Whether this shard records the outcome.
    pub is_home: bool,
    /// The same at all shards.
    pub header: Header,
    /// [`Commit::hash_content`] of the whole transaction.
    pub content_hash: u64,
}

/// Describes one attempt of a transaction.
#[pavane::data]
#[derive(Copy)]
pub struct Header {
    /// The id of the attempt.
    pub id: TransactionId,
    /// Its coordinator, which alone may abort it directly.
    pub coordinator: Member,
    /// A recent cut number, to which abort floors apply.
    pub base_cut: u64,
    /// The base cut of the first attempt. Lower is older.
    pub start_cut: u64,
}

/// One attempt of a commit at one participant.
#[pavane::data]
pub struct Attempt {
    /// The commit, or this shard's part of it.
    pub commit: Commit,
    /// What to do with it.
    pub action: Action,
    /// The coordinator may have missed the cut, so the participant must find the position itself. For a part,
    /// an earlier attempt was prepared and expired, so this one may wait longer for its decision.
    pub is_retry: bool,
}

impl Attempt {
    /// Creates the first attempt.
    pub fn new(commit: Commit, action: Action) -> Self {
        Self {
            commit,
            action,
            is_retry: false,
        }
    }

    /// Returns the description of the part, if this is a prepare.
    #[inline]
    pub fn get_part(&self) -> Option<&Part> {
        match &self.action {
            Action::Prepare(part) => Some(part),
            Action::Apply | Action::RecordConflict { .. } | Action::CompareWrites { .. } => None,
        }
    }

    /// Returns [`Commit::hash_content`] of the whole request.
    pub fn get_content_hash(&self) -> u64 {
        match self.action {
            Action::Apply | Action::CompareWrites { .. } => self.commit.hash_content(),
            Action::RecordConflict { content_hash, .. }
            | Action::Prepare(Part { content_hash, .. }) => content_hash,
        }
    }

    /// Whether this shard records the outcome.
    #[inline]
    pub fn is_home(&self) -> bool {
        self.get_part().is_none_or(|part| part.is_home)
    }
}
