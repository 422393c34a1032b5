//! Comparing this log with a leader's, including the prefixes that either has dropped.
//!
//! After a recovery from old disks, a replica with a newer disk has entries that the group lacks.

use crate::Replica;
use crate::messages::{Append, Chunk, EntryId, Epoch, Term, TermEnds};
use pavane::prelude::*;

/// Bounds `dropped_term_ends`. A log that ends before all of them is not compared.
const MAX_DROPPED_TERM_COUNT: usize = 4096;
/// Bounds `epoch_starts`.
const MAX_EPOCH_COUNT: usize = 1024;

impl TermEnds {
    /// Whether the log that this describes has another entry than `position` at its index, or will have.
    fn contradicts(&self, position: EntryId) -> bool {
        let (Some(first), Some(last)) = (self.0.first(), self.0.last()) else {
            return false;
        };
        match self.0.iter().find(|end| end.index >= position.index) {
            Some(_) if position.index < first.index => position.term > first.term,
            Some(end) => position.term != end.term,
            None => position.term < last.term,
        }
    }

    /// Returns the part that describes the entries before `base`.
    pub(super) fn take_prefix(mut self, base: EntryId) -> Self {
        self.0.retain(|end| end.index < base.index);
        let excess_count = self.0.len().saturating_sub(MAX_DROPPED_TERM_COUNT);
        self.0.drain(..excess_count);
        self
    }
}

impl Replica {
    /// Lists the last retained entry of each term, newest first.
    pub(super) fn list_retained_term_ends(&self) -> Vec<EntryId> {
        let get_previous_end = |end: &EntryId| self.find_term_end(end.term.checked_sub(1)?);
        std::iter::successors(Some(self.get_last()), get_previous_end).collect()
    }

    pub(super) fn list_term_ends(&self) -> TermEnds {
        let mut ends = self.dropped_term_ends.0.clone();
        if ends.is_empty() {
            ends.push(self.get_base());
        }
        ends.extend(self.list_retained_term_ends().into_iter().rev());
        ends.dedup();
        TermEnds(ends)
    }

    /// Returns the last entry that the disk alone shows to be committed. Any number of later ones may not be.
    pub(crate) fn find_proven_commit(&self) -> EntryId {
        let index = self.proven_index.or_else(|| self.infer_legacy_commit());
        (index.and_then(|index| self.get_position(index))).unwrap_or(self.get_base())
    }

    /// Returns the last entry that the disk or this process knows to be committed.
    pub(super) fn find_known_commit(&self) -> EntryId {
        let commit = self.get_position(self.commit_index).unwrap_or_default();
        commit.max(self.find_proven_commit())
    }

    /// Whether no history has both `commit` and the committed entries of this log.
    pub(super) fn contradicts_commit(&self, commit: EntryId) -> bool {
        let own_commit = self.find_known_commit();
        let mut ends = self.list_term_ends().take_prefix(own_commit);
        ends.0.push(own_commit);
        ends.contradicts(commit)
    }

    /// Up to release 0.5.0, a leader created an entry only after it had committed its previous one.
    fn infer_legacy_commit(&self) -> Option<u64> {
        let get_term = |index| self.get_position(index).map(|entry| entry.term);
        (self.get_base().index..self.get_last().index)
            .rfind(|&index| get_term(index) == get_term(index + 1))
    }

    /// Whether a position in `append` contradicts a committed entry of this log.
    fn contradicts_append(&self, append: &Append) -> bool {
        let entries = (append.previous.index + 1..).zip(&append.entries);
        let positions = entries.map(|(index, entry)| EntryId {
            term: entry.term,
            index,
        });
        let (base, commit_index) = (self.get_base(), self.find_known_commit().index);
        positions.chain([append.previous]).any(|position| {
            position.index <= commit_index
                && match self.get_position(position.index) {
                    Some(own) => own != position,
                    None => position.term > base.term,
                }
        })
    }

    /// The winner of a recovery has the longest log of all. A longer one from before it was on a disk
    /// that did not vote, and its last acknowledged entry may be committed.
    fn was_absent_from(&self, epoch_term: Term, previous: EntryId) -> bool {
        let last = self.get_last();
        last.term < epoch_term && self.acknowledged_end.map_or(last, |end| end.min(last)) > previous
    }

