//! The local code of a [`Participant`] for commits.

use crate::transaction::{Tally, Vote};
use crate::{Action, Attempt, Commit, Header, Outcome, Participant, Reply, UndoQueue};
use pavane::prelude::*;
use sequencer::{AppliedState, Decision, Progress, TransactionId};
use shard_store::{Append, Entry, Location, RequestStatus, RetryLimits};

pub(crate) const TRANSACTION_APPLIED: Signal = Signal::new("participant.transaction_applied");

/// On a slow disk a part expires only after this many syncs, since its transaction may wait at another
/// shard for several holders, each of which takes two (journal/contention.md).
const PREPARE_SYNC_COUNT: u32 = 8;
/// The multiple of `prepare_timeout` after which it expires in any case.
const MAX_PREPARE_TIMEOUT_FACTOR: u32 = 4;

/// The age of outcomes is measured in this fraction of `outcome_retention`.
pub(crate) const OUTCOME_MARK_COUNT: u32 = 16;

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

/// The progress of an operation at a participant.
#[pavane::data]
pub enum Status<T> {
    /// It has this result.
    Done(T),
    /// It waits for the decision on this transaction.
    Locked(TransactionId),
    /// Like `Locked`, but it also lets the commits that wait for that transaction go first.
    /// Waiters continue in the order of the number, which is their [`Header::start_cut`].
    Queued(TransactionId, u64),
    /// It has this result once so many entries of the shard's log have positions.
    Uncovered(u64, T),
    /// It has not begun, because the sequencer has not confirmed the shard's history.
    Unconfirmed,
}

impl<T> Status<T> {
    /// Whether the operation waits.
    pub fn is_waiting(&self) -> bool {
        !matches!(self, Self::Done(_))
    }

    /// Ends the wait of an `Uncovered` status whose entries now have positions.
    pub fn confirm_coverage(self) -> Self {
        if let Self::Uncovered(_, result) = self {
            Self::Done(result)
        } else {
            self
        }
    }

    /// Returns the result, unless the operation still waits.
    pub fn into_result(self) -> Option<T> {
        if let Self::Done(result) = self {
            Some(result)
        } else {
            None
        }
    }
}

impl Participant {
    /// Takes the undecided parts that version 0.1.0 stored beside the store.
    pub(crate) fn migrate_parts(
        &mut self,
        prepared: Table<TransactionId, shard_store::LegacyPart>,
    ) {
        for part in prepared.values() {
            self.store.prepare_part(part.clone().into());
        }
    }

    /// Derives the volatile fields from the durable ones.
    pub(crate) fn restore_state(&mut self, context: &mut Context) {
        self.store.migrate_outcomes();
        self.source.set_progress(self.counters.progress);
        let prepared = self.store.get_parts().keys().copied().collect();
        self.source
            .restore_transactions(prepared, self.counters.transaction_position, context);
        self.undo_queue = UndoQueue::new(
            self.counters.progress.count,
            self.counters.transaction_position,
        );
        for (&id, attempt) in self.store.get_parts() {
            self.locks.acquire_locks(id, &attempt.commit);
            self.prepare_timers.set(id, self.prepare_timeout, context);
        }
    }

    /// Holds once the operation with this `status` can continue.
    pub fn can_continue<T>(&self, status: &Status<T>) -> Condition {
        match *status {
            Status::Done(_) => Condition::Ready,
            Status::Locked(id) => self.locks.is_decided(id),
            Status::Queued(id, start_cut) => self.locks.is_removed(id, start_cut),
            Status::Uncovered(count, _) => self.source.is_covered(count),
            Status::Unconfirmed => self.source.can_serve(),
        }
    }

    /// Returns `result`, or makes it wait until `count` entries have positions.
    pub(crate) fn require_coverage<T>(&self, count: u64, result: T) -> Status<T> {
        if count > self.source.get_covered_count() {
            Status::Uncovered(count, result)
        } else {
            Status::Done(result)
        }
    }

    /// Returns the number of entries that need positions before `entry` may be revealed.
    /// Otherwise a later read at a cut could return an older version.
    pub(crate) fn get_required_count(&self, entry: Entry) -> u64 {
        let version = entry.get_version().unwrap_or(self.deletion_version);
        let versions = &self.uncovered_versions;
        let later_count = match versions.front() {
            Some(&oldest) if oldest > version => versions.len(),
            _ => versions.len() - versions.partition_point(|&other| other <= version),
        };
        self.counters.progress.count - later_count as u64
    }

