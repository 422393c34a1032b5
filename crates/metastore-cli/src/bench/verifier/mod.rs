//! Checks every answer against a replay of the global log.
//!
//! The log is the claimed serial order. A request's *floor* is the highest position that this
//! process had observed when it first sent the request, so real time requires the request to take
//! effect at or after its floor. Each answer becomes a claim about the replay:
//!
//! - A commit at `p` requires `p > floor`, its own entry at `p`, and its conditions true at `p - 1`.
//! - A read requires a position at or after its floor where all its items are the state.
//! - A conflict requires a position at or after its floor where one of its conditions is false.
//!
//! A read or a conflict must also find that position before the replay passes a request that was
//! sent after it was answered.
//!
//! The replay stays at or below the lowest floor of the outstanding requests, so every claim
//! arrives before the replay passes its position, and only the current state of each key is kept.

mod answers;
mod conflicts;
mod log_segment;
#[cfg(test)]
mod tests;
mod violations;

use std::collections::VecDeque;

use foldhash::HashMap;
use smallvec::SmallVec;

pub use answers::{Answers, Condition, ReadItem, RequestIdentity, SendPoint, SentCommit, Write};
use answers::{CommitClaim, ReadClaim, SentCommitDigest, hash_writes};
use conflicts::{Conflicts, Deadline};
use log_segment::LogEntry;
pub use log_segment::LogSegment;
pub use violations::{ViolationKind, Violations};

use crate::workload::Nonce;

/// The waiting answers that the check of deadlines may visit for each replayed entry.
const SCAN_COST_PER_ENTRY: u64 = 4;
/// The positions whose claims are sorted together. Longer steps leave the cache and fault in pages.
const STEP_LENGTH: usize = 1024;
const PREFETCH_COUNT: usize = 64;

/// A key at the replayed position.
#[derive(Clone, Copy, Debug)]
pub enum KeyState {
    /// Deleted at `position`, or absent from the start if both fields are 0.
    Absent { version: u64, position: u64 },
    /// `read_send_time_us` is the latest send time of a read that returned this version.
    Present {
        version: u64,
        nonce: Nonce,
        read_send_time_us: u64,
    },
}

impl KeyState {
    pub const INITIAL: Self = Self::Absent {
        version: 0,
        position: 0,
    };

    pub fn from_value(version: u64, nonce: Nonce) -> Self {
        Self::Present {
            version,
            nonce,
            read_send_time_us: 0,
        }
    }

    /// The version that a condition must name.
    pub fn get_version(self) -> Option<u64> {
        matches!(self, Self::Present { .. }).then(|| self.get_last_write_version())
    }

    pub fn get_last_write_version(self) -> u64 {
        let (Self::Absent { version, .. } | Self::Present { version, .. }) = self;
        version
    }
}

pub struct Verifier {
    keys: Vec<KeyState>,
    /// The initial `keys` may already include the entries up to this position.
    preload_end_position: u64,
    replayed_position: u64,
    /// The replayed position at the last check of deadlines.
    scanned_position: u64,
    /// The latest send time of a request that took effect at or before the replayed position.
    replayed_send_time_us: u64,
    entries: VecDeque<LogEntry>,
    writes: VecDeque<Write>,
    /// Each batch with the lowest position that it has a claim about.
    pending: Vec<(u64, Answers)>,
    unknown_commits: HashMap<RequestIdentity, SentCommitDigest>,
    conflicts: Conflicts,
    /// Reads by the write that they wait for: a key and its version, or `None` for a delete.
    waiting_reads: HashMap<(u32, Option<u64>), SmallVec<[ReadClaim; 1]>>,
    violations: Violations,
}

impl Verifier {
    /// The log follows `start_position`. Each of `keys` is a state from `start_position` to
    /// `preload_end_position`, and no request has a floor below the latter.
    pub fn new(keys: Vec<KeyState>, start_position: u64, preload_end_position: u64) -> Self {
        Self {
            keys,
            preload_end_position,
            replayed_position: start_position,
            scanned_position: start_position,
            replayed_send_time_us: 0,
            entries: VecDeque::new(),
            writes: VecDeque::new(),
            pending: Vec::new(),
            unknown_commits: HashMap::default(),
            conflicts: Conflicts::default(),
            waiting_reads: HashMap::default(),
            violations: Violations::default(),
        }
    }

    pub fn add_answers(&mut self, mut answers: Answers) {
        self.violations
            .merge(std::mem::take(&mut answers.violations));
        self.unknown_commits
            .extend(answers.unknown_commits.drain(..));
        for conflict in answers.conflicts.drain(..) {
            self.conflicts.add_conflict(conflict);
        }
        answers.sort_claims();
        if let Some(position) = answers.get_min_position() {
            self.pending.push((position, answers));
        }
    }

    pub fn add_log_segment(&mut self, segment: LogSegment) {
        self.violations.merge(segment.violations);
        self.entries.extend(segment.entries);
        self.writes.extend(segment.writes);
    }

