//! The part of a hosted role that a running step writes to.

use super::responders::ResponderSweeps;
use crate::credits::{Credits, Permits};
use crate::durable_execution::channels::Channels;
use crate::environment::Environment;
use crate::frames::KeepaliveSender;
use crate::frames::awaited_groups::AwaitedGroups;
use crate::frames::waiters::Waiters;
use crate::responder::DeferredRequests;
use crate::{
    Frame, FrameId, Lineage, Member, MemberSet, Message, Output, PartId, PartInfo, Refusal, RoleId,
};
use bytes::Bytes;
use std::{any::Any, collections::BTreeMap, time::Duration};

/// A request of a step that the host carries out once the frame has returned.
pub(crate) enum Effect {
    StartTimeout(u8, Duration),
    CancelTimeout(u8),
    /// The frame has left a region whose names may still send to it.
    Interruption,
    MissedMessage,
    Call {
        part: &'static PartInfo,
        frame: Box<dyn Frame>,
        id: FrameId,
        branch: u8,
    },
    CallKeyed {
        part: &'static PartInfo,
        frame: Box<dyn Frame>,
        key: Vec<u8>,
    },
    Spawn {
        part: &'static PartInfo,
        frame: Box<dyn Frame>,
    },
    PublishVariables(Vec<u8>),
}

/// What a step of a durable frame passes on to its messages and children.
pub(crate) struct StepLineage {
    /// The frame that runs.
    pub id: FrameId,
    /// The lineage of the frame.
    pub frame: Lineage,
    /// The derivations of the step.
    pub calls: Lineage,
}

pub(crate) struct Services {
    pub member: Member,
    pub nonce: u64,
    /// `Some` while the role's `on start` procedures take their first steps.
    pub recovery: Option<crate::Recovery>,
    /// Why the role does not serve.
    pub problem: Option<String>,
    /// See `Context::set_summary`.
    pub summary: Vec<u8>,
    /// The outputs that no record covers yet.
    pub outputs: Vec<Output>,
    pub effects: Vec<Effect>,
    pub result: Option<Result<Bytes, Refusal>>,
    /// In place of `result`, the result of a call that needs no encoding.
    pub moved_result: Option<Box<dyn Any>>,
    /// The same while its caller resumes.
    pub received_result: Option<Box<dyn Any>>,
    /// Those of the running frame.
    pub permits: Permits,
    pub credits: Credits,
    /// The client request of the running frame, until the frame defers it.
    pub token: Option<u64>,
    pub deferred: DeferredRequests,
    pub(crate) sweeps: ResponderSweeps,
    pub waiters: Waiters,
    /// Whether a durable frame was found to be suspended.
    pub has_suspended_frames: bool,
    /// `None` unless a durable frame runs on a node with channels.
    pub step_lineage: Option<StepLineage>,
    /// The members that each durable frame with [`crate::Senders::BoundMembers`] has bound, if all are known.
    pub bound_members: BTreeMap<FrameId, MemberSet>,
    pub(crate) role: RoleId,
    /// The number of instances of each procedure under `nonce`, sorted. Separate counters keep the
    /// state independent of the order in which different procedures started.
    pub(crate) counters: Vec<(PartId, u64)>,
    /// The least number of a new durable instance. The collector raises it to tell later instances from earlier ones.
    pub(crate) minimum_number: u64,
    /// By some bits of a part's id, its likely index in `counters`.
    counter_hints: [u8; 64],
    pub(crate) channels: Channels,
    pub(crate) awaited_groups: AwaitedGroups,
    /// The part index and the receiver of each durable message of the running step, on a production node.
    pub(crate) receivers: Vec<(u8, Member)>,
}