    pub(crate) fn begin_attempt(
        &mut self,
        attempt: &Attempt,
        context: &mut Context,
    ) -> Status<Reply> {
        if !self.source.is_serving() {
            return Status::Unconfirmed;
        }
        if let Some(id) = self.find_committed_blocker(attempt) {
            // Applying the slice here would let this attempt overtake the older ones that wait.
            return Status::Queued(id, attempt.get_start_cut());
        }
        self.apply_slices(context);
        let commit = &attempt.commit;
        if let Some(id) = self.locks.find_earlier_attempt(commit) {
            // A client's retry can overlap its first request, so that coordinator may still be
            // running. If the two aborted each other, neither would commit.
            return self.queue_behind(id, attempt);
        }
        let content_hash = attempt.get_content_hash();
        if let Some(status) = self.find_recorded_outcome(attempt, content_hash) {
            return status;
        }
        if attempt
            .get_part()
            .is_some_and(|part| part.header.base_cut < self.source.applied.abort_floor)
        {
            return Status::Done(Reply::Busy);
        }
        if let Some(required_count) = self.find_conflict(attempt) {
            if attempt.is_home() {
                self.store
                    .record_conflict(commit, content_hash, self.get_retry_limits());
            }
            return self.require_coverage(required_count, Reply::Finished(Outcome::Conflict));
        }
        if let Some(status) = self.check_locks(attempt) {
            return status;
        }
        if let Some(part) = attempt.get_part() {
            self.prepare_part(part.header.id, attempt, context);
            return Status::Done(Reply::Prepared);
        }
        let (index, version) = self.append_commit(commit, Some(content_hash));
        let reply = Reply::Appended { index, version };
        if attempt.is_retry {
            Status::Uncovered(index + 1, reply)
        } else {
            Status::Done(reply)
        }
    }

    pub(crate) fn continue_attempt(
        &mut self,
        attempt: &Attempt,
        status: Status<Reply>,
        context: &mut Context,
    ) -> Status<Reply> {
        match status {
            Status::Done(reply) | Status::Uncovered(_, reply) => {
                Status::Done(self.resolve_position(reply))
            }
            Status::Locked(_) | Status::Queued(..) | Status::Unconfirmed => {
                self.cancel_wait(&status, context);
                self.begin_attempt(attempt, context)
            }
        }
    }

    /// Ends the wait of a commit with this `status`.
    pub fn cancel_wait<T>(&mut self, status: &Status<T>, context: &mut Context) {
        if let Status::Locked(id) = *status {
            self.locks.remove_waiter(id, context);
        }
    }

    /// Applies a commit that this shard starts itself, and that therefore needs no recorded
    /// outcome. The result tells whether its conditions held. Pass a waiting status to
    /// [`Self::cancel_wait`] before the next call.
    pub fn apply_local_commit(&mut self, commit: Commit) -> Status<bool> {
        let attempt = Attempt::new(commit, Action::Apply);
        if let Some(Status::Locked(id)) = self.check_locks(&attempt) {
            return Status::Locked(id);
        }
        let is_valid = self.find_conflict(&attempt).is_none();
        if is_valid {
            self.append_commit(&attempt.commit, None);
        }
        Status::Done(is_valid)
    }

    /// Every shard of a transaction looks, because before version 0.3.0 the home depended on the
    /// order of the writes.
    fn find_recorded_outcome(&self, attempt: &Attempt, content_hash: u64) -> Option<Status<Reply>> {
        let status = self.store.get_request_status(&attempt.commit, content_hash);
        Some(match status {
            RequestStatus::Reused if attempt.is_home() => {
                Status::Done(Reply::Finished(Outcome::Reused))
            }
            // Only the home can rule out that this content has committed as well.
            RequestStatus::New | RequestStatus::Reused => return None,
            RequestStatus::Expired => Status::Done(Reply::Finished(Outcome::Expired)),
            RequestStatus::Conflict => self.require_coverage(
                self.counters.progress.count,
                Reply::Finished(Outcome::Conflict),
            ),
            RequestStatus::Committed {
                location: Location::Index(index),
                version,
            } => Status::Uncovered(index + 1, Reply::Appended { index, version }),
            RequestStatus::Committed {
                location: Location::Position(position),
                version,
            } => Status::Done(Reply::Finished(Outcome::Committed { position, version })),
        })
    }

    pub(crate) fn resolve_position(&self, reply: Reply) -> Reply {
        let Reply::Appended { index, version } = reply else {
            return reply;
        };
        let position = self.source.find_position(index);
        Reply::Finished(
            position.map_or(Outcome::Expired, |position| Outcome::Committed {
                position,
                version,
            }),
        )
    }

