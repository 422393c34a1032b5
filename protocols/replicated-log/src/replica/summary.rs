//! What a replica can say about its replicated role without a leader (journal/absent-groups.md).

use crate::Replica;
use crate::messages::Append;
use crate::replica::VotingStatus;
use pavane::prelude::*;

impl Replica {
    /// It writes only if the leader's log has grown, so a round without an entry still needs no sync.
    pub(super) fn store_summary(&mut self, append: &Append) {
        if !append.summary.is_empty() && append.get_last() > self.role_summary.0 {
            self.role_summary
                .set((append.get_last(), append.summary.clone()));
        }
    }

    /// Returns the role's `Context::set_summary` if there is no leader to ask, unless the disk is known to be lost.
    /// It is at least as recent as each entry that this replica has acknowledged, and its step may be uncommitted.
    pub fn get_leaderless_summary(&self, context: &Context) -> Option<&[u8]> {
        let summary = &self.role_summary.1;
        (!summary.is_empty()
            && !self.has_leader()
            && !self.is_log_incomplete(context)
            && self.voting_status != VotingStatus::Replaced)
            .then_some(summary)
    }
}
