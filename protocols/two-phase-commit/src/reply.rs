//! What a participant answers to a coordinator.

use crate::Outcome;
use sequencer::Verdict;

/// A participant's answer to an [`Attempt`](crate::Attempt).
#[pavane::data]
#[derive(Copy)]
pub enum Reply {
    /// The request has this outcome. A conflict from a shard other than its home is not yet recorded.
    Finished(Outcome),
    /// The commit is in the shard's log, and a cut will give it a position.
    Appended {
        /// Its index there.
        index: u64,
        /// The version of its keys.
        version: u64,
    },
    /// The commit is prepared, and the coordinator must ask for its decision.
    Prepared,
    /// An older transaction holds a lock, so waiting could deadlock; or the base cut is too low.
    Busy,
    /// The participant has stopped waiting for a lock or a cut.
    TimedOut,
}

/// Why a read or a renewal has no result.
#[pavane::data]
#[derive(Copy)]
pub enum RequestError {
    /// The retries ran out.
    TimedOut,
    /// The group does not own the key.
    WrongGroup,
}

/// [`Outcome::Expired`] and [`Outcome::Refused`] promise that the request had no effect, which is unknown if one of the
/// coordinator's own attempts `may_have_committed`.
pub fn convert_expiry(outcome: Outcome, may_have_committed: bool) -> Outcome {
    match outcome {
        // The caller routes it again, and promises nothing.
        Outcome::Refused(crate::RefusalReason::WrongGroup) => outcome,
        Outcome::Expired | Outcome::Refused(_) if may_have_committed => Outcome::Unknown,
        _ => outcome,
    }
}

/// Returns the outcome of a commit with this `verdict`, unless it needs another attempt.
pub fn convert_verdict(verdict: Verdict) -> Option<Outcome> {
    match verdict {
        Verdict::Committed { position, version } => Some(Outcome::Committed { position, version }),
        Verdict::Refused | Verdict::Unknown => None,
    }
}
