//! Faults of whole machines that need a preparation: a process that outlives its replacement, the second start
//! after a power loss, and failing reads.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Command};
use std::time::Duration;

use rand::prelude::*;
use serde_json::{Value, json};

use super::disk::DiskFault;
use super::{Nemesis, list_groups};
use crate::client::Client;
use crate::cluster::Node;
use crate::http::Connection;
use crate::keys::DATA_KEY_COUNT;
use crate::settings::TIMEOUT;

const REQUEST_TIMEOUT: Duration = Duration::from_millis(400);
/// The segments that a log begins before a power loss. The first ones after a start are short, and soon compacted.
const SEGMENT_COUNT: u64 = 3;

/// A process of a replica on a second machine. It reaches its peers, and they cannot open a connection to it.
struct FormerProcess {
    process: Child,
    connection: Connection,
    _directory: tempfile::TempDir,
}

impl FormerProcess {
    fn set_partition(&mut self, partition: &Value) {
        let result = self.connection.post_json("/partition", partition, TIMEOUT);
        assert_eq!(
            result.unwrap().0,
            200,
            "the former process refused a partition"
        );
    }
}

impl Drop for FormerProcess {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn create_partition<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Value {
    let names = Vec::from_iter(nodes.into_iter().map(|node| &node.name));
    json!({"drop_to": names, "drop_from": names, "drop_relayed": true})
}

fn find_last_sequence(node: &Node) -> u64 {
    let names = fs::read_dir(&node.data_directory)
        .unwrap()
        .map(|entry| entry.unwrap().file_name());
    let sequences = names.filter_map(|name| name.to_str()?.strip_suffix(".wal")?.parse().ok());
    sequences.max().unwrap_or(0)
}

impl Nemesis<'_> {
    /// Injects and heals each of these faults once. The groups need three replicas.
    pub fn run_machine_faults(&mut self) {
        let faults: [(_, fn(&mut _)); 4] = [
            ("FormerProcess", Self::run_former_process),
            ("SecondStartAfterPowerLoss", Self::run_second_start),
            ("FailingPayloadReads", |nemesis| {
                nemesis.run_failing_reads(DiskFault::SegmentReadError)
            }),
            ("FailingReads", |nemesis| {
                nemesis.run_failing_reads(DiskFault::ReadError)
            }),
        ];
        for (name, run_fault) in faults {
            self.run.cluster.query_status(&["--wait"]);
            println!("{:.3} s: {name}", self.run.recorder.get_time() as f64 / 1e9);
            self.run.recorder.add_count(&format!("fault: {name}"), 1);
            run_fault(self);
            self.verify_service();
        }
    }

    /// Starts the stopped `node` on an empty machine, and waits until it votes.
    fn spawn_former_process(&self, node: &Node) -> FormerProcess {
        let root = self.run.cluster.get_directory();
        let directory = tempfile::tempdir_in(root).unwrap();
        fs::copy(
            root.join("cluster.json"),
            directory.path().join("cluster.json"),
        )
        .unwrap();
        let mut command = Command::new(root.join("bin").join(&node.kind));
        command
            .args(["--node", &node.name, "--data-dir"])
            .arg(directory.path());
        command
            .env("LD_PRELOAD", root.join("disk_shim.so"))
            .env("DISK_SHIM_HAS_OTHER_ADDRESS", "1");
        let log_file =
            File::create(root.join("logs").join(format!("{}.former.log", node.name))).unwrap();
        let address = SocketAddr::from((Ipv4Addr::new(127, 0, 0, 2), node.http_address.port()));
        let mut former = FormerProcess {
            process: command.stderr(log_file).spawn().unwrap(),
            connection: Connection::new(address, None),
            _directory: directory,
        };
        self.run
            .retry_until_success("the rejoin of the former process", |timeout| {
                (former.connection.get_status(timeout)?["is_voting"] == true).then_some(())
            });
        former
    }

