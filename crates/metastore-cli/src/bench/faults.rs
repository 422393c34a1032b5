//! Runs a workload's fault schedule through `pavane cluster` and the nodes' fault injection.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use pavane::runtime::client::{Client, ClientConfig, Partition, query_status};
use pavane::runtime::config::{ClusterDirectory, NodeEntry};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use wildmatch::WildMatch;

use super::recovery::Recovery;
use super::run::Run;
use crate::workload::{Fault, FaultAction};

const REJOIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A fault as it happened.
#[derive(Deserialize, Serialize)]
pub struct FaultRecord {
    /// When the command started, since the start of the load.
    pub at_seconds: f64,
    /// When it was due. Faults that are due together share their recovery.
    pub scheduled_seconds: f64,
    pub action: FaultAction,
    pub nodes: Vec<String>,
    #[serde(flatten)]
    pub recovery: Recovery,
    /// After `start` and `wipe`, the time until all of `nodes` serve, if that is during the load.
    pub rejoin_ms: Option<u64>,
}

/// The nodes that one pattern matches.
struct Selection {
    /// Whether to take only each group's leader, or only one of its followers.
    is_leader: Option<bool>,
    candidates: Vec<NodeEntry>,
}

impl Selection {
    fn new(pattern: &str, nodes: &[NodeEntry]) -> Result<Self> {
        let (prefix, name) = pattern.split_once(':').unwrap_or(("", pattern));
        let get_field: fn(&NodeEntry) -> Option<&String> = match prefix {
            "" => |node| Some(&node.name),
            "leader" | "follower" => |node| node.group.as_ref(),
            "machine" => |node| node.machine.as_ref(),
            "domain" => |node| node.domain.as_ref(),
            _ => bail!("{prefix:?} is not `leader`, `follower`, `machine` or `domain`"),
        };
        let matcher = WildMatch::new(name);
        let is_match =
            |node: &&NodeEntry| get_field(node).is_some_and(|text| matcher.matches(text));
        let candidates: Vec<_> = nodes.iter().filter(is_match).cloned().collect();
        ensure!(!candidates.is_empty(), "{pattern:?} matches no node");
        Ok(Self {
            is_leader: matches!(prefix, "leader" | "follower").then_some(prefix == "leader"),
            candidates,
        })
    }
}

pub struct FaultSchedule {
    directory: ClusterDirectory,
    config: ClientConfig,
    nodes: Vec<NodeEntry>,
    /// The names of the nodes that were stopped or paused before the run.
    inactive_nodes: Vec<String>,
    faults: Vec<(Fault, Vec<Selection>)>,
}

impl FaultSchedule {
    /// Fails if a pattern matches no node of the cluster in `data_directory`.
    pub fn new(
        faults: &[Fault],
        data_directory: Option<&Path>,
        config: &ClientConfig,
    ) -> Result<Self> {
        let directory = ClusterDirectory::new(data_directory.unwrap_or(Path::new("")));
        let mut nodes = Vec::new();
        if faults.iter().any(|fault| fault.action != FaultAction::Mark) {
            ensure!(
                data_directory.is_some(),
                "the workload has faults, which need --data-dir"
            );
            nodes = directory.load_manifest()?.nodes;
        }
        let mut inactive_nodes = Vec::new();
        let stops_nodes = |fault: &Fault| {
            use FaultAction::{Kill, Pause, Restart};
            matches!(fault.action, Kill | Pause | Restart)
        };
        if faults.iter().any(stops_nodes) {
            inactive_nodes = list_inactive_nodes(&directory)?;
        }
        let faults = faults.iter().map(|fault| {
            let patterns = fault.nodes.split(',');
            let selections = patterns
                .filter(|_| fault.action != FaultAction::Mark)
                .map(|pattern| Selection::new(pattern.trim(), &nodes))
                .collect::<Result<_>>()
                .with_context(|| format!("the fault at {} s is invalid", fault.at_seconds))?;
            Ok((fault.clone(), selections))
        });
        Ok(Self {
            faults: faults.collect::<Result<_>>()?,
            inactive_nodes,
            directory,
            config: config.clone(),
            nodes,
        })
    }

