//! Indexes a blocked frame under its condition, its deadline and its messages.

use super::{RoleExecutor, StepContext};
use crate::frames::waiters::Registration;
use crate::{Condition, Wait, Wake};
use std::time::Duration;

impl RoleExecutor {
    /// Indexes the frame at `slot` under everything that can wake it.
    pub(crate) fn block_frame(&mut self, step_context: &mut StepContext, slot: usize) {
        self.index_frame(step_context, slot);
        self.watch_condition(step_context, slot);
    }

    /// Queues the frame at `slot` if its condition holds, and otherwise indexes it under that.
    #[inline]
    pub(crate) fn watch_condition(&mut self, step_context: &mut StepContext, slot: usize) {
        // The next poll evaluates a wait that has a ticket, after the older ones.
        let entry = &self.frames.slots[slot];
        if entry.wait == Wait::Condition && matches!(entry.registration, Registration::Polled) {
            return;
        }
        if self.register_condition(step_context, slot) {
            self.services.waiters.ready.push_back(slot);
        }
    }

    /// Like [`Self::block_frame`] without [`Self::watch_condition`], so it runs no code of the frame.
    #[inline]
    pub(crate) fn index_frame(&mut self, step_context: &mut StepContext, slot: usize) {
        self.frames.make_addressable(slot);
        let entry = &mut self.frames.slots[slot];
        entry.step_time_seconds = step_context.environment.now.as_secs() as u32;
        entry.start_seconds =
            (entry.start_seconds).min(step_context.environment.get_wall_seconds());
        entry.abandon_deadline = if entry.is_abandonable() {
            step_context
                .environment
                .now
                .saturating_add(self.settings.abandon_timeout)
        } else {
            Duration::MAX
        };
        self.frames
            .deadlines
            .add_deadline(slot, entry.get_deadline());
        if entry.wait == Wait::Yield {
            self.services.waiters.yielded.push(slot);
        }
        if let (Some(extras), Some(frame)) = (&mut entry.extras, entry.frame.as_deref()) {
            extras.mailbox.remove_stale(frame);
            if extras.mailbox.find_ready(frame).is_some() {
                self.services.waiters.ready.push_back(slot);
            }
        }
    }

    #[inline]
    pub(crate) fn evaluate_condition(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
    ) -> Condition {
        // A polled frame is never passive, so the collector leaves it alone.
        if self.pause_if_suspended(slot) {
            return Condition::Polled;
        }
        let entry = &self.frames.slots[slot];
        let Some(frame) = &entry.frame else {
            return Condition::Never;
        };
        if entry.get_pending_return().is_some() {
            return Condition::Ready;
        }
        let is_attributed = self.begin_attribution(slot);
        let context = step_context.create_context(&mut self.services, entry.part, entry.id);
        let condition = frame.get_condition(self.role.get_role(entry.part), &context);
        self.end_attribution(is_attributed);
        condition
    }

    /// Evaluates the condition of the frame at `slot`, and indexes the frame unless it holds.
    pub(crate) fn register_condition(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
    ) -> bool {
        let condition = self.evaluate_condition(step_context, slot);
        let (entry, waiters) = (&mut self.frames.slots[slot], &mut self.services.waiters);
        self.has_scoped_calls |= entry.wait == Wait::Children && condition != Condition::Never;
        // The wait keeps its position among the others.
        if condition == Condition::Polled && matches!(entry.registration, Registration::Polled) {
            return false;
        }
        waiters.remove(std::mem::take(&mut entry.registration), slot);
        match condition {
            Condition::Ready | Condition::Never => {}
            Condition::Polled => entry.registration = waiters.add_polled(slot),
            Condition::Signal(signal, level) => {
                entry.registration = waiters.add_indexed(signal, level, slot)
            }
        }
        condition.is_ready()
    }

    /// Fires the timeout in `timeout_slot` of the frame at `slot`.
    pub(crate) fn fire_timeout(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        timeout_slot: u8,
    ) {
        self.frames.slots[slot]
            .timeouts
            .retain(|timeout| timeout.slot != timeout_slot);
        self.wake_frame(step_context, slot, Wake::Timeout(timeout_slot));
    }
}
