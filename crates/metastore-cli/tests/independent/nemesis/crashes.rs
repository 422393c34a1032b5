//! The faults in which nodes stop and restart.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use pavane::runtime::config::{ClusterDirectory, erase_restart_proof};
use rand::prelude::*;

use super::disk::{DiskFault, corrupt_segments, replace_directory};
use super::{Fault, Nemesis};
use crate::checks::check_durability;
use crate::client::Client;
use crate::cluster::Node;
use crate::history::Counts;

/// Much longer than a round, so that an acknowledgement that skips a sync reaches its client first.
const POWER_LOSS_SYNC_DELAY_MS: u32 = 150;
/// Also much longer than the way of an acknowledgement through the sequencer to its client.
const PUT_SYNC_DELAY_MS: u32 = 500;

impl Nemesis<'_> {
    pub(super) fn run_restart(&mut self, fault: Fault, targets: &[&Node]) {
        let cluster = self.run.cluster;
        cluster.apply_action("kill", targets.to_vec());
        for node in targets.iter().filter(|_| fault != Fault::Kill) {
            self.damage_disk(fault, node);
        }
        // An immediate restart races with the election, and with the node's own messages.
        if fault == Fault::Kill || self.random.random_bool(0.3) {
            self.require_failover();
        }
        cluster.apply_action("start", targets.to_vec());
        for node in targets {
            if fs::remove_dir_all(node.data_directory.join("corrupt-1")).is_ok() {
                assert_eq!(fault, Fault::CorruptDisk, "{} found corruption", node.name);
                (self.run.recorder).add_count("replica: reported corruption", 1);
            }
        }
        if self.random.random_bool(0.3) {
            self.sleep_randomly(0..100);
            cluster.apply_action("kill", targets.to_vec());
            cluster.apply_action("start", targets.to_vec());
            let name = "fault: a second kill during the rejoin";
            self.run.recorder.add_count(name, 1);
        }
    }

    /// Kills `nodes`, and clears the memory of their machines.
    pub(super) fn cut_power(&self, nodes: &[&Node]) {
        let cluster = self.run.cluster;
        cluster.apply_action("kill", nodes.to_vec());
        let manifest = (ClusterDirectory::new(cluster.get_directory()).load_manifest()).unwrap();
        for node in nodes {
            erase_restart_proof(manifest.cluster_id, &node.name).unwrap();
        }
    }

    pub(super) fn run_cold_restart(&mut self, fault: Fault, targets: &[&Node]) {
        let cluster = self.run.cluster;
        self.cut_power(&Vec::from_iter(&cluster.nodes));
        if fault == Fault::ColdRestart {
            _ = fs::remove_dir_all(cluster.get_directory().join("backups"));
            self.backup_groups.clear();
            for node in self.choose_groups(&cluster.nodes, false).concat() {
                replace_directory(&node.data_directory, &self.get_backup_directory(&node));
                self.backup_groups.insert(node.group);
            }
        }
        for node in targets {
            self.damage_disk(Fault::EmptyDisk, node);
        }
        cluster.apply_action("start", &cluster.nodes);
    }

    pub(super) fn run_power_loss(&mut self, targets: &[&Node], is_slow: impl Fn(&Node) -> bool) {
        for node in targets.iter().filter(|node| node.group.is_some()) {
            let delay_ms = POWER_LOSS_SYNC_DELAY_MS * u32::from(is_slow(node));
            (self.run.cluster).set_disk_fault(node, DiskFault::SyncDelay(delay_ms));
        }
        // Commits are then acknowledged while the shim is active, even on a stalled machine.
        self.commit_on_all_shards();
        self.cut_power(targets);
        self.restart_without_unsynced_writes(targets, 0.5);
    }

    /// If a put is acknowledged before its sync, no replica has it after the restart. A read then
    /// returns the previous version, or a later commit gets the same position.
    pub(super) fn run_power_loss_after_put(&mut self) {
        let run = self.run;
        let _commit_guard = run.commit_lock.write();
        self.commit_on_all_shards();
        self.run_probes(Client::read_at_all_gateways);
        let nodes = Vec::from_iter(&run.cluster.nodes);
        let (shard_nodes, other_nodes): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|node| node.kind == "shard");
        // If only shards lost writes, the store would refuse requests, and give no wrong answer.
        self.set_disk_faults(&other_nodes, DiskFault::SyncDelay(0));
        self.set_disk_faults(&shard_nodes, DiskFault::SyncDelay(PUT_SYNC_DELAY_MS));
        // A replica that is busy with an earlier sync delays an early acknowledgement, and an idle
        // one then has the put. A slow put is therefore repeated after the syncs that follow it,
        // of which there are up to five.
        let sync_delay = Duration::from_millis(PUT_SYNC_DELAY_MS.into());
        let start_time = Instant::now();
        self.probes[0].require_commit(0, &[0]);
        if start_time.elapsed() > sync_delay / 2 {
            std::thread::sleep(6 * sync_delay);
            self.probes[0].require_commit(0, &[0]);
        }
        // No sync ends after the acknowledgement, however long the command takes to kill the nodes.
        for node in &shard_nodes {
            run.cluster.write_control_file(node, DiskFault::SyncError);
        }
        self.cut_power(&nodes);
        assert!(
            self.restart_without_unsynced_writes(&nodes, 0.0) > 0,
            "puts were acknowledged, but disk_shim.c intercepted no write"
        );
        let refusal = self.accept_reported_loss();
        // A shard that has lost ordered entries may answer nothing until new ones replace them.
        // Key 3 is on the shard of key 0.
        self.run_probes(|probe, _| probe.require_commit(0, &[3]));
        run.retry_until_success("a read", |timeout| {
            self.probes[0].read_keys(0, 0, &[0], timeout)
        });
        let records = run.recorder.records.lock().unwrap().clone();
        let result = check_durability(&records, &mut Counts::new());
        assert!(result.is_ok(), "an acknowledged commit is lost");
        assert_eq!(refusal, None, "the store refused after a power loss");
    }

    /// Waits until every node serves or one reports lost data, and returns that report. It then
    /// accepts the loss, since a store that refuses would show no client what it has lost.
    fn accept_reported_loss(&self) -> Option<String> {
        let cluster = self.run.cluster;
        let refusal = self.run.retry_until_success("the restart", |_| {
            let nodes = cluster.query_status(&[]);
            let mut problems = nodes.iter().filter_map(|node| node.problem.clone());
            let refusal = problems.find(|problem| problem.contains("accept-loss"));
            let is_serving = nodes.iter().all(|node| node.state == "serving");
            (is_serving || refusal.is_some()).then_some(refusal)
        })?;
        cluster.apply_action("kill", &cluster.nodes);
        cluster.apply_action("accept-loss", []);
        cluster.apply_action("up", []);
        Some(refusal)
    }

    /// Requires that the nodes whose disks fail exit.
    pub(super) fn run_disk_error(&mut self, fault: Fault, targets: &[&Node]) {
        let cluster = self.run.cluster;
        let min_exit_count = if fault == Fault::FullDisk {
            self.set_disk_faults(targets, DiskFault::Full);
            self.require_failover();
            targets.len()
        } else {
            self.set_disk_faults(targets, DiskFault::SyncError);
            // The remaining minority may have nothing more to write.
            targets.len().div_ceil(2)
        };
        let description = format!("the exit of {min_exit_count} nodes after {fault:?}");
        self.run.retry_until_success(&description, |_| {
            std::thread::sleep(Duration::from_millis(50));
            let nodes = cluster.query_status(&[]);
            let exit_count = nodes.iter().filter(|node| node.state == "stopped").count();
            (exit_count >= min_exit_count).then_some(())
        });
        let name = "replica: exited after a disk error";
        self.run.recorder.add_count(name, min_exit_count);
        cluster.apply_action("kill", targets.to_vec());
        self.restart_without_unsynced_writes(targets, 0.5);
    }

    pub(super) fn set_disk_faults(&self, nodes: &[&Node], fault: DiskFault) {
        for node in nodes {
            self.run.cluster.set_disk_fault(node, fault);
        }
    }

    /// Returns the count of the nodes that wrote during the fault. A torn write of a short record
    /// often keeps the whole record, and one replica that has it hides the loss at all others.
    pub(super) fn restart_without_unsynced_writes(
        &mut self,
        nodes: &[&Node],
        tear_probability: f64,
    ) -> usize {
        let cluster = self.run.cluster;
        let write_counts = Vec::from_iter((nodes.iter()).filter_map(|node| {
            let is_torn = self.random.random_bool(tear_probability);
            cluster.roll_back_writes(node, is_torn, &mut self.random)
        }));
        let name = "replica: unsynced writes rolled back";
        self.run.recorder.add_count(name, write_counts.iter().sum());
        cluster.apply_action("start", nodes.to_vec());
        // The log would otherwise hide the loss of a whole disk by copying it from other replicas.
        for node in nodes {
            if node.data_directory.join("corrupt-1").exists() {
                eprintln!(
                    "{} found corruption after losing only unsynced writes",
                    node.name
                );
                // Unlike a panic, this lets the reads that follow show what was lost.
                self.run.failure_time.get_or_init(Instant::now);
            }
        }
        write_counts.len()
    }

    fn get_backup_directory(&self, node: &Node) -> PathBuf {
        let directory = self.run.cluster.get_directory();
        directory.join("backups").join(&node.name)
    }

    fn damage_disk(&mut self, fault: Fault, node: &Node) {
        let directory = &node.data_directory;
        match fault {
            Fault::OldDisk => replace_directory(&self.get_backup_directory(node), directory),
            Fault::CorruptDisk => corrupt_segments(node, &mut self.random),
            _ => fs::remove_dir_all(directory).unwrap(),
        }
        (self.run.recorder).add_count(&format!("replica: {fault:?}"), 1);
    }
}
