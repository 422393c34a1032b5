//! Completes the removal of the nodes that a lower `count` has made surplus.

use anyhow::Result;
use pavane_runtime::config::{Manifest, NodeEntry, NodePresence};

use super::status::{NodeReport, StatusClient};
use super::{Cluster, summarize_items};
use crate::output::print_line;

/// The gauge with which a replicated role says that its group has handed over all data, and takes none any more.
const RETIREMENT_GAUGE: &str = "can_retire";

/// A leader's gauge may show a write that is not committed. That of a majority does not.
fn has_handed_over(nodes: &[NodeEntry], reports: &[NodeReport]) -> bool {
    let closed = (reports.iter()).filter(|report| report.gauges.get(RETIREMENT_GAUGE) == Some(&1));
    2 * closed.count() > nodes.iter().filter(|node| !node.is_witness).count()
}

/// Returns the manifest in which each group of `cluster` is retired whose removal needs nothing else, if there is one.
pub fn retire_ready_groups(cluster: &Cluster) -> Result<Option<Manifest>> {
    let mut manifest = cluster.manifest.clone();
    let mut groups = Vec::from_iter(manifest.nodes.chunk_by_mut(NodeEntry::is_same_group));
    groups.retain(|nodes| {
        matches!(
            nodes[0].presence,
            NodePresence::Leaving | NodePresence::Stopping
        )
    });
    if groups.is_empty() {
        return Ok(None);
    }
    let nodes = Vec::from_iter(groups.iter().flat_map(|nodes| nodes.iter()));
    let reports = StatusClient::new(cluster)?.query_nodes(&nodes)?;
    let mut remaining_reports = &reports[..];
    for nodes in groups {
        let reports = (remaining_reports.split_off(..nodes.len())).expect("each node has a report");
        if reports.iter().all(NodeReport::is_removed) || has_handed_over(nodes, reports) {
            (nodes.iter_mut()).for_each(|node| node.raise_presence(NodePresence::Retired));
        }
    }
    Ok((manifest != cluster.manifest).then_some(manifest))
}

/// Describes the groups whose removal `next` begins.
pub fn list_removal_steps(current: &Manifest, next: &Manifest) -> Vec<String> {
    let pairs = current.list_groups().zip(next.list_groups());
    let removed =
        pairs.filter(|(old, new)| old[0].presence.is_staying() && !new[0].presence.is_staying());
    removed
        .map(|(_, nodes)| match nodes[0].presence {
            NodePresence::Leaving => format!(
                "remove {}, once it has handed over its data",
                nodes[0].get_group_name()
            ),
            _ => format!("remove {}", nodes[0].get_group_name()),
        })
        .collect()
}

pub fn print_leaving_groups(manifest: &Manifest) -> Result<()> {
    let groups = manifest
        .list_groups()
        .filter(|nodes| nodes[0].presence == NodePresence::Leaving);
    match summarize_items(groups.map(|nodes| nodes[0].get_group_name().clone()), ", ").as_str() {
        "" => Ok(()),
        names => print_line(format_args!(
            "leaving, and running until their data is handed over: {names}"
        )),
    }
}
