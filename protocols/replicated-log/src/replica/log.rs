//! The stored entries.
//!
//! The first element of `log` is the *base*: the last entry of the dropped prefix, or index 0. Only
//! its position is used. It and all entries before it are committed.

use super::VotingStatus;
use crate::Replica;
use crate::messages::{Entry, EntryId, Term, TermEnds};
use pavane::prelude::*;

impl Replica {
    /// Returns the position of the entry at `index`, from the base to the last entry.
    pub fn get_position(&self, index: u64) -> Option<EntryId> {
        let term = if self.log.get_range().is_empty() && index == 0 {
            0
        } else {
            *self.log.get_metadata(index)?
        };
        Some(EntryId { term, index })
    }

    /// Returns the position before the first retained entry.
    pub fn get_base(&self) -> EntryId {
        self.get_position(self.log.get_range().start)
            .unwrap_or_default()
    }

    /// Returns the position of the last entry.
    pub fn get_last(&self) -> EntryId {
        self.get_position(self.log.get_range().end.saturating_sub(1))
            .unwrap_or_default()
    }

    /// Whether the log contains an entry of the current term, and so is a prefix of its leader's.
    pub(super) fn has_current_entry(&self) -> bool {
        *self.term > 0 && self.get_last().term == *self.term
    }

    /// Whether the log agrees with that of the current leader up to the leader's `position`.
    pub(super) fn matches_leader(&self, position: EntryId) -> bool {
        position.index < self.get_base().index
            || self.get_position(position.index) == Some(position)
    }

    /// Returns the last entry whose term is at most `term`, unless it precedes the base.
    pub(super) fn find_term_end(&self, term: Term) -> Option<EntryId> {
        let end = self
            .log
            .find_partition_point(|&entry_term| entry_term <= term);
        self.get_position(end.checked_sub(1)?)
    }

    /// Discards all entries, and continues after the committed entry at `base` of the log with `term_ends`.
    pub(super) fn reset_log(&mut self, base: EntryId, term_ends: TermEnds) {
        self.log.reset(base.index);
        self.log.push(base.term, Bytes::new());
        self.dropped_term_ends.set(term_ends.take_prefix(base));
        self.log_end.set(base);
        self.proven_index.set(Some(base.index));
        self.lacks_checkpoint.set(false);
        self.prune_damage();
        self.has_verified_checkpoint = false;
    }

    /// Empties the log and the role, like the loss of the disk. `reason` completes a sentence about the log.
    pub(super) fn discard_log(&mut self, reason: &str, context: &mut Context) {
        let (first_index, last_index) = (self.get_base().index + 1, self.get_last().index);
        context.log_notice(format!(
            "discarding the log from index {first_index} to {last_index}, because {reason}"
        ));
        self.reset_log(EntryId::default(), TermEnds::default());
        self.rebuild_base.set(0);
        self.acknowledged_end.set(None);
        self.has_lost_log.set(true);
        self.commit_index = 0;
        if self.is_voting() {
            self.voting_status = VotingStatus::Joining;
        }
        context.get_port_mut().reset_role();
        self.report_status(context);
    }

    /// Makes the entry at `index` the base, if it follows the present one.
    pub(super) fn drop_entries(&mut self, index: u64) {
        let old_base = self.get_base();
        let Some(base) = self.get_position(index).filter(|&base| base > old_base) else {
            return;
        };
        if base.term > old_base.term || self.dropped_term_ends.0.is_empty() {
            let term_ends = self.list_term_ends().take_prefix(base);
            self.dropped_term_ends.set(term_ends);
        }
        self.log.drop_prefix(index);
        self.lacks_checkpoint.set(false);
        self.prune_damage();
    }

    /// Discards the entries from `index` on.
    pub(super) fn truncate_log(&mut self, index: u64) {
        let proven_index = self.find_proven_commit().index.min(index - 1);
        self.proven_index.set(Some(proven_index));
        self.commit_index = self.commit_index.min(index - 1);
        self.log.truncate(index);
        self.log_end.set(self.get_last());
        self.has_verified_checkpoint = false;
        self.prune_damage();
    }

    /// Adds the leader's `entries` after `previous`, which matches. It truncates only at a conflict:
    /// a delayed message must not remove entries that were acknowledged since.
    pub(super) fn merge_entries(
        &mut self,
        previous: EntryId,
        entries: Vec<Entry>,
        commit_index: u64,
    ) {
        if self.log.get_range().is_empty() {
            self.reset_log(EntryId::default(), TermEnds::default());
        }
        for (index, Entry { term, payload }) in (previous.index + 1..).zip(entries) {
            if !self.matches_leader(EntryId { term, index }) {
                assert!(
                    index > self.commit_index,
                    "entry {index} of term {term} conflicts with a committed entry"
                );
                let proven_index = self.find_proven_commit().index;
                assert!(
                    self.is_voting() || index > proven_index,
                    "entry {index} of term {term} conflicts with an entry that was committed before this start"
                );
                self.log.truncate(index);
                let stored_index = self.log.push(term, payload);
                assert_eq!(stored_index, index, "each entry is stored at its own index");
                self.log_end.set(EntryId { term, index });
                let proven_index = proven_index.max(commit_index).min(index);
                self.proven_index.set(Some(proven_index));
            }
        }
    }
}
