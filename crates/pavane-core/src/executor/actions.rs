//! The steps that a role can take by itself, for the checker to choose from.

use super::{RoleExecutor, StepContext};
use crate::{
    Condition, Frame, FrameId, PartId, PartInfo, Readiness, SiteInfo, TriggerKind, Wait, Wake,
};
use std::{collections::BTreeMap, time::Duration};

/// The seconds of the deadlines that [`RoleExecutor::mark_timers`] sets. No duration of a program has them.
const TIMER_MARK_SECONDS: u64 = u64::MAX - 0x7061_7661;

/// The class of an [`Action`], by which the checker applies budgets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum ActionKind {
    /// An `on condition` procedure starts.
    StartOnCondition,
    /// An `on timer` procedure starts.
    StartOnTimer,
    /// A frame takes a timeout arm.
    Timeout,
    /// A volatile frame stops waiting for a message, or a role for the responder of a request.
    Abandon,
    /// A frame continues after a `sleep`.
    Sleep,
    /// A frame continues after a `yield`, or because its condition holds.
    Wake,
    /// A frame consumes a buffered message.
    Receive,
    /// A role sends its unacknowledged durable messages again.
    Retransmit,
    /// A role starts a sweep of the collector for its passive durable frames.
    Collect,
}

#[derive(Clone, Debug)]
enum Target {
    Trigger { index: usize, key: Vec<u8> },
    Timeout { slot: usize, timeout_slot: u8 },
    Frame { slot: usize, wake: Wake<'static> },
    Message { slot: usize, index: usize },
    Request { part: PartId, counter: u64 },
    Channels,
    Collector,
}

/// An enabled step. It is valid for the state that listed it, and after that state is decoded again.
#[derive(Clone, Debug)]
pub struct Action {
    /// The class.
    pub kind: ActionKind,
    /// The part that runs; `None` for a retransmission.
    pub part: Option<&'static PartInfo>,
    /// The frame that runs, unless the action creates it.
    pub frame: Option<FrameId>,
    /// The statement at which that frame is blocked.
    pub site: Option<u32>,
    pub(crate) host_index: usize,
    target: Target,
}

impl Action {
    /// Returns the slot of the timeout that the action fires in its frame.
    pub fn get_timeout_slot(&self) -> Option<u8> {
        match self.target {
            Target::Timeout { timeout_slot, .. } => Some(timeout_slot),
            _ => None,
        }
    }

    /// Returns the encoded key of the `Timer` or `Timers` that the action fires.
    pub fn get_timer_key(&self) -> Option<&[u8]> {
        match (&self.target, &self.part?.trigger.as_ref()?.kind) {
            (Target::Trigger { key, .. }, TriggerKind::Timer(_)) => Some(key),
            _ => None,
        }
    }

    fn create_for_role(kind: ActionKind, host_index: usize, target: Target) -> Self {
        Self {
            kind,
            part: None,
            frame: None,
            site: None,
            host_index,
            target,
        }
    }
}

/// A frame, for status reports and for the checker.
#[derive(Clone, Copy, Debug)]
pub struct FrameStatus<'a> {
    /// The address.
    pub id: FrameId,
    /// The part.
    pub part: &'static PartInfo,
    /// What the frame waits for.
    pub wait: Wait,
    /// Whether the frame is durable, and is collected once no message can reach it.
    pub is_passive: bool,
    /// Whether the frame holds a permit, which ends with it.
    pub has_permit: bool,
    /// Whether flow control postpones its next step.
    pub is_paused: bool,
    /// The state; `None` if only messages that overtook its start are here.
    pub frame: Option<&'a dyn Frame>,
}

impl FrameStatus<'_> {
    /// Returns the statement at which the frame is blocked.
    pub fn get_site(&self) -> Option<&'static SiteInfo> {
        self.part
            .procedure
            .sites
            .get(self.frame?.get_site() as usize)
    }
}

