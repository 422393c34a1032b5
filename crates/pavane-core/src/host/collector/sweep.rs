//! One search for the roots that reach a set of suspects, backwards along references.
//!
//! Each round probes every host for the remaining targets, and adds the passive entries that
//! reference them. The reports of one round are no consistent snapshot, so a target is garbage only
//! after two consecutive rounds in which no host had a root for it, and between which no host
//! received a reference to it. At an instant between those rounds, only passive entries referenced
//! it and no message did (the double collect of Mattern's termination detection). That is stable.

use super::{HostAddress, Probe, Report, Version};
use crate::{FrameId, RoleId};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};

pub(super) enum Progress {
    /// The round lacks a report.
    Waiting,
    /// Another round is needed.
    RoundEnded,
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
    /// The indices of the hosts that have not reported in this round.
    pending: BTreeSet<u32>,
    /// The targets that no root is known to reach.
    candidates: BTreeSet<FrameId>,
    /// The targets of the previous round.
    watched: BTreeSet<FrameId>,
    reachable: BTreeSet<FrameId>,
    /// The targets that the passive entries of each target reference.
    edges: BTreeMap<FrameId, BTreeSet<FrameId>>,
}

impl Sweep {
    pub fn new(suspects: BTreeSet<FrameId>, hosts: Vec<HostAddress>, node_count: usize) -> Self {
        Self {
            node_count,
            hosts: hosts.into_iter().map(|host| (host, None)).collect(),
            round: None,
            pending: BTreeSet::new(),
            candidates: suspects,
            watched: BTreeSet::new(),
            reachable: BTreeSet::new(),
            edges: BTreeMap::new(),
        }
    }

    /// Returns the probe for each host.
    pub fn start_round(&mut self, round: Version, reply_role: RoleId) -> Vec<(HostAddress, Probe)> {
        self.round = Some(round);
        self.pending = (0..self.hosts.len() as u32).collect();
        let create_probe = |(&(host, previous), host_index)| {
            let probe = Probe {
                round,
                host_index,
                reply_role,
                previous,
                targets: self.candidates.clone(),
            };
            (host, probe)
        };
        self.hosts.iter().zip(0..).map(create_probe).collect()
    }

    pub fn add_report(&mut self, report: Report) -> Progress {
        if self.round != Some(report.round) || !self.pending.remove(&report.host_index) {
            return Progress::Waiting;
        }
        self.hosts[report.host_index as usize].1 = Some(report.version);
        self.reachable.extend(report.rooted);
        self.reachable
            .extend(report.changed.intersection(&self.watched));
        for (source, target) in report.edges {
            self.edges.entry(source).or_default().insert(target);
        }
        if self.pending.is_empty() {
            self.finish_round()
        } else {
            Progress::Waiting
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
