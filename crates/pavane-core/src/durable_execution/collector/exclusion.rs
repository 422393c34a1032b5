//! Lets sweeps continue without the members that have stopped answering.
//!
//! An excluded member may hold any address that existed before its exclusion, so those are roots. A
//! later address reaches it only through a durable message from a live host, with an address of the same
//! instance. That message is a root until it is acknowledged or deferred. So while no live host has had such
//! an answer, the live hosts' reports cover every instance that has started since.
//!
//! One round makes each live host watch for these answers, and the next one records where its instance counters
//! are. An answer, a restart or an election changes a host's [`ExclusionReport::contact`], and repeats both rounds.
//!
//! An earlier address is no root either if the [`Senders`] of its frame are known, and none of them is excluded.

use super::{HostAddress, Version};
use crate::executor::RoleExecutor;
use crate::frames::Frames;
use crate::{FrameId, Lineage, Member, MemberSet, Senders};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// The part of a probe for an [`Exclusion`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ExclusionProbe {
    members: MemberSet,
    /// If set, the host gives each later instance at least this number, and one above those of all earlier ones.
    minimum_number: Option<u64>,
}

/// The answer to an [`ExclusionProbe`].
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct ExclusionReport {
    /// When the host began to watch the excluded members, or last had an answer from one.
    contact: Version,
    /// It exceeds the number of each instance that the host has started.
    next_number: u64,
}

pub(super) struct Exclusion {
    members: MemberSet,
    live_count: usize,
    /// The first report of each live host, by its index.
    first_reports: BTreeMap<u32, ExclusionReport>,
    /// The greatest `next_number` in `first_reports`. The roles of one member share their addresses' origin.
    minimum_number: u64,
    /// By member and host index, the nonce and the number of the first instance after all `first_reports`.
    first_instances: BTreeMap<(u32, u32), (u64, u64)>,
}

impl Exclusion {
    pub fn new(members: MemberSet, hosts: &[HostAddress]) -> Self {
        let live_hosts = hosts.iter().filter(|host| !members.contains(host.member));
        Self {
            live_count: live_hosts.count(),
            members,
            first_reports: BTreeMap::new(),
            minimum_number: 0,
            first_instances: BTreeMap::new(),
        }
    }

    pub fn is_excluded(&self, member: Member) -> bool {
        self.members.contains(member)
    }

    /// Whether both initial rounds have ended.
    pub fn is_established(&self) -> bool {
        self.first_instances.len() == self.live_count
    }

    /// Whether the exclusion was created for these live hosts. A cluster only gains hosts.
    pub fn has_hosts(&self, hosts: &[HostAddress]) -> bool {
        Self::new(self.members.clone(), hosts).live_count == self.live_count
    }

    /// Returns the `minimum_number` for the probes of a round that starts now.
    pub fn get_requested_number(&self) -> Option<u64> {
        (self.first_reports.len() == self.live_count && !self.is_established())
            .then_some(self.minimum_number)
    }

    pub fn create_probe(&self) -> ExclusionProbe {
        ExclusionProbe {
            members: self.members.clone(),
            minimum_number: self.get_requested_number(),
        }
    }

    /// Adds the `report` of the live host at `host_index`. `has_minimum` is whether its probe had a
    /// `minimum_number`. Returns false if the initial rounds must be repeated.
    pub fn add_report(
        &mut self,
        member: Member,
        host_index: u32,
        report: ExclusionReport,
        has_minimum: bool,
    ) -> bool {
        if self
            .first_reports
            .entry(host_index)
            .or_insert(report)
            .contact
            != report.contact
        {
            (self.first_reports, self.first_instances) = Default::default();
            return false;
        }
        if has_minimum {
            let first_instance = (report.contact.nonce, report.next_number);
            (self.first_instances).insert((member.to_bits(), host_index), first_instance);
        } else {
            self.minimum_number = self.minimum_number.max(report.next_number);
        }
        true
    }

    /// Returns whether an excluded member may hold `target` without a live host's message being a root for it.
    pub fn may_hold(&self, target: FrameId) -> bool {
        let origin = target.origin.to_bits();
        let mut hosts = (self.first_instances.range((origin, 0)..=(origin, u32::MAX)))
            .filter(|(_, first)| first.0 == target.nonce)
            .peekable();
        !self.is_established()
            || hosts.peek().is_none()
            || hosts.any(|(_, first)| target.get_number() < first.1)
    }
}

/// Returns whether `target` is one of `entries` to which no excluded member can send.
pub(super) fn has_only_live_senders(
    exclusion: &Exclusion,
    target: FrameId,
    entries: &Frames,
    bound_members: &BTreeMap<FrameId, MemberSet>,
) -> bool {
    let Some(entry) = entries.find_slot(target).map(|slot| &entries.slots[slot]) else {
        return false;
    };
    match entry.part.senders {
        Senders::BoundMembers => bound_members.get(&target).is_some_and(|members| {
            !(members.iter_by_id()).any(|member| exclusion.is_excluded(member))
        }),
        // The initiator is the origin only in a procedure that nothing has called.
        Senders::Initiator => {
            !entry.is_tombstone()
                && *entry.get_lineage() == Lineage::EMPTY
                && !exclusion.is_excluded(target.origin)
        }
        Senders::Unknown => false,
    }
}

impl RoleExecutor {
    /// Records an acknowledgement or a deferral from `member`.
    #[inline]
    pub(crate) fn note_contact(&mut self, member: Member) {
        if let Some(counter) = self.durable.collector.contact_counters.get_mut(member) {
            self.durable.collector.counter += 1;
            *counter = self.durable.collector.counter;
        }
    }

    /// `version` is that of the report.
    pub(super) fn answer_exclusion(
        &mut self,
        probe: &ExclusionProbe,
        version: Version,
    ) -> ExclusionReport {
        let counters = probe.members.iter_by_id().map(|member| {
            let counter = self
                .durable
                .collector
                .contact_counters
                .get_or_default(member);
            if *counter == 0 {
                *counter = version.counter;
            }
            *counter
        });
        let counter = counters.max().unwrap_or(0);
        if let Some(minimum) = probe.minimum_number {
            self.services.minimum_number = minimum.max(self.services.get_next_number());
        }
        ExclusionReport {
            contact: Version { counter, ..version },
            next_number: self.services.get_next_number(),
        }
    }
}
