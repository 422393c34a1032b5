//! The tables of machines without nodes. No node's entry shows their edits to other directories, so they
//! travel with the placement. They only make a directory with another table refuse a move to that machine.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::config::disk::get_unix_time_ms;
use crate::config::{MachineSpec, Manifest, NodeEntry};

/// The latest table of each machine that was added or edited, by name. It counts once the machine has no node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpareMachines(BTreeMap<String, Revision>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Revision {
    /// A Unix time in milliseconds, which exceeds the number of each revision that its author knew.
    number: u64,
    machine: MachineSpec,
}

fn has_node(machine: &MachineSpec, nodes: &[NodeEntry]) -> bool {
    (nodes.iter()).any(|node| node.machine.as_ref() == Some(&machine.name))
}

impl SpareMachines {
    /// Returns whether no table is recorded.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn has_table(&self, machine_name: &str) -> bool {
        self.0.contains_key(machine_name)
    }

    /// Returns those of `previous`, with the changes of `machines`.
    pub(in crate::config) fn record_edits(previous: &Manifest, machines: &[MachineSpec]) -> Self {
        let mut revisions = previous.spare_machines.0.clone();
        for machine in machines {
            let known = revisions.get(&machine.name);
            let is_edited = match known {
                Some(revision) => revision.machine != *machine,
                None => !previous.machines.contains(machine),
            };
            if is_edited {
                let number = get_unix_time_ms().max(known.map_or(0, |known| known.number + 1));
                let machine = machine.clone();
                revisions.insert(machine.name.clone(), Revision { number, machine });
            }
        }
        Self(revisions)
    }

    pub(crate) fn merge_revisions(&mut self, other: &Self) {
        for (name, revision) in &other.0 {
            if (self.0.get(name)).is_none_or(|known| known.number < revision.number) {
                self.0.insert(name.clone(), revision.clone());
            }
        }
    }

    pub(crate) fn list_revision_numbers(&self) -> Vec<u64> {
        self.0.values().map(|revision| revision.number).collect()
    }
}

impl Manifest {
    /// Fails if the machine of `node` has no node in this manifest, and another table in a later `init`.
    pub(super) fn verify_spare_machine(&self, node: &NodeEntry) -> Result<(), String> {
        let revision = (node.machine.as_ref()).and_then(|name| self.spare_machines.0.get(name));
        match revision {
            Some(Revision { machine, .. })
                if !has_node(machine, &self.nodes) && !self.machines.contains(machine) =>
            {
                Err(format!(
                    "a later `init` in another directory had another table for machine `{}`, with the host {}; \
                     first run `pavane cluster init` here with the current topology",
                    machine.name,
                    machine.get_host()
                ))
            }
            _ => Ok(()),
        }
    }
}
