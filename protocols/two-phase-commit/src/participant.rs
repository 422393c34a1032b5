//! The local code of a [`Participant`] for commits.

use crate::locks::{OWN_START_CUT, compute_weight};
use crate::outcome_ages::OUTCOME_MARK_COUNT;
use crate::transaction::{Vote, VoteOutcome};
use crate::{
    Action, Attempt, Blocker, Commit, CommitReply, Header, Outcome, Part, Participant,
    RefusalReason, Reply, UndoQueue, Waiter,
};
use pavane::prelude::*;
use sequencer::{Decision, Progress, Transaction, TransactionId};
use shard_store::{Append, Location, RequestStatus, RetryLimits};

pub(crate) const TRANSACTION_APPLIED: Signal = Signal::new("participant.transaction_applied");

/// On a slow disk a part expires only after this many syncs, since its transaction may wait at another
/// shard for several holders, each of which takes two (journal/contention.md).
const PREPARE_SYNC_COUNT: u32 = 8;
/// The multiple of `prepare_timeout` after which it expires in any case.
const MAX_PREPARE_TIMEOUT_FACTOR: u32 = 4;
/// Once its retry has arrived, a part expires after this fraction of `prepare_timeout`. An abort floor
/// at once would also abort the shard's recent transactions.
const RETRIED_TIMEOUT_DIVISOR: u32 = 10;

/// The store's index of outcomes has pointers of 31 bits.
const MAX_OUTCOME_COUNT: u32 = 1 << 30;

/// The counters of a shard.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Counters {
    /// The highest version so far.
    pub version: u64,
    /// The length of the shard's own log.
    pub progress: Progress,
    /// The position of the last transaction that was applied, or 0.
    pub transaction_position: u64,
}

/// Why an attempt cannot take effect now.
#[pavane::data]
pub(crate) enum BlockReason {
    /// It has this answer instead.
    Answered(CommitReply),
    Blocked(Blocker),
    /// It must be prepared, and the undecided parts have reached `prepared_weight_limit`; or the entries
    /// without a position have reached `unordered_bytes_limit`.
    Full,
    /// It has a conflict, and the sequencer has yet to store this leader's term.
    UnconfirmedTerm,
}

impl BlockReason {
    fn create_refusal(reason: RefusalReason) -> Self {
        Self::Answered(Reply::Finished(Outcome::Refused(reason)).into())
    }
}

impl Participant {
    /// Takes the undecided parts that version 0.1.0 stored beside the store.
    pub(crate) fn migrate_parts(
        &mut self,
        prepared: Table<TransactionId, shard_store::LegacyPart>,
    ) {
        for part in prepared.values() {
            self.store.prepare_part(&part.clone().into());
        }
    }

    /// Derives the volatile fields from the durable ones.
    pub(crate) fn restore_state(&mut self, context: &mut Context) {
        self.store.migrate_outcomes();
        if self.may_have_legacy_outcomes() && self.store.lacks_legacy_outcomes() {
            self.lacks_legacy_outcomes.set(true);
        }
        self.source.set_progress(self.counters.progress);
        self.source.enable_renumbering();
        self.source.handover_count = self.moves.ownership_count;
        self.restore_conflicts();
        let prepared = self.store.get_parts().keys().copied().collect();
        let last_position = (self.deferred_decisions.get_last())
            .map_or(self.counters.transaction_position, |last| last.position);
        self.source
            .restore_transactions(prepared, last_position, context);
        self.undo_queue = UndoQueue::new(
            self.counters.progress.count,
            self.counters.transaction_position,
        );
        self.open_archive(context);
        self.begin_restoring_parts(context);
    }

