//! Injects faults, within the fault model of `docs/guarantees.md`, and requires progress.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rand::prelude::*;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::client::{Client, READ_GATEWAY_INDEX, Recorder};
use crate::http::Connection;
use crate::support::{Cluster, TIMEOUT};

const WAL_BLOCK_BYTES: usize = 4096;

/// Each fault has targets: one or two replicas, usually including the leader, in one or more groups.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Kills the targets and a gateway.
    Kill,
    /// Pauses the targets and a gateway.
    Pause,
    /// Only the read gateway reaches the targets, and it reaches no other replica of their groups.
    Partition,
    PartitionInbound,
    PartitionOutbound,
    /// Restarts the targets with the disks that they had at the last cold restart.
    OldDisk,
    EmptyDisk,
    CorruptDisk,
    /// Kills and restarts every node.
    ColdRestart,
    /// The same, and the targets return with empty disks.
    ColdRestartWithDiskLoss,
}

/// The faults that follow a [`Fault::ColdRestart`] in each cycle, in random order.
const SHUFFLED_FAULTS: [Fault; 9] = [
    Fault::Kill,
    Fault::Pause,
    Fault::Partition,
    Fault::PartitionInbound,
    Fault::PartitionOutbound,
    Fault::OldDisk,
    Fault::EmptyDisk,
    Fault::CorruptDisk,
    Fault::ColdRestartWithDiskLoss,
];

#[derive(Deserialize)]
pub struct Node {
    name: String,
    kind: String,
    group: Option<String>,
    is_leader: Option<bool>,
    http_address: SocketAddr,
    data_directory: PathBuf,
}

/// Waits until every node serves, which includes that every replica votes again.
fn wait_for_nodes(cluster: &Cluster) -> Vec<Node> {
    let output = cluster.run_pavane(&["status", "--wait", "--json"]);
    let mut status: Value = serde_json::from_str(&output).unwrap();
    serde_json::from_value(status["nodes"].take()).unwrap()
}

pub fn list_gateway_addresses(cluster: &Cluster) -> Vec<SocketAddr> {
    let gateways = wait_for_nodes(cluster)
        .into_iter()
        .filter(|node| node.kind == "gateway");
    gateways.map(|node| node.http_address).collect()
}

pub struct Nemesis<'a> {
    pub cluster: &'a Cluster,
    pub recorder: &'a Recorder,
    pub probe: Client<'a>,
    pub random: StdRng,
    /// The longest time from the injection of a minority fault to a commit on all shards.
    pub max_failover_time: Duration,
}