    /// Returns the count of the entries and answers that wait for the replay.
    pub fn count_backlog(&self) -> usize {
        self.entries.len() + self.count_pending_claims()
    }

    fn count_pending_claims(&self) -> usize {
        let batches = self.pending.iter();
        batches.map(|(_, answers)| answers.count_claims()).sum()
    }

    /// Replays the received log up to `limit`. Every request whose floor is below `limit` must have
    /// been passed to [`Self::add_answers`].
    pub fn replay_log(&mut self, limit: u64) {
        let received_position = self.entries.back().map_or(0, |entry| entry.position);
        let end = limit.min(received_position).max(self.replayed_position);
        let step_ends = (self.replayed_position..end).step_by(STEP_LENGTH).skip(1);
        step_ends
            .chain([end])
            .for_each(|step_end| self.replay_step(step_end));
    }

    fn replay_step(&mut self, end: u64) {
        let (mut reads, mut commits) = (Vec::new(), Vec::new());
        self.pending.retain_mut(|(position, answers)| {
            *position > end || {
                answers.take_claims(end, &mut reads, &mut commits);
                answers
                    .get_min_position()
                    .map(|next| *position = next)
                    .is_some()
            }
        });
        // A stable sort merges the sorted runs.
        reads.sort_by_key(|claim| claim.sent.floor);
        commits.sort_by_key(|claim| claim.position);
        let mut reads = reads.into_iter();
        let mut commits = commits.as_slice();
        loop {
            while reads
                .as_slice()
                .first()
                .is_some_and(|read| read.sent.floor <= self.replayed_position)
            {
                if reads.len().is_multiple_of(PREFETCH_COUNT) {
                    self.prefetch_keys(
                        reads
                            .as_slice()
                            .iter()
                            .flat_map(|read| &read.items)
                            .map(|item| item.key),
                    );
                }
                self.check_read(reads.next().expect("the slice is not empty"));
            }
            if self.entries.len().is_multiple_of(PREFETCH_COUNT) {
                self.prefetch_keys(self.writes.iter().map(|write| write.key));
            }
            let Some(entry) = self.entries.pop_front_if(|entry| entry.position <= end) else {
                break;
            };
            let claim_count = commits
                .iter()
                .take_while(|claim| claim.position <= entry.position)
                .count();
            let (claims, remainder) = commits.split_at(claim_count);
            commits = remainder;
            self.check_entry(entry, claims);
            self.check_conflicts(entry);
            self.apply_entry(entry);
        }
        // Under overload many answers wait, so the scan is amortized over the replayed entries.
        let waiting_count = (self.conflicts.get_count() + self.waiting_reads.capacity()) as u64;
        if (self.replayed_position - self.scanned_position) * SCAN_COST_PER_ENTRY >= waiting_count {
            self.scanned_position = self.replayed_position;
            self.check_deadlines(self.replayed_send_time_us);
        }
    }

    /// Ends the verification, and returns the violations and the count of answers that are still
    /// undecided. With `is_log_complete`, the log was read to its end after the last answer.
    pub fn finish(mut self, is_log_complete: bool) -> (Violations, u64) {
        if !is_log_complete {
            let claim_count = self.count_pending_claims();
            let read_count: usize = self.waiting_reads.values().map(SmallVec::len).sum();
            return (
                self.violations,
                (claim_count + read_count + self.conflicts.get_count()) as u64,
            );
        }
        self.replay_log(u64::MAX);
        self.check_deadlines(u64::MAX);
        let end = self.replayed_position;
        for position in self
            .pending
            .iter()
            .flat_map(|(_, answers)| answers.list_positions())
        {
            self.violations.add(ViolationKind::LostCommit, || {
                format!("position {position} was observed, but the log ends at {end}")
            });
        }
        (self.violations, 0)
    }

    /// Starts to load the first states of `keys`.
    fn prefetch_keys(&self, keys: impl Iterator<Item = u32>) {
        (keys.take(PREFETCH_COUNT))
            .for_each(|key| pavane::prefetch_value(&self.keys[key as usize]));
    }

    /// Matches `entry` with the acknowledgements of its position, before it is applied.
    fn check_entry(&mut self, entry: LogEntry, claims: &[CommitClaim]) {
        let writes_hash = hash_writes(self.writes.range(..entry.write_count as usize).copied());
        let mut is_acknowledged = false;
        for claim in claims {
            let expected = (
                claim.position,
                claim.version,
                Some(claim.identity),
                claim.commit.writes_hash,
            );
            if expected == (entry.position, entry.version, entry.identity, writes_hash) {
                is_acknowledged = true;
                self.check_commit(entry.position, &claim.commit);
            } else {
                self.violations.add(ViolationKind::LogMismatch, || {
                    format!("{claim:?} was acknowledged, but the log has {entry:?} with writes_hash {writes_hash}")
                });
            }
        }
        // An entry of this process without an acknowledgement must be a commit of unknown outcome.
        if let Some(identity) = entry.identity.filter(|_| !is_acknowledged) {
            match self.unknown_commits.remove(&identity) {
                Some(commit) if commit.writes_hash == writes_hash && commit.sent.floor < entry.position => {
                    self.check_commit(entry.position, &commit);
                }
                _ => self.violations.add(ViolationKind::UnexpectedEntry, || {
                    format!("the log has {entry:?}, which conflicted, was refused, has another position or was not sent")
                }),
            }
        }
    }