    /// Returns why `attempt` cannot take effect now, if it cannot. The home records a conflict.
    pub(crate) fn check_attempt(
        &mut self,
        attempt: &Attempt,
        content_hash: u64,
        waiter: Waiter,
        context: &mut Context,
    ) -> Option<BlockReason> {
        if !self.source.is_serving() {
            return Some(BlockReason::Answered(Reply::TimedOut.into()));
        }
        if !self.can_accept(attempt) {
            return Some(BlockReason::create_refusal(RefusalReason::WrongGroup));
        }
        self.count_weight(compute_weight(&attempt.commit));
        self.apply_slices(context);
        if let Some(blocker) = self.locks.find_earlier_attempt(attempt) {
            // A client's retry can overlap its first request, so that coordinator may still be
            // running. If the two aborted each other, neither would commit.
            return Some(BlockReason::Blocked(blocker));
        }
        if let Some(receipt) = self.find_recorded_outcome(attempt, content_hash) {
            if receipt.reply == Reply::Finished(Outcome::Conflict) {
                self.confirm_conflict(attempt);
            }
            return Some(BlockReason::Answered(receipt));
        }
        if attempt
            .get_part()
            .is_some_and(|part| part.header.base_cut < self.source.applied.abort_floor)
        {
            return Some(BlockReason::Answered(Reply::Busy.into()));
        }
        if let Some(required_count) = self.find_conflict(attempt, waiter) {
            if attempt.is_home() {
                if !self.source.is_confirmed() {
                    return Some(BlockReason::UnconfirmedTerm);
                }
                self.record_conflict(&attempt.commit, content_hash, required_count, context);
                self.confirm_conflict(attempt);
            }
            return Some(BlockReason::Answered(CommitReply::create_conflict(
                required_count,
            )));
        }
        let blocker = self.locks.find_blocker(attempt, waiter);
        if let Some(blocker) = blocker.or_else(|| self.locks.find_draining_writers(attempt, waiter))
        {
            return Some(BlockReason::Blocked(blocker));
        }
        if let Some(reason) = self.check_growth(&attempt.commit, context) {
            return Some(BlockReason::create_refusal(reason));
        }
        let is_full = !self.has_capacity()
            && (attempt.get_part().is_some()
                || !self.can_append()
                || self.locks.has_concurrent_writer(&attempt.commit));
        is_full.then_some(BlockReason::Full)
    }

    /// Runs a commit on this shard alone, which has passed [`Self::check_attempt`] in this step.
    ///
    /// If an undecided transaction writes one of its keys, only the cut can tell which of them gets the
    /// higher version. It is then prepared like a transaction, and added to `prepared`.
    pub(crate) fn execute_commit(
        &mut self,
        commit: &mut Commit,
        content_hash: u64,
        prepared: &mut Vec<Transaction>,
        context: &mut Context,
    ) -> Reply {
        if !self.locks.has_concurrent_writer(commit) {
            let (index, version) = self.append_commit(commit, Some(content_hash));
            return Reply::Appended { index, version };
        }
        self.own_part_count += 1;
        let header = Header {
            id: TransactionId {
                boot_nonce: context.get_boot_nonce().to_bits(),
                number: self.own_part_count,
                request_hash: commit.hash_ids() ^ content_hash,
            },
            coordinator: context.get_member(),
            base_cut: self.source.get_base_cut(),
            start_cut: OWN_START_CUT,
        };
        prepared.push(Transaction {
            id: header.id,
            base_cut: header.base_cut,
            sources: [context.get_member()].into_iter().collect(),
            sessions: self.source.list_vote_sessions(context),
            uncovered: self.list_uncovered(context),
            byte_count: commit.count_log_bytes(),
        });
        let part = Part {
            write_indices: Vec::new(),
            is_home: true,
            header,
            content_hash,
        };
        self.store_part(
            Attempt::new(std::mem::take(commit), Action::Prepare(part)),
            context,
        );
        Reply::Prepared
    }

    /// Applies a commit that this shard starts itself, if its conditions hold, or returns what it must
    /// wait for. It needs no recorded outcome. It must have a condition on each key that it writes.
    pub fn apply_local_commit(&mut self, attempt: &Attempt, waiter: Waiter) -> Option<Blocker> {
        let blocker = self.locks.find_blocker(attempt, waiter);
        if blocker.is_none() && self.find_conflict(attempt, waiter).is_none() {
            self.append_commit(&attempt.commit, None);
        }
        blocker
    }

