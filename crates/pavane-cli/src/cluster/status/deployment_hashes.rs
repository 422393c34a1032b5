//! Compares a directory with the running nodes, without a survey's wait for each unreachable one.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use pavane_runtime::client::query_status;
use pavane_runtime::config::NodeEntry;
use pavane_runtime::control::find_former_process;
use tokio::task::JoinSet;

use super::{NodeReport, NodeState, StatusClient};
use crate::cluster::builds::Build;
use crate::cluster::process::Lookup;

/// The nodes of each kind that are queried at once. The others follow after `FURTHER_QUERY_DELAY`.
const FIRST_QUERY_COUNT: usize = 16;
const FURTHER_QUERY_DELAY: Duration = Duration::from_millis(100);

impl StatusClient<'_> {
    /// Returns the name of one of `nodes` that answers at the address which the running node `source` has for it.
    pub fn find_former_process(&self, source: &NodeEntry, nodes: &[&NodeEntry]) -> Option<String> {
        let nodes = nodes.iter().map(|&node| node.clone()).collect();
        let query = find_former_process(&self.config, vec![source.address.clone()], nodes);
        self.runtime.block_on(query)
    }

    /// Returns whether a node outside `excluded_nodes` answers with another placement or wire version, or another
    /// build than `build`. It returns false as soon as one node of each kind has agreed.
    pub fn has_other_deployment(
        &self,
        build: &Build,
        excluded_nodes: &[&NodeEntry],
    ) -> Result<bool> {
        let mut queries = JoinSet::new();
        let mut pending_counts = BTreeMap::<&str, usize>::new();
        for node in self.cluster.manifest.list_current_nodes() {
            if excluded_nodes.iter().any(|other| other.name == node.name)
                || matches!(self.cluster.look_up_process(node), Ok(Lookup::Found(process)) if process.is_paused())
            {
                continue;
            }
            let pending_count = pending_counts.entry(&node.kind).or_default();
            *pending_count += 1;
            let is_delayed = *pending_count > FIRST_QUERY_COUNT;
            let config = self.config.clone();
            let mut report = NodeReport::new(self.cluster, node, NodeState::Unreachable, None);
            let query = async move {
                if is_delayed {
                    tokio::time::sleep(FURTHER_QUERY_DELAY).await;
                }
                match query_status(&config, &report.http_address).await {
                    Ok(status) => report.apply_status(status),
                    Err(error) => report.apply_error(&error, false),
                }
                report
            };
            queries.spawn_on(query, self.runtime.handle());
        }
        let placement_hash = self.cluster.manifest.get_placement().compute_hash();
        while pending_counts.values().any(|&count| count > 0)
            && let Some(report) = self.runtime.block_on(queries.join_next()).transpose()?
        {
            if let Some([build_hash, other_placement_hash]) = &report.deployment_hashes {
                let description = build.descriptions.get(&report.kind);
                if *other_placement_hash != placement_hash
                    || description.is_some_and(|own| own.compute_hash() != *build_hash)
                {
                    return Ok(true);
                }
                pending_counts.remove(report.kind.as_str());
            } else if report.has_other_wire_version() {
                return Ok(true);
            } else if let Some(count) = pending_counts.get_mut(report.kind.as_str()) {
                *count -= 1;
            }
        }
        Ok(false)
    }
}
