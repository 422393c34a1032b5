//! Retries of transactions whose outcomes a version before 0.3.0 recorded. Such an outcome has no
//! content hash, and may be at any shard of its transaction. See journal/deduplication.md.

use crate::transaction::VoteOutcome;
use crate::{Action, Attempt, Commit, Outcome, Participant, Waiter, Write};
use shard_store::{EarlyBlock, Location, RequestStatus};

/// Returns the ids under which the confirmation of a conflict is recorded. No client id starts with `!`.
fn create_confirmation_ids(commit: &Commit) -> Commit {
    Commit {
        client_id: [b"!conflict/", &commit.client_id[..]].concat().into(),
        ..commit.clone_ids()
    }
}

impl Participant {
    pub(crate) fn may_have_legacy_outcomes(&self) -> bool {
        !*self.lacks_legacy_outcomes && self.store.get_outcome_range().end > 0
    }

    /// Whether this shard could later be unable to rule out that it has recorded a commit of `attempt`.
    pub(crate) fn needs_confirmation(&self, attempt: &Attempt) -> bool {
        self.may_have_legacy_outcomes() && !attempt.is_home()
    }

    /// Whether the conflict of `attempt` is known not to be the effect of its own, forgotten commit.
    pub(crate) fn has_confirmation(&self, attempt: &Attempt) -> bool {
        let ids = create_confirmation_ids(&attempt.commit);
        self.store
            .get_request_status(&ids, attempt.get_content_hash())
            == RequestStatus::Conflict
    }

    /// Records the confirmation of a recorded conflict, if `attempt` asks for one.
    pub(crate) fn confirm_conflict(&mut self, attempt: &Attempt) {
        if let Action::RecordConflict {
            content_hash,
            needs_confirmation: true,
            ..
        } = attempt.action
            && !self.has_confirmation(attempt)
        {
            let ids = create_confirmation_ids(&attempt.commit);
            self.store
                .record_conflict(&ids, content_hash, self.get_retry_limits());
        }
    }

    /// Precedes each new outcome. The queue of a shard that has had one never starts again at 0.
    pub(crate) fn detect_first_outcome(&mut self) {
        if !*self.lacks_legacy_outcomes
            && self.store.get_outcome_range().end == 0
            && self.store.lacks_legacy_outcomes()
        {
            self.lacks_legacy_outcomes.set(true);
        }
    }

    /// Returns `status`, unless it is an old outcome that cannot be shown to be true of `attempt`.
    pub(crate) fn restrict_legacy_status(
        &self,
        attempt: &Attempt,
        status: RequestStatus,
    ) -> RequestStatus {
        // After a move, the parts of a retry differ from the logged ones although its content is the same.
        if status == RequestStatus::Reused
            && !self.moves.reassignments.is_empty()
            && self.store.find_legacy_status(&attempt.commit).is_some()
        {
            return RequestStatus::Expired;
        }
        let is_outcome = matches!(
            status,
            RequestStatus::Conflict | RequestStatus::Committed { .. }
        );
        if !is_outcome || self.store.find_legacy_status(&attempt.commit).is_none() {
            return status;
        }
        match status {
            RequestStatus::Conflict if self.find_conflict(attempt, Waiter::default()).is_none() => {
                RequestStatus::Expired
            }
            RequestStatus::Committed { location, version } if attempt.action == Action::Apply => {
                match self.compare_stored_writes(location, version, &attempt.commit.writes) {
                    Some(true) => status,
                    Some(false) => RequestStatus::Reused,
                    None => RequestStatus::Expired,
                }
            }
            // The old commit was on this shard alone, and `attempt` is a part of a transaction.
            RequestStatus::Committed {
                location: Location::Index(_),
                ..
            } => RequestStatus::Reused,
            _ => status,
        }
    }

    /// Returns whether `writes` are this shard's part of the commit at `location`, or `None` if neither
    /// the log nor the keys show that.
    fn compare_stored_writes(
        &self,
        location: Location,
        version: u64,
        writes: &[Write],
    ) -> Option<bool> {
        (self.store.compare_logged_writes(location, writes))
            .or_else(|| self.compare_early_writes(location, writes))
            .or_else(|| self.store.compare_current_entries(version, writes))
            // After a move, the log of another group may have the writes.
            .filter(|&is_match| is_match || self.moves.reassignments.is_empty())
    }

    /// The same for a commit that is not in the store's own history, from the log alone.
    fn compare_early_writes(&self, location: Location, writes: &[Write]) -> Option<bool> {
        let position = match location {
            Location::Index(index) => self.source.find_position(index)?,
            Location::Position(position) => position,
        };
        if position >= self.source.applied.first_position {
            return Some(writes.is_empty());
        }
        let index = self
            .early_blocks
            .find_partition_point(|block| block.end <= position);
        let block = self
            .early_blocks
            .get(index)
            .filter(|block| block.start <= position);
        let commit = block
            .map(EarlyBlock::iter_commits)?
            .find(|commit| commit.0 == position);
        Some(commit.map_or(writes.is_empty(), |commit| commit.1.has_writes(writes)))
    }

    /// Answers [`Action::CompareWrites`].
    pub(crate) fn compare_writes(&self, writes: &[Write], position: u64, version: u64) -> Outcome {
        match self.compare_stored_writes(Location::Position(position), version, writes) {
            Some(true) => Outcome::Committed { position, version },
            Some(false) => Outcome::Reused,
            None => Outcome::Expired,
        }
    }

    /// Returns the vote for `outcome`, if that comes from an old outcome or from a comparison with one.
    pub(crate) fn find_legacy_tally(
        &self,
        attempt: &Attempt,
        outcome: Outcome,
    ) -> Option<VoteOutcome> {
        if matches!(attempt.action, Action::CompareWrites { .. }) {
            return Some(VoteOutcome::Rejected(outcome));
        }
        self.store.find_legacy_status(&attempt.commit)?;
        match outcome {
            Outcome::Conflict => Some(VoteOutcome::LegacyConflict),
            Outcome::Expired => Some(VoteOutcome::UnconfirmedConflict),
            Outcome::Committed { position, version } => {
                Some(VoteOutcome::LegacyCommit { position, version })
            }
            _ => None,
        }
    }
}
