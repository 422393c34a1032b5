//! The garbage collector of durable frames.
//!
//! A durable frame cannot be abandoned after a timeout, because its message may only be late. It is
//! reclaimed when no message can reach it any more. Only a frame or a message that *references* its
//! address can cause one, so this is a reachability problem across all roles:
//!
//! - An entry is *passive* if only a message or a child can wake it.
//! - The roots are the other durable frames, and the messages that may be in flight.
//! - A passive entry that is not reachable from a root never takes another step.
//!
//! An entry that has been passive for `abandon_timeout` starts a [`Sweep`], which asks every role
//! for its references, or continues under an [`Exclusion`]. Until then the collector sends and stores nothing. Its state is volatile,
//! and its messages may be lost, which only delays the collection. See `journal/durable-collection.md`.

mod exclusion;
mod references;
mod scan;
mod sweep;

use crate::executor::{RoleExecutor, StepContext};
use crate::{
    Delivery, FrameId, Header, Member, MemberMap, Membership, Message, Output, PartId, RoleId,
    Wake, decode, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use exclusion::{Exclusion, ExclusionProbe, ExclusionReport, has_only_live_senders};
use references::{Watches, get_target, is_call_passed, list_message_references};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, time::Duration};
use sweep::{Progress, Sweep};

/// The greatest number of suspects with which a sweep starts, unless [`BATCH_DIVISOR`] allows more.
const BATCH_SIZE: usize = 4096;

/// A sweep scans every entry, so it takes this fraction of them, for a constant cost for each.
const BATCH_DIVISOR: usize = 16;

/// Sweeps with fewer than [`BATCH_SIZE`] suspects start at most this often per `abandon_timeout`.
const SWEEPS_PER_TIMEOUT: u32 = 4;

/// One hosted role of one member.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct HostAddress {
    member: Member,
    role: RoleId,
}

/// A value of one host's counter. The values of one host never repeat.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Version {
    nonce: u64,
    counter: u64,
}

/// The question of one round to one host.
#[derive(BorshSerialize, BorshDeserialize)]
struct Probe {
    round: Version,
    /// The position of the receiver in [`list_hosts`].
    host_index: u32,
    reply_role: RoleId,
    /// The version of the receiver's report in the previous round.
    previous: Option<Version>,
    targets: BTreeSet<FrameId>,
    exclusion: Option<ExclusionProbe>,
}

/// The answer to a [`Probe`].
#[derive(BorshSerialize, BorshDeserialize)]
struct Report {
    round: Version,
    host_index: u32,
    version: Version,
    /// The number of nodes that the sender knows.
    node_count: usize,
    /// The targets that a root references.
    rooted: BTreeSet<FrameId>,
    /// The targets that a message referenced since `previous`, or that were not watched all that time.
    changed: BTreeSet<FrameId>,
    /// The target of a passive entry, and a probed target that the entry references.
    edges: BTreeSet<(FrameId, FrameId)>,
    exclusion: Option<ExclusionReport>,
}

/// The payload of a message to [`PartId::COLLECTOR`], after the id of the receiving role.
#[derive(BorshSerialize, BorshDeserialize)]
enum Body {
    Probe(Probe),
    Report(Report),
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Collector {
    /// The entries that have been passive for `abandon_timeout`, and await a sweep.
    suspects: BTreeSet<FrameId>,
    sweep: Option<Sweep>,
    /// The members for which sweeps do not wait. The checker has no timeout that creates it.
    #[borsh(skip)]
    exclusion: Option<Exclusion>,
    /// For each member that a probe has excluded, `counter` at that probe or at the member's last answer since.
    #[borsh(skip)]
    contact_counters: MemberMap<u64>,
    /// The time at which the last round started.
    #[borsh(skip)]
    round_time: Option<Duration>,
    watches: Watches,
    /// The last probe of each host, until a scan starts for it.
    #[borsh(skip)]
    probes: Vec<(HostAddress, Probe)>,
    #[borsh(skip)]
    scan: Option<Box<scan::Scan>>,
    counter: u64,
}

impl Collector {
    pub fn clear_volatile_state(&mut self) {
        *self = Self {
            counter: self.counter,
            ..Self::default()
        };
    }

    /// Records that the durable frame at `slot` has changed.
    #[inline]
    pub fn note_stored_frame(&mut self, slot: usize) {
        if let Some(scan) = &mut self.scan {
            scan.stored_slots.insert(slot);
        }
    }

