//! Retries of transactions whose outcomes a version before 0.3.0 recorded. Such an outcome has no
//! content hash, and may be at any shard of its transaction. See journal/deduplication.md.

use crate::transaction::Tally;
use crate::{Action, Attempt, Outcome, Participant, Write};
use shard_store::{Location, RequestStatus};

impl Participant {
    /// Whether `attempt` is a part of a transaction, and its ids belong to an old commit on this shard alone.
    pub(crate) fn extends_legacy_commit(&self, attempt: &Attempt, status: RequestStatus) -> bool {
        matches!(
            status,
            RequestStatus::Committed {
                location: Location::Index(_),
                ..
            }
        ) && attempt.action != Action::Apply
            && self.store.find_legacy_status(&attempt.commit).is_some()
    }

    /// Answers [`Action::CompareWrites`].
    pub(crate) fn compare_writes(&self, writes: &[Write], position: u64, version: u64) -> Outcome {
        let is_match = match self
            .store
            .compare_logged_writes(Location::Position(position), writes)
        {
            Some(is_match) => is_match,
            None if position >= self.source.applied.first_position => writes.is_empty(),
            None => self.store.compare_current_entries(version, writes),
        };
        if is_match {
            Outcome::Committed { position, version }
        } else {
            Outcome::Reused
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
            Outcome::Committed { position, version } => {
                Some(Tally::LegacyCommit { position, version })
            }
            _ => None,
        }
    }
}
