//! One search for the roots that reach a set of suspects, backwards along references.
//!
//! Each round probes every host for the remaining targets, and adds the passive entries that
//! reference them. The reports of one round are no consistent snapshot, so a target is garbage only
//! after two consecutive rounds in which no host had a root for it, and between which no host
//! received a reference to it. At an instant between those rounds, only passive entries referenced
//! it and no message did (the double collect of Mattern's termination detection). That is stable.

use super::references::get_instance_target;
use super::{Exclusion, HostAddress, Probe, Report, Version};
use crate::{FrameId, Member, MemberSet, RoleId};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};

pub(super) enum Progress {
    /// The round lacks a report.
    Waiting,
    /// Another round is needed.
    RoundEnded,
    /// An excluded member may have received an address that no root references.
    Invalid,
    /// No root reaches these targets.
    Finished(BTreeSet<FrameId>),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Sweep {
    /// Each host, and the version of its last report.
    hosts: Vec<(HostAddress, Option<Version>)>,
    /// The number of nodes from which the hosts were listed.
    pub node_count: usize,
    round: Option<Version>,
    /// Whether the probes of this round have the `minimum_number` of an exclusion.
    has_minimum: bool,
    /// The indices of the hosts that have not reported in this round, apart from excluded ones.
    pending: BTreeSet<u32>,
    #[borsh(skip)]
    suspects: BTreeSet<FrameId>,
    /// The targets that no root is known to reach.
    candidates: BTreeSet<FrameId>,
    /// The targets of the previous round.
    watched: BTreeSet<FrameId>,
    reachable: BTreeSet<FrameId>,
    /// The targets that the passive entries of each target reference.
    edges: BTreeMap<FrameId, BTreeSet<FrameId>>,
}

fn is_excluded(exclusion: Option<&Exclusion>, member: Member) -> bool {
    exclusion.is_some_and(|exclusion| exclusion.is_excluded(member))
}

impl Sweep {
    pub fn new(suspects: BTreeSet<FrameId>, hosts: Vec<HostAddress>, node_count: usize) -> Self {
        Self {
            node_count,
            hosts: hosts.into_iter().map(|host| (host, None)).collect(),
            round: None,
            has_minimum: false,
            pending: BTreeSet::new(),
            candidates: suspects.clone(),
            suspects,
            watched: BTreeSet::new(),
            reachable: BTreeSet::new(),
            edges: BTreeMap::new(),
        }
    }

    /// Forgets all reports, because an exclusion has ended.
    pub fn restart_sweep(self) -> Self {
        let hosts = self.hosts.into_iter().map(|pair| pair.0);
        Self::new(self.suspects, hosts.collect(), self.node_count)
    }

    /// Lists the members that the round waits for, and those of `exclusion`.
    pub fn list_silent_members(&self, exclusion: Option<&Exclusion>) -> MemberSet {
        let members = self.hosts.iter().map(|pair| pair.0.member).zip(0..);
        let silent = members.filter(|&(member, index)| {
            self.pending.contains(&index) || is_excluded(exclusion, member)
        });
        silent.map(|pair| pair.0).collect()
    }

    /// Returns the probe for each host. The report of an excluded one ends its exclusion.
    pub fn start_round(
        &mut self,
        round: Version,
        reply_role: RoleId,
        exclusion: Option<&Exclusion>,
    ) -> Vec<(HostAddress, Probe)> {
        self.round = Some(round);
        self.has_minimum = exclusion
            .and_then(Exclusion::get_requested_number)
            .is_some();
        let indices = 0..self.hosts.len() as u32;
        self.pending = indices
            .filter(|&index| !is_excluded(exclusion, self.hosts[index as usize].0.member))
            .collect();
        let create_probe = |(&(host, previous), host_index)| {
            let probe = Probe {
                round,
                host_index,
                reply_role,
                previous,
                targets: self.candidates.clone(),
                exclusion: exclusion.map(Exclusion::create_probe),
            };
            (host, probe)
        };
        self.hosts.iter().zip(0..).map(create_probe).collect()
    }

    /// `has_only_live_senders` tells whether no excluded member can send to a target.
    pub fn add_report(
        &mut self,
        report: Report,
        mut exclusion: Option<&mut Exclusion>,
        has_only_live_senders: impl Fn(&Exclusion, FrameId) -> bool,
    ) -> Progress {
        if self.round != Some(report.round) || !self.pending.remove(&report.host_index) {
            return Progress::Waiting;
        }
        let (host, version) = &mut self.hosts[report.host_index as usize];
        *version = Some(report.version);
        if let Some(exclusion) = &mut exclusion
            && !report.exclusion.is_some_and(|answer| {
                exclusion.add_report(host.member, report.host_index, answer, self.has_minimum)
            })
        {
            return Progress::Invalid;
        }
        self.reachable.extend(report.rooted);
        self.reachable
            .extend(report.changed.intersection(&self.watched));
        for (source, target) in report.edges {
            self.edges.entry(source).or_default().insert(target);
        }
        match exclusion {
            _ if !self.pending.is_empty() => Progress::Waiting,
            Some(exclusion) if !exclusion.is_established() => Progress::RoundEnded,
            Some(exclusion) => {
                self.add_excluded_references(exclusion, |target| {
                    has_only_live_senders(exclusion, target)
                });
                self.finish_round()
            }
            None => self.finish_round(),
        }
    }

    /// Stands for the reports of the excluded members.
    fn add_excluded_references(
        &mut self,
        exclusion: &Exclusion,
        is_exempt: impl Fn(FrameId) -> bool,
    ) {
        for &target in self.candidates.iter().filter(|&&target| !is_exempt(target)) {
            if exclusion.may_hold(target) {
                self.reachable.insert(target);
            } else {
                // They can derive the target from any address of its instance in an unacknowledged message.
                (self.edges.entry(get_instance_target(target)).or_default()).insert(target);
            }
        }
    }

    fn finish_round(&mut self) -> Progress {
        let mut stack = Vec::from_iter(self.reachable.iter().copied());
        while let Some(source) = stack.pop() {
            let targets = self.edges.remove(&source).into_iter().flatten();
            stack.extend(targets.filter(|&target| self.reachable.insert(target)));
        }
        let probed = self.candidates.clone();
        let is_open = |target: &FrameId| !self.reachable.contains(target);
        let sources = self.edges.iter();
        let sources = sources.filter(|(_, targets)| targets.iter().any(is_open));
        self.candidates.extend(sources.map(|(source, _)| source));
        self.candidates.retain(is_open);
        if self.candidates.is_subset(&self.watched) {
            return Progress::Finished(std::mem::take(&mut self.candidates));
        }
        self.watched = probed;
        Progress::RoundEnded
    }
}
