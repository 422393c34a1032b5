//! Retries of transactions whose outcomes a version before 0.3.0 recorded. Such an outcome has no
//! content hash, and may be at any shard of its transaction. See journal/deduplication.md.

use crate::transaction::Tally;
use crate::{Action, Attempt, Outcome, Participant, Waiter, Write};
use shard_store::{Location, RequestStatus};

impl Participant {
    /// Precedes each new outcome. The queue of a shard that has had one never starts again at 0.
    pub(crate) fn detect_first_outcome(&mut self) {
        if !*self.lacks_legacy_outcomes && self.store.get_outcome_range().end == 0 {
            self.lacks_legacy_outcomes.set(true);
        }
    }

    /// Returns `status`, unless it is an old outcome that cannot be shown to be true of `attempt`.
    pub(crate) fn restrict_legacy_status(
        &self,
        attempt: &Attempt,
        status: RequestStatus,
    ) -> RequestStatus {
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
                let writes = &attempt.commit.writes;
                let is_shown = self.store.compare_logged_writes(location, writes).is_some()
                    || self
                        .store
                        .compare_current_entries(version, writes)
                        .is_some();
                if is_shown {
                    status
                } else {
                    RequestStatus::Expired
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

    /// Answers [`Action::CompareWrites`].
    pub(crate) fn compare_writes(&self, writes: &[Write], position: u64, version: u64) -> Outcome {
        let is_match = match self
            .store
            .compare_logged_writes(Location::Position(position), writes)
        {
            Some(is_match) => Some(is_match),
            None if position >= self.source.applied.first_position => Some(writes.is_empty()),
            None => self.store.compare_current_entries(version, writes),
        };
        match is_match {
            Some(true) => Outcome::Committed { position, version },
            Some(false) => Outcome::Reused,
            None => Outcome::Expired,
        }
    }

    /// Returns the vote for `outcome`, if that comes from an old outcome or from a comparison with one.
    pub(crate) fn find_legacy_tally(&self, attempt: &Attempt, outcome: Outcome) -> Option<Tally> {
        if matches!(attempt.action, Action::CompareWrites { .. }) {
            return Some(Tally::Rejected(outcome));
        }
        self.store.find_legacy_status(&attempt.commit)?;
        match outcome {
            Outcome::Conflict => Some(Tally::LegacyConflict),
            Outcome::Expired => Some(Tally::UnconfirmedConflict),
            Outcome::Committed { position, version } => {
                Some(Tally::LegacyCommit { position, version })
            }
            _ => None,
        }
    }
}
