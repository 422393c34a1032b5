//! The node's services to local code.

mod damage;
mod entries;
mod generated;
pub(crate) mod hints;

pub use damage::DamageReport;
pub(crate) use entries::EntryReads;

use crate::codec::EventData;
use crate::environment::Environment;
use crate::executor::Services;
use crate::timing::Hint;
use crate::{
    BootNonce, Event, FrameId, Member, MemberSet, Ordered, Output, PartInfo, Recovery,
    ReplicatedStateMachine, Role, Schema, Signal,
};
use std::time::Duration;

/// The `context` of local code: members, choices, notifications and events.
pub struct Context<'a> {
    pub(crate) environment: &'a mut Environment,
    pub(crate) services: &'a mut Services,
    pub(crate) port: Option<&'a mut ReplicatedStateMachine>,
    pub(crate) part: &'static PartInfo,
    pub(crate) frame: FrameId,
    /// Present in the first step of a volatile request.
    pub(crate) parameters: Option<&'a [u8]>,
}

impl Context<'_> {
    /// Returns the member that runs this code: the node, or its group in a replicated role.
    pub fn get_member(&self) -> Member {
        self.services.member
    }

    /// Returns the cluster version at which the running instance started. It selects the statements and
    /// the fields of messages.
    #[inline]
    pub fn get_instance_version(&self) -> crate::ClusterVersion {
        self.frame.version
    }

    /// Returns the cluster version of the role. It selects the stored fields, and includes that of the instance.
    #[inline]
    pub fn get_role_version(&self) -> crate::ClusterVersion {
        self.environment.version
    }

    /// Returns a value that differs between all starts of all members.
    pub fn get_boot_nonce(&self) -> BootNonce {
        self.environment.record_read(|reads| reads.has_nonce = true);
        BootNonce::new(self.services.member, self.services.nonce)
    }

    /// Returns where the role's durable state comes from.
    ///
    /// # Panics
    /// Outside the first step of an `on start` procedure.
    pub fn get_recovery(&self) -> Recovery {
        self.environment.record_read(|reads| reads.has_nonce = true);
        (self.services.recovery)
            .expect("get_recovery is called in the first step of an `on start` procedure")
    }

    /// Returns the term in which a replicated role runs, or `None` in a role on the node's own disk.
    #[doc(hidden)]
    pub fn get_term(&self) -> Option<u64> {
        let (environment, membership) = (&self.environment, &self.environment.config.membership);
        let is_unreplicated = environment.is_checked()
            && !membership.is_replication_enabled()
            && (membership.list_groups()[environment.group_index].kind).is_replicated();
        if is_unreplicated {
            // Only the variants of a search skip terms, as elections do.
            environment.record_read(|reads| reads.has_nonce = true);
        }
        (is_unreplicated || self.services.member.get_group_index().is_some())
            .then_some(self.services.nonce)
    }

    fn find_members<R: Role>(&self) -> Option<&MemberSet> {
        self.environment.config.membership.find_members(R::INFO.id)
    }

    fn find_family<R: Role>(&self) -> Option<&crate::membership::FamilyMembers> {
        self.environment.config.membership.find_family(R::INFO.id)
    }

    /// Returns the members of the role `R` that are being removed, and still run.
    pub fn list_leaving_members<R: Role>(&self) -> MemberSet {
        (self.find_family::<R>()).map_or_else(MemberSet::default, |family| family.leaving.clone())
    }

    /// Returns the number of members that the ordered family `R` had at the cluster's creation. They have the lowest indices.
    pub fn count_initial_members<R: Ordered>(&self) -> usize {
        self.find_family::<R>()
            .map_or(0, |family| family.initial_count)
    }

    /// Returns the number of members that the ordered family `R` has ever had. A retired one keeps its index.
    pub fn count_indices<R: Ordered>(&self) -> usize {
        self.find_family::<R>()
            .map_or(0, |family| family.indexed.len())
    }

    /// Returns all members of the role `R`, apart from the retired ones.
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
        let members = (self.find_family::<R>().map(|family| &family.indexed))
            .filter(|members| index < members.len());
        let member = members
            .unwrap_or_else(|| panic!("role {} has no member at index {index}", R::INFO.name))
            .get_at(index);
        crate::exposure::expose_id(member);
        member
    }

    /// Returns the index of `member` in the ordered family `R`.
    ///
    /// # Panics
    /// If `member` does not belong to `R`.
    pub fn get_index<R: Ordered>(&self, member: Member) -> usize {
        crate::exposure::expose_id(member);
        let index = (self.find_family::<R>()).and_then(|family| family.indexed.find_index(member));
        index.unwrap_or_else(|| panic!("{member:?} is not a member of role {}", R::INFO.name))
    }

    /// Returns the nodes of this node's group, including itself.
    pub fn list_group(&self) -> MemberSet {
        self.environment.record_read(|reads| reads.has_group = true);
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
        environment.take_choice(option_count)
    }

    /// Like [`Self::choose`], among `members`.
    pub fn choose_member(&mut self, members: &MemberSet) -> Member {
        if self.environment.member_classes.classes.is_empty() || members.is_empty() {
            return members.get_at(self.choose(members.len()));
        }
        self.environment.choose_representative(members)
    }

    /// Returns a random duration between `minimum` and `maximum`, for use as a timeout only. The
    /// checker tries three values.
    pub fn draw_duration(&self, minimum: Duration, maximum: Duration) -> Duration {
        let hint = Hint::Draw(self.environment.timing_reads.borrow().1.len());
        if let Some(sample) = self.environment.read_timing_sample(hint) {
            return sample.select_duration(minimum, maximum);
        }
        let range_us = maximum.saturating_sub(minimum).as_micros() as u64;
        minimum + Duration::from_micros(self.environment.draw_number(range_us))
    }

    /// Returns how long syncs take on this node now, for lengthening timeouts only. The checker
    /// tries three values from zero to a minute.
    pub fn get_sync_delay(&self) -> Duration {
        match self.environment.read_timing_sample(Hint::SyncDelay) {
            Some(sample) => sample.select_duration(Duration::ZERO, Duration::from_secs(60)),
            None => self.environment.sync_delay,
        }
    }

    /// Publishes `event` once the role's earlier durable writes are synced.
    pub fn emit<T: EventData>(&mut self, event: &T) {
        if self.environment.is_checked() {
            self.environment
                .observations
                .event_texts
                .push(format!("{event:?}"));
            crate::exposure::register_event_type::<T>();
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

    /// Like [`Self::notify`], for the conditions that expect at most `level`. A running node
    /// evaluates them from the lowest level up; the checker explores every order.
    pub fn notify_level(&mut self, signal: Signal, level: u64) {
        self.services.waiters.notify_level(signal, level);
    }

    /// Returns the replicated role of this node, to a role that implements its log.
    ///
    /// # Panics
    /// If the node has no replicated role, or this code runs in it.
    pub fn get_port(&self) -> &ReplicatedStateMachine {
        self.environment.has_read_port.set(true);
        self.port
            .as_deref()
            .expect("the node hosts a replicated role beside this one")
    }

    /// Like [`Self::get_port`], mutably.
    pub fn get_port_mut(&mut self) -> &mut ReplicatedStateMachine {
        self.environment.observations.has_port_access = true;
        self.port
            .as_deref_mut()
            .expect("the node hosts a replicated role beside this one")
    }

    /// Reports in the node's status whether this replica counts in quorums.
    pub fn set_voting(&mut self, is_voting: bool) {
        self.environment.is_voting = Some(is_voting);
    }

    /// Reports in the node's status why this role is not serving, or clears that report.
    pub fn set_problem(&mut self, problem: Option<String>) {
        self.services.problem = problem;
    }

    /// Sets a few bytes that describe this replicated role's durable state. Each replica stores them before it
    /// acknowledges this step's changes, and can read them without a leader. Call it at each start too.
    pub fn set_summary(&mut self, summary: &(impl borsh::BorshSerialize + Schema)) {
        self.services.summary.clear();
        crate::encode_into(summary, &mut self.services.summary);
    }

    /// Refuses the node's running requests as `Unknown`, so that their clients go elsewhere. Their frames
    /// continue, and their responses are dropped. To the checker that is a loss of those responses.
    pub fn interrupt_requests(&mut self, cause: &'static str) {
        self.environment.interruption = Some(cause);
    }

    /// Returns the name of `member` in `pavane cluster status`, for problems and error messages only.
    /// A search that permutes members gets only the node kind.
    pub fn format_member(&self, member: Member) -> String {
        let membership = &self.environment.config.membership;
        let node_index = member.get_node_index();
        let group_index = (member.get_group_index())
            .or_else(|| node_index.map(|index| membership.get_group_index(index)))
            .expect("a member is a group or a node");
        let groups = membership.list_groups();
        let Some(group) = groups.get(group_index) else {
            return format!("{member:?}");
        };
        let kind = group.kind.name;
        let environment = &self.environment;
        environment.record_read(|reads| reads.has_member_name = true);
        if environment.is_checked() && !environment.fidelity.has_member_names {
            return kind.to_owned();
        }
        let earlier_groups = groups[..group_index].iter();
        let number = earlier_groups
            .filter(|other| other.kind.name == kind)
            .count();
        match node_index {
            Some(index) if group.nodes.len() > 1 => {
                format!("{kind}-{number}-{}", index - group.nodes.start)
            }
            _ => format!("{kind}-{number}"),
        }
    }

    pub(crate) fn get_deadline(&self, duration: Duration) -> Duration {
        // In a checked node, a deadline of zero marks a timer that the step has not set.
        let minimum = Duration::from_nanos(self.environment.is_checked().into());
        self.environment.get_deadline(duration.max(minimum))
    }
}
