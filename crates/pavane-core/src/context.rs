//! The node's services to local code and to generated code.

use crate::activity::{ActivityKind, hash_address};
use crate::environment::Environment;
use crate::host::{Effect, Services};
use crate::{
    Data, Delivery, Event, Frame, FrameId, GroupName, Header, Iteration, Member, MemberSet,
    Message, Name, Ordered, Output, PartId, PartInfo, Port, Refusal, Role, Signal,
};
use borsh::BorshSerialize;
use bytes::Bytes;
use std::time::Duration;

/// The `context` of local code: members, choices, notifications and events.
pub struct Context<'a> {
    pub(crate) environment: &'a mut Environment,
    pub(crate) services: &'a mut Services,
    pub(crate) port: Option<&'a mut Port>,
    pub(crate) part: &'static PartInfo,
    pub(crate) frame: FrameId,
}

impl Context<'_> {
    /// Returns the member that runs this code: the node, or its group in a replicated role.
    pub fn get_member(&self) -> Member {
        self.services.member
    }

    /// Returns a number that differs between all starts of this member: the boot nonce of the node,
    /// or the term in a replicated role. In the checker, different members may have the same one.
    pub fn get_boot_nonce(&self) -> u64 {
        self.services.nonce
    }

    fn find_members<R: Role>(&self) -> Option<&MemberSet> {
        self.environment.config.membership.find_members(R::INFO.id)
    }

    /// Returns all members of the role `R`.
    pub fn list_members<R: Role>(&self) -> MemberSet {
        self.find_members::<R>().cloned().unwrap_or_default()
    }

    /// Returns the number of members of the role `R`.
    pub fn count_members<R: Role>(&self) -> usize {
        self.find_members::<R>().map_or(0, MemberSet::len)
    }

    /// Returns the member of the role `R`.
    ///
    /// # Panics
    /// If `R` does not have exactly one member.
    pub fn get_single_member<R: Role>(&self) -> Member {
        let member = self.find_members::<R>().and_then(MemberSet::get_single);
        member.unwrap_or_else(|| {
            panic!(
                "role {} has {} members, expected 1",
                R::INFO.name,
                self.count_members::<R>()
            )
        })
    }

    /// Returns the member of the ordered family `R` at `index`.
    ///
    /// # Panics
    /// If `index` is out of range.
    pub fn get_member_at<R: Ordered>(&self, index: usize) -> Member {
        let members = self
            .find_members::<R>()
            .filter(|members| index < members.len());
        members
            .unwrap_or_else(|| panic!("role {} has no member at index {index}", R::INFO.name))
            .get_at(index)
    }

    /// Returns the index of `member` in the ordered family `R`.
    ///
    /// # Panics
    /// If `member` does not belong to `R`.
    pub fn get_index<R: Ordered>(&self, member: Member) -> usize {
        let index = self
            .find_members::<R>()
            .and_then(|members| members.find_index(member));
        index.unwrap_or_else(|| panic!("{member:?} is not a member of role {}", R::INFO.name))
    }

    /// Returns the nodes of this node's group, including itself.
    pub fn list_group(&self) -> MemberSet {
        let groups = self.environment.config.membership.list_groups();
        groups[self.environment.group_index].members.clone()
    }

    /// Returns an index below `option_count`: a random one in the runtime, each one in the checker.
    ///
    /// # Panics
    /// If `option_count` is 0.
    pub fn choose(&mut self, option_count: usize) -> usize {
        assert!(option_count > 0, "cannot choose among 0 options");
        let environment = &mut *self.environment;
        if !environment.is_checked() {
            return environment.draw_number(option_count as u64) as usize;
        }
        let option_counts = &mut environment.observations.option_counts;
        option_counts.push(option_count);
        environment
            .choices
            .get(option_counts.len() - 1)
            .map_or(0, |&choice| choice.min(option_count - 1))
    }

    /// Like [`Self::choose`], among `members`.
    pub fn choose_member(&mut self, members: &MemberSet) -> Member {
        members.get_at(self.choose(members.len()))
    }

    /// Returns a random duration between `minimum` and `maximum`, for use as a timeout only: the
    /// checker always gets `minimum`, because it fires timeouts in every order.
    pub fn draw_duration(&self, minimum: Duration, maximum: Duration) -> Duration {
        if self.environment.is_checked() {
            return minimum;
        }
        let range_us = maximum.saturating_sub(minimum).as_micros() as u64;
        minimum + Duration::from_micros(self.environment.draw_number(range_us))
    }

    /// Returns how long syncs take on this node now, for lengthening timeouts only: the checker
    /// always gets zero, because it fires timeouts in every order.
    pub fn get_sync_delay(&self) -> Duration {
        self.environment.sync_delay
    }

    /// Publishes `event` once the role's earlier durable writes are synced.
    pub fn emit<T: Data>(&mut self, event: &T) {
        if self.environment.is_checked() {
            self.environment
                .observations
                .event_texts
                .push(format!("{event:?}"));
        }
        let payload = self.environment.encode_payload(event);
        let event = Event {
            type_name: std::any::type_name::<T>().into(),
            payload,
        };
        self.services.outputs.push(Output::Event(event));
    }

    /// Evaluates the conditions of this role that wait for `signal` again.
    pub fn notify(&mut self, signal: Signal) {
        self.notify_level(signal, u64::MAX);
    }

    /// Like [`Self::notify`], for the conditions that expect at most `level`.
    pub fn notify_level(&mut self, signal: Signal, level: u64) {
        self.services.waiters.notify_level(signal, level);
    }

    /// Returns the replicated role of this node, to a role that implements its log.
    ///
    /// # Panics
    /// If the node has no replicated role, or this code runs in it.
    pub fn get_port(&self) -> &Port {
        self.port
            .as_deref()
            .expect("the node hosts a replicated role beside this one")
    }

    /// Like [`Self::get_port`], mutably.
    pub fn get_port_mut(&mut self) -> &mut Port {
        self.port
            .as_deref_mut()
            .expect("the node hosts a replicated role beside this one")
    }

    /// Reports in the node's status whether this replica counts in quorums.
    pub fn set_voting(&mut self, is_voting: bool) {
        self.environment.is_voting = Some(is_voting);
    }

    /// Reports in the node's status why it or its group is not serving, or clears that report.
    pub fn set_problem(&mut self, problem: Option<String>) {
        self.environment.problem = problem;
    }

    pub(crate) fn get_deadline(&self, duration: Duration) -> Duration {
        self.environment.now.saturating_add(duration)
    }
}

