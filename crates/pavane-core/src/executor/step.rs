//! One atomic step: a frame, and the calls, returns and spawns that it causes.

use super::services::StepLineage;
use super::{Effect, RoleExecutor, StepContext};
use crate::durable_execution::suspension::Attribution;
use crate::frames::entry::{Child, Entry, Handle, Timeout};
use crate::{Frame, FrameId, Lineage, Output, PartInfo, Refusal, RefusalKind, Wait, Wake};
use bytes::Bytes;
use std::{any::Any, io};

/// Work that remains in the current step. A queue keeps deep recursion off the stack.
///
/// Calls and returns enter at its front, so that nothing else runs before their instance or `par` block
/// has blocked or ended. Spawned instances enter at its back.
pub(crate) enum Task {
    Continue(Handle),
    /// The start of a `par` block after another one, which may have made a `scope` around both fail.
    StartLaterBlock(Handle),
    /// Follows the first step of the keyed instance `child`. If `parent` still waits for it, it has blocked.
    BlockCaller {
        parent: Handle,
        child: Handle,
    },
    /// The first step of a spawned or keyed instance, with the attribution of the code that has created it.
    StartSpawned(Handle, Option<Box<Attribution>>),
    /// Follows the calls and returns of a task for which the attribution of the step was replaced.
    RestoreAttribution(Box<Attribution>),
    /// `result` is `None` if the child was abandoned.
    Return {
        parent: Handle,
        child: Handle,
        child_part: &'static PartInfo,
        result: Option<Bytes>,
        /// If present, `result` is empty.
        moved_result: Option<Box<dyn Any>>,
    },
}

/// A frame without a caller, before its first step.
pub(crate) struct FrameStart {
    pub id: FrameId,
    pub part: &'static PartInfo,
    pub frame: Box<dyn Frame>,
    /// See [`Entry::token`].
    pub token: Option<u64>,
    /// See [`Entry::trigger_index`].
    pub trigger_index: Option<u16>,
}

impl RoleExecutor {
    /// Runs a whole step that begins with `wake` at `slot`.
    pub(crate) fn run_step(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        wake: Wake,
    ) -> io::Result<()> {
        let is_attributed = self.begin_attribution(slot);
        let result = match self.find_failed_scope(step_context, slot) {
            Some(caller) => self.resume_frame(step_context, caller, Wake::Condition),
            None => self.resume_frame(step_context, slot, wake),
        };
        self.run_tasks(step_context);
        self.stage_unbatched_changes();
        self.end_attribution(is_attributed);
        result
    }

    /// Runs the first step of a volatile frame that has no caller. Most such frames end in that
    /// step, and so never get an entry.
    #[inline]
    pub(crate) fn run_first_step(
        &mut self,
        step_context: &mut StepContext,
        mut start: FrameStart,
        wake: Wake,
        parameters: Option<&[u8]>,
    ) -> io::Result<()> {
        let (id, part) = (start.id, start.part);
        self.has_stepped = true;
        self.services.begin_step(start.token);
        let mut context = step_context.create_context(&mut self.services, part, id);
        context.parameters = parameters;
        context.trace_wake(wake);
        let wait = start
            .frame
            .resume(self.role.get_role(part), &mut context, wake)?;
        if wait == Wait::Done && self.services.effects.is_empty() {
            if let Some(token) = self.services.token {
                let result = self.services.result.take().unwrap_or(Ok(Bytes::new()));
                self.services
                    .outputs
                    .push(Output::Response { token, result });
            }
            let services = &mut self.services;
            (services.result, services.moved_result) = (None, None);
            services.credits.release_permits(&mut services.permits);
        } else {
            self.continue_first_step(step_context, start, wait);
        }
        self.stage_unbatched_changes();
        Ok(())
    }

    #[inline(never)]
    fn continue_first_step(
        &mut self,
        step_context: &mut StepContext,
        start: FrameStart,
        wait: Wait,
    ) {
        let slot = self.insert_frame(start);
        self.frames.slots[slot].permits = std::mem::take(&mut self.services.permits);
        self.complete_step(step_context, slot, wait, false);
        self.run_tasks(step_context);
    }

