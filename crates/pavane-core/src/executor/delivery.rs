//! The delivery of messages to frames.

use super::step::FrameStart;
use super::{RoleExecutor, StepContext};
use crate::durable_execution::channels::create_answer;
use crate::frames::entry::Entry;
use crate::{Arrival, Delivery, Header, Lineage, Member, Message, PartInfo, Readiness, Wait, Wake};
use std::{io, time::Duration};

/// The reason for which a node dropped a message.
#[derive(Debug, thiserror::Error)]
pub enum Rejection {
    /// The message is for a replicated role that does not run here.
    #[error("this node does not lead its group")]
    NotLeader,
    /// The message would start an instance, and the role is past `backlog_bytes` or `frame_limit`. Or the
    /// mailbox of its frame is at `volatile_mailbox_bytes`.
    #[error("the role is overloaded")]
    Overloaded,
    /// The node has another version of the procedure.
    #[error("the sender runs another version of procedure `{0}`")]
    OtherVersion(String),
    /// The instance has a later version than the node's build.
    #[error("this build does not support cluster version {0}")]
    UnsupportedVersion(crate::ClusterVersion),
    /// The node has no such procedure or role.
    #[error("this node runs no part with the id {0:#018x}")]
    UnknownPart(u64),
    /// The message does not fit its part.
    #[error("malformed message for procedure `{procedure}`: {cause}")]
    Malformed {
        /// The name of the procedure.
        procedure: &'static str,
        /// What did not fit.
        cause: io::Error,
    },
}

fn create_wake(Message { header, payload }: &Message) -> Wake<'_> {
    Wake::Message {
        point: header.point,
        sender: header.sender,
        iteration: &header.iteration,
        payload,
    }
}

/// A panic of `from_encoded` changes no state. For a durable message it is an error, since each retransmission would end the node.
fn canonicalize_payload(
    step_context: &StepContext,
    part: &PartInfo,
    Message { header, payload }: &Message,
) -> io::Result<Vec<u8>> {
    let _scope = crate::version::EncodingScope::enter(header.frame.version);
    let canonicalize = part.points[usize::from(header.point)].codec.canonicalize;
    if !header.frame.is_durable() || step_context.environment.is_checked() {
        return canonicalize(payload);
    }
    let payload = &payload[..];
    std::panic::catch_unwind(|| canonicalize(payload))
        .unwrap_or_else(|_| Err(io::Error::other("its decoding panics")))
}

impl RoleExecutor {
    #[inline]
    pub(crate) fn add_backlog_bytes(&mut self, step_context: &StepContext, payload: &[u8]) {
        if !step_context.environment.is_checked() {
            self.log.held.add_backlog_bytes(payload.len());
        }
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.log.held.get_backlog_bytes() >= self.settings.backlog_bytes
            || self.frames.slots.len() >= self.settings.frame_limit
    }

    /// Whether a message that would start a frame of `part` is dropped.
    fn is_shedding(&self, part: &PartInfo) -> bool {
        self.is_overloaded() && !part.procedure.is_never_shed
    }

    fn is_mailbox_full(&self, slot: usize) -> bool {
        let entry = &self.frames.slots[slot];
        !entry.id.is_durable()
            && entry.list_mailbox().count_bytes() >= self.settings.volatile_mailbox_bytes
    }

    /// Returns whether delivering `message` now would run a step. Its point is valid for `part`.
    pub fn classify_message(&self, part: &PartInfo, message: &Message) -> Readiness {
        let entry = self
            .frames
            .find_slot(message.header.frame)
            .map(|slot| &self.frames.slots[slot]);
        let arrival = part.points[usize::from(message.header.point)].arrival;
        let is_shed = entry.is_none() && arrival != Arrival::Follows && self.is_shedding(part);
        if is_shed && message.header.frame.is_durable() {
            // Its sender retransmits it.
            return Readiness::Later;
        } else if message.header.delivery != Delivery::Once {
            return Readiness::Ready;
        }
        match (entry.filter(|entry| entry.frame.is_some()), arrival) {
            (None, _) if is_shed => Readiness::Ready,
            (Some(entry), _) => entry.classify(message),
            (None, Arrival::Starts) => Readiness::Ready,
            (None, Arrival::Overtakes) => Readiness::Later,
            (None, Arrival::Follows) => Readiness::Never,
        }
    }

    pub fn handle_acknowledgement(&mut self, message: &Message, number: &crate::SequenceNumber) {
        self.note_contact(message.header.sender);
        self.has_stepped = true;
        let channels = &mut self.services.channels;
        if channels.handle_acknowledgement(&message.header, number, &self.settings) {
            self.resume_paused_frames();
        }
    }

    /// See [`crate::Input::LeaderChange`].
    pub fn handle_leader_change(
        &mut self,
        group: Member,
        delivered_headers: &[Header],
        now: Duration,
    ) {
        self.services.channels.next_retransmission = Some(now);
        let number = self.services.awaited_groups.count_leader_change();
        self.frames
            .expire_timeouts_for(group, number, delivered_headers, now);
    }

    pub fn handle_deferral(&mut self, message: &Message, number: &crate::SequenceNumber) {
        self.note_contact(message.header.sender);
        self.services
            .channels
            .handle_deferral(&message.header, number);
    }