    /// Applies the faults that lie within the duration of the load, which starts at `start_us`.
    pub async fn apply_faults(&self, run: &Run, start_us: u64) -> Result<Vec<FaultRecord>> {
        let start_time = Instant::from_std(run.get_instant(start_us));
        let duration_seconds = run.workload.duration_seconds;
        let end_time = start_time + Duration::from_secs_f64(duration_seconds);
        let mut records: Vec<FaultRecord> = Vec::new();
        let mut rejoins = Vec::new();
        let is_due = |(fault, _): &&(Fault, _)| fault.at_seconds <= duration_seconds;
        for (fault, selections) in self.faults.iter().filter(is_due) {
            sleep_until(start_time + Duration::from_secs_f64(fault.at_seconds)).await;
            let mut nodes = Vec::new();
            for selection in selections {
                for node in self.select_nodes(selection, fault.action, &records).await {
                    if !nodes.contains(&node) {
                        nodes.push(node);
                    }
                }
            }
            let fault_time = Instant::now();
            let nodes = self.apply_action(fault.action, nodes, &records).await?;
            if matches!(fault.action, FaultAction::Start | FaultAction::Wipe) {
                let addresses = nodes.iter().map(|node| node.address.clone()).collect();
                let rejoin = timeout_at(end_time, wait_for_nodes(self.config.clone(), addresses));
                let task = async move { rejoin.await.ok().map(|()| fault_time.elapsed()) };
                rejoins.push((records.len(), tokio::spawn(task)));
            }
            records.push(FaultRecord {
                at_seconds: (fault_time - start_time).as_secs_f64(),
                scheduled_seconds: fault.at_seconds,
                action: fault.action,
                nodes: nodes.iter().map(|node| node.name.clone()).collect(),
                recovery: Recovery::default(),
                rejoin_ms: None,
            });
        }
        for (index, task) in rejoins {
            records[index].rejoin_ms = task.await?.map(|duration| duration.as_millis() as u64);
        }
        Ok(records)
    }

