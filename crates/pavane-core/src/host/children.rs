//! What a frame and its running calls and `par` blocks exchange before they return.

use super::entry::Handle;
use super::{RoleExecutor, StepContext};
use crate::{FrameId, Wake};
use std::collections::BTreeSet;

/// A keyed instance drops its former callers once they are this fraction of all, for a constant cost for each.
const UNLINKED_DIVISOR: usize = 16;

impl RoleExecutor {
    /// Returns whether a `scope` of the frame `id`, which is at no `wait`, or of one of its callers has failed.
    pub fn has_failed_scope(&mut self, step_context: &mut StepContext, id: FrameId) -> bool {
        self.entries.find_slot(id).is_some_and(|slot| {
            self.find_failed_scope(step_context, slot).is_some()
                || self.evaluate_condition(step_context, slot).is_ready()
        })
    }

    /// If `wake` interrupts the frame at `slot`, abandons its descendants, innermost first, so that
    /// their cleanups precede its own. Returns the wake that selects the same interruption, even
    /// if a cleanup makes the condition of the scope hold again.
    pub(super) fn cancel_interrupted_children<'a>(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        wake: Wake<'a>,
    ) -> Wake<'a> {
        let entry = &self.entries.slots[slot];
        let context = step_context.create_context(&mut self.services, entry.part, entry.id);
        let role = self.role.get_role(entry.part);
        let failed_scope =
            (entry.frame.as_ref()).and_then(|frame| frame.find_failed_scope(role, &context));
        let wake = match (wake, failed_scope) {
            (Wake::Abandon, _) | (Wake::Timeout(_), None) => wake,
            // An outer region has a lesser slot.
            (Wake::Timeout(within), Some(scope)) if within < scope => wake,
            (_, Some(scope)) => Wake::ScopeFailed(scope),
            (_, None) => return wake,
        };
        for &handle in self.list_descendants(slot)[1..].iter().rev() {
            if let Some(slot) = self.entries.resolve_handle(handle) {
                self.unlink_children(slot);
                self.run_frame(step_context, slot, Wake::Abandon)
                    .expect("only a payload can fail to decode");
            }
        }
        self.unlink_children(slot);
        wake
    }

    /// Clears the children of the frame at `slot`. A keyed one outlives it, and must forget this caller.
    fn unlink_children(&mut self, slot: usize) {
        for child in std::mem::take(&mut self.entries.slots[slot].children) {
            let slot = self.entries.resolve_handle(child.handle);
            let Some(slot) = slot.filter(|_| !child.is_owned) else {
                continue;
            };
            let entry = &mut self.entries.slots[slot];
            entry.get_extras().unlinked_count += 1;
            if entry.get_extras().unlinked_count * UNLINKED_DIVISOR >= entry.parents.len() {
                self.remove_former_callers(slot);
            }
        }
    }

    /// Keeps only the last call of each frame that still waits for the keyed instance at `slot`.
    pub(super) fn remove_former_callers(&mut self, slot: usize) {
        let (handle, entries) = (self.entries.get_handle(slot), &mut self.entries);
        let entry = &mut entries.slots[slot];
        entry.get_extras().unlinked_count = 0;
        let (mut parents, mut linked_slots) = (std::mem::take(&mut entry.parents), BTreeSet::new());
        parents.reverse();
        parents.retain(|&mut parent| {
            entries.resolve_handle(parent).is_some_and(|slot| {
                let mut children = entries.slots[slot].children.iter();
                children.any(|child| child.handle == handle) && linked_slots.insert(slot)
            })
        });
        parents.reverse();
        entries.slots[slot].parents = parents;
    }

    /// Lists the frame at `slot` and the frames that it owns, outermost first.
    pub(super) fn list_descendants(&self, slot: usize) -> Vec<Handle> {
        let mut descendants = vec![self.entries.get_handle(slot)];
        let mut index = 0;
        while let Some(&handle) = descendants.get(index) {
            if let Some(slot) = self.entries.resolve_handle(handle) {
                let children = self.entries.slots[slot].children.iter();
                descendants.extend(
                    children
                        .filter(|child| child.is_owned)
                        .map(|child| child.handle)
                        .rev(),
                );
            }
            index += 1;
        }
        descendants
    }

    /// Copies the variables of the `par` block at `slot` to the frames that declared them.
    pub(super) fn publish_variables(
        &mut self,
        step_context: &mut StepContext,
        mut slot: usize,
        payload: Vec<u8>,
    ) {
        let mut pending = Some(payload);
        while let Some((payload, parent_slot)) = pending.take().zip(self.entries.find_caller(slot))
        {
            let handle = self.entries.get_handle(slot);
            let parent = &mut self.entries.slots[parent_slot];
            if let Some(child) = parent.children.iter().find(|child| child.handle == handle)
                && let Some(frame) = &mut parent.frame
            {
                pending = frame.update_variables(child.branch, &payload);
                self.store_frame(step_context, parent_slot);
            }
            slot = parent_slot;
        }
    }
}