    /// Records that a durable message arrived, which may wake a passive entry or pass a reference on.
    #[inline]
    pub fn note_message(&mut self, message: &Message) {
        if !self.watches.is_empty() {
            self.counter += 1;
            self.watches
                .mark_changed(list_message_references(message), self.counter);
        }
    }
}

/// Returns the role to which a message of the collector is addressed.
pub(crate) fn read_receiving_role(message: &Message) -> io::Result<RoleId> {
    RoleId::deserialize(&mut &message.payload[..])
}

/// Lists every role of the cluster that has a table of frames.
fn list_hosts(membership: &Membership) -> Vec<HostAddress> {
    let (mut hosts, has_logs) = (Vec::new(), membership.is_replication_enabled());
    for (group_index, group) in membership.list_groups().iter().enumerate() {
        if group.change.presence == crate::Presence::Retired {
            continue;
        }
        for hosted in group.kind.roles {
            let role = hosted.info.id;
            if hosted.is_replicated && has_logs {
                let member = Member::from_group(group_index);
                hosts.push(HostAddress { member, role });
            } else if hosted.is_replicated || has_logs || !group.kind.is_replicated() {
                let members = group.nodes.clone().map(Member::from_node);
                hosts.extend(members.map(|member| HostAddress { member, role }));
            }
        }
    }
    hosts
}

impl RoleExecutor {
    /// Queues the durable entry at `slot` for a sweep, now and after each further `abandon_timeout`.
    pub(crate) fn add_suspect(&mut self, slot: usize, now: Duration) {
        let entry = &mut self.frames.slots[slot];
        entry.abandon_deadline = now.saturating_add(self.settings.abandon_timeout);
        self.frames
            .deadlines
            .add_deadline(slot, entry.abandon_deadline);
        self.durable.collector.suspects.insert(entry.id);
    }

    /// Continues to answer probes, and starts a sweep if one is due. Returns when to call again.
    pub(crate) fn run_collector(&mut self, step_context: &mut StepContext) -> Duration {
        let deadline = self.start_sweep_if_due(step_context);
        match self.advance_scan(step_context) {
            true => step_context.environment.now,
            false => deadline,
        }
    }

    fn start_sweep_if_due(&mut self, step_context: &mut StepContext) -> Duration {
        let (now, timeout) = (step_context.environment.now, self.settings.abandon_timeout);
        let collector = &mut self.durable.collector;
        let watch_deadline = collector.watches.remove_expired(now);
        if collector.suspects.is_empty() {
            return watch_deadline;
        }
        let delay = match collector.sweep {
            // A round that lacks a report for this long has lost a message or a member.
            Some(_) => timeout,
            None if collector.suspects.len() < BATCH_SIZE => timeout / SWEEPS_PER_TIMEOUT,
            None => Duration::ZERO,
        };
        let start_time = (collector.round_time).map_or(now, |time| time.saturating_add(delay));
        if now < start_time {
            return start_time.min(watch_deadline);
        }
        let hosts = list_hosts(&step_context.environment.config.membership);
        (collector.exclusion).take_if(|exclusion| !exclusion.has_hosts(&hosts));
        if let Some(sweep) = &collector.sweep {
            let members = sweep.list_silent_members(collector.exclusion.as_ref());
            collector.exclusion = Some(Exclusion::new(members, &hosts));
        }
        self.start_sweep(step_context);
        now
    }

    /// Lists the entries that become suspects after `abandon_timeout`.
    pub(crate) fn list_passive_leaves(&self) -> impl Iterator<Item = FrameId> {
        let entries = self.frames.slots.iter().map(|(_, entry)| entry);
        entries
            .filter(|entry| entry.is_abandonable() && entry.is_passive())
            .map(|entry| entry.id)
    }

    /// Starts a sweep as if `abandon_timeout` had passed, for the checker.
    pub(crate) fn sweep_passive_entries(&mut self, step_context: &mut StepContext) {
        self.durable.collector.suspects = self.list_passive_leaves().collect();
        self.start_sweep(step_context);
    }

    fn start_sweep(&mut self, step_context: &mut StepContext) {
        let (now, collector) = (step_context.environment.now, &mut self.durable.collector);
        collector.round_time = Some(now);
        let suspects = collector.suspects.iter();
        let slots = suspects.filter_map(|&id| self.frames.find_slot(id));
        let slots = slots.collect();
        self.abandon_passed_calls(step_context, slots);
        let collector = &mut self.durable.collector;
        let suspects = std::iter::from_fn(|| collector.suspects.pop_first());
        let entries = suspects.filter_map(|id| self.frames.find_slot(id));
        let targets: BTreeSet<_> = entries
            .map(|slot| &self.frames.slots[slot])
            .filter(|entry| entry.is_passive())
            .map(get_target)
            .take(BATCH_SIZE.max(self.frames.slots.len() / BATCH_DIVISOR))
            .collect();
        let membership = &step_context.environment.config.membership;
        let (hosts, node_count) = (list_hosts(membership), membership.get_node_count());
        collector.sweep = (!targets.is_empty()).then(|| Sweep::new(targets, hosts, node_count));
        self.start_round(now);
    }

