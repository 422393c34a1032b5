//! The local code of a [`Participant`] for commits.

use crate::storage::{Append, Entry, Location, RequestStatus};
use crate::{Action, Attempt, Commit, Outcome, Participant, Reply, UndoQueue};
use pavane::prelude::*;
use sequencer::{Decision, Progress};

pub(crate) const TRANSACTION_APPLIED: Signal = Signal::new("participant.transaction_applied");

/// The counters of a shard.
#[pavane::data]
#[derive(Copy, Default)]
pub struct Counters {
    /// The highest version or prepare id so far.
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
    /// It waits for the decision on the transaction with this prepare id.
    Locked(u64),
    /// Like `Locked`, but it also lets the commits that wait for that transaction go first.
    Queued(u64),
    /// It has this result once so many entries of the shard's log have positions.
    Uncovered(u64, T),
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
    /// Derives the volatile fields from the durable ones.
    pub(crate) fn restore_state(&mut self, context: &mut Context) {
        self.source.set_progress(self.counters.progress);
        self.source.has_prepared = !self.prepared.is_empty();
        self.undo_queue = UndoQueue::new(
            self.counters.progress.count,
            self.counters.transaction_position,
        );
        for (&prepare_id, attempt) in self.prepared.iter() {
            self.locks.acquire_locks(prepare_id, &attempt.commit);
            self.prepare_timers
                .set(prepare_id, self.prepare_timeout, context);
        }
    }

    /// Holds once the operation with this `status` can continue.
    pub fn can_continue<T>(&self, status: &Status<T>) -> Condition {
        match *status {
            Status::Done(_) => Condition::Ready,
            Status::Locked(prepare_id) => self.locks.is_decided(prepare_id),
            Status::Queued(prepare_id) => self.locks.is_removed(prepare_id),
            Status::Uncovered(count, _) => self.source.is_covered(count),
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
        self.apply_slices(context);
        let commit = &attempt.commit;
        if let Some(prepare_id) = self.locks.find_earlier_attempt(commit) {
            // Its coordinator has given up, or has lost the verdict.
            self.source.request_abort(prepare_id);
            return Status::Queued(prepare_id);
        }
        if attempt.is_home()
            && let Some(status) = self.find_recorded_outcome(commit)
        {
            return status;
        }
        if let Some(status) = self.check_locks(attempt) {
            return status;
        }
        if let Some(required_count) = self.find_conflict(attempt) {
            if attempt.is_home() {
                self.store.record_conflict(commit);
                self.store.expire_outcomes(self.outcome_window.into());
            }
            return self.require_coverage(required_count, Reply::Finished(Outcome::Conflict));
        }
        if attempt.get_part().is_some() {
            return Status::Done(self.prepare_part(attempt, context));
        }
        let (index, version) = self.append_commit(commit, true);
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
            Status::Locked(_) | Status::Queued(_) => {
                self.cancel_wait(&status, context);
                self.begin_attempt(attempt, context)
            }
        }
    }

    /// Ends the wait of a commit with this `status`.
    pub fn cancel_wait<T>(&mut self, status: &Status<T>, context: &mut Context) {
        if let Status::Locked(prepare_id) = *status {
            self.locks.remove_waiter(prepare_id, context);
        }
    }

    /// Applies a commit that this shard starts itself, and that therefore needs no recorded
    /// outcome. The result tells whether its conditions held. Pass a waiting status to
    /// [`Self::cancel_wait`] before the next call.
    pub fn apply_local_commit(&mut self, commit: Commit) -> Status<bool> {
        let attempt = Attempt::new(commit, Action::Apply);
        if let Some(Status::Locked(prepare_id)) = self.check_locks(&attempt) {
            return Status::Locked(prepare_id);
        }
        let is_valid = self.find_conflict(&attempt).is_none();
        if is_valid {
            self.append_commit(&attempt.commit, false);
        }
        Status::Done(is_valid)
    }