    /// Follows an append to the log that ended at `previous_end`. A disk that has forgotten its vote in a
    /// recovery stores the late appends of the deposed leader, but does not acknowledge them.
    pub(super) fn update_acknowledged_end(&mut self, previous_end: EntryId) {
        if !self.is_voting() && self.acknowledged_end.is_none() && self.get_last() != previous_end {
            self.acknowledged_end.set(Some(previous_end));
        }
    }

    /// Stores that a recovery has begun `epoch_term` from a log that ended at `previous`. No log precedes term 1.
    pub(super) fn record_epoch_start(&mut self, epoch_term: Term, previous: EntryId) {
        if epoch_term > 1 && !self.epoch_starts.contains_key(&epoch_term) {
            self.epoch_starts.insert(epoch_term, previous);
            if self.epoch_starts.len() > MAX_EPOCH_COUNT {
                self.epoch_starts.pop_first();
            }
        }
    }

    /// Returns whether this replica may store `append`, which comes from a leader of `epoch`.
    pub(super) fn compare_append(
        &mut self,
        append: &Append,
        epoch: Epoch,
        context: &mut Context,
    ) -> bool {
        !self.contradicts_append(append)
            && (self.is_voting() || !self.was_absent_from(epoch.term, epoch.previous))
            || {
                let has_commit = self.contradicts_append(append)
                    || self.has_commit_after((epoch.term, epoch.previous));
                self.handle_divergence(has_commit, context)
            }
    }

    /// Whether this replica knows of a commit that the recovery which began `term` after `previous` has lacked.
    fn has_commit_after(&self, (term, previous): (Term, EntryId)) -> bool {
        let commit = self.find_known_commit();
        commit.term < term && commit > previous
    }

    /// Whether `chunk` would replace the last entry of a disk that was absent from a recovery.
    fn replaces_absent_entry(&self, chunk: &Chunk) -> bool {
        let is_replaced = match chunk.is_first {
            true => chunk.term_ends.contradicts(self.get_last()),
            false => chunk.append.previous.index < self.get_last().index,
        };
        is_replaced
            && (chunk.epoch_starts.iter())
                .any(|(&term, &previous)| self.was_absent_from(term, previous))
    }

    /// Returns whether this replica may store `chunk`.
    pub(super) fn compare_chunk(&mut self, chunk: &Chunk, context: &mut Context) -> bool {
        !self.contradicts_append(&chunk.append)
            && !chunk.term_ends.contradicts(self.find_known_commit())
            && !self.replaces_absent_entry(chunk)
            || {
                let has_commit = self.contradicts_append(&chunk.append)
                    || chunk.term_ends.contradicts(self.find_known_commit())
                    || (chunk.epoch_starts.iter())
                        .any(|(&term, &previous)| self.has_commit_after((term, previous)));
                self.handle_divergence(has_commit, context)
            }
    }

    /// Stops this replica, which may have the only newer disk, unless it accepts the loss. Returns
    /// whether it continues. A truncation could leave a part of a checkpoint, so it drops the whole log.
    fn handle_divergence(&mut self, has_commit: bool, context: &mut Context) -> bool {
        if self.accepts_loss {
            self.discard_log("its group's leader has another history", context);
        } else {
            self.has_diverged_commit |= has_commit;
            self.stop_as_diverged(context);
        }
        self.accepts_loss
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::Entry;
    use pavane::Role;

    #[test]
    fn only_the_entries_of_a_released_version_prove_their_predecessors() {
        let mut replica = Replica::create(&Default::default());
        for term in [0, 1, 1, 1, 2] {
            replica.log.push(term, Bytes::new());
        }
        assert_eq!(replica.find_proven_commit(), EntryId { term: 1, index: 2 });
        let (term, payload) = (2, Bytes::new());
        replica.merge_entries(replica.get_last(), vec![Entry { term, payload }; 3], 4);
        assert_eq!(replica.find_proven_commit(), EntryId { term, index: 4 });
    }
}