    /// Gives a frame its entry, and returns the slot.
    pub(crate) fn insert_frame(&mut self, start: FrameStart) -> usize {
        let slot = self.frames.insert(Entry::new(
            start.id,
            start.part,
            Some(start.frame),
            Wait::Yield,
        ));
        let entry = &mut self.frames.slots[slot];
        (entry.token, entry.trigger_index) = (start.token, start.trigger_index);
        if let Some(index) = start.trigger_index {
            self.triggers[usize::from(index)].running_count += 1;
        }
        slot
    }

    fn run_tasks(&mut self, step_context: &mut StepContext) {
        // A restart forgets the volatile frames that are older than this step, so a panic in one of
        // them, or in what they call or spawn, would not repeat. No durable frame is blamed for it.
        let mut started_handles = Vec::new();
        while let Some(mut task) = self.tasks.pop_front() {
            match task {
                Task::RestoreAttribution(attribution) => {
                    self.replace_attribution(*attribution);
                    continue;
                }
                Task::StartSpawned(handle, ref mut attribution)
                    if attribution.is_some() || self.is_attributed() =>
                {
                    self.override_attribution(
                        attribution.take().map(|boxed| *boxed).unwrap_or_default(),
                    );
                    started_handles.extend(self.is_volatile(handle).then_some(handle));
                }
                _ if !self.is_attributed() => {}
                Task::Continue(handle) | Task::StartLaterBlock(handle) => {
                    started_handles.extend(self.is_volatile(handle).then_some(handle));
                }
                Task::Return { parent, .. }
                    if self.is_volatile(parent)
                        && !started_handles.iter().rev().any(|&handle| handle == parent) =>
                {
                    self.override_attribution(Attribution::default());
                }
                _ => {}
            }
            if let Task::Return { moved_result, .. } = &mut task {
                self.services.received_result = moved_result.take();
            }
            self.run_task(step_context, task)
                .expect("a frame decodes the result of its own call");
            self.services.received_result = None;
        }
    }

    /// Replaces the attribution of the step until the running task, with its calls and returns, has ended.
    fn override_attribution(&mut self, attribution: Attribution) {
        let previous = Box::new(self.replace_attribution(attribution));
        self.tasks.push_front(Task::RestoreAttribution(previous));
    }

    fn is_volatile(&self, handle: Handle) -> bool {
        let slot = self.frames.resolve_handle(handle);
        slot.is_some_and(|slot| !self.frames.slots[slot].id.is_durable())
    }

    /// Returns the outermost caller of the frame at `slot` whose `scope` has failed. That caller
    /// steps instead and cancels the frame, so that no step of a call runs outside its scope.
    pub(crate) fn find_failed_scope(
        &mut self,
        step_context: &mut StepContext,
        mut slot: usize,
    ) -> Option<usize> {
        let mut failed_slot = None;
        while self.has_scoped_calls
            && let Some(parent_slot) = self.frames.find_caller(slot)
        {
            slot = parent_slot;
            if self.evaluate_condition(step_context, slot).is_ready() {
                failed_slot = Some(slot);
            }
        }
        failed_slot
    }

    /// Like [`Self::run_step`], for a wake without a payload.
    pub(crate) fn wake_frame(&mut self, step_context: &mut StepContext, slot: usize, wake: Wake) {
        self.run_step(step_context, slot, wake)
            .expect("only a payload can fail to decode");
    }