    /// Every shard of a transaction looks, because before version 0.3.0 the home depended on the
    /// order of the writes.
    fn find_recorded_outcome(&self, attempt: &Attempt, content_hash: u64) -> Option<CommitReply> {
        if let Action::CompareWrites { position, version } = attempt.action {
            let outcome = self.compare_writes(&attempt.commit.writes, position, version);
            return Some(Reply::Finished(outcome).into());
        }
        let status = self.store.get_request_status(&attempt.commit, content_hash);
        Some(match self.restrict_legacy_status(attempt, status) {
            RequestStatus::Reused if attempt.is_home() => Reply::Finished(Outcome::Reused).into(),
            // Only the home can rule out that this content has committed as well.
            RequestStatus::New | RequestStatus::Reused => return None,
            // What it has forgotten belongs to other requests, and the home may still have the outcome.
            RequestStatus::Expired if !attempt.is_home() && *self.lacks_legacy_outcomes => {
                return None;
            }
            RequestStatus::Expired => Reply::Finished(Outcome::Expired).into(),
            RequestStatus::Conflict => self.repeat_conflict(&attempt.commit),
            RequestStatus::Committed {
                location: Location::Index(index),
                version,
            } => Reply::Appended { index, version }.into(),
            RequestStatus::Committed {
                location: Location::Position(position),
                version,
            } => Reply::Finished(Outcome::Committed { position, version }).into(),
        })
    }

    /// Returns the reply of `receipt`, whose entries have positions.
    pub(crate) fn resolve_position(
        &mut self,
        receipt: CommitReply,
        context: &mut Context,
    ) -> Reply {
        self.source.reveal_entries(receipt.required_count, context);
        let Reply::Appended { index, version } = receipt.reply else {
            return receipt.reply;
        };
        let position = self.source.find_position(index);
        Reply::Finished(
            position.map_or(Outcome::Expired, |position| Outcome::Committed {
                position,
                version,
            }),
        )
    }

    /// If a condition fails, returns the number of entries that must have positions to say so.
    ///
    /// A prepared write may have committed and made a condition hold, unless the expected version is
    /// already past. Such a condition is left to the lock check, which makes the attempt wait.
    pub(crate) fn find_conflict(&self, attempt: &Attempt, waiter: Waiter) -> Option<u64> {
        if matches!(attempt.action, Action::RecordConflict { .. }) {
            return Some(0);
        }
        attempt.commit.conditions.iter().find_map(|condition| {
            let entry = self.store.get_entry(&condition.key);
            let is_past = condition
                .version
                .is_some_and(|version| version < entry.version);
            let is_failed = entry.get_version() != condition.version
                && (is_past || self.locks.is_current(&condition.key, waiter.first_mark));
            is_failed.then(|| self.get_required_count(entry))
        })
    }

    /// Applies `commit` as the next entry of the shard's log, and returns its index and version.
    /// With a `content_hash`, its outcome is recorded.
    pub(crate) fn append_commit(
        &mut self,
        commit: &Commit,
        content_hash: Option<u64>,
    ) -> (u64, u64) {
        let version = self.counters.version.max(self.source.get_version_floor()) + 1;
        let counters = &mut *self.counters;
        let index = counters.progress.count;
        counters.version = version;
        counters.progress.count += 1;
        counters.progress.byte_count += commit.count_log_bytes();
        self.source.set_progress(counters.progress);

        self.uncovered_versions.push_back(version);
        let writes = commit
            .writes
            .iter()
            .map(|write| (&*write.key, write.count_bytes()));
        self.uncovered_sizes.add_entry(writes);
        for write in commit.writes.iter().filter(|write| write.value.is_none()) {
            self.uncovered_deletions
                .add_key(&write.key, index + 1, self.source.applied.count);
        }
        self.store_commit(Append::Single {
            commit,
            index,
            version,
            content_hash,
        });
        (index, version)
    }

    pub(crate) fn get_retry_limits(&self) -> RetryLimits {
        let expired_mark = self.outcome_marks.get(OUTCOME_MARK_COUNT as usize);
        let scale = |count: u32, factor: u32| count.saturating_mul(factor).min(MAX_OUTCOME_COUNT);
        RetryLimits {
            expired_end: expired_mark.copied().unwrap_or(0),
            min_outcome_count: scale(self.min_outcome_count, self.count_held_shards()),
            outcome_window: scale(self.outcome_window, self.count_outcome_windows()),
            idle_client_limit: self.idle_client_limit,
        }
    }

