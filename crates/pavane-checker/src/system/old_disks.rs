//! The disks with which a node can restart, and what it knows about them.

use pavane_core::{CheckedNode, Recovery, encode};

use super::SystemMachine;
use super::encoding::{ProcessKind, StateHeader};
use super::outcomes::OutcomeIndex;
use crate::machine::Outcome;
use crate::scenario::Disk;

pub(super) fn encode_disk(node: &mut CheckedNode) -> Vec<u8> {
    let mut disk = Vec::new();
    node.encode_disk(&mut disk);
    disk
}

/// Discards the state of `node`, and returns a disk without data.
pub(super) fn encode_blank_disk(node: &mut CheckedNode) -> Vec<u8> {
    node.decode_disk(None).expect("an empty disk decodes");
    encode_disk(node)
}

/// Calls `run` with the index of each [`Recovery`] that its step can give a node, and returns the
/// distinct outcomes. `run` returns those of one index, and the step's recoveries.
pub(super) fn enumerate_recoveries(
    mut run: impl FnMut(usize) -> (Vec<Outcome>, Vec<Recovery>),
) -> Vec<Outcome> {
    let (mut outcomes, recoveries) = run(0);
    let (mut notes, mut outcome_index) = (Vec::new(), OutcomeIndex::default());
    for (index, recovery) in recoveries.iter().enumerate().skip(1) {
        for outcome in run(index).0 {
            if !outcome_index.has_outcome(&outcomes, &outcome) {
                notes.push((outcomes.len(), format!("starts with {recovery:?}")));
                outcomes.push(outcome);
            }
        }
    }
    for (index, note) in notes {
        outcomes[index].notes.push(note);
    }
    outcomes
}

impl SystemMachine {
    fn get_witness_count(&self, index: usize) -> usize {
        let kind_name = self.plan.get_group(index).0.name;
        *self.scenario.witness_counts.get(kind_name).unwrap_or(&0)
    }

    /// Returns the header with which node `index` first starts.
    pub(super) fn create_initial_header(&self, index: usize) -> StateHeader {
        let nodes = (self.plan).get_group_nodes(self.plan.layout.nodes[index].group);
        StateHeader {
            process_kind: match index + self.get_witness_count(index) >= nodes.end {
                true => ProcessKind::Witness,
                false => ProcessKind::Ordinary,
            },
            ..StateHeader::default()
        }
    }

    /// Lists what node `index` can know at a start with `disk`. A node detects most old disks, but not
    /// one that was rolled back in place.
    pub(super) fn list_recoveries(
        &self,
        index: usize,
        header: &StateHeader,
        disk: Disk,
    ) -> Vec<Recovery> {
        let loss_flags: &[bool] = match disk {
            Disk::Intact | Disk::Proven | Disk::Replaced => &[false],
            Disk::Old => &[false, true],
            Disk::Empty => &[true],
        };
        let recoveries = loss_flags.iter().map(|&has_lost_disk| Recovery {
            generation: header.old_processes.len() as u64,
            witness_count: self.get_witness_count(index),
            is_witness: header.process_kind == ProcessKind::Witness,
            has_lost_disk,
            ..Recovery::default()
        });
        let kind_name = self.plan.get_group(index).0.name;
        match self.scenario.recovery_mappings.get(kind_name) {
            Some(map_recovery) => recoveries
                .flat_map(|recovery| map_recovery(header.restart_count, recovery))
                .collect(),
            None => recoveries.collect(),
        }
    }

    /// Adds the disk in `state` to `disks`, the distinct disks that node `index` has had so far.
    pub(super) fn record_setup_disk(&self, index: usize, state: &[u8], disks: &mut Vec<Vec<u8>>) {
        if !self.plan.get_group(index).1.disks.contains(&Disk::Old) {
            return;
        }
        if disks.is_empty() {
            disks.push(self.visit_scratch_node(index, encode_blank_disk));
        }
        let disk = self.read_node(index, state, |_, node| encode_disk(node));
        disks.retain(|other| *other != disk);
        disks.push(disk);
    }

    /// Returns `disk` with its sets and maps sorted.
    pub(super) fn canonicalize_disk(&self, index: usize, disk: &[u8]) -> Vec<u8> {
        self.visit_scratch_node(index, |node| {
            node.decode_disk(Some(disk))
                .expect("a node decodes its own disk");
            encode_disk(node)
        })
    }
}

/// Returns `state` with all of `disks` but the last, which is its own and which the search can copy.
pub(super) fn attach_setup_disks(state: &[u8], mut disks: Vec<Vec<u8>>) -> Vec<u8> {
    let (mut header, body) = StateHeader::split_state(state);
    disks.pop();
    header.setup_disks = disks;
    [&encode(&header), body].concat()
}