impl RoleExecutor {
    pub fn list_frames(&self) -> impl Iterator<Item = FrameStatus<'_>> {
        let slots = self.frames.list_sorted_slots().into_iter();
        slots.map(|slot| self.get_frame_status(slot))
    }

    /// Lists the frames whose last step was before `time_seconds`, in no particular order.
    pub fn list_frames_before(&self, time_seconds: u64) -> impl Iterator<Item = FrameStatus<'_>> {
        let entries = self.frames.slots.iter();
        entries
            .filter(move |(_, entry)| u64::from(entry.step_time_seconds) < time_seconds)
            .filter(|(_, entry)| !entry.is_tombstone())
            .map(|(slot, _)| self.get_frame_status(slot))
    }

    pub fn count_frames(&self) -> usize {
        self.frames.slots.len()
    }

    fn get_frame_status(&self, slot: usize) -> FrameStatus<'_> {
        let entry = &self.frames.slots[slot];
        FrameStatus {
            id: entry.id,
            part: entry.part,
            wait: entry.wait,
            is_passive: entry.is_passive(),
            has_permit: !matches!(entry.permits, crate::credits::Permits::Empty),
            is_paused: self.is_paused(slot),
            frame: entry.frame.as_deref(),
        }
    }

    pub fn list_actions(
        &mut self,
        step_context: &mut StepContext,
        host_index: usize,
        actions: &mut Vec<Action>,
    ) {
        if !self.is_running {
            return;
        }
        for slot in self.frames.list_sorted_slots() {
            if self.is_paused(slot) {
                continue;
            }
            let is_condition_ready = self.evaluate_condition(step_context, slot).is_ready();
            let entry = &self.frames.slots[slot];
            let site = entry.frame.as_ref().map(|frame| frame.get_site());
            let mut add_action = |kind, target| {
                actions.push(Action {
                    kind,
                    part: Some(entry.part),
                    frame: Some(entry.id),
                    site,
                    host_index,
                    target,
                });
            };
            if is_condition_ready {
                add_action(
                    ActionKind::Wake,
                    Target::Frame {
                        slot,
                        wake: Wake::Condition,
                    },
                );
            }
            if entry.wait == Wait::Yield {
                add_action(
                    ActionKind::Wake,
                    Target::Frame {
                        slot,
                        wake: Wake::Continue,
                    },
                );
            }
            for (index, message) in entry.list_mailbox().iter().enumerate() {
                if entry.classify(message) == Readiness::Ready {
                    add_action(ActionKind::Receive, Target::Message { slot, index });
                }
            }
            for (index, timeout) in entry.timeouts.iter().enumerate() {
                let is_sleep = entry.wait == Wait::Sleep && index + 1 == entry.timeouts.len();
                let kind = if is_sleep {
                    ActionKind::Sleep
                } else {
                    ActionKind::Timeout
                };
                add_action(
                    kind,
                    Target::Timeout {
                        slot,
                        timeout_slot: timeout.slot,
                    },
                );
            }
            if entry.is_abandonable()
                && !entry.id.is_durable()
                && !self.frames.has_enclosing_timeout(slot)
            {
                add_action(
                    ActionKind::Abandon,
                    Target::Frame {
                        slot,
                        wake: Wake::Abandon,
                    },
                );
            }
        }
        for index in 0..self.triggers.len() {
            if self.get_trigger_deadline(step_context, index).is_none() {
                continue;
            }
            let trigger = &self.triggers[index];
            let is_condition = matches!(trigger.info.kind, TriggerKind::Condition(_));
            let kind = if is_condition {
                ActionKind::StartOnCondition
            } else {
                ActionKind::StartOnTimer
            };
            let part = Some(trigger.part);
            for key in self.list_trigger_keys(index, usize::MAX) {
                actions.push(Action {
                    kind,
                    part,
                    frame: None,
                    site: None,
                    host_index,
                    target: Target::Trigger { index, key },
                });
            }
        }
        for (part, counter) in self.list_expirable_requests(step_context) {
            let mut parts = self.triggers.iter().map(|trigger| trigger.part);
            let target = Target::Request { part, counter };
            actions.push(Action {
                part: parts.find(|info| info.id == part),
                ..Action::create_for_role(ActionKind::Abandon, host_index, target)
            });
        }
        if self.services.channels.list_in_flight().next().is_some() {
            actions.push(Action::create_for_role(
                ActionKind::Retransmit,
                host_index,
                Target::Channels,
            ));
        }
    }

    /// Gives the armed timers of each procedure a deadline that identifies it.
    pub fn mark_timers(&mut self) {
        for (trigger, index) in self.triggers.iter().zip(0..) {
            if let TriggerKind::Timer(get_source) = trigger.info.kind {
                get_source(self.role.get_role(trigger.part))
                    .replace_deadlines(Duration::new(TIMER_MARK_SECONDS, index));
            }
        }
    }

    /// Records the timers that the current step has set. Decoding has made all others due, unless
    /// [`Self::mark_timers`] has followed it.
    pub fn observe_timers(&mut self, step_context: &mut StepContext) {
        let environment = &mut step_context.environment;
        for (trigger, index) in self.triggers.iter().zip(0..) {
            if let TriggerKind::Timer(get_source) = trigger.info.kind {
                let source = get_source(self.role.get_role(trigger.part));
                let mut keys = source.list_keys_after(environment.now);
                if let Some(moved_timers) = &mut environment.observations.moved_timers {
                    let is_mark = |deadline: &Duration| deadline.as_secs() == TIMER_MARK_SECONDS;
                    let deadlines = BTreeMap::from_iter(keys.iter().cloned());
                    for key in source.list_keys(usize::MAX) {
                        let origin = match deadlines.get(&key) {
                            None => None,
                            Some(mark) if is_mark(mark) && mark.subsec_nanos() != index => {
                                let origin = self.triggers.get(mark.subsec_nanos() as usize);
                                origin.map(|origin| origin.part.id)
                            }
                            Some(_) => continue,
                        };
                        moved_timers.push((trigger.part.id, key, origin));
                    }
                    keys.retain(|(_, deadline)| !is_mark(deadline));
                }
                let timers = keys
                    .into_iter()
                    .map(|(key, deadline)| (trigger.part.id, key, deadline));
                environment.observations.started_timers.extend(timers);
            }
        }
    }

    /// See [`CheckedNode::get_start_interval`](crate::CheckedNode::get_start_interval).
    pub fn get_start_interval(
        &mut self,
        step_context: &mut StepContext,
        start: &Action,
    ) -> Option<Duration> {
        let Target::Trigger { index, .. } = start.target else {
            return None;
        };
        match self.triggers[index].info.kind {
            TriggerKind::Condition(interval) | TriggerKind::Periodic(interval) => {
                Some(self.evaluate_header(step_context, index, interval))
            }
            _ => None,
        }
    }

    /// Returns the start of a sweep, if the role has a frame to test.
    pub fn find_collection(&self, host_index: usize) -> Option<Action> {
        let create =
            |_| Action::create_for_role(ActionKind::Collect, host_index, Target::Collector);
        self.list_passive_leaves().next().map(create)
    }

    pub fn run_action(&mut self, step_context: &mut StepContext, action: &Action) {
        match action.target {
            Target::Trigger { index, ref key } => self.fire_trigger(step_context, index, key),
            Target::Timeout { slot, timeout_slot } => {
                self.fire_timeout(step_context, slot, timeout_slot)
            }
            Target::Frame { slot, wake } => self.wake_frame(step_context, slot, wake),
            Target::Message { slot, index } => {
                let id = self.frames.slots[slot].list_mailbox().get_id(index);
                self.consume_buffered_message(step_context, slot, id)
            }
            Target::Request { part, counter } => {
                self.services
                    .deferred
                    .uncount_request(part, counter, &mut self.services.credits)
            }
            Target::Collector => self.sweep_passive_entries(step_context),
            Target::Channels => self
                .services
                .channels
                .retransmit_messages(&mut self.services.outputs),
        }
    }

    /// Indexes the notified frames again, and panics if a frame was not notified although its
    /// condition now holds or has another signal: the checker would notice that, but not the runtime.
    pub fn verify_notifications(&mut self, step_context: &mut StepContext) {
        for (slot, signal, level) in self.services.waiters.list_indexed_waits() {
            let defect = match self.evaluate_condition(step_context, slot) {
                Condition::Signal(next, next_level) if next == signal && next_level >= level => {
                    continue;
                }
                Condition::Ready => "now holds, but its signal",
                _ => "now has another signal or a lower level, but its previous signal",
            };
            let entry = &self.frames.slots[slot];
            let procedure = entry.part.procedure;
            let line = entry
                .frame
                .as_ref()
                .map_or(0, |frame| procedure.sites[frame.get_site() as usize].line);
            panic!(
                "the condition at {}:{line} {defect} was not notified",
                procedure.file
            );
        }
        self.services.waiters.yielded.clear();
        while let Some(slot) = self.services.waiters.ready.pop_front() {
            if self.frames.slots.contains(slot) {
                self.register_condition(step_context, slot);
            }
        }
    }
}
