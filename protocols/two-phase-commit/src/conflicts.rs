//! A recorded conflict appends no entry. It is revealed only once the sequencer has stored the shard's
//! [count](sequencer::Source::count_change) of it, and so refuses the disks on which its request could still commit.

use crate::{Commit, CommitReply, Outcome, Participant, Reply};
use pavane::prelude::*;
use std::collections::{BTreeMap, VecDeque};

/// Beyond this many conflicts, the oldest share one [`Requirement`].
const MAX_CONFLICT_COUNT: usize = 1 << 18;
/// The most conflicts that one step forgets.
const MAX_DROPPED_COUNT: usize = 1 << 10;

/// What must precede the answer of a recorded conflict.
#[pavane::data]
#[derive(Copy, Default)]
struct Requirement {
    /// The sequencer has stored this count of changes.
    change_count: u64,
    /// So many entries have positions.
    entry_count: u64,
}

impl Requirement {
    fn raise_counts(&mut self, other: Self) {
        self.change_count = self.change_count.max(other.change_count);
        self.entry_count = self.entry_count.max(other.entry_count);
    }
}

/// The conflicts whose requirements may not hold yet. If a retry waited for the shard's latest counts instead,
/// it would never end on a busy shard whose rounds exceed `wait_timeout`.
#[pavane::data]
#[derive(Default)]
pub struct RecentConflicts {
    /// By the hash of the request's ids.
    requirements: BTreeMap<u64, Requirement>,
    /// Those hashes, from the oldest.
    queue: VecDeque<u64>,
    /// Applies to every other conflict, such as one of an earlier leader.
    older: Requirement,
}

impl Participant {
    pub(crate) fn restore_conflicts(&mut self) {
        if self.store.count_outcomes() > 0 {
            self.recent_conflicts.older = Requirement {
                change_count: self.source.get_change_count(),
                entry_count: self.counters.progress.count,
            };
        }
    }

    /// Records the conflict of `commit`, which reveals the first `entry_count` entries.
    pub(crate) fn record_conflict(
        &mut self,
        commit: &Commit,
        content_hash: u64,
        entry_count: u64,
        context: &Context,
    ) {
        self.detect_first_outcome();
        self.store
            .record_conflict(commit, content_hash, self.get_retry_limits());
        self.source.count_change(context);
        let requirement = Requirement {
            change_count: self.source.get_change_count(),
            entry_count,
        };
        let (conflicts, hash) = (&mut self.recent_conflicts, commit.hash_ids());
        (conflicts.requirements.entry(hash).or_default()).raise_counts(requirement);
        conflicts.queue.push_back(hash);
        self.drop_recent_conflicts();
    }

    pub(crate) fn drop_recent_conflicts(&mut self) {
        let conflicts = &mut self.recent_conflicts;
        for _ in 0..MAX_DROPPED_COUNT {
            let Some(hash) = conflicts.queue.front() else {
                return;
            };
            if let Some(&requirement) = conflicts.requirements.get(hash)
                && !(requirement.entry_count <= self.source.applied.count
                    && (self.source.is_change_stored(requirement.change_count)).is_ready())
            {
                if conflicts.queue.len() <= MAX_CONFLICT_COUNT {
                    return;
                }
                conflicts.older.raise_counts(requirement);
            }
            conflicts.requirements.remove(hash);
            conflicts.queue.pop_front();
        }
    }

    fn get_requirement(&self, commit: &Commit) -> Requirement {
        let conflicts = &self.recent_conflicts;
        (conflicts.requirements.get(&commit.hash_ids()).copied()).unwrap_or(conflicts.older)
    }

    /// Returns the answer to a retry of `commit`, which has a recorded conflict.
    pub(crate) fn repeat_conflict(&self, commit: &Commit) -> CommitReply {
        CommitReply::create_conflict(self.get_requirement(commit).entry_count)
    }

    /// Holds once the sequencer has stored the count of the recorded conflict of `commit`.
    pub(crate) fn is_conflict_stored(&self, commit: &Commit) -> Condition {
        (self.source).is_change_stored(self.get_requirement(commit).change_count)
    }

    /// Whether `reply` to `commit` must wait for [`Self::is_conflict_stored`].
    pub(crate) fn is_unstored_conflict(&self, commit: &Commit, reply: Option<Reply>) -> bool {
        reply == Some(Reply::Finished(Outcome::Conflict))
            && !self.is_conflict_stored(commit).is_ready()
    }
}