    /// Ends the entries at `slots` that wait for a call which their caller has passed. No sweep
    /// would, as long as that caller runs.
    pub(crate) fn abandon_passed_calls(
        &mut self,
        step_context: &mut StepContext,
        mut slots: Vec<usize>,
    ) {
        let waiting = slots.iter().map(|&slot| &self.frames.slots[slot]);
        let calls = (waiting.filter(|entry| entry.frame.is_none()))
            .flat_map(|entry| entry.get_lineage().list_derivations(entry.id));
        let callers = BTreeSet::from_iter(calls.map(|call| call.caller));
        if callers.is_empty() {
            return;
        }
        let entries = self.frames.slots.iter().map(|(_, entry)| entry);
        let started: BTreeMap<_, _> = entries
            .filter(|entry| callers.contains(&entry.id))
            .filter(|entry| entry.frame.is_some() || entry.is_tombstone())
            .map(|entry| (entry.id, entry.frame.as_deref()))
            .collect();
        slots.retain(|&slot| is_call_passed(&self.frames.slots[slot], &started));
        // These entries have no frames, so ending one ends no other.
        for slot in slots {
            self.wake_frame(step_context, slot, Wake::Abandon);
        }
    }

    fn allocate_version(&mut self) -> Version {
        self.durable.collector.counter += 1;
        Version {
            nonce: self.services.nonce,
            counter: self.durable.collector.counter,
        }
    }

    fn start_round(&mut self, now: Duration) {
        let (round, reply_role) = (self.allocate_version(), self.services.role);
        let Some(sweep) = &mut self.durable.collector.sweep else {
            return;
        };
        self.durable.collector.round_time = Some(now);
        for (host, probe) in
            sweep.start_round(round, reply_role, self.durable.collector.exclusion.as_ref())
        {
            self.send_collector_message(host, &Body::Probe(probe));
        }
    }

    /// Like every output, the message leaves once the state that it describes is stored.
    fn send_collector_message(&mut self, receiver: HostAddress, body: &Body) {
        let (sender, part) = (self.services.member, PartId::COLLECTOR);
        let header = Header {
            sender,
            receiver: receiver.member,
            part,
            frame: FrameId::create_root(sender, 0, 0, part, false),
            point: 0,
            iteration: Default::default(),
            delivery: Delivery::Once,
        };
        let payload = encode(&(receiver.role, body)).into();
        let message = Message { header, payload };
        self.services.outputs.push(Output::Message(message));
    }

    /// Handles a message to [`PartId::COLLECTOR`].
    pub fn handle_collector_message(
        &mut self,
        step_context: &mut StepContext,
        message: &Message,
    ) -> io::Result<()> {
        // A frame that is queued to run would look passive.
        self.run_woken_frames(step_context);
        let now = step_context.environment.now;
        let node_count = step_context.environment.config.membership.get_node_count();
        match decode::<(RoleId, Body)>(&message.payload)?.1 {
            Body::Probe(probe) => {
                let (member, role) = (message.header.sender, probe.reply_role);
                let sender = HostAddress { member, role };
                self.durable
                    .collector
                    .probes
                    .retain(|pair| pair.0 != sender);
                self.durable.collector.probes.push((sender, probe));
                if self.durable.collector.scan.is_none() {
                    self.advance_scan(step_context);
                }
            }
            Body::Report(report) => {
                // A node that the sweep does not ask may hold references. The suspects return later.
                let known_count = node_count.max(report.node_count);
                (self.durable.collector.sweep).take_if(|sweep| sweep.node_count < known_count);
                let Collector {
                    sweep, exclusion, ..
                } = &mut self.durable.collector;
                if exclusion
                    .take_if(|exclusion| exclusion.is_excluded(message.header.sender))
                    .is_some()
                {
                    *sweep = sweep.take().map(Sweep::restart_sweep);
                    self.start_round(now);
                    return Ok(());
                }
                let (sweep, exclusion) = (sweep.as_mut(), exclusion.as_mut());
                match sweep.map_or(Progress::Waiting, |sweep| {
                    sweep.add_report(report, exclusion, |exclusion, target| {
                        has_only_live_senders(
                            exclusion,
                            target,
                            &self.frames,
                            &self.services.bound_members,
                        )
                    })
                }) {
                    Progress::Waiting => {}
                    Progress::Invalid => self.durable.collector.sweep = None,
                    Progress::RoundEnded => self.start_round(now),
                    Progress::Finished(garbage) => {
                        self.durable.collector.sweep = None;
                        self.abandon_garbage(step_context, &garbage);
                    }
                }
            }
        }
        Ok(())
    }

    /// Ends the entries whose target is in `garbage`. Their callers end with them. No user code
    /// runs, because a frame inside a `scope` is never passive.
    fn abandon_garbage(&mut self, step_context: &mut StepContext, garbage: &BTreeSet<FrameId>) {
        let entries = self.frames.slots.iter();
        let handles: Vec<_> = entries
            .filter(|(_, entry)| entry.is_abandonable() && entry.is_passive())
            .filter(|(_, entry)| garbage.contains(&get_target(entry)))
            .map(|(slot, _)| self.frames.get_handle(slot))
            .collect();
        for handle in handles {
            if let Some(slot) = self.frames.resolve_handle(handle) {
                self.wake_frame(step_context, slot, Wake::Abandon);
            }
        }
    }
}
