//! The node's services to generated code: names, messages, timeouts and child frames.

use super::Context;
use crate::activity::{ActivityKind, hash_address};
use crate::environment::{Derivation, RegionExecution};
use crate::executor::Effect;
use crate::frames::verify_decoded;
use crate::version::EncodingScope;
use crate::{
    Delivery, Frame, FrameId, GroupName, Header, Iteration, Member, MemberSet, Message, Name,
    PartId, PartInfo, Refusal, Senders,
};
use borsh::BorshSerialize;
use bytes::Bytes;
use std::time::Duration;

#[doc(hidden)]
impl Context<'_> {
    /// Returns the name of the running frame.
    pub fn get_name(&self) -> Name {
        Name {
            member: self.services.member,
            frame: self.frame,
        }
    }

    /// Binds the name declared at `site`, which must differ from the site of every call.
    pub fn bind(&mut self, member: Member, site: u32, iteration: &[u64]) -> Name {
        let frame = self.allocate_frame_id(site, iteration);
        if let Some(bound_members) = self.get_bound_members() {
            bound_members.insert(member);
        }
        self.trace_activity(|_| ActivityKind::Child(Name { member, frame }));
        self.record_derivation(self.frame, self.frame.is_shared(), || frame);
        Name { member, frame }
    }

    pub fn bind_group(&mut self, members: MemberSet, site: u32, iteration: &[u64]) -> GroupName {
        let frame = self.allocate_frame_id(site, iteration).mark_shared();
        if let Some(bound_members) = self.get_bound_members() {
            (members.iter_by_id()).for_each(|member| _ = bound_members.insert(member));
        }
        self.record_derivation(self.frame, self.frame.is_shared(), || frame);
        let group = GroupName { members, frame };
        if self.environment.is_tracing {
            for name in group.list_names() {
                self.trace_activity(|_| ActivityKind::Child(name));
            }
        }
        group
    }

    /// Returns the running frame's entry in `Services::bound_members`, if it needs one.
    #[inline]
    fn get_bound_members(&mut self) -> Option<&mut MemberSet> {
        let (id, services) = (self.frame, &mut *self.services);
        // A frame from before this start may have bound further members.
        (id.is_durable()
            && !id.is_shared()
            && self.part.senders == Senders::BoundMembers
            && (id.origin, id.nonce) == (services.member, services.nonce)
            && !self.environment.is_checked())
        .then(|| services.bound_members.entry(id).or_default())
    }

    fn allocate_frame_id(&mut self, site: u32, iteration: &[u64]) -> FrameId {
        // The members of a group would all derive the same address, and could bind the same node.
        let parent = match (self.frame.is_shared(), self.frame.is_durable()) {
            (false, _) => self.frame,
            // A suspension recognizes the later attempts of an instance by its counter. The checker has no
            // suspensions, and cannot rename a member inside a hash.
            (true, true) if !self.environment.is_checked() => {
                self.frame.derive_for_member(self.services.member)
            }
            (true, is_durable) => {
                (self
                    .services
                    .allocate_root(self.part, is_durable, self.frame.version))
                .add_trigger_tag(self.frame.get_trigger_tag())
            }
        };
        parent.derive_child(site, iteration)
    }

    /// Returns the value of a message to the running frame.
    #[inline]
    pub fn decode_payload<T: borsh::BorshDeserialize>(&self, payload: &[u8]) -> std::io::Result<T> {
        let _scope = EncodingScope::enter(self.frame.version);
        crate::decode(payload)
    }

    /// Returns the wire id of `part`, and `value` as the running instance encodes it.
    #[inline]
    fn encode_message<T: BorshSerialize + ?Sized>(
        &mut self,
        part: PartId,
        value: &T,
    ) -> (PartId, Bytes) {
        let part = self.part.procedure.get_wire_id(part, self.frame.version);
        let _scope = EncodingScope::enter(self.frame.version);
        (part, self.environment.encode_payload(value))
    }

    /// Returns `value`, which is about to be encoded. The checker first verifies that it decodes whole.
    #[inline]
    pub fn verify_value<'a, T: crate::Data>(&self, value: &'a T) -> &'a T {
        if self.environment.is_checked() {
            let decoded = crate::decode::<T>(&crate::encode(value));
            verify_decoded(
                "a message or result",
                self.part,
                value,
                decoded.as_ref().map(|decoded| decoded as _),
            );
        }
        value
    }

    pub fn send<T: BorshSerialize + ?Sized>(
        &mut self,
        to: Name,
        part: PartId,
        point: u16,
        iteration: &[u64],
        value: &T,
    ) {
        let (part, payload) = self.encode_message(part, value);
        self.send_payload(to, part, point, iteration, payload);
    }

    pub fn multicast<T: BorshSerialize + ?Sized>(
        &mut self,
        to: &GroupName,
        part: PartId,
        point: u16,
        iteration: &[u64],
        value: &T,
    ) {
        let (part, payload) = self.encode_message(part, value);
        for name in to.list_names() {
            self.send_payload(name, part, point, iteration, payload.clone());
        }
    }

    /// Sends `label` to every node, which discards it. Only the broadcast projection calls this.
    pub fn broadcast_label<T: BorshSerialize>(&mut self, label: &T) {
        let payload = self.environment.encode_payload(label);
        for node_index in 0..self.environment.config.membership.get_node_count() {
            let to = Name {
                member: Member::from_node(node_index),
                frame: self.frame,
            };
            self.send_payload(to, PartId::NONE, 0, &[], payload.clone());
        }
    }

    fn send_payload(
        &mut self,
        to: Name,
        part: PartId,
        point: u16,
        iteration: &[u64],
        payload: Bytes,
    ) {
        self.trace_activity(|sender| {
            ActivityKind::Send(hash_address(sender, to, point, iteration))
        });
        let header = Header {
            sender: self.services.member,
            receiver: to.member,
            part,
            frame: to.frame,
            point,
            iteration: Iteration(smallvec::SmallVec::from_slice(iteration)),
            delivery: Delivery::Once,
        };
        self.services
            .send_message(Message { header, payload }, self.environment);
    }

    /// Arms the frame's timeout `slot` (below 255), replacing an earlier one.
    pub fn start_timeout(&mut self, slot: u8, duration: Duration) {
        if self.environment.is_checked() {
            let observations = &mut self.environment.observations;
            observations
                .started_timeouts
                .push((self.part.id, self.frame, slot, duration));
        }
        self.services
            .effects
            .push(Effect::StartTimeout(slot, duration));
    }

    pub fn cancel_timeout(&mut self, slot: u8) {
        self.services.effects.push(Effect::CancelTimeout(slot));
    }

    /// Records that the child of the running step's call addresses the child of `caller`.
    #[inline]
    pub fn note_call(&mut self, caller: FrameId, site: u32, iteration: &[u64]) {
        if let Some(step) = &mut self.services.step_lineage {
            step.calls.add_call(caller, site, iteration);
        }
        self.record_derivation(caller, false, || caller.derive_child(site, iteration));
    }

    #[inline]
    fn record_derivation(
        &mut self,
        parent: FrameId,
        is_bound_by_member: bool,
        derive_child: impl FnOnce() -> FrameId,
    ) {
        if self.environment.is_checked() && parent.is_durable() {
            let observations = &mut self.environment.observations;
            observations.derivations.push(Derivation {
                parent,
                child: derive_child(),
                is_bound_by_member,
                site_count: observations.sites.len(),
                regions: Vec::new(),
            });
        }
    }

    fn create_region_execution(&self, index: u32, iteration: &[u64]) -> RegionExecution {
        RegionExecution {
            procedure: self.part.procedure,
            index,
            iteration: iteration.to_vec(),
            is_replicated: self.services.member.get_group_index().is_some(),
        }
    }

    /// States that the frame enters its `within` or `scope` at `region_index`.
    #[inline]
    pub fn note_region_entry(&mut self, region_index: u32, iteration: &[u64]) {
        if self.environment.is_checked() && !iteration.is_empty() {
            let entry = (
                self.frame,
                self.create_region_execution(region_index, iteration),
            );
            self.environment.observations.region_entries.push(entry);
        }
    }

    /// States that the action which the frame has just run is inside its `within` or `scope` at `region_index`.
    #[inline]
    pub fn note_region(&mut self, region_index: u32, iteration: &[u64]) {
        if self.environment.is_checked() {
            let region = self.create_region_execution(region_index, iteration);
            let observations = &mut self.environment.observations;
            let site_count = observations.sites.len();
            (observations.derivations.iter_mut())
                .filter(|entry| (entry.parent, entry.site_count) == (self.frame, site_count))
                .for_each(|entry| entry.regions.push(region.clone()));
        }
    }

    /// Starts `frame` as a child at `get_name().frame.derive_child(site, iteration)`, as soon as the
    /// running frame has returned from `resume` and within the same step.
    pub fn call(
        &mut self,
        part: &'static PartInfo,
        frame: Box<dyn Frame>,
        site: u32,
        iteration: &[u64],
        branch: u8,
    ) {
        let id = self.frame.derive_child(site, iteration);
        self.trace_child(id);
        self.note_call(self.frame, site, iteration);
        self.services.effects.push(Effect::Call {
            part,
            frame,
            id,
            branch,
        });
    }

    /// Like `call` with branch 0, but `frame` is a durable instance that outlives its callers. If an
    /// instance of `part` with this `key` is running, the caller joins it and `frame` is dropped.
    pub fn call_keyed<K: BorshSerialize>(
        &mut self,
        part: &'static PartInfo,
        frame: Box<dyn Frame>,
        key: &K,
    ) {
        let key = crate::encode(&(part.id, key));
        self.services
            .effects
            .push(Effect::CallKeyed { part, frame, key });
    }

    /// States that the step has left the `within` or `scope` at `region_index` involuntarily.
    pub fn note_interruption(&mut self, region_index: u32, iteration: &[u64]) {
        if self.environment.is_checked() {
            let interruption = (
                self.frame,
                self.create_region_execution(region_index, iteration),
            );
            (self.environment.observations.interruptions).push(interruption);
        }
        if self.services.step_lineage.is_some() {
            self.services.effects.push(Effect::Interruption);
        }
    }

    /// States that the frame may continue without a message that can arrive after its end.
    #[inline]
    pub fn note_missed_message(&mut self) {
        if self.services.step_lineage.is_some() {
            self.services.effects.push(Effect::MissedMessage);
        }
    }

    /// Returns whether a durable frame of the role is suspended, or paused by flow control.
    pub fn has_paused_frames(&self) -> bool {
        self.services.has_paused_frames()
    }

    /// Starts `frame` as an independent instance, within the same step.
    pub fn spawn(&mut self, part: &'static PartInfo, frame: Box<dyn Frame>) {
        self.services.effects.push(Effect::Spawn { part, frame });
    }

    /// Passes the variables of a `par` block to [`Frame::update_variables`] of its parent.
    pub fn publish_variables<T: BorshSerialize>(&mut self, values: &T) {
        let effect = Effect::PublishVariables(crate::encode(values));
        self.services.effects.push(effect);
    }

    /// Sets the result of a request or call, in the step that returns `Wait::Done`.
    pub fn set_result<T: BorshSerialize + ?Sized>(&mut self, value: &T) {
        self.services.result = Some(Ok(self.environment.encode_payload(value)));
    }

    /// Like [`Self::set_result`], for a call. A volatile caller on a production node gets `value` without
    /// an encoding, which the checker verifies to change nothing.
    pub fn move_result<T: crate::Data>(&mut self, value: T) {
        if self.environment.is_checked() || self.frame.is_durable() {
            self.set_result(self.verify_value(&value));
        } else {
            self.services.moved_result = Some(Box::new(value));
        }
    }

    /// Returns the result of the call that has woken the running frame with `payload`.
    pub fn take_result<T: crate::Data>(&mut self, payload: &[u8]) -> std::io::Result<T> {
        match self.services.received_result.take() {
            Some(value) => Ok(*value
                .downcast()
                .expect("a call has its procedure's result type")),
            None => crate::decode(payload),
        }
    }

    /// Refuses the request, in the step that returns `Wait::Done`.
    pub fn refuse(&mut self, refusal: Refusal) {
        self.services.result = Some(Err(refusal));
    }

    /// Like `mark_site`, where the frame begins an action of the global program other than a receive.
    #[inline]
    pub fn mark_action(&mut self, site: u32) {
        if self.environment.is_checked() {
            self.mark_site(site);
            self.trace_activity(|_| ActivityKind::Action(site));
        }
    }

    /// Records in the checker that `replies`, which do not satisfy `predicate`, would have ended their
    /// gather in another order.
    #[inline]
    pub fn check_reply_order<T: Clone>(
        &mut self,
        replies: &crate::Replies<T>,
        predicate: impl Fn(&crate::Replies<T>) -> bool,
    ) {
        if self.environment.is_checked() && replies.has_sufficient_subset(predicate) {
            self.environment.observations.has_ordered_reply = true;
        }
    }

    /// Records that the running step executes `site` of its procedure.
    #[inline]
    pub fn mark_site(&mut self, site: u32) {
        if self.environment.is_checked() {
            self.environment
                .observations
                .sites
                .push((self.part.procedure, site));
        }
    }
}
