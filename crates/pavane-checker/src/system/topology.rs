//! The groups that a topology must have for a pass to hold, if code has read its group.
//!
//! A topology can run the nodes of a kind without a replicated role as one group or as one each.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use pavane_core::TimingReads;

use super::SystemMachine;
use crate::scenario::NodeGroups;

impl SystemMachine {
    /// Records what code at the node `index` has read.
    pub(super) fn record_reads(&self, index: usize, reads: TimingReads) {
        self.applied_bounds.record_reads(reads);
        let is_read = &self.group_reads[self.plan.layout.nodes[index].group];
        // The load keeps the cache line shared between the workers.
        if reads.has_group && !is_read.load(Ordering::Relaxed) {
            is_read.store(true, Ordering::Relaxed);
        }
    }

    /// Lists the declaration of each such group that code has read.
    fn list_read_groups(&self) -> impl Iterator<Item = &NodeGroups> {
        (self.scenario.groups.iter())
            .flat_map(|groups| std::iter::repeat_n(groups, groups.group_count))
            .zip(&self.group_reads)
            .filter_map(|(groups, is_read)| is_read.load(Ordering::Relaxed).then_some(groups))
            .filter(|groups| {
                !(groups.kind.programs.iter()).any(|program| program.role.is_replicated)
            })
    }

    /// Describes a group that code has read although the scenario does not state that a topology has it.
    pub(crate) fn find_unstated_group(&self) -> Option<String> {
        let groups =
            (self.list_read_groups()).find(|groups| !groups.is_stated && groups.sizes[0] > 1)?;
        let (name, size) = (groups.kind.name, groups.sizes[0]);
        Some(format!(
            "the code of `{name}` reads its group, which depends on the topology; replace `add_nodes` with \
             `add_groups(nodes::{name}(), 1, {size})` for `replicas = {size}`, or with \
             `add_groups(nodes::{name}(), {size}, 1)` for `count = {size}`"
        ))
    }

    /// Lists what the searches so far assume about a cluster, besides the scenario's own contracts.
    pub(crate) fn list_contracts(&self) -> BTreeSet<String> {
        let mut contracts = self.plan.list_omission_contracts();
        let omitted_names = self.scenario.limits.omitted_procedures.iter();
        contracts
            .extend(omitted_names.map(|name| format!("`{name}` does not start after the setup")));
        contracts.extend(self.list_read_groups().map(|groups| {
            let (name, size) = (groups.kind.name, groups.sizes[0]);
            format!("the topology has `replicas = {size}` for `{name}`, whose code reads its group")
        }));
        contracts
    }
}
