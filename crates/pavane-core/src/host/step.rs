//! One atomic step: a frame, and the calls, returns and spawns that it causes.

use super::entry::{Child, Entry, Timeout};
use super::services::AwaitedGroups;
use super::{Effect, Host, Surroundings};
use crate::{
    Condition, Frame, FrameId, Output, PartInfo, Readiness, Refusal, RefusalKind, Wait, Wake,
};
use bytes::Bytes;
use std::{io, time::Duration};

/// Work that remains in the current step. A queue keeps deep recursion off the stack.
pub(super) enum Task {
    Continue(FrameId),
    Abandon(FrameId),
    /// `result` is `None` if the child was abandoned.
    Return {
        parent: FrameId,
        child: FrameId,
        result: Option<Bytes>,
    },
}

impl Host {
    /// Runs a whole step that begins with `wake` at `slot`.
    pub(super) fn run_step(
        &mut self,
        surroundings: &mut Surroundings,
        slot: usize,
        wake: Wake,
    ) -> io::Result<()> {
        match self.find_failed_scope(surroundings, slot) {
            Some(caller) => self.resume_frame(surroundings, caller, Wake::Condition)?,
            None => self.resume_frame(surroundings, slot, wake)?,
        }
        while let Some(task) = self.tasks.pop_front() {
            self.run_task(surroundings, task)
                .expect("a frame decodes the result of its own call");
        }
        Ok(())
    }

    /// Returns the outermost caller of the frame at `slot` whose `scope` has failed. That caller
    /// steps instead and cancels the frame, so that no step of a call runs outside its scope.
    fn find_failed_scope(
        &mut self,
        surroundings: &mut Surroundings,
        mut slot: usize,
    ) -> Option<usize> {
        let mut failed_slot = None;
        while self.has_scoped_calls
            && let Some(links) = &self.entries.slots[slot].links
            && let (None, [parent]) = (&links.key, &links.parents[..])
            && let Some(parent_slot) = self.entries.find_slot(*parent)
        {
            slot = parent_slot;
            if self.evaluate_condition(surroundings, slot).is_ready() {
                failed_slot = Some(slot);
            }
        }
        failed_slot
    }

    /// Like [`Self::run_step`], for a wake without a payload.
    pub(super) fn wake_frame(&mut self, surroundings: &mut Surroundings, slot: usize, wake: Wake) {
        self.run_step(surroundings, slot, wake)
            .expect("only a payload can fail to decode");
    }

    fn run_task(&mut self, surroundings: &mut Surroundings, task: Task) -> io::Result<()> {
        let (Task::Continue(id) | Task::Abandon(id) | Task::Return { parent: id, .. }) = task;
        let Some(slot) = self.entries.find_slot(id) else {
            return Ok(());
        };
        let wake = match &task {
            Task::Continue(_) => Wake::Continue,
            Task::Abandon(_) => Wake::Abandon,
            Task::Return { child, result, .. } => {
                let children = &mut self.entries.slots[slot].get_links().children;
                let Some(index) = children.iter().position(|listed| listed.id == *child) else {
                    return Ok(());
                };
                let branch = children.remove(index).branch;
                result
                    .as_deref()
                    .map_or(Wake::Abandon, |payload| Wake::Returned { branch, payload })
            }
        };
        self.resume_frame(surroundings, slot, wake)
    }

    fn resume_frame(
        &mut self,
        surroundings: &mut Surroundings,
        slot: usize,
        wake: Wake,
    ) -> io::Result<()> {
        let is_abandoned = matches!(wake, Wake::Abandon);
        let entry = &mut self.entries.slots[slot];
        self.has_stepped = true;
        self.services.awaited_groups = AwaitedGroups::None;
        let wait = match &mut entry.frame {
            Some(frame) => {
                let mut context =
                    surroundings.create_context(&mut self.services, entry.part, entry.id);
                frame.resume(self.role.get_role(entry.part), &mut context, wake)?
            }
            None => Wait::Done,
        };
        if wait != Wait::Message || self.services.awaited_groups != AwaitedGroups::None {
            entry.awaited_groups = self.services.awaited_groups;
        }
        entry.wait = wait;
        if !self.services.effects.is_empty() {
            let mut effects = std::mem::take(&mut self.services.effects);
            for effect in effects.drain(..) {
                self.apply_effect(surroundings, slot, effect);
            }
            self.services.effects = effects;
        }
        if wait == Wait::Done {
            self.finish_frame(slot, is_abandoned);
        } else {
            self.block_frame(surroundings, slot);
            self.store_frame(surroundings, slot);
        }
        Ok(())
    }