    fn run_task(&mut self, step_context: &mut StepContext, task: Task) -> io::Result<()> {
        let (Task::Continue(handle)
        | Task::StartLaterBlock(handle)
        | Task::StartSpawned(handle, _)
        | Task::BlockCaller { parent: handle, .. }
        | Task::Return { parent: handle, .. }) = task
        else {
            return Ok(());
        };
        let Some(slot) = self.frames.resolve_handle(handle) else {
            return Ok(());
        };
        let wake = match &task {
            Task::Continue(_) | Task::StartSpawned(..) => Wake::Continue,
            Task::RestoreAttribution(_) => return Ok(()),
            Task::StartLaterBlock(_) => match self.find_failed_scope(step_context, slot) {
                Some(caller) => return self.resume_frame(step_context, caller, Wake::Condition),
                None => Wake::Continue,
            },
            Task::BlockCaller { child, .. } => {
                for listed in &mut self.frames.slots[slot].children {
                    listed.is_return_new_step |= listed.handle == *child;
                }
                return Ok(());
            }
            Task::Return {
                child,
                child_part,
                result,
                ..
            } => {
                let children = &mut self.frames.slots[slot].children;
                let Some(index) = children.iter().position(|listed| listed.handle == *child) else {
                    return Ok(());
                };
                let child @ Child { branch, .. } = children.remove(index);
                let wake = (result.as_deref())
                    .map_or(Wake::Abandon, |payload| Wake::Returned { branch, payload });
                if child.is_return_new_step {
                    if self.pause_if_suspended(slot) {
                        self.store_pending_return(
                            step_context,
                            slot,
                            child_part,
                            result.as_deref(),
                        );
                        return Ok(());
                    }
                    return self.resume_keyed_caller(step_context, slot, wake);
                }
                wake
            }
        };
        self.resume_frame(step_context, slot, wake)
    }

    /// The step began in another instance, so no scope around the caller at `slot` has been tested.
    fn resume_keyed_caller(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        wake: Wake,
    ) -> io::Result<()> {
        // After a panic of the caller, the keyed instance repeats its step and stores the result.
        if self.frames.slots[slot].id.is_durable() {
            self.override_attribution(Attribution::default());
            self.begin_attribution(slot);
        }
        if let Some(caller) = self.find_failed_scope(step_context, slot) {
            return self.resume_frame(step_context, caller, Wake::Condition);
        }
        let wake = self.cancel_interrupted_children(step_context, slot, wake);
        self.run_frame(step_context, slot, wake)
    }

    #[inline]
    fn resume_frame(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        mut wake: Wake,
    ) -> io::Result<()> {
        // A timeout or an abandonment cancels the call, and drops its result.
        if let Some(extras) = &mut self.frames.slots[slot].extras
            && let Some(pending) = extras.pending_return.take()
            && matches!(wake, Wake::Condition)
        {
            return self.deliver_pending_return(step_context, slot, &pending);
        }
        if !self.frames.slots[slot].children.is_empty() && !matches!(wake, Wake::Returned { .. }) {
            wake = self.cancel_interrupted_children(step_context, slot, wake);
        }
        self.run_frame(step_context, slot, wake)
    }

    pub(crate) fn run_frame(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        wake: Wake,
    ) -> io::Result<()> {
        let is_abandoned = matches!(wake, Wake::Abandon);
        let entry = &mut self.frames.slots[slot];
        self.has_stepped = true;
        self.services.begin_step(entry.token);
        if let Wake::Message { point, sender, .. } = wake
            && entry.part.points[usize::from(point)].is_gather
            // The checker's reductions need a stored reply to commute with a change of leader.
            && !step_context.environment.is_checked()
        {
            entry.awaited_groups.remove_reply(sender);
            if let Some(extras) = &mut entry.extras {
                let part_index = entry.part.points[usize::from(point)].sender.1;
                extras
                    .receivers
                    .retain(|&listed| listed != (part_index, sender));
            }
        }
        if entry.id.is_durable() && step_context.environment.has_channels() {
            self.services.step_lineage = Some(StepLineage {
                id: entry.id,
                frame: entry.get_lineage().clone(),
                calls: Lineage::EMPTY,
            });
        }
        let wait = match &mut entry.frame {
            Some(frame) => {
                std::mem::swap(&mut entry.permits, &mut self.services.permits);
                let first_index = step_context.environment.observations.interruptions.len();
                let mut context =
                    step_context.create_context(&mut self.services, entry.part, entry.id);
                context.trace_wake(wake);
                let result = frame.resume(self.role.get_role(entry.part), &mut context, wake);
                std::mem::swap(&mut entry.permits, &mut self.services.permits);
                let environment = &mut *step_context.environment;
                if environment.fidelity.has_region_entries && entry.id.is_durable() {
                    entry.track_regions(&mut environment.observations, first_index);
                }
                result?
            }
            None => Wait::Done,
        };
        self.record_first_step(slot);
        self.complete_step(step_context, slot, wait, is_abandoned);
        Ok(())
    }