    fn store_commit(&mut self, append: Append) {
        self.detect_first_outcome();
        let (location, limits) = (append.get_location(), self.get_retry_limits());
        let mut spare_bytes = self.store.get_spare_undo_bytes();
        self.store.append_commit(append, limits, |previous| {
            spare_bytes = spare_bytes.saturating_sub(previous.count_bytes());
            match spare_bytes {
                0 => self.undo_queue.skip_entry(location),
                _ => self.undo_queue.push(location, previous),
            }
            if let Some(export) = &mut self.export {
                export.record_write(previous.key);
            }
            if self
                .watched_prefix
                .as_ref()
                .is_some_and(|prefix| previous.key.starts_with(prefix))
            {
                self.changed_keys.insert(previous.key.into());
            }
        });
    }

    pub(crate) fn store_part(&mut self, attempt: Attempt, context: &mut Context) {
        let id = attempt
            .get_part()
            .expect("only parts are prepared")
            .header
            .id;
        self.locks.acquire_locks(id, &attempt);
        let max_timeout = self.prepare_timeout * MAX_PREPARE_TIMEOUT_FACTOR;
        let timeout = match attempt.is_retry {
            // An earlier attempt has expired, maybe because another shard is slow.
            true => max_timeout,
            false => (context.get_sync_delay() * PREPARE_SYNC_COUNT)
                .clamp(self.prepare_timeout, max_timeout),
        };
        if attempt.is_retry {
            self.watch_retry(id, context);
        }
        self.store.prepare_part(&attempt);
        self.prepare_timers.set(id, timeout, context);
        self.source.has_prepared = true;
    }

    pub(crate) fn list_uncovered(&self, context: &Context) -> MemberMap<Progress> {
        let progress = self.source.get_uncovered_progress();
        progress
            .map(|progress| (context.get_member(), progress))
            .into_iter()
            .collect()
    }

    /// Prepares `attempt`, unless `admit_attempt` has returned a `rejection`, and returns the vote.
    pub(crate) fn prepare_part(
        &mut self,
        attempt: Attempt,
        rejection: Option<Reply>,
        context: &mut Context,
    ) -> Vote {
        let needs_confirmation = self.needs_confirmation(&attempt);
        let vote = match rejection {
            None => {
                self.store_part(attempt, context);
                Vote {
                    sessions: self.source.list_vote_sessions(context),
                    uncovered: self.list_uncovered(context),
                    ..Vote::new(VoteOutcome::Prepared)
                }
            }
            Some(Reply::Busy) => Vote {
                abort_floor: self.source.applied.abort_floor,
                ..Vote::new(match self.locks.find_earlier_attempt(&attempt) {
                    Some(_) => VoteOutcome::Undecided,
                    None => VoteOutcome::Busy,
                })
            },
            Some(Reply::Finished(outcome)) => {
                let tally = match outcome {
                    Outcome::Conflict if !attempt.is_home() => VoteOutcome::Conflict,
                    // The coordinator frees the other shards' keys, and then waits for the count.
                    _ if self.is_unstored_conflict(&attempt.commit, rejection) => {
                        VoteOutcome::UnstoredConflict
                    }
                    Outcome::Conflict if self.has_confirmation(&attempt) => {
                        VoteOutcome::ConfirmedConflict
                    }
                    Outcome::Conflict | Outcome::Expired => VoteOutcome::Rejected(outcome),
                    Outcome::WRONG_GROUP => VoteOutcome::WrongGroup,
                    Outcome::Refused(reason) => VoteOutcome::Full(reason),
                    Outcome::Reused => VoteOutcome::Reused,
                    _ => VoteOutcome::Finished(outcome),
                };
                Vote {
                    watermark: Some(self.source.get_watermark()),
                    ..Vote::new(self.find_legacy_tally(&attempt, outcome).unwrap_or(tally))
                }
            }
            Some(Reply::Appended { .. } | Reply::Prepared | Reply::TimedOut) => {
                Vote::new(VoteOutcome::TimedOut)
            }
        };
        Vote {
            needs_confirmation,
            ..vote
        }
    }