    /// A commit on one shard holds no locks, so it can always wait. A transaction waits only for
    /// younger ones ("wait-die", Rosenkrantz et al., 1978), so waits form no cycle.
    fn check_locks(&mut self, attempt: &Attempt) -> Option<Status<Reply>> {
        let is_prepare = attempt.get_part().is_some();
        let id = self.locks.find_blocker(&attempt.commit, is_prepare)?;
        if !is_prepare {
            self.locks.add_waiter(id);
            return Some(Status::Locked(id));
        }
        Some(self.queue_behind(id, attempt))
    }

    /// Returns a transaction that blocks a prepare, if its decision has arrived but is not applied.
    fn find_committed_blocker(&self, attempt: &Attempt) -> Option<TransactionId> {
        attempt.get_part()?;
        let id = self.locks.find_blocker(&attempt.commit, true)?;
        self.source.has_decision(id).then_some(id)
    }

    fn queue_behind(&self, id: TransactionId, attempt: &Attempt) -> Status<Reply> {
        let is_younger = self
            .store
            .get_parts()
            .get(&id)
            .is_some_and(|holder| holder.get_age_key() < attempt.get_age_key());
        if is_younger {
            Status::Done(Reply::Busy)
        } else {
            Status::Queued(id, attempt.get_start_cut())
        }
    }

    /// If a condition fails, returns the number of entries that must have positions to say so.
    ///
    /// A prepared write may yet make a condition hold, unless the expected version is already past.
    /// Such a condition is left to the lock check, which makes the attempt wait.
    fn find_conflict(&self, attempt: &Attempt) -> Option<u64> {
        if matches!(attempt.action, Action::RecordConflict { .. }) {
            return Some(0);
        }
        attempt.commit.conditions.iter().find_map(|condition| {
            let entry = self.store.get_entry(&condition.key);
            let is_past = condition
                .version
                .is_some_and(|version| version < entry.version);
            let is_failed = entry.get_version() != condition.version
                && (is_past || self.locks.find_writer(&condition.key).is_none());
            is_failed.then(|| self.get_required_count(entry))
        })
    }

    /// Applies `commit` as the next entry of the shard's log, and returns its index and version.
    /// With a `content_hash`, its outcome is recorded.
    fn append_commit(&mut self, commit: &Commit, content_hash: Option<u64>) -> (u64, u64) {
        let version = self.get_next_version();
        let counters = &mut *self.counters;
        let index = counters.progress.count;
        counters.version = version;
        counters.progress.count += 1;
        counters.progress.byte_count += commit.count_log_bytes();
        self.source.set_progress(counters.progress);

        self.uncovered_versions.push_back(version);
        if commit.writes.iter().any(|write| write.value.is_none()) {
            self.deletion_version = version;
        }
        self.store_commit(Append::Single {
            commit,
            index,
            version,
            content_hash,
        });
        (index, version)
    }

    pub(crate) fn mark_outcomes(&mut self) {
        self.outcome_marks.truncate(OUTCOME_MARK_COUNT as usize);
        self.outcome_marks
            .push_front(self.store.get_outcome_range().end);
    }

    fn get_next_version(&self) -> u64 {
        self.counters.version.max(self.source.get_version_floor()) + 1
    }

    fn get_retry_limits(&self) -> RetryLimits {
        let expired_mark = self.outcome_marks.get(OUTCOME_MARK_COUNT as usize);
        RetryLimits {
            expired_end: expired_mark.copied().unwrap_or(0),
            min_outcome_count: self.min_outcome_count,
            outcome_window: self.outcome_window,
            idle_client_limit: self.idle_client_limit,
        }
    }

    fn store_commit(&mut self, append: Append) {
        let (location, limits) = (append.get_location(), self.get_retry_limits());
        self.store.append_commit(append, limits, |previous| {
            self.undo_queue.push(location, previous);
            if self
                .watched_prefix
                .as_ref()
                .is_some_and(|prefix| previous.key.starts_with(prefix))
            {
                self.changed_keys.insert(previous.key.into());
            }
        });
    }

    fn prepare_part(&mut self, id: TransactionId, attempt: &Attempt, context: &mut Context) {
        self.store.prepare_part(attempt.clone());
        self.locks.acquire_locks(id, &attempt.commit);
        let timeout = (context.get_sync_delay() * PREPARE_SYNC_COUNT).clamp(
            self.prepare_timeout,
            self.prepare_timeout * MAX_PREPARE_TIMEOUT_FACTOR,
        );
        self.prepare_timers.set(id, timeout, context);
        self.source.has_prepared = true;
    }