    /// A replica's process is cut off, and another one rejoins in its place. The leader then reaches only the former one,
    /// while the successor and the third replica overwrite every key. It must answer no read.
    fn run_former_process(&mut self) {
        let (run, cluster) = (self.run, self.run.cluster);
        let replicas = list_groups(&cluster.nodes)[0];
        assert_eq!((replicas[0].kind.as_str(), replicas.len()), ("shard", 3));
        // The others prefer the connections that the first replica has opened.
        let (target, peers) = (&replicas[0], &replicas[1..]);
        self.cut_power(&[target]);
        let mut former = self.spawn_former_process(target);
        former.set_partition(&create_partition(
            cluster.nodes.iter().filter(|node| node.name != target.name),
        ));
        self.cut_power(&[target]);
        self.require_failover();
        cluster.apply_action("start", [target]);
        let leader = run.retry_until_success("a leader other than the successor", |_| {
            let nodes = cluster.query_status(&["--wait"]);
            let is_leader = |peer: &&Node| {
                nodes
                    .iter()
                    .any(|node| node.name == peer.name && node.is_leader == Some(true))
            };
            let leader = peers.iter().find(is_leader);
            leader
                .is_none()
                .then(|| cluster.apply_action("restart", [target]));
            leader
        });

        let gateways = cluster.list_gateways();
        let (read_gateway, gateway_index) = (gateways[gateways.len() - 1], gateways.len() - 1);
        let list_others = |names: &[&Node]| {
            let others = (cluster.nodes.iter())
                .filter(|node| names.iter().all(|other| other.name != node.name));
            create_partition(Vec::from_iter(others))
        };
        let commit_guard = run.commit_lock.write();
        // The reads wait for the last decisions, and tell the read gateway the leader.
        self.run_probes(Client::read_at_all_gateways);
        self.set_partition(
            read_gateway,
            &create_partition(replicas.iter().filter(|node| node.name != leader.name)),
        );
        self.set_partition(target, &create_partition([leader]));
        former.set_partition(&list_others(&[target, leader]));
        // The former process catches up, or learns that it is superseded.
        self.sleep_randomly(400..500);
        self.set_partition(leader, &list_others(&[target, leader, read_gateway]));
        drop(commit_guard);
        self.commit_on_all_shards();
        self.run_probes(|probe, key_set| {
            for key in 0..DATA_KEY_COUNT {
                probe.read_keys(gateway_index, key_set, &[key], REQUEST_TIMEOUT);
            }
        });
        drop(former);
        self.heal_partition(&[read_gateway, target, leader].map(Node::clone));
    }

    /// The power loss discards the frames of the metadata files, also those of compacted records. The first start
    /// rewrites them, and the second one reads them.
    fn run_second_start(&mut self) {
        let cluster = self.run.cluster;
        let replicas = Vec::from_iter(cluster.nodes.iter().filter(|node| node.group.is_some()));
        cluster.apply_action("kill", replicas.clone());
        self.set_disk_faults(&replicas, DiskFault::DeferredMetadataSync);
        let sequences = Vec::from_iter(replicas.iter().map(|node| find_last_sequence(node)));
        cluster.apply_action("start", replicas.clone());
        self.run.retry_until_success("the compaction", |_| {
            self.commit_on_all_shards();
            let pairs = replicas.iter().zip(&sequences);
            let advanced_pairs = pairs
                .filter(|&(node, sequence)| find_last_sequence(node) >= sequence + SEGMENT_COUNT);
            (2 * advanced_pairs.count() >= replicas.len()).then_some(())
        });
        // A further compaction would replace what the first start has written.
        let commit_guard = self.run.commit_lock.write();
        self.cut_power(&replicas);
        assert!(
            self.restart_without_unsynced_writes(&replicas, 0.5) > 0,
            "disk_shim.c intercepted no write"
        );
        cluster.query_status(&["--wait"]);
        cluster.apply_action("kill", replicas.clone());
        cluster.apply_action("start", replicas);
        drop(commit_guard);
    }

    /// All replicas of a group start while their reads fail. None may lose its log to that.
    fn run_failing_reads(&mut self, fault: DiskFault) {
        let cluster = self.run.cluster;
        let replicas = Vec::from_iter(
            *list_groups(&cluster.nodes)
                .choose(&mut self.random)
                .unwrap(),
        );
        cluster.apply_action("kill", replicas.clone());
        self.set_disk_faults(&replicas, fault);
        let output = cluster
            .create_action("start", replicas.clone())
            .output()
            .unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!error.contains("panicked"), "{error}");
        self.sleep_randomly(200..600);
        self.set_disk_faults(&replicas, DiskFault::None);
        let has_failed_read = |node: &&Node| cluster.has_failed_read(node);
        assert!(
            replicas.iter().all(has_failed_read),
            "disk_shim.c failed no read"
        );
        let refusal = self
            .run
            .retry_until_success("the end of the read errors", |_| {
                let nodes = cluster.query_status(&[]);
                let stopped_nodes =
                    Vec::from_iter(nodes.iter().filter(|node| node.state == "stopped"));
                if !stopped_nodes.is_empty() {
                    _ = cluster
                        .create_action("start", stopped_nodes)
                        .output()
                        .unwrap();
                }
                let is_lost = |node: &Node| node.data_directory.join("corrupt-1").exists();
                let has_loss = replicas.iter().copied().all(is_lost);
                (has_loss || nodes.iter().all(|node| node.state == "serving")).then_some(has_loss)
            });
        assert!(
            !refusal,
            "every replica has set its log aside after a transient read error"
        );
    }
}