    pub(crate) fn find_header(&self, id: TransactionId) -> Option<Header> {
        Some(self.store.get_parts().get(&id)?.decode_header())
    }

    /// A participant cannot abort a part that it has voted for. It asks the sequencer to.
    pub(crate) fn request_abort(&mut self, id: TransactionId) {
        self.source
            .request_abort(self.find_header(id).expect("the part is prepared").base_cut);
    }

    /// Makes an undecided attempt expire soon if `attempt` is its retry, since nobody waits for its verdict.
    /// An attempt of another coordinator proves no such thing.
    pub(crate) fn shorten_earlier_attempt(&mut self, attempt: &Attempt, context: &Context) {
        let Some(id) = self.locks.find_request_holder(&attempt.commit) else {
            return;
        };
        let coordinator = self.find_header(id).map(|header| header.coordinator);
        let is_retry = (attempt.get_part()).map_or(attempt.is_retry, |part| {
            coordinator == Some(part.header.coordinator) && id.number < part.header.id.number
        });
        if is_retry && self.prepare_timers.is_set(&id) {
            let timeout = self.prepare_timeout / RETRIED_TIMEOUT_DIVISOR;
            self.prepare_timers.set(id, timeout, context);
        }
    }

    /// Ids never repeat at one coordinator, so a delayed abort cannot affect a later attempt. The abort of
    /// a part whose locks are not yet rebuilt counts as lost.
    pub(crate) fn abort_part(
        &mut self,
        id: TransactionId,
        coordinator: Member,
        context: &mut Context,
    ) {
        if self
            .find_header(id)
            .is_some_and(|header| header.coordinator == coordinator)
            && self.locks.is_holder(id)
        {
            let weight = self.end_part(id, None, context);
            self.count_weight(weight);
        }
    }

    /// Commits the part `id` with its `decision`, or aborts it, and ends its locks and its timer.
    /// Returns its weight.
    pub(crate) fn end_part(
        &mut self,
        id: TransactionId,
        decision: Option<Decision>,
        context: &mut Context,
    ) -> usize {
        let old_weight = self.locks.get_weight();
        self.locks.release_locks(id, decision.is_some(), context);
        self.notify_capacity(context);
        match decision {
            Some(decision) => {
                self.counters.version = self.counters.version.max(decision.version);
                self.counters.transaction_position = decision.position;
                self.add_transaction_version(decision.version);
                self.store_commit(Append::Part(decision));
                context.notify_level(TRANSACTION_APPLIED, decision.position);
            }
            None => {
                self.store.abort_part(id);
                self.source.cancel_vote(id);
            }
        }
        self.prepare_timers.cancel(&id);
        self.forget_expiry(id);
        self.shared_verdicts.versions.remove(&id);
        self.source.has_prepared = !self.store.get_parts().is_empty();
        old_weight - self.locks.get_weight()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Condition, Write};
    use pavane::__private::{Parameters, Role};
    use pavane::{decode, encode};

    #[test]
    fn a_part_weighs_one_more_for_each_condition_write_and_kibibyte() {
        let commit = Commit {
            conditions: vec![
                Condition {
                    key: "a".into(),
                    version: None
                };
                2
            ],
            writes: vec![Write {
                key: "b".into(),
                value: Some(vec![0; 4 << 10].into()),
            }],
            ..Commit::default()
        };
        assert_eq!(compute_weight(&commit), 1 + 2 + 1 + 4);
    }

    #[test]
    fn the_undecided_parts_of_version_0_1_0_move_into_the_store() {
        let id = TransactionId::default();
        let header = Header {
            id,
            coordinator: Member::from_node(1),
            base_cut: 2,
            start_cut: 3,
        };
        let legacy_part = (
            Commit::default(),
            0u8,
            Vec::<u32>::new(),
            true,
            header,
            false,
        );
        let mut prepared = Table::default();
        prepared.insert(id, decode(&encode(&legacy_part)).unwrap());
        let mut shard = Participant::create(&Parameters::default());
        shard.migrate_parts(prepared);
        assert_eq!(shard.find_header(id), Some(header));
    }
}