    /// Returns the vote on a part whose attempt has just ended with `status`.
    pub(crate) fn create_vote(
        &self,
        attempt: &Attempt,
        status: Status<Reply>,
        context: &Context,
    ) -> Vote {
        match status.into_result() {
            Some(Reply::Prepared) => {
                let uncovered = self
                    .source
                    .get_uncovered_progress()
                    .map(|progress| (context.get_member(), progress));
                Vote {
                    version: self.get_next_version(),
                    sessions: self.source.list_vote_sessions(context),
                    uncovered: uncovered.into_iter().collect(),
                    ..Vote::new(Tally::Prepared)
                }
            }
            Some(Reply::Busy) => Vote {
                abort_floor: self.source.applied.abort_floor,
                ..Vote::new(match self.locks.find_earlier_attempt(&attempt.commit) {
                    Some(_) => Tally::Undecided,
                    None => Tally::Busy,
                })
            },
            Some(Reply::Finished(outcome)) => Vote::new(match outcome {
                Outcome::Conflict if !attempt.is_home() => Tally::Conflict,
                Outcome::Conflict | Outcome::Expired => Tally::Rejected(outcome),
                _ => Tally::Finished(outcome),
            }),
            Some(Reply::Appended { .. } | Reply::TimedOut) | None => Vote::new(Tally::TimedOut),
        }
    }

    fn find_header(&self, id: TransactionId) -> Option<Header> {
        Some(self.store.get_parts().get(&id)?.get_part()?.header)
    }

    /// A participant cannot abort a part that it has voted for. It asks the sequencer to.
    pub(crate) fn request_abort(&mut self, id: TransactionId) {
        self.source
            .request_abort(self.find_header(id).expect("the part is prepared").base_cut);
    }

    /// Ids never repeat at one coordinator, so a delayed abort cannot affect a later attempt.
    pub(crate) fn abort_part(
        &mut self,
        id: TransactionId,
        coordinator: Member,
        context: &mut Context,
    ) {
        if self
            .find_header(id)
            .is_some_and(|header| header.coordinator == coordinator)
        {
            self.store.abort_part(id);
            self.release_part(id, context);
        }
    }

    fn abort_parts_below(&mut self, abort_floor: u64, context: &mut Context) {
        let headers = self
            .store
            .get_parts()
            .keys()
            .filter_map(|&id| self.find_header(id));
        for header in headers
            .filter(|header| header.base_cut < abort_floor)
            .collect::<Vec<_>>()
        {
            self.store.abort_part(header.id);
            self.release_part(header.id, context);
        }
    }

    /// Ends the locks and the timer of a part that the store no longer holds.
    fn release_part(&mut self, id: TransactionId, context: &mut Context) {
        self.locks.release_locks(id, context);
        self.prepare_timers.cancel(&id);
        self.source.has_prepared = !self.store.get_parts().is_empty();
    }

    /// Applies the slices that have arrived.
    pub fn apply_slices(&mut self, context: &mut Context) {
        let AppliedState {
            abort_floor,
            first_position,
            ..
        } = *self.source.applied;
        while let Some(slice) = self
            .source
            .take_slice(|id| self.store.get_parts().contains_key(&id))
        {
            for decision in slice.decisions {
                self.commit_part(decision, context);
            }
            let uncovered_count =
                (self.counters.progress.count - slice.run.get_end_index()) as usize;
            self.uncovered_versions.drain(
                ..self
                    .uncovered_versions
                    .len()
                    .saturating_sub(uncovered_count),
            );
        }
        // No later slice commits what an earlier floor aborts, so the last floor stands for all.
        if self.source.applied.abort_floor > abort_floor {
            self.abort_parts_below(self.source.applied.abort_floor, context);
        }
        if self.source.applied.first_position > first_position {
            let first_index = self.source.get_first_retained_index();
            self.store
                .trim_history(first_index, self.source.applied.first_position);
            // A retry needs the position of its commit for as long as its outcome is recorded.
            let window_start = self
                .store
                .find_first_recorded_index(self.counters.progress.count);
            self.source.forget_positions(first_index.min(window_start));
        }
    }

    fn commit_part(&mut self, decision: Decision, context: &mut Context) {
        let Decision {
            id,
            position,
            version,
        } = decision;
        self.counters.version = self.counters.version.max(version);
        self.counters.transaction_position = position;
        self.store_commit(Append::Part(decision));
        self.release_part(id, context);
        context.notify_level(TRANSACTION_APPLIED, position);
    }
}