    fn apply_effect(&mut self, surroundings: &mut Surroundings, slot: usize, effect: Effect) {
        let entry = &mut self.entries.slots[slot];
        let parent = entry.id;
        match effect {
            Effect::StartTimeout(slot, duration) => {
                entry.timeouts.retain(|timeout| timeout.slot != slot);
                let deadline = surroundings.environment.now.saturating_add(duration);
                entry.timeouts.push(Timeout {
                    slot,
                    duration,
                    deadline,
                });
            }
            Effect::CancelTimeout(slot) => entry.timeouts.retain(|timeout| timeout.slot != slot),
            Effect::CancelChildren => {
                let children = std::mem::take(&mut entry.get_links().children);
                self.abandon_children(&children);
            }
            Effect::Call {
                part,
                frame,
                id,
                branch,
            } => {
                entry.get_links().children.push(Child {
                    id,
                    branch,
                    is_owned: true,
                });
                let child_slot = self.entries.find_slot(id).unwrap_or_else(|| {
                    self.entries.insert(Entry::new(id, part, None, Wait::Yield))
                });
                let child = &mut self.entries.slots[child_slot];
                child.frame = Some(frame);
                child.get_links().parents.push(parent);
                self.tasks.push_back(Task::Continue(id));
            }
            Effect::CallKeyed { part, frame, key } => {
                let child_slot = self.entries.find_keyed_slot(&key).unwrap_or_else(|| {
                    let mut child = self.create_root_entry(part, frame, true);
                    child.get_links().key = Some(key);
                    self.tasks.push_back(Task::Continue(child.id));
                    self.entries.insert(child)
                });
                let child = &mut self.entries.slots[child_slot];
                child.get_links().parents.push(parent);
                let link = Child {
                    id: child.id,
                    branch: 0,
                    is_owned: false,
                };
                self.entries.slots[slot].get_links().children.push(link);
                self.store_frame(surroundings, child_slot);
            }
            Effect::Spawn { part, frame } => {
                let child = self.create_root_entry(part, frame, part.procedure.is_durable);
                self.tasks.push_back(Task::Continue(child.id));
                self.entries.insert(child);
            }
        }
    }

    pub(super) fn create_root_entry(
        &mut self,
        part: &'static PartInfo,
        frame: Box<dyn Frame>,
        is_durable: bool,
    ) -> Entry {
        Entry::new(
            self.services.allocate_root(part, is_durable),
            part,
            Some(frame),
            Wait::Yield,
        )
    }

    fn abandon_children(&mut self, children: &[Child]) {
        self.tasks.extend(
            children
                .iter()
                .filter(|child| child.is_owned)
                .map(|child| Task::Abandon(child.id)),
        );
    }

    fn finish_frame(&mut self, slot: usize, is_abandoned: bool) {
        let entry = self.entries.remove(slot);
        self.services.waiters.remove(entry.registration, slot);
        if entry.id.is_durable() {
            self.stored_frames.remove(&entry.id);
        }
        if let Some(index) = entry.trigger_index {
            self.triggers[usize::from(index)].running_count -= 1;
        }
        let result = match self.services.result.take() {
            _ if is_abandoned => {
                let message = format!(
                    "`{}` was abandoned because a peer did not answer",
                    entry.part.procedure.name
                );
                Err(Refusal::new(RefusalKind::Unknown, message))
            }
            result => result.unwrap_or(Ok(Bytes::new())),
        };
        if let Some(links) = entry.links {
            self.abandon_children(&links.children);
            for parent in links.parents {
                self.tasks.push_back(Task::Return {
                    parent,
                    child: entry.id,
                    result: result.as_ref().ok().cloned(),
                });
            }
        }
        if let Some(token) = entry.token {
            self.services
                .outputs
                .push(Output::Response { token, result });
        }
    }

    /// Indexes the frame at `slot` under everything that can wake it.
    pub(super) fn block_frame(&mut self, surroundings: &mut Surroundings, slot: usize) {
        let entry = &mut self.entries.slots[slot];
        entry.step_time_seconds = surroundings.environment.now.as_secs() as u32;
        entry.abandon_deadline = if entry.is_abandonable() {
            surroundings
                .environment
                .now
                .saturating_add(self.settings.abandon_timeout)
        } else {
            Duration::MAX
        };
        self.next_timeout = self.next_timeout.min(entry.get_deadline());
        if entry.wait == Wait::Yield {
            self.services.waiters.yielded.push(slot);
        }
        if let Some(mut links) = entry.links.take() {
            links
                .mailbox
                .retain(|message| entry.classify(message) != Readiness::Never);
            if links
                .mailbox
                .iter()
                .any(|message| entry.classify(message) == Readiness::Ready)
            {
                self.services.waiters.ready.push_back(slot);
            }
            entry.links = Some(links);
        }
        if self.register_condition(surroundings, slot) {
            self.services.waiters.ready.push_back(slot);
        }
    }

    pub(super) fn evaluate_condition(
        &mut self,
        surroundings: &mut Surroundings,
        slot: usize,
    ) -> Condition {
        let entry = &self.entries.slots[slot];
        let Some(frame) = &entry.frame else {
            return Condition::Never;
        };
        let context = surroundings.create_context(&mut self.services, entry.part, entry.id);
        frame.get_condition(self.role.get_role(entry.part), &context)
    }

    /// Evaluates the condition of the frame at `slot`, and indexes the frame unless it holds.
    pub(super) fn register_condition(
        &mut self,
        surroundings: &mut Surroundings,
        slot: usize,
    ) -> bool {
        let condition = self.evaluate_condition(surroundings, slot);
        let (entry, waiters) = (&mut self.entries.slots[slot], &mut self.services.waiters);
        self.has_scoped_calls |= entry.wait == Wait::Children && condition != Condition::Never;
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
    pub(super) fn fire_timeout(
        &mut self,
        surroundings: &mut Surroundings,
        slot: usize,
        timeout_slot: u8,
    ) {
        self.entries.slots[slot]
            .timeouts
            .retain(|timeout| timeout.slot != timeout_slot);
        self.wake_frame(surroundings, slot, Wake::Timeout(timeout_slot));
    }
}