    /// Delivers `message`, whose point is valid for `part`.
    pub fn handle_message(
        &mut self,
        step_context: &mut StepContext,
        part: &'static PartInfo,
        mut message: Message,
    ) -> Result<(), Rejection> {
        let (number, lineage) = match &message.header.delivery {
            Delivery::SequencedWithLineage(sequenced) => (**sequenced).clone(),
            Delivery::Sequenced(number) => (**number, Lineage::UNKNOWN),
            Delivery::Keepalive => {
                let mut sender = self
                    .services
                    .create_keepalive_sender(step_context.environment);
                self.frames.handle_keepalive(&mut sender, &message.header);
                return Ok(());
            }
            _ => return self.deliver_message(step_context, part, message, None),
        };
        let header = message.header.clone();
        let is_duplicate = self.services.channels.is_duplicate(&header, &number);
        if !is_duplicate {
            self.durable.collector.note_message(&message);
            message.header.delivery = Delivery::Once;
            match self.deliver_message(step_context, part, message, Some(&lineage)) {
                Err(Rejection::Malformed { cause, .. })
                    if !step_context.environment.is_checked()
                        && self.suspend_receiver(header.frame, part, &cause) => {}
                result => result?,
            }
            self.services.channels.record_delivery(&header, &number);
            self.has_stepped = true;
        }
        let delivery = if self.is_deferral_needed(step_context, &header, is_duplicate) {
            Delivery::Deferral(Box::new(number))
        } else {
            Delivery::Acknowledgement(Box::new(number))
        };
        self.services.outputs.push(create_answer(&header, delivery));
        Ok(())
    }

    fn deliver_message(
        &mut self,
        step_context: &mut StepContext,
        part: &'static PartInfo,
        message: Message,
        lineage: Option<&Lineage>,
    ) -> Result<(), Rejection> {
        let create_rejection = |cause| Rejection::Malformed {
            procedure: part.procedure.name,
            cause,
        };
        let point = &part.points[usize::from(message.header.point)];
        let existing_slot = self.frames.find_slot(message.header.frame);
        let slot = match existing_slot {
            Some(slot) if self.frames.slots[slot].is_tombstone() => return Ok(()),
            Some(slot) if self.frames.slots[slot].part.id == part.id => slot,
            Some(_) => {
                return Err(create_rejection(io::Error::other(
                    "the frame belongs to another part",
                )));
            }
            None if point.arrival == Arrival::Follows => return Ok(()),
            None if self.is_shedding(part) => return Err(Rejection::Overloaded),
            None if point.arrival == Arrival::Starts
                && !message.header.frame.is_durable()
                && !self.durable.suspended.is_sealed(part)
                && let Some(frame) = part.create.map(|create| create())
                && frame.classify(message.header.point, &message.header.iteration)
                    == Readiness::Ready =>
            {
                self.add_backlog_bytes(step_context, &message.payload);
                let start = FrameStart {
                    id: message.header.frame,
                    part,
                    frame,
                    token: None,
                    trigger_index: None,
                };
                let result = self.run_first_step(step_context, start, create_wake(&message), None);
                return result.map_err(create_rejection);
            }
            None => self
                .frames
                .insert(Entry::new(message.header.frame, part, None, Wait::Message)),
        };
        self.add_backlog_bytes(step_context, &message.payload);
        let entry = &mut self.frames.slots[slot];
        if let Some(lineage) = lineage {
            entry.add_lineage(lineage);
        }
        if entry.frame.is_none() && point.arrival == Arrival::Starts {
            entry.frame = part.create.map(|create| create());
        }
        let readiness = match entry.classify(&message) {
            Readiness::Ready if self.pause_if_congested(slot) => Readiness::Later,
            readiness => readiness,
        };
        let result = match readiness {
            Readiness::Ready => self.consume_message(step_context, slot, &message),
            Readiness::Never if existing_slot.is_some() => Ok(()),
            Readiness::Never => Err(io::Error::other("the message cannot start its part")),
            Readiness::Later if existing_slot.is_some() && self.is_mailbox_full(slot) => {
                return Err(Rejection::Overloaded);
            }
            // The payload is validated now, while the message can still be rejected.
            Readiness::Later => canonicalize_payload(step_context, part, &message).map(|payload| {
                self.frames.slots[slot].get_extras().mailbox.push(Message {
                    payload: payload.into(),
                    ..message
                });
                self.frames.add_pending_call(slot);
                let entry = &self.frames.slots[slot];
                if point.list_names.is_some()
                    && entry.frame.is_none()
                    && part.create.is_none()
                    && !entry.id.is_durable()
                {
                    self.frames.add_named_call(slot);
                }
                self.block_frame(step_context, slot);
                self.store_frame(step_context, slot);
            }),
        };
        if result.is_err() && existing_slot.is_none() {
            self.frames.remove(slot);
            self.durable.suspended.remove_slot(slot);
        }
        result.map_err(create_rejection)
    }

    fn consume_message(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        message: &Message,
    ) -> io::Result<()> {
        self.run_step(step_context, slot, create_wake(message))
    }

    /// Runs the frame at `slot` with the message `id` of its mailbox.
    pub(crate) fn consume_buffered_message(
        &mut self,
        step_context: &mut StepContext,
        slot: usize,
        id: usize,
    ) {
        let message = self.frames.slots[slot].get_extras().mailbox.remove(id);
        self.consume_message(step_context, slot, &message)
            .expect("the payload was validated on arrival");
    }
}
