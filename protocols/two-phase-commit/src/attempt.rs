//! The messages between a coordinator and its participants, and how votes are evaluated.

use crate::{Commit, Outcome};
use pavane::prelude::*;
use sequencer::{Transaction, Vote};

/// What a participant is asked to do with a commit.
#[pavane::data]
pub enum Action {
    /// Apply it. All of its keys are on this shard.
    Apply,
    /// Record that another shard has found a conflict.
    RecordConflict,
    /// Lock its keys, which are this shard's part of a transaction.
    Prepare(Part),
}

/// Describes one shard's part of a transaction.
#[pavane::data]
pub struct Part {
    /// The index of each of its writes in the whole transaction.
    pub write_indices: Vec<u32>,
    /// Whether this shard records the outcome.
    pub is_home: bool,
    /// The newest cut that the coordinator knew at the first attempt. Lower is older.
    pub start_cut: u64,
}

/// One attempt of a commit at one participant.
#[pavane::data]
pub struct Attempt {
    pub(crate) commit: Commit,
    pub(crate) action: Action,
    /// The coordinator may have missed the cut, so the participant must find the position itself.
    pub(crate) is_retry: bool,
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

    pub(crate) fn get_part(&self) -> Option<&Part> {
        match &self.action {
            Action::Prepare(part) => Some(part),
            Action::Apply | Action::RecordConflict => None,
        }
    }

    pub(crate) fn is_home(&self) -> bool {
        self.get_part().is_none_or(|part| part.is_home)
    }

    /// Orders transactions from old to young. It is the same at every shard and in every retry.
    pub(crate) fn get_age_key(&self) -> impl Ord {
        (
            self.get_part().map(|part| part.start_cut),
            self.commit.request_id,
            &self.commit.client_id,
        )
    }
}

/// A participant's answer to an [`Attempt`].
#[pavane::data]
#[derive(Copy)]
pub enum Reply {
    /// The request has this outcome. From a shard other than its home, it can only be a conflict,
    /// and is not yet recorded.
    Finished(Outcome),
    /// The commit is in the shard's log, and a cut will give it a position.
    Appended {
        /// Its index there.
        index: u64,
        /// The version of its keys.
        version: u64,
    },
    /// The part is prepared.
    Prepared(Vote),
    /// An older transaction holds a lock. Waiting for it could deadlock.
    Busy,
    /// The participant has stopped waiting for a lock or a cut.
    TimedOut,
}

impl Reply {
    fn get_vote(&self) -> Option<Vote> {
        if let Self::Prepared(vote) = self {
            Some(*vote)
        } else {
            None
        }
    }
}

/// A commit that is split over several shards.
#[pavane::data]
pub struct Plan {
    pub(crate) home: Member,
    pub(crate) attempts: MemberMap<Attempt>,
    byte_count: u64,
}

/// What a coordinator does after the votes.
#[pavane::data]
#[derive(Copy)]
pub(crate) enum Tally {
    Unanimous,
    /// The home shard knows the outcome.
    Finished(Outcome),
    /// Another shard has found a conflict.
    Conflict,
    Busy,
    TimedOut,
}

impl Plan {
    /// Splits `commit` by the shard of each key. `home` records the outcome: it must be the same in
    /// every retry, and hold one of the keys.
    pub fn new(
        commit: Commit,
        home: Member,
        start_cut: u64,
        find_shard: impl Fn(&[u8]) -> Member,
    ) -> Self {
        let shards: MemberSet = commit.iter_keys().map(|key| find_shard(key)).collect();
        let mut attempts =
            Self::replicate_commit(&commit.clone_ids(), home, start_cut, &shards).attempts;
        let byte_count = commit.count_log_bytes();
        for condition in commit.conditions {
            let attempt = attempts
                .get_mut(find_shard(&condition.key))
                .expect("every key has a shard");
            attempt.commit.conditions.push(condition);
        }
        for (index, write) in commit.writes.into_iter().enumerate() {
            let attempt = attempts
                .get_mut(find_shard(&write.key))
                .expect("every key has a shard");
            attempt.commit.writes.push(write);
            if let Action::Prepare(part) = &mut attempt.action {
                part.write_indices.push(index as u32);
            }
        }
        Self {
            home,
            attempts,
            byte_count,
        }
    }

    /// Returns a plan that applies all of `commit` on each of `shards`. Unlike hashed keys, this
    /// leaves the shards interchangeable for the checker.
    pub fn replicate_commit(
        commit: &Commit,
        home: Member,
        start_cut: u64,
        shards: &MemberSet,
    ) -> Self {
        let attempts = shards.map_members(|shard| {
            let part = Part {
                write_indices: Vec::new(),
                is_home: shard == home,
                start_cut,
            };
            Attempt::new(commit.clone(), Action::Prepare(part))
        });
        Self {
            home,
            attempts,
            byte_count: commit.count_log_bytes(),
        }
    }

    pub(crate) fn create_conflict_attempt(&self) -> Attempt {
        Attempt::new(
            self.attempts[self.home].commit.clone_ids(),
            Action::RecordConflict,
        )
    }

    pub(crate) fn tally_replies(&self, replies: &Replies<Reply>) -> Tally {
        // The home shard comes first: elsewhere, an earlier attempt that committed is a conflict.
        if let Some(Reply::Finished(outcome)) = replies.get(self.home) {
            Tally::Finished(*outcome)
        } else if replies.has_any(Reply::Finished(Outcome::Conflict)) {
            Tally::Conflict
        } else if !replies.is_complete() || replies.has_any(Reply::TimedOut) {
            Tally::TimedOut
        } else if replies.has_any(Reply::Busy) {
            Tally::Busy
        } else {
            Tally::Unanimous
        }
    }

    /// Its version is the highest prepare id, which exceeds every version of every written key.
    pub(crate) fn create_transaction(&self, replies: &Replies<Reply>) -> Transaction {
        let votes =
            replies.map_values(|_, reply| reply.get_vote().expect("the votes are unanimous"));
        let Max(version) = votes
            .join_values(|vote| Max(vote.prepare_id))
            .expect("a transaction has a shard");
        Transaction {
            votes,
            home: self.home,
            version,
            byte_count: self.byte_count,
        }
    }
}

/// Returns the prepare id at each shard that has voted.
pub(crate) fn list_prepare_ids(replies: &Replies<Reply>) -> MemberMap<u64> {
    let voters = replies.select_members(|_, reply| reply.get_vote().is_some());
    voters.map_members(|shard| replies[shard].get_vote().map_or(0, |vote| vote.prepare_id))
}