    /// Applies the effects of the frame at `slot`, which has returned `wait`, and blocks or ends it.
    fn complete_step(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        wait: Wait,
        is_abandoned: bool,
    ) {
        let entry = &mut self.frames.slots[slot];
        (entry.awaited_groups).add_step(&mut self.services.awaited_groups, wait);
        (entry.wait, entry.token) = (wait, self.services.token);
        if !self.services.receivers.is_empty() {
            match wait {
                Wait::Done => self.services.receivers.clear(),
                _ => entry.add_receivers(&mut self.services.receivers),
            }
        }
        if !self.services.effects.is_empty() {
            let mut effects = std::mem::take(&mut self.services.effects);
            let mut call_count = 0;
            for effect in effects.drain(..) {
                self.apply_effect(step_context, slot, effect, &mut call_count);
            }
            self.services.effects = effects;
        }
        if wait == Wait::Done {
            let is_eligible = self.services.step_lineage.is_some() && !is_abandoned;
            let tombstone = is_eligible.then(|| self.create_tombstone(slot)).flatten();
            self.finish_frame(slot, is_abandoned);
            // A sender on an old disk can start a frame again, whose calls then end twice.
            if let Some(entry) = tombstone.filter(|entry| self.frames.find_slot(entry.id).is_none())
            {
                let slot = self.frames.insert(entry);
                self.block_frame(step_context, slot);
                self.store_frame(step_context, slot);
            }
        } else {
            // The next frame of the role to end would take the result.
            assert!(
                self.services.result.is_none(),
                "a frame of `{}` set its result before its last step",
                self.frames.slots[slot].part.procedure.name
            );
            if step_context.environment.is_checked() {
                self.frames.slots[slot].verify_frame();
            } else {
                let mut sender = self
                    .services
                    .create_keepalive_sender(step_context.environment);
                self.frames.send_keepalives_if_due(&mut sender, slot);
                self.assign_wait_sequence(slot);
            }
            // A new wait follows all others, even if an earlier wait or a `scope` has left a ticket.
            if wait == Wait::Condition {
                let registration = std::mem::take(&mut self.frames.slots[slot].registration);
                self.services.waiters.remove(registration, slot);
            }
            self.block_frame(step_context, slot);
            self.store_frame(step_context, slot);
        }
    }

    /// `call_count` counts the calls and `par` blocks among the frame's effects.
    fn apply_effect(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        effect: Effect,
        call_count: &mut usize,
    ) {
        let entry = &mut self.frames.slots[slot];
        match effect {
            Effect::StartTimeout(slot, duration) => {
                entry.timeouts.retain(|timeout| timeout.slot != slot);
                let deadline = step_context.environment.get_deadline(duration);
                entry.timeouts.push(Timeout {
                    slot,
                    duration,
                    deadline,
                });
            }
            Effect::CancelTimeout(slot) => entry.timeouts.retain(|timeout| timeout.slot != slot),
            Effect::Interruption => entry.needs_tombstone |= entry.part.has_unbounded_input,
            Effect::MissedMessage => self.mark_enclosing_loop(slot),
            Effect::PublishVariables(payload) => {
                self.publish_variables(step_context, slot, payload)
            }
            Effect::Call {
                part,
                frame,
                id,
                branch,
            } => {
                // A message that overtook the call has created the entry already.
                let existing_slot = if part.points.is_empty() {
                    None
                } else {
                    self.frames.find_slot(id)
                };
                let child_slot = existing_slot
                    .unwrap_or_else(|| self.frames.insert(Entry::new(id, part, None, Wait::Yield)));
                self.frames.remove_pending_call(child_slot);
                let child = &mut self.frames.slots[child_slot];
                child.frame = Some(frame);
                if let Some(step) = &self.services.step_lineage {
                    child.add_lineage(&step.frame.create_child(&step.calls));
                    self.services.channels.windows.add_child(step.id, id);
                }
                self.link_child(slot, child_slot, branch, true, false);
                self.queue_call(child_slot, *call_count);
                *call_count += 1;
            }
            Effect::CallKeyed { part, frame, key } => {
                let running_slot = self.find_keyed_instance(part, &key);
                let child_slot = running_slot.unwrap_or_else(|| {
                    let mut child = self.create_root_entry(part, frame, true);
                    child.get_extras().key = Some(key);
                    let attribution = self.attribute_keyed_call(step_context, slot, &mut child);
                    let child_slot = self.frames.insert(child);
                    self.tasks.push_front(Task::BlockCaller {
                        parent: self.frames.get_handle(slot),
                        child: self.frames.get_handle(child_slot),
                    });
                    let handle = self.frames.get_handle(child_slot);
                    self.tasks.push_front(match attribution {
                        Some(_) => Task::StartSpawned(handle, attribution),
                        None => Task::Continue(handle),
                    });
                    child_slot
                });
                self.link_child(slot, child_slot, 0, false, running_slot.is_some());
                self.store_frame(step_context, child_slot);
            }
            Effect::Spawn { part, frame } => {
                let mut child = self.create_root_entry(part, frame, part.procedure.is_durable);
                let mut attribution = self.copy_attribution();
                if part.procedure.is_durable && !step_context.environment.is_checked() {
                    self.inherit_trigger(slot, &mut child, &mut attribution);
                    self.record_creator(&mut child, &attribution);
                }
                let child_slot = self.frames.insert(child);
                let handle = self.frames.get_handle(child_slot);
                self.tasks
                    .push_back(Task::StartSpawned(handle, attribution));
            }
        }
    }