impl Nemesis<'_> {
    /// Injects and heals each kind of fault once.
    pub fn run_cycle(&mut self) {
        let mut faults = SHUFFLED_FAULTS;
        faults.shuffle(&mut self.random);
        self.run_fault(Fault::ColdRestart);
        faults.into_iter().for_each(|fault| self.run_fault(fault));
    }

    pub fn run_fault(&mut self, fault: Fault) {
        let nodes = wait_for_nodes(self.cluster);
        let gateways = Vec::from_iter(nodes.iter().filter(|node| node.kind == "gateway"));
        let mut targets = self.choose_targets(&nodes);
        match fault {
            Fault::Kill | Fault::Pause => {
                targets.push(gateways[self.random.random_range(0..READ_GATEWAY_INDEX)])
            }
            Fault::ColdRestart => targets.clear(),
            _ => {}
        }
        let names = list_names(targets.iter().copied());
        println!(
            "{:.3} s: {fault:?} {names:?}",
            self.recorder.get_time() as f64 / 1e9
        );
        self.recorder.increment_count(&format!("fault: {fault:?}"));

        match fault {
            Fault::Pause => {
                self.cluster.apply_action("pause", &names);
                self.require_failover();
                self.cluster.apply_action("resume", &names);
            }
            Fault::Partition | Fault::PartitionInbound | Fault::PartitionOutbound => {
                self.run_partition(fault, &nodes, &targets, gateways[READ_GATEWAY_INDEX]);
            }
            Fault::Kill | Fault::OldDisk | Fault::EmptyDisk | Fault::CorruptDisk => {
                self.cluster.apply_action("kill", &names);
                targets
                    .iter()
                    .for_each(|node| self.damage_disk(fault, node));
                // An immediate restart races with the election, and with the node's own messages.
                if fault == Fault::Kill || self.random.random_bool(0.3) {
                    self.require_failover();
                }
                self.cluster.apply_action("start", &names);
            }
            Fault::ColdRestart | Fault::ColdRestartWithDiskLoss => {
                let mut all_names = list_names(&nodes);
                all_names.shuffle(&mut self.random);
                self.cluster.apply_action("kill", &all_names);
                if fault == Fault::ColdRestart {
                    for node in nodes.iter().filter(|node| node.group.is_some()) {
                        replace_directory(&node.data_directory, &self.get_backup_directory(node));
                    }
                }
                targets
                    .iter()
                    .for_each(|node| self.damage_disk(Fault::EmptyDisk, node));
                self.cluster.apply_action("start", &all_names);
            }
        }
        self.probe.commit_on_all_shards();
        self.probe.read_at_all_gateways();
        for node in targets {
            if fault == Fault::CorruptDisk && node.data_directory.join("corrupt-1").exists() {
                self.recorder
                    .increment_count("replica: reported corruption");
                fs::remove_dir_all(node.data_directory.join("corrupt-1")).unwrap();
            }
        }
    }

    fn choose_targets<'n>(&mut self, nodes: &'n [Node]) -> Vec<&'n Node> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for node in nodes.iter().filter(|node| node.group.is_some()) {
            groups.entry(&node.group).or_default().push(node);
        }
        let mut groups = Vec::from_iter(groups.into_values());
        groups.shuffle(&mut self.random);
        groups.truncate(self.random.random_range(1..=groups.len()));
        for replicas in &mut groups {
            replicas.shuffle(&mut self.random);
            if self.random.random_bool(0.8) {
                replicas.sort_by_key(|node| node.is_leader != Some(true));
            }
            replicas.truncate(self.random.random_range(1..=replicas.len() / 2));
        }
        groups.concat()
    }

    /// Requires a commit while a minority is faulty, and then keeps the fault under load.
    fn require_failover(&mut self) {
        let start_time = Instant::now();
        self.probe.commit_on_all_shards();
        self.max_failover_time = self.max_failover_time.max(start_time.elapsed());
        std::thread::sleep(Duration::from_millis(self.random.random_range(100..600)));
    }

    fn run_partition(
        &mut self,
        fault: Fault,
        nodes: &[Node],
        targets: &[&Node],
        read_gateway: &Node,
    ) {
        let mut minority = targets.to_vec();
        if fault == Fault::Partition {
            minority.push(read_gateway);
        }
        let majority = Vec::from_iter(
            nodes
                .iter()
                .filter(|node| minority.iter().all(|other| other.name != node.name)),
        );
        if fault == Fault::Partition {
            let is_in_target_group =
                |node: &&Node| targets.iter().any(|target| target.group == node.group);
            let replicas = list_names(majority.iter().copied().filter(is_in_target_group));
            set_partition(
                read_gateway,
                json!({"drop_to": replicas, "drop_from": replicas}),
            );
        }
        let majority = list_names(majority);
        for node in targets {
            let partition = match fault {
                Fault::PartitionInbound => json!({"drop_from": majority}),
                Fault::PartitionOutbound => json!({"drop_to": majority}),
                _ => json!({"drop_to": majority, "drop_from": majority}),
            };
            set_partition(node, partition);
        }
        self.require_failover();
        minority
            .iter()
            .for_each(|node| set_partition(node, json!({})));
    }

    fn get_backup_directory(&self, node: &Node) -> PathBuf {
        self.cluster
            .get_directory()
            .join("backups")
            .join(&node.name)
    }

    fn damage_disk(&mut self, fault: Fault, node: &Node) {
        let directory = &node.data_directory;
        match fault {
            Fault::OldDisk => replace_directory(&self.get_backup_directory(node), directory),
            Fault::EmptyDisk => fs::remove_dir_all(directory).unwrap(),
            Fault::CorruptDisk => {
                for path in
                    list_files(directory).filter(|path| path.extension() == Some("wal".as_ref()))
                {
                    let mut bytes = fs::read(&path).unwrap();
                    // The first blocks of a segment are the most likely to hold live data.
                    if let Some(byte) =
                        bytes.get_mut(self.random.random_range(0..8 * WAL_BLOCK_BYTES))
                    {
                        *byte ^= 0x10;
                    }
                    fs::write(path, bytes).unwrap();
                }
            }
            _ => return,
        }
        self.recorder
            .increment_count(&format!("replica: {fault:?}"));
    }
}

fn list_names<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Vec<String> {
    nodes.into_iter().map(|node| node.name.clone()).collect()
}

fn set_partition(node: &Node, partition: Value) {
    let mut connection = Connection::new(node.http_address);
    let (status_code, _) = connection
        .post_json("/partition", &partition, TIMEOUT)
        .unwrap();
    assert_eq!(status_code, 200, "{} refused {partition}", node.name);
}

fn list_files(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file())
}

fn replace_directory(source: &Path, destination: &Path) {
    if destination.exists() {
        fs::remove_dir_all(destination).unwrap();
    }
    fs::create_dir_all(destination).unwrap();
    for path in list_files(source) {
        fs::copy(&path, destination.join(path.file_name().unwrap())).unwrap();
    }
}