/// The services for generated code.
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
        self.trace_activity(|_| ActivityKind::Child(Name { member, frame }));
        Name { member, frame }
    }

    pub fn bind_group(&mut self, members: MemberSet, site: u32, iteration: &[u64]) -> GroupName {
        let frame = self.allocate_frame_id(site, iteration).mark_shared();
        let group = GroupName { members, frame };
        if self.environment.is_tracing {
            for name in group.list_names() {
                self.trace_activity(|_| ActivityKind::Child(name));
            }
        }
        group
    }

    fn allocate_frame_id(&mut self, site: u32, iteration: &[u64]) -> FrameId {
        // The members of a group would all derive the same address, and could bind the same node.
        let parent = if self.frame.is_shared() {
            self.services
                .allocate_root(self.part, self.frame.is_durable())
        } else {
            self.frame
        };
        parent.derive_child(site, iteration)
    }

    pub fn send<T: BorshSerialize + ?Sized>(
        &mut self,
        to: Name,
        part: PartId,
        point: u16,
        iteration: &[u64],
        value: &T,
    ) {
        let part = part.add_schema(self.part.procedure.schema.get());
        let payload = self.environment.encode_payload(value);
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
        let part = part.add_schema(self.part.procedure.schema.get());
        let payload = self.environment.encode_payload(value);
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

    /// Starts `frame` as an independent instance, within the same step.
    pub fn spawn(&mut self, part: &'static PartInfo, frame: Box<dyn Frame>) {
        self.services.effects.push(Effect::Spawn { part, frame });
    }

    /// Abandons the running children, when control leaves a `within` or `scope` around a call.
    pub fn cancel_children(&mut self) {
        self.services.effects.push(Effect::CancelChildren);
    }

    /// Sets the result of a request or call, in the step that returns `Wait::Done`.
    pub fn set_result<T: BorshSerialize + ?Sized>(&mut self, value: &T) {
        self.services.result = Some(Ok(self.environment.encode_payload(value)));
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