    async fn select_nodes<'a>(
        &self,
        selection: &'a Selection,
        action: FaultAction,
        records: &[FaultRecord],
    ) -> Vec<&'a NodeEntry> {
        let candidates = selection.candidates.iter();
        let has_external_fault = |name: &String| {
            self.inactive_nodes.contains(name)
                && !records.iter().any(|record| record.nodes.contains(name))
        };
        let mut nodes: Vec<_> = candidates
            .filter(|node| action == FaultAction::Wipe || !has_external_fault(&node.name))
            .filter(|node| is_applicable(action, &node.name, records))
            .collect();
        if selection.is_leader.is_some() {
            let queries = nodes
                .iter()
                .map(|node| query_status(&self.config, &node.address));
            let mut statuses = join_all(queries).await.into_iter();
            nodes.retain(|_| {
                matches!(statuses.next(), Some(Ok(status)) if status.is_leader == selection.is_leader)
            });
            nodes.dedup_by_key(|node| &node.group);
        }
        nodes
    }

    /// Returns the nodes to which `action` has applied. It skips those with a fault that is not this schedule's.
    async fn apply_action<'a>(
        &self,
        action: FaultAction,
        mut nodes: Vec<&'a NodeEntry>,
        records: &[FaultRecord],
    ) -> Result<Vec<&'a NodeEntry>> {
        match action {
            FaultAction::Mark => {}
            FaultAction::Wipe => self.wipe_replicas(&nodes).await?,
            FaultAction::Start | FaultAction::Restart | FaultAction::Resume => {
                _ = self.run_command(action, &[], &nodes)?
            }
            FaultAction::Kill | FaultAction::Pause => {
                let (paused, others): (Vec<_>, Vec<_>) = nodes.iter().partition(|node| {
                    find_last_record(records, &node.name)
                        .is_some_and(|record| record.action == FaultAction::Pause)
                });
                self.run_command(action, &[], &paused)?;
                let names = self.run_command(action, &["--only-active"], &others)?;
                nodes.retain(|node| {
                    paused.contains(node) || names.lines().any(|name| name == node.name)
                });
            }
            FaultAction::Partition
            | FaultAction::PartitionOutbound
            | FaultAction::PartitionInbound
            | FaultAction::Heal => {
                let names = Vec::from_iter(nodes.iter().map(|node| node.name.clone()));
                let partition = self.create_partition(action, &names);
                let calls = nodes.iter().map(|node| {
                    let record = find_last_record(records, &node.name);
                    let expected =
                        record.map(|record| self.create_partition(record.action, &record.nodes));
                    self.replace_partition(node, expected.unwrap_or_default(), &partition)
                });
                let mut results = try_join_all(calls).await?.into_iter();
                nodes.retain(|_| results.next() == Some(true));
            }
        }
        Ok(nodes)
    }

    /// Returns the partition that `action` leaves at each of the nodes in `names`.
    fn create_partition(&self, action: FaultAction, names: &[String]) -> Partition {
        let names = BTreeSet::from_iter(names);
        let list_others = |direction| {
            let is_dropped = action == FaultAction::Partition || action == direction;
            let others =
                (self.nodes.iter()).filter(|node| is_dropped && !names.contains(&node.name));
            others.map(|node| node.name.clone()).collect()
        };
        Partition {
            drop_to: list_others(FaultAction::PartitionOutbound),
            drop_from: list_others(FaultAction::PartitionInbound),
        }
    }

    async fn wipe_replicas(&self, nodes: &[&NodeEntry]) -> Result<()> {
        // A replica that is down or does not vote may lack its data, as after an earlier `wipe`.
        let is_peer = |other: &&NodeEntry| {
            !nodes.contains(other) && nodes.iter().any(|node| node.is_same_group(other))
        };
        let queries = self.nodes.iter().filter(is_peer).map(async |peer| {
            let status = query_status(&self.config, &peer.address).await;
            (!status.is_ok_and(|status| status.is_voting == Some(true))).then_some(peer)
        });
        let mut lost_nodes = nodes.to_vec();
        lost_nodes.extend(join_all(queries).await.into_iter().flatten());
        ensure_minority(&lost_nodes, &self.nodes)?;
        self.run_command(FaultAction::Kill, &[], nodes)?;
        for node in nodes {
            let path = self.directory.get_node_directory(&node.name);
            clear_directory(&path).with_context(|| format!("cannot clear {}", path.display()))?;
        }
        self.run_command(FaultAction::Start, &[], nodes).map(drop)
    }

    /// Returns false, and changes nothing, unless `node` has the `expected` partition.
    async fn replace_partition(
        &self,
        node: &NodeEntry,
        expected: Partition,
        partition: &Partition,
    ) -> Result<bool> {
        let call = async {
            let client = Client::connect(&self.config, &node.address).await?;
            let is_expected = client.get_status().await?.partition.unwrap_or_default() == expected;
            if is_expected {
                client.set_partition(partition.clone()).await?;
            }
            anyhow::Ok(is_expected)
        };
        call.await
            .with_context(|| format!("cannot set the partition of {}", node.name))
    }

    /// Returns the standard output.
    fn run_command(
        &self,
        action: FaultAction,
        flags: &[&str],
        nodes: &[&NodeEntry],
    ) -> Result<String> {
        if nodes.is_empty() {
            return Ok(String::new());
        }
        let mut command = create_cluster_command(action.get_name(), &self.directory)?;
        command
            .args(flags)
            .args(nodes.iter().map(|node| &node.name));
        let output = tokio::task::block_in_place(|| command.output())
            .with_context(|| format!("cannot run {command:?}"))?;
        ensure!(
            output.status.success(),
            "{command:?} failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?)
    }
}

fn find_last_record<'a>(records: &'a [FaultRecord], name: &String) -> Option<&'a FaultRecord> {
    records.iter().rfind(|record| record.nodes.contains(name))
}

fn create_cluster_command(name: &str, directory: &ClusterDirectory) -> Result<Command> {
    let sibling = std::env::current_exe()?.with_file_name("pavane");
    let mut command = Command::new(if sibling.exists() {
        sibling
    } else {
        "pavane".into()
    });
    command
        .args(["cluster", name, "--data-dir"])
        .arg(directory.get_root());
    Ok(command)
}

fn list_inactive_nodes(directory: &ClusterDirectory) -> Result<Vec<String>> {
    #[derive(Deserialize)]
    struct ClusterStatus {
        nodes: Vec<NodeReport>,
    }
    #[derive(Deserialize)]
    struct NodeReport {
        name: String,
        state: String,
    }

    let mut command = create_cluster_command("status", directory)?;
    let output =
        (command.arg("--json").output()).with_context(|| format!("cannot run {command:?}"))?;
    let status: ClusterStatus = serde_json::from_slice(&output.stdout).with_context(|| {
        format!(
            "{command:?} failed: {}",
            String::from_utf8_lossy(&output.stderr)
        )
    })?;
    let is_inactive = |node: &NodeReport| matches!(node.state.as_str(), "stopped" | "paused");
    Ok(status
        .nodes
        .into_iter()
        .filter(is_inactive)
        .map(|node| node.name)
        .collect())
}