impl Services {
    pub(crate) fn new(member: Member, role: RoleId) -> Self {
        Self {
            member,
            nonce: 0,
            recovery: None,
            problem: None,
            summary: Vec::new(),
            outputs: Vec::new(),
            effects: Vec::new(),
            result: None,
            moved_result: None,
            received_result: None,
            permits: Permits::Empty,
            credits: Credits::default(),
            token: None,
            deferred: DeferredRequests::default(),
            sweeps: ResponderSweeps::default(),
            waiters: Waiters::default(),
            has_suspended_frames: false,
            step_lineage: None,
            bound_members: BTreeMap::new(),
            role,
            counters: Vec::new(),
            minimum_number: 0,
            counter_hints: [0; 64],
            channels: Channels::default(),
            awaited_groups: AwaitedGroups::default(),
            receivers: Vec::new(),
        }
    }

    #[inline]
    pub fn create_keepalive_sender<'a>(
        &'a mut self,
        environment: &'a Environment,
    ) -> KeepaliveSender<'a> {
        KeepaliveSender {
            member: self.member,
            outputs: &mut self.outputs,
            settings: &environment.settings,
            now: environment.now,
        }
    }

    pub fn has_paused_frames(&self) -> bool {
        self.has_suspended_frames || self.channels.windows.has_paused_frames()
    }

    /// Also discards what a step that panicked has left behind.
    pub(crate) fn clear_volatile_state(&mut self) {
        self.problem = None;
        self.summary.clear();
        let mut channels = std::mem::take(&mut self.channels);
        channels.clear_volatile_state();
        *self = Self {
            channels,
            ..Self::new(self.member, self.role)
        };
    }

    /// Prepares for a step of the frame that answers the request `token`.
    #[inline]
    pub(crate) fn begin_step(&mut self, token: Option<u64>) {
        self.token = token;
        self.waiters.is_poll_due = true;
        self.awaited_groups.clear();
        if self.step_lineage.is_some() {
            self.step_lineage = None;
        }
    }

    /// Returns the address of a new instance that `part` starts.
    #[inline]
    pub fn allocate_root(
        &mut self,
        part: &PartInfo,
        is_durable: bool,
        version: crate::ClusterVersion,
    ) -> FrameId {
        let hint = (part.id.0 >> 8) as usize % self.counter_hints.len();
        let mut index = usize::from(self.counter_hints[hint]);
        if self
            .counters
            .get(index)
            .is_none_or(|entry| entry.0 != part.id)
        {
            index = self.find_or_add_counter(part.id);
            self.counter_hints[hint] = index as u8;
        }
        let counter = (self.counters[index].1).max(self.minimum_number * u64::from(is_durable));
        self.counters[index].1 = counter + 1;
        let id = FrameId::create_root(self.member, self.nonce, counter, part.id, is_durable);
        FrameId { version, ..id }
    }

    /// Returns a number above that of each instance under `nonce`, and at least `minimum_number`.
    pub(crate) fn get_next_number(&self) -> u64 {
        let counters = self.counters.iter().map(|entry| entry.1);
        counters.fold(self.minimum_number, u64::max)
    }

    #[cold]
    fn find_or_add_counter(&mut self, part: PartId) -> usize {
        let result = self.counters.binary_search_by_key(&part, |entry| entry.0);
        result.unwrap_or_else(|index| {
            self.counters.insert(index, (part, 0));
            index
        })
    }

    #[inline]
    pub fn send_message(&mut self, mut message: Message, environment: &Environment) {
        self.awaited_groups
            .add_message(&message.header, environment);
        if message.header.frame.is_durable()
            && message.header.part != PartId::NONE
            && environment.has_channels()
        {
            if !environment.is_checked() {
                (self.receivers).push((message.header.part.0 as u8, message.header.receiver));
            }
            let lineage = self.step_lineage.as_ref().map(|step| step.frame.clone());
            let channels = &mut self.channels;
            let key = channels.add_message(&mut message, self.role, self.nonce, lineage);
            if let Some(step) = &self.step_lineage {
                let limit = environment.settings.unacknowledged_limit;
                channels.windows.add_copy(&key, &message.header);
                channels.windows.add_message(key, step.id, limit);
            }
        }
        self.outputs.push(Output::Message(message));
    }
}
