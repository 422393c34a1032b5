//! Responses, reduced to the claims that they make about the log.

use serde::Serialize;
use smallvec::SmallVec;

use super::{ViolationKind, Violations};
use crate::workload::{Nonce, mix_bits};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct RequestIdentity {
    pub client_index: u32,
    pub request_id: u64,
}

/// A write of a key; without a nonce it is a delete.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Write {
    pub key: u32,
    pub nonce: Option<Nonce>,
}

/// Requires a key to have a version; without one, to be absent.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Condition {
    pub key: u32,
    pub version: Option<u64>,
}

/// One key of a read. An absent key has no nonce, and version 0.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ReadItem {
    pub key: u32,
    pub nonce: Option<Nonce>,
    pub version: u64,
}

impl ReadItem {
    pub fn from_absent_key(key: u32) -> Self {
        Self {
            key,
            nonce: None,
            version: 0,
        }
    }
}

/// The highest observed position and the time, both sampled before a request's first send.
#[derive(Clone, Copy, Debug)]
pub struct SendPoint {
    pub floor: u64,
    pub time_us: u64,
}

/// A commit as it was sent.
#[derive(Clone, Copy)]
pub struct SentCommit<'a> {
    pub identity: RequestIdentity,
    pub sent: SendPoint,
    pub conditions: &'a [Condition],
    pub writes: &'a [Write],
}

#[derive(Debug)]
pub(super) struct SentCommitDigest {
    pub sent: SendPoint,
    pub writes_hash: u64,
    pub conditions: SmallVec<[Condition; 1]>,
}

impl From<SentCommit<'_>> for SentCommitDigest {
    fn from(commit: SentCommit) -> Self {
        Self {
            sent: commit.sent,
            writes_hash: hash_writes(commit.writes.iter().copied()),
            conditions: SmallVec::from_slice(commit.conditions),
        }
    }
}

pub(super) fn hash_writes(writes: impl Iterator<Item = Write>) -> u64 {
    writes.fold(0, |sum: u64, write| {
        let nonce = write.nonce.map_or(0, Nonce::get);
        sum.wrapping_add(mix_bits(!(u64::from(write.key) << 32 | u64::from(nonce))))
    })
}

#[derive(Debug)]
pub(super) struct CommitClaim {
    pub position: u64,
    pub version: u64,
    pub identity: RequestIdentity,
    pub commit: SentCommitDigest,
}

#[derive(Debug)]
pub(super) struct ReadClaim {
    pub sent: SendPoint,
    pub response_time_us: u64,
    pub items: SmallVec<[ReadItem; 1]>,
}

#[derive(Debug)]
pub(super) struct Conflict {
    pub floor: u64,
    pub response_time_us: u64,
    pub conditions: SmallVec<[Condition; 1]>,
}

/// The answers that one thread received in an interval. A `response_time_us` must be sampled after
/// the response arrived.
#[derive(Default)]
pub struct Answers {
    reads: Vec<ReadClaim>,
    commits: Vec<CommitClaim>,
    pub(super) conflicts: Vec<Conflict>,
    pub(super) unknown_commits: Vec<(RequestIdentity, SentCommitDigest)>,
    pub violations: Violations,
}

impl Answers {
    /// Returns the answers so far, and leaves room for as many again.
    pub fn take_answers(&mut self) -> Self {
        // The verifier has one thread, and its own sort is then only a scan.
        self.sort_claims();
        let reads = Vec::with_capacity(self.reads.len() * 5 / 4);
        let commits = Vec::with_capacity(self.commits.len() * 5 / 4);
        std::mem::replace(
            self,
            Self {
                reads,
                commits,
                ..Self::default()
            },
        )
    }

    pub fn add_commit(&mut self, commit: SentCommit, position: u64, version: u64) {
        let (identity, floor) = (commit.identity, commit.sent.floor);
        if position <= floor {
            return self.violations.add(ViolationKind::RealTimeOrder, || {
                format!("{identity:?} got position {position}, but {floor} was observed before it was sent")
            });
        }
        self.commits.push(CommitClaim {
            position,
            version,
            identity,
            commit: commit.into(),
        });
    }

    pub fn add_conflict(&mut self, commit: SentCommit, response_time_us: u64) {
        let conditions = SmallVec::from_slice(commit.conditions);
        self.conflicts.push(Conflict {
            floor: commit.sent.floor,
            response_time_us,
            conditions,
        });
    }

    /// Permits the log to hold `commit` once.
    pub fn add_unknown_outcome(&mut self, commit: SentCommit) {
        self.unknown_commits.push((commit.identity, commit.into()));
    }

    /// Verifies the value in `item`, a version and a value unless `key` is absent. Returns `None`,
    /// and records a violation, if it is corrupt.
    pub fn verify_item(&mut self, key: u32, item: Option<(u64, &[u8])>) -> Option<ReadItem> {
        let Some((version, value)) = item else {
            return Some(ReadItem::from_absent_key(key));
        };
        let nonce = self.violations.check_value(key, value, version)?;
        Some(ReadItem {
            key,
            nonce: Some(nonce),
            version,
        })
    }

    /// Adds the items of one atomic read.
    pub fn add_read(&mut self, sent: SendPoint, items: &[ReadItem], response_time_us: u64) {
        self.reads.push(ReadClaim {
            sent,
            response_time_us,
            items: SmallVec::from_slice(items),
        });
    }

    pub fn count_claims(&self) -> usize {
        self.reads.len() + self.commits.len()
    }

    pub(super) fn list_positions(&self) -> impl Iterator<Item = u64> {
        let commit_positions = self.commits.iter().map(|claim| claim.position);
        commit_positions.chain(self.reads.iter().map(|read| read.sent.floor))
    }

    /// Sorts by descending position, so that [`Self::take_claims`] costs only what it takes.
    pub(super) fn sort_claims(&mut self) {
        self.reads.sort_unstable_by_key(|read| !read.sent.floor);
        self.commits.sort_unstable_by_key(|claim| !claim.position);
    }

    /// Requires [`Self::sort_claims`].
    pub(super) fn get_min_position(&self) -> Option<u64> {
        let read_position = self.reads.last().map(|read| read.sent.floor);
        read_position
            .into_iter()
            .chain(self.commits.last().map(|claim| claim.position))
            .min()
    }

    /// Moves the claims that start at positions up to `end` to `reads` and `commits`.
    pub(super) fn take_claims(
        &mut self,
        end: u64,
        reads: &mut Vec<ReadClaim>,
        commits: &mut Vec<CommitClaim>,
    ) {
        let start = self.reads.partition_point(|read| read.sent.floor > end);
        reads.extend(self.reads.drain(start..).rev());
        let start = self.commits.partition_point(|claim| claim.position > end);
        commits.extend(self.commits.drain(start..).rev());
    }
}