/// Deletes the files in `path`, but not `path`, which may be a mount point or a link to another disk.
fn clear_directory(path: &Path) -> io::Result<()> {
    let entries = match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    for entry in entries {
        let entry = entry?;
        if !entry.file_type()?.is_dir() {
            fs::remove_file(entry.path())?;
        } else if entry.file_name() != "lost+found" {
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

/// Waits until each node of `addresses` has served once.
async fn wait_for_nodes(config: ClientConfig, addresses: Vec<String>) {
    for address in addresses {
        while !(query_status(&config, &address).await).is_ok_and(|status| status.is_serving) {
            sleep(REJOIN_POLL_INTERVAL).await;
        }
    }
}

/// Wiping half or more of a group's replicas could destroy acknowledged commits.
fn ensure_minority(selected: &[&NodeEntry], nodes: &[NodeEntry]) -> Result<()> {
    let mut selected_counts = BTreeMap::new();
    for group in selected.iter().filter_map(|node| node.group.as_ref()) {
        *selected_counts.entry(group).or_insert(0) += 1;
    }
    for (group, selected_count) in selected_counts {
        let is_member = |node: &&NodeEntry| node.group.as_ref() == Some(group);
        let replica_count = nodes.iter().filter(is_member).count();
        ensure!(
            2 * selected_count < replica_count,
            "after this `wipe`, {selected_count} of the {replica_count} replicas of {group} would be empty, down or not voting, which is not a minority"
        );
    }
    Ok(())
}

/// `start`, `resume` and `heal` undo only this schedule's own faults. Only `kill` and `wipe` apply to
/// a node that already has a fault.
fn is_applicable(action: FaultAction, node: &String, records: &[FaultRecord]) -> bool {
    use FaultAction::*;
    let last_action = find_last_record(records, node).map_or(Start, |record| record.action);
    match action {
        Wipe | Mark => true,
        Kill => last_action != Kill,
        Start => last_action == Kill,
        Resume => last_action == Pause,
        Heal => matches!(
            last_action,
            Partition | PartitionOutbound | PartitionInbound
        ),
        Restart | Pause | Partition | PartitionOutbound | PartitionInbound => {
            matches!(last_action, Start | Restart | Wipe | Resume | Heal)
        }
    }
}

#[cfg(test)]
mod tests {
    use pavane::runtime::config::{Manifest, Topology};

    use super::*;

    fn list_nodes() -> Vec<NodeEntry> {
        let text = "
            group = [{ kind = 'shard', count = 2, replicas = 3 }, { kind = 'gateway' }]
            machine = [
                { name = 'a1', host = '127.0.0.1', domain = 'a' },
                { name = 'b1', host = '127.0.0.1', domain = 'b' },
                { name = 'c1', host = '127.0.0.1', domain = 'c' },
            ]";
        let topology = Topology::parse(text, "test.toml".as_ref()).unwrap();
        Manifest::resolve_topology(&topology, None).unwrap().nodes
    }

    #[test]
    fn patterns_select_by_name_group_machine_and_domain() {
        let nodes = list_nodes();
        for (pattern, expected) in [
            ("*-*-0", "shard-0-0 shard-1-0"),
            ("leader:shard-1", "shard-1-0 shard-1-1 shard-1-2"),
            ("machine:b*", "shard-0-1 shard-1-1"),
            ("domain:a", "shard-0-0 shard-1-0 gateway-0"),
        ] {
            let candidates = Selection::new(pattern, &nodes).unwrap().candidates;
            let names: Vec<_> = candidates.into_iter().map(|node| node.name).collect();
            assert_eq!(names.join(" "), expected);
        }
        for pattern in ["", "domain:d", "zone:a"] {
            assert!(Selection::new(pattern, &nodes).is_err(), "{pattern:?}");
        }
    }

    #[test]
    fn wipe_of_a_majority_is_refused() {
        let nodes = list_nodes();
        ensure_minority(&[&nodes[0], &nodes[3], &nodes[6]], &nodes).unwrap();
        let error = ensure_minority(&[&nodes[0], &nodes[1]], &nodes).unwrap_err();
        assert!(error.to_string().contains("2 of the 3 replicas of shard-0"));
    }
}