    fn check_commit(&mut self, position: u64, commit: &SentCommitDigest) {
        self.replayed_send_time_us = self.replayed_send_time_us.max(commit.sent.time_us);
        for condition in &commit.conditions {
            let state = self.keys[condition.key as usize];
            if state.get_version() != condition.version {
                self.violations.add(ViolationKind::IgnoredCondition, || {
                    format!("position {position} required {condition:?}, but the key was {state:?}")
                });
            }
        }
    }

    /// A request that was sent after a conflict was answered cannot justify it.
    fn check_conflicts(&mut self, entry: LogEntry) {
        self.conflicts.activate_conflicts(self.replayed_position);
        let mut deadline = Deadline {
            keys: &self.keys,
            time_us: self.replayed_send_time_us,
            violations: &mut self.violations,
        };
        for write in self.writes.range(..entry.write_count as usize) {
            self.conflicts.check_key(write.key, &mut deadline);
        }
    }

    fn apply_entry(&mut self, entry: LogEntry) {
        let LogEntry {
            position, version, ..
        } = entry;
        let mut woken_reads = SmallVec::<[ReadClaim; 4]>::new();
        for Write { key, nonce } in self.writes.drain(..entry.write_count as usize) {
            let state = &mut self.keys[key as usize];
            if version <= state.get_last_write_version() {
                if position > self.preload_end_position {
                    self.violations.add(ViolationKind::VersionOrder, || {
                        format!("{entry:?} writes key {key}, which was {state:?}")
                    });
                }
                continue;
            }
            if let KeyState::Present {
                read_send_time_us, ..
            } = *state
            {
                self.replayed_send_time_us = self.replayed_send_time_us.max(read_send_time_us);
            }
            *state = nonce.map_or(KeyState::Absent { version, position }, |nonce| {
                KeyState::from_value(version, nonce)
            });
            woken_reads.extend(
                self.waiting_reads
                    .remove(&(key, state.get_version()))
                    .into_iter()
                    .flatten(),
            );
        }
        self.replayed_position = position;
        for read in woken_reads {
            if read.response_time_us < self.replayed_send_time_us {
                self.violations.add(ViolationKind::RealTimeOrder, || {
                    format!("{read:?} saw position {position}, but a request sent after its answer precedes that position")
                });
            } else {
                self.check_read(read);
            }
        }
    }

    /// Accepts `read` if it matches the replayed state, and keeps it if it may match a later one.
    fn check_read(&mut self, read: ReadClaim) {
        let mut awaited_write = None;
        for item in &read.items {
            let state = self.keys[item.key as usize];
            match (item.nonce, state) {
                (None, KeyState::Absent { .. }) => {}
                (None, KeyState::Present { .. }) => awaited_write = Some((item.key, None)),
                (Some(actual), KeyState::Present { version, nonce, .. })
                    if (item.version, actual) == (version, nonce) => {}
                (Some(_), _) if item.version > state.get_last_write_version() => {
                    awaited_write = Some((item.key, Some(item.version)))
                }
                (Some(_), _) => {
                    let position = self.replayed_position;
                    return self.violations.add(ViolationKind::WrongRead, || {
                        format!("{item:?} was read with {:?} at or after position {position}, where the key is {state:?}", read.sent)
                    });
                }
            }
        }
        if let Some(write) = awaited_write {
            return self.waiting_reads.entry(write).or_default().push(read);
        }
        for item in &read.items {
            if let KeyState::Present {
                read_send_time_us, ..
            } = &mut self.keys[item.key as usize]
            {
                *read_send_time_us = read.sent.time_us.max(*read_send_time_us);
            }
        }
    }

    /// Reports the conflicts and reads answered before `time_us` that the replay has not justified.
    fn check_deadlines(&mut self, time_us: u64) {
        self.conflicts.activate_conflicts(self.replayed_position);
        self.conflicts.check_all(&mut Deadline {
            keys: &self.keys,
            time_us,
            violations: &mut self.violations,
        });
        self.waiting_reads.retain(|(key, version), reads| {
            for read in reads.iter().filter(|read| read.response_time_us < time_us) {
                self.violations.add(ViolationKind::WrongRead, || {
                    format!("key {key} was read at version {version:?} with {:?}, but no commit wrote that in time", read.sent)
                });
            }
            reads.retain(|read| read.response_time_us >= time_us);
            !reads.is_empty()
        });
    }
}