    /// `index` is the number of `par` blocks that start before the frame at `slot`.
    fn queue_call(&mut self, slot: usize, index: usize) {
        let handle = self.frames.get_handle(slot);
        match index {
            0 => self.tasks.push_front(Task::Continue(handle)),
            _ => self.tasks.insert(index, Task::StartLaterBlock(handle)),
        }
    }

    fn link_child(
        &mut self,
        slot: usize,
        child_slot: usize,
        branch: u8,
        is_owned: bool,
        is_return_new_step: bool,
    ) {
        let (parent, handle) = (
            self.frames.get_handle(slot),
            self.frames.get_handle(child_slot),
        );
        self.frames.slots[slot].children.push(Child {
            handle,
            branch,
            is_owned,
            is_return_new_step,
        });
        self.frames.slots[child_slot].parents.push(parent);
    }

    #[inline]
    fn create_root_entry(
        &mut self,
        part: &'static PartInfo,
        frame: Box<dyn Frame>,
        is_durable: bool,
    ) -> Entry {
        // An instance of an earlier version may start a procedure that the role's version lacks.
        let version = self.version.meet(part.procedure.versions.last);
        Entry::new(
            self.services.allocate_root(part, is_durable, version),
            part,
            Some(frame),
            Wait::Yield,
        )
    }

    #[inline(never)]
    fn finish_frame(&mut self, slot: usize, is_abandoned: bool) {
        if self.frames.slots[slot].id.is_durable() {
            self.transfer_window(slot);
            (self.services.bound_members).remove(&self.frames.slots[slot].id);
            self.record_procedure(self.frames.slots[slot].part);
            if self.frames.slots[slot].get_key().is_some() {
                self.frames.remove_former_callers(slot);
            }
        }
        (self.services.credits).release_permits(&mut self.frames.slots[slot].permits);
        let moved_result = self.services.moved_result.take();
        let (child, entry) = (self.frames.get_handle(slot), &self.frames.slots[slot]);
        self.services.waiters.remove(entry.registration, slot);
        if entry.id.is_durable() {
            self.durable.stored_frames.remove(&entry.id);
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
        match (entry.token, &entry.parents[..]) {
            // A request starts a frame that nothing calls.
            (Some(token), _) => self
                .services
                .outputs
                .push(Output::Response { token, result }),
            (None, [first, others @ ..]) => {
                let result = result.ok();
                for &parent in others.iter().rev() {
                    self.tasks.push_front(Task::Return {
                        parent,
                        child,
                        child_part: entry.part,
                        result: result.clone(),
                        moved_result: None,
                    });
                }
                self.tasks.push_front(Task::Return {
                    parent: *first,
                    child,
                    child_part: entry.part,
                    result,
                    moved_result,
                });
            }
            (None, []) => {}
        }
        self.frames.remove(slot);
    }
}
