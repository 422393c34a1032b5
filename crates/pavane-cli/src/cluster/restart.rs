//! Restarts nodes one at a time, to roll out new executables or settings.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pavane_runtime::config::NodeEntry;

use super::start::{Goal, spawn_nodes, wait_for_nodes};
use super::status::{StatusClient, list_problems};
use super::{Cluster, signal, summarize_items};
use crate::output::print_line;

/// Restarts the nodes that run on this host.
pub fn restart_running_nodes(cluster: &Cluster, timeout: Duration) -> Result<()> {
    let running = signal::list_running_nodes(cluster, &cluster.manifest.nodes)?;
    let nodes: Vec<_> = running.into_iter().map(|(node, _)| node).collect();
    ensure!(
        !nodes.is_empty(),
        "no node runs on this host; start them with `pavane cluster up`"
    );
    restart_nodes(cluster, &nodes, timeout)
}

/// Ends at the first node that does not come back, so that a bad executable stops only one node.
pub fn restart_nodes(cluster: &Cluster, nodes: &[&NodeEntry], timeout: Duration) -> Result<()> {
    for (index, node) in nodes.iter().enumerate() {
        restart_node(cluster, node, timeout).with_context(|| {
            let node_count = nodes.len();
            format!(
                "the restart ends at `{}`, after {index} of {node_count} nodes",
                node.name
            )
        })?;
        print_line(format_args!("Restarted {}", node.name))?;
    }
    Ok(())
}

fn restart_node(cluster: &Cluster, node: &NodeEntry, timeout: Duration) -> Result<()> {
    let is_in_group = |other: &&NodeEntry| {
        other.name == node.name || (node.group.is_some() && other.group == node.group)
    };
    let group: Vec<_> = cluster.manifest.nodes.iter().filter(is_in_group).collect();
    let problems = list_problems(&StatusClient::new(cluster)?.query_nodes(&group)?);
    let was_serving = problems.is_empty();
    if !was_serving && group.len() > 1 {
        eprintln!(
            "warning: `{}` restarts without a wait for its group: {}",
            node.name,
            summarize_items(problems.into_iter(), "; ")
        );
    }
    signal::stop_nodes(cluster, [node])?;
    let mut started = spawn_nodes(cluster, &[node])?;
    // The replica must vote again before the next one stops, or the group would lose its majority.
    // A group that did not serve may need the later restarts to recover, so it is not awaited.
    if was_serving {
        wait_for_nodes(cluster, &group, Goal::Serving, timeout, &mut started)
    } else {
        wait_for_nodes(cluster, &[node], Goal::Answering, timeout, &mut started)
    }
}
