//! What a frame and its running calls and `par` blocks exchange before they return.

use super::{RoleExecutor, StepContext};
use crate::{FrameId, Wake};

impl RoleExecutor {
    /// Returns whether a `scope` of the frame `id`, which is at no `wait`, or of one of its callers has failed.
    pub fn has_failed_scope(&mut self, step_context: &mut StepContext, id: FrameId) -> bool {
        self.frames.find_slot(id).is_some_and(|slot| {
            self.find_failed_scope(step_context, slot).is_some()
                || self.evaluate_condition(step_context, slot).is_ready()
        })
    }

    /// If `wake` interrupts the frame at `slot`, abandons its descendants, innermost first, so that
    /// their cleanups precede its own. Returns the wake that selects the same interruption, even
    /// if a cleanup makes the condition of the scope hold again.
    pub(crate) fn cancel_interrupted_children<'a>(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        wake: Wake<'a>,
    ) -> Wake<'a> {
        let entry = &self.frames.slots[slot];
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
        for &handle in self.frames.list_descendants(slot)[1..].iter().rev() {
            if let Some(slot) = self.frames.resolve_handle(handle) {
                self.frames.unlink_children(slot);
                self.run_frame(step_context, slot, Wake::Abandon)
                    .expect("only a payload can fail to decode");
            }
        }
        self.frames.unlink_children(slot);
        wake
    }

    /// Copies the variables of the `par` block at `slot` to the frames that declared them.
    pub(crate) fn publish_variables(
        &mut self,
        step_context: &mut StepContext,
        mut slot: usize,
        payload: Vec<u8>,
    ) {
        let mut pending = Some(payload);
        while let Some((payload, parent_slot)) = pending.take().zip(self.frames.find_caller(slot)) {
            let handle = self.frames.get_handle(slot);
            let parent = &mut self.frames.slots[parent_slot];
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
