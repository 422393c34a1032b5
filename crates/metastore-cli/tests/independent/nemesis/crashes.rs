//! The faults in which nodes stop and restart.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use rand::prelude::*;

use super::disk::{DiskFault, corrupt_segments, replace_directory};
use super::{Fault, Nemesis};
use crate::cluster::Node;

/// Much longer than a round, so that an acknowledgement that skips a sync reaches its client first.
const POWER_LOSS_SYNC_DELAY_MS: u32 = 150;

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

    pub(super) fn run_cold_restart(&mut self, fault: Fault, targets: &[&Node]) {
        let cluster = self.run.cluster;
        cluster.apply_action("kill", &cluster.nodes);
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
        self.run.cluster.apply_action("kill", targets.to_vec());
        let written_node_count = self.restart_without_unsynced_writes(targets);
        assert!(
            written_node_count > 0 || targets.len() < self.run.cluster.nodes.len(),
            "commits were acknowledged, but disk_shim.c intercepted no write"
        );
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
        self.restart_without_unsynced_writes(targets);
    }

    pub(super) fn set_disk_faults(&self, nodes: &[&Node], fault: DiskFault) {
        for node in nodes {
            self.run.cluster.set_disk_fault(node, fault);
        }
    }

    /// Returns the count of the nodes that wrote during the fault.
    fn restart_without_unsynced_writes(&mut self, nodes: &[&Node]) -> usize {
        let cluster = self.run.cluster;
        let write_counts = Vec::from_iter(
            (nodes.iter()).filter_map(|node| cluster.roll_back_writes(node, &mut self.random)),
        );
        let name = "replica: unsynced writes rolled back";
        self.run.recorder.add_count(name, write_counts.iter().sum());
        cluster.apply_action("start", nodes.to_vec());
        // The log would otherwise hide the loss of a whole disk by copying it from other replicas.
        for node in nodes {
            assert!(
                !node.data_directory.join("corrupt-1").exists(),
                "{} found corruption after losing only unsynced writes",
                node.name
            );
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