    fn find_recorded_outcome(&self, commit: &Commit) -> Option<Status<Reply>> {
        Some(match self.store.get_request_status(commit) {
            RequestStatus::New => return None,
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

    fn resolve_position(&self, reply: Reply) -> Reply {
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
        let prepare_id = self.locks.find_blocker(&attempt.commit, is_prepare)?;
        if !is_prepare {
            self.locks.add_waiter(prepare_id);
            return Some(Status::Locked(prepare_id));
        }
        let is_younger = self
            .prepared
            .get(&prepare_id)
            .is_some_and(|holder| holder.get_age_key() < attempt.get_age_key());
        Some(if is_younger {
            Status::Done(Reply::Busy)
        } else {
            Status::Queued(prepare_id)
        })
    }

    /// If a condition fails, returns the number of entries that must have positions to say so.
    fn find_conflict(&self, attempt: &Attempt) -> Option<u64> {
        if attempt.action == Action::RecordConflict {
            return Some(0);
        }
        attempt.commit.conditions.iter().find_map(|condition| {
            let entry = self.store.get_entry(&condition.key);
            (entry.get_version() != condition.version).then(|| self.get_required_count(entry))
        })
    }

    /// Applies `commit` as the next entry of the shard's log, and returns its index and version.
    fn append_commit(&mut self, commit: &Commit, is_recorded: bool) -> (u64, u64) {
        let counters = &mut *self.counters;
        let index = counters.progress.count;
        counters.version += 1;
        counters.progress.count += 1;
        counters.progress.byte_count += commit.count_log_bytes();
        let version = counters.version;
        self.source.set_progress(counters.progress);

        self.uncovered_versions.push_back(version);
        if commit.writes.iter().any(|write| write.value.is_none()) {
            self.deletion_version = version;
        }
        self.store_commit(Append {
            commit,
            write_indices: &[],
            version,
            location: Location::Index(index),
            is_recorded,
        });
        (index, version)
    }

    fn store_commit(&mut self, append: Append) {
        let location = append.location;
        self.store.append_commit(append, |previous| {
            self.undo_queue.push(location, previous);
            if self
                .watched_prefix
                .as_ref()
                .is_some_and(|prefix| previous.key.starts_with(prefix))
            {
                self.changed_keys.insert(previous.key.into());
            }
        });
        self.store.expire_outcomes(self.outcome_window.into());
    }

    fn prepare_part(&mut self, attempt: &Attempt, context: &mut Context) -> Reply {
        self.counters.version += 1;
        let prepare_id = self.counters.version;
        self.prepared.insert(prepare_id, attempt.clone());
        self.locks.acquire_locks(prepare_id, &attempt.commit);
        self.prepare_timers
            .set(prepare_id, self.prepare_timeout, context);
        self.source.has_prepared = true;
        Reply::Prepared(self.source.create_vote(prepare_id))
    }

    /// Removes a prepared part and releases its locks. Prepare ids never repeat, so a delayed abort
    /// cannot affect a later transaction.
    pub(crate) fn remove_part(
        &mut self,
        prepare_id: u64,
        context: &mut Context,
    ) -> Option<Attempt> {
        let attempt = self.prepared.remove(&prepare_id)?;
        self.locks.release_locks(prepare_id, context);
        self.prepare_timers.cancel(&prepare_id);
        self.source.has_prepared = !self.prepared.is_empty();
        Some(attempt)
    }

    /// Applies the slices that have arrived.
    pub fn apply_slices(&mut self, context: &mut Context) {
        let first_position = self.source.applied.first_position;
        while let Some(slice) = self.source.take_slice() {
            for decision in slice.decisions {
                self.commit_part(decision, context);
            }
            while let Some(&prepare_id) = self
                .prepared
                .keys()
                .next()
                .filter(|&&id| id < slice.abort_floor)
            {
                self.remove_part(prepare_id, context);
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
        if self.source.applied.first_position > first_position {
            let first_index = self.source.get_first_retained_index();
            self.store
                .trim_history(first_index, self.source.applied.first_position);
            // A retry needs the position of its commit for as long as its outcome is recorded.
            let window_start = self
                .counters
                .progress
                .count
                .saturating_sub(self.outcome_window.into());
            self.source.forget_positions(first_index.min(window_start));
        }
    }

    fn commit_part(
        &mut self,
        Decision {
            prepare_id,
            position,
            version,
        }: Decision,
        context: &mut Context,
    ) {
        let attempt = self
            .remove_part(prepare_id, context)
            .expect("a committed transaction is still prepared");
        let part = attempt.get_part().expect("only parts are prepared");
        self.counters.version = self.counters.version.max(version);
        self.counters.transaction_position = position;
        let (commit, location) = (&attempt.commit, Location::Position(position));
        self.store_commit(Append {
            commit,
            write_indices: &part.write_indices,
            version,
            location,
            is_recorded: part.is_home,
        });
        context.notify_level(TRANSACTION_APPLIED, position);
    }
}
