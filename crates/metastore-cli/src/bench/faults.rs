//! Runs a workload's fault schedule through `pavane cluster` and the nodes' fault injection.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use pavane::runtime::client::{Client, ClientConfig, Partition, query_status};
use pavane::runtime::config::{ClusterDirectory, NodeEntry};
use serde::Serialize;
use wildmatch::WildMatch;

use super::run::Run;
use crate::workload::{Fault, FaultAction};

/// A fault as it happened.
#[derive(Serialize)]
pub struct FaultRecord {
    /// When the command started, since the start of the load.
    pub at_seconds: f64,
    pub action: FaultAction,
    pub nodes: Vec<String>,
}

pub struct FaultSchedule {
    data_directory: PathBuf,
    config: ClientConfig,
    node_names: Vec<String>,
    /// Each fault, with the nodes that match its pattern.
    faults: Vec<(Fault, Vec<NodeEntry>)>,
}

impl FaultSchedule {
    /// Fails if a fault matches no node of the cluster in `data_directory`.
    pub fn new(faults: &[Fault], data_directory: &Path, config: &ClientConfig) -> Result<Self> {
        let manifest = ClusterDirectory::new(data_directory).load_manifest()?;
        let faults = faults.iter().map(|fault| {
            let is_match = |node: &&NodeEntry| match fault.nodes.strip_prefix("leader:") {
                Some(pattern) => node
                    .group
                    .as_ref()
                    .is_some_and(|group| WildMatch::new(pattern).matches(group)),
                None => WildMatch::new(&fault.nodes).matches(&node.name),
            };
            let nodes: Vec<_> = manifest.nodes.iter().filter(is_match).cloned().collect();
            ensure!(
                !nodes.is_empty(),
                "the fault at {} s names {:?}, which matches no node",
                fault.at_seconds,
                fault.nodes
            );
            Ok((fault.clone(), nodes))
        });
        Ok(Self {
            data_directory: data_directory.to_owned(),
            config: config.clone(),
            node_names: manifest
                .nodes
                .iter()
                .map(|node| node.name.clone())
                .collect(),
            faults: faults.collect::<Result<_>>()?,
        })
    }

    /// Applies the faults that lie within the duration of the load, which starts at `start_us`.
    pub async fn apply_faults(&self, run: &Run, start_us: u64) -> Result<Vec<FaultRecord>> {
        let mut records: Vec<FaultRecord> = Vec::new();
        for (fault, candidates) in self
            .faults
            .iter()
            .filter(|(fault, _)| fault.at_seconds <= run.workload.duration_seconds)
        {
            let time_us = start_us + (fault.at_seconds * 1e6) as u64;
            tokio::time::sleep(Duration::from_micros(
                time_us.saturating_sub(run.get_time_us()),
            ))
            .await;
            let mut nodes: Vec<_> = candidates
                .iter()
                .filter(|node| is_applicable(fault.action, &node.name, &records))
                .collect();
            if fault.nodes.starts_with("leader:") {
                let mut statuses = join_all(
                    nodes
                        .iter()
                        .map(|node| query_status(&self.config, &node.address)),
                )
                .await
                .into_iter();
                nodes.retain(|_| matches!(statuses.next(), Some(Ok(status)) if status.is_leader == Some(true)));
            }
            let names: Vec<_> = nodes.iter().map(|node| node.name.clone()).collect();
            let at_seconds = run.get_time_us().saturating_sub(start_us) as f64 / 1e6;
            if let Some(partition) = self.create_partition(fault.action, &names) {
                try_join_all(
                    nodes
                        .iter()
                        .map(|node| self.set_partition(node, &partition)),
                )
                .await?;
            } else if !names.is_empty() {
                tokio::task::block_in_place(|| self.run_command(fault.action, &names))?;
            }
            records.push(FaultRecord {
                at_seconds,
                action: fault.action,
                nodes: names,
            });
        }
        Ok(records)
    }

    /// Returns `None` for an action on processes.
    fn create_partition(&self, action: FaultAction, nodes: &[String]) -> Option<Partition> {
        let list_others = || {
            self.node_names
                .iter()
                .filter(|name| !nodes.contains(name))
                .cloned()
                .collect()
        };
        let (drop_to, drop_from) = match action {
            FaultAction::Partition => (list_others(), list_others()),
            FaultAction::PartitionOutbound => (list_others(), Vec::new()),
            FaultAction::PartitionInbound => (Vec::new(), list_others()),
            FaultAction::Heal => (Vec::new(), Vec::new()),
            FaultAction::Kill | FaultAction::Start | FaultAction::Pause | FaultAction::Resume => {
                return None;
            }
        };
        Some(Partition { drop_to, drop_from })
    }

    async fn set_partition(&self, node: &NodeEntry, partition: &Partition) -> Result<()> {
        let call = async {
            Client::connect(&self.config, &node.address)
                .await?
                .set_partition(partition.clone())
                .await
        };
        call.await
            .with_context(|| format!("cannot set the partition of {}", node.name))
    }

    fn run_command(&self, action: FaultAction, nodes: &[String]) -> Result<()> {
        let sibling = std::env::current_exe()?.with_file_name("pavane");
        let mut command = Command::new(if sibling.exists() {
            sibling
        } else {
            "pavane".into()
        });
        command
            .args(["cluster", action.get_name()])
            .args(nodes)
            .arg("--data-dir")
            .arg(&self.data_directory);
        let output = command
            .output()
            .with_context(|| format!("cannot run {command:?}"))?;
        ensure!(
            output.status.success(),
            "{command:?} failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }
}

/// `start`, `resume` and `heal` undo only this schedule's own faults. Only `kill` applies to a node
/// that already has a fault.
fn is_applicable(action: FaultAction, node: &String, records: &[FaultRecord]) -> bool {
    use FaultAction::*;
    let last_record = records.iter().rfind(|record| record.nodes.contains(node));
    let last_action = last_record.map_or(Start, |record| record.action);
    match action {
        Kill => last_action != Kill,
        Start => last_action == Kill,
        Resume => last_action == Pause,
        Heal => matches!(
            last_action,
            Partition | PartitionOutbound | PartitionInbound
        ),
        Pause | Partition | PartitionOutbound | PartitionInbound => {
            matches!(last_action, Start | Resume | Heal)
        }
    }
}
