//! The entries that durable frames leave if they end before their senders.

use super::suspension::MAX_CALLER_COUNT;
use crate::Wait;
use crate::executor::RoleExecutor;
use crate::frames::entry::Entry;
use std::collections::BTreeSet;

impl RoleExecutor {
    /// Returns the entry that replaces the durable frame at `slot`, if its senders may outlive it.
    /// Their messages would otherwise look as if they had overtaken its start, and pause them for ever.
    #[cold]
    pub(crate) fn create_tombstone(&mut self, slot: usize) -> Option<Entry> {
        let entry = &self.frames.slots[slot];
        if !entry.can_end_before_senders() {
            return None;
        }
        let mut tombstone = Entry::new(entry.id, entry.part, None, Wait::Done);
        tombstone.add_lineage(entry.get_lineage());
        if let Some(caller) = self.frames.find_caller(slot) {
            self.frames.slots[caller].needs_tombstone = true;
        }
        Some(tombstone)
    }

    /// The sender of a message that the frame at `slot` has missed can fall behind by all iterations of a loop, or
    /// all calls of a recursion.
    pub(crate) fn mark_enclosing_loop(&mut self, slot: usize) {
        let is_in_loop = |&slot: &usize| {
            (self.frames.slots[slot].frame.as_ref()).is_some_and(|frame| frame.is_in_loop())
        };
        let loop_slot = self
            .frames
            .list_callers(slot)
            .take(MAX_CALLER_COUNT)
            .find(is_in_loop);
        let find_outermost_recursion = || {
            let (mut part_ids, callers) = (BTreeSet::new(), self.frames.list_callers(slot));
            let is_repeated = |&slot: &usize| !part_ids.insert(self.frames.slots[slot].part.id);
            callers.take(MAX_CALLER_COUNT).filter(is_repeated).last()
        };
        if let Some(slot) = loop_slot.or_else(find_outermost_recursion) {
            let entry = &mut self.frames.slots[slot];
            entry.needs_tombstone |= entry.part.has_unbounded_input;
        }
    }
}
