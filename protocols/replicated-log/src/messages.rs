//! The values that the roles exchange.

use pavane::prelude::*;

/// The number of an election. Each term has at most one leader.
pub type Term = u64;

/// Identifies an entry. Two logs that contain one position are identical up to it. Of two logs,
/// the one with the greater last position is more up to date.
#[pavane::data]
#[derive(Copy, Default, PartialOrd, Ord)]
pub struct Position {
    /// The term of the leader that created the entry.
    pub term: Term,
    /// The index of the entry, from 1. An empty log ends at term 0, index 0.
    pub index: u64,
}

impl Position {
    /// Returns the position of an entry of `term` that follows this one.
    pub fn get_next(self, term: Term) -> Self {
        Self {
            term,
            index: self.index + 1,
        }
    }
}

/// One batch of changes of the replicated role.
#[pavane::data]
#[derive(PartialOrd, Ord)]
pub struct Entry {
    pub term: Term,
    pub payload: Bytes,
}

/// Returns the size that an entry has for every limit, which is positive even without a payload.
pub fn get_entry_bytes(payload: &Bytes) -> usize {
    payload.len() + 64
}

/// Raft's `RequestVote`.
#[pavane::data]
#[derive(Copy)]
pub struct Ballot {
    /// The term that the candidate wants to lead.
    pub term: Term,
    /// The end of the candidate's log.
    pub last: Position,
}

/// Raft's `AppendEntries`: a segment of the log of the leader of `term`.
#[pavane::data]
#[derive(PartialOrd, Ord)]
pub struct Append {
    pub term: Term,
    /// The entry before `entries`.
    pub previous: Position,
    pub entries: Vec<Entry>,
    pub commit_index: u64,
}

/// Asks for the entries that a replica lacks.
#[pavane::data]
pub struct Pull {
    pub term: Term,
    /// The replica's last entry of each term, newest first.
    pub term_ends: Vec<Position>,
    /// Whether the replica is on the leader's node.
    pub is_elected: bool,
}

/// The reply to a [`Pull`].
#[pavane::data]
#[derive(PartialOrd, Ord)]
pub struct Chunk {
    pub append: Append,
    /// Whether the source has dropped the entries up to `append.previous`.
    pub is_first: bool,
    /// Whether the source has no further entry.
    pub is_last: bool,
}

/// The event that a node emits when it becomes the leader.
#[pavane::data]
pub struct Elected {
    /// The term that it leads.
    pub term: Term,
    /// The end of the log that it inherits.
    pub last: Position,
}
