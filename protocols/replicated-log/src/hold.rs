//! The leader's part of a backup: an interval in which nothing leaves the replicated role.
//!
//! If the holds of all groups overlap, their committed entries are the state after a crash of the
//! whole cluster. The role keeps taking steps, as it does during a slow round.

use crate::{Leader, Term};
use pavane::prelude::*;

/// Bounds the `timeout_ms` of a request.
const MAX_HOLD_TIMEOUT: Duration = Duration::from_secs(2);

/// A hold, which ends with its term.
#[pavane::data]
#[derive(Copy)]
pub struct Hold {
    id: u64,
    term: Term,
}

impl Leader {
    /// Whether a majority round must leave its batch uncommitted.
    pub(crate) fn is_held(&self) -> bool {
        self.hold.is_some_and(|hold| hold.term == self.get_term())
    }

    pub(crate) fn can_hold(&self) -> bool {
        self.get_committed_entry().is_some() && !self.is_held()
    }

    /// Returns the term and index of the last committed entry.
    pub(crate) fn begin_hold(
        &mut self,
        id: u64,
        timeout_ms: u64,
        context: &Context,
    ) -> (Term, u64) {
        let entry = (self.get_committed_entry()).expect("the guard requires a committed entry");
        let term = self.get_term();
        self.hold = Some(Hold { id, term });
        let timeout = Duration::from_millis(timeout_ms).min(MAX_HOLD_TIMEOUT);
        self.hold_timer.set(timeout, context);
        (entry.term, entry.index)
    }

    /// Ends the hold `id`, and returns whether it has lasted until now.
    pub(crate) fn end_hold(&mut self, id: u64) -> bool {
        let has_lasted = self.is_held() && self.hold.take_if(|hold| hold.id == id).is_some();
        if has_lasted {
            self.hold_timer.cancel();
        }
        has_lasted
    }

    /// The next round commits the batch that has waited.
    pub(crate) fn handle_hold_timeout(&mut self, context: &Context) {
        if self.is_held() {
            self.heartbeat_timer.set(Duration::ZERO, context);
        }
        self.hold = None;
    }
}
