//! Injects faults, within the fault model of `docs/store/guarantees.md`, and requires progress.

mod broken_links;
mod commands;
mod crashes;
mod disk;
mod machines;
mod operations;
mod overlapping;
mod partitions;
mod shortages;
mod snapshots;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rand::prelude::*;

use crate::client::{Client, Run};
use crate::cluster::Node;
use crate::keys::DATA_KEY_COUNT;

pub use disk::DiskFault;

/// The most groups whose disks are copied or damaged at once, and that most other faults affect.
const MAX_TARGET_GROUP_COUNT: usize = 4;
/// A deposed leader answers no read if one of its timers writes first, as for the expiry of a lease.
const DEPOSITION_COUNT: usize = 5;

/// Unless stated, the targets of a fault are a minority, usually with the leader, of several groups.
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
    /// A `Partition` of idle leaders, which are paused and then resume with reads queued.
    DeposedLeader,
    /// Cuts every replica of one shard off from the others.
    MajorityPartition,
    /// Restarts the targets with the disks that they had at the last cold restart.
    OldDisk,
    EmptyDisk,
    CorruptDisk,
    SlowDisk,
    /// The targets' writes fail, and they must exit.
    FullDisk,
    /// The syncs of every replica of one group fail. They must exit, and lose their unsynced writes.
    SyncError,
    /// The targets lose their unsynced writes.
    MinorityPowerLoss,
    /// Every node loses its unsynced writes, after the disks of this node kind were slow.
    PowerLoss(&'static str),
    /// A power loss of every node directly after a put on an otherwise idle store.
    PowerLossAfterPut,
    /// Kills and restarts every node.
    ColdRestart,
    /// The same, and the targets return with empty disks.
    ColdRestartWithDiskLoss,
    /// Restarts the targets one at a time with SIGTERM, so that a leader transfers its leadership.
    RollingRestart,
    /// Stops every node with SIGTERM, and starts it again.
    Shutdown,
    /// Moves one target of each group to a new port.
    Move,
    /// A `RollingRestart` and a `Kill`, while many transactions write the same keys at once.
    HotKeys,
}

/// Each cycle starts with these. After the loss of a commit the store may stop answering, so the fault
/// that proves such a loss comes before the other power losses.
const FIRST_FAULTS: [Fault; 2] = [Fault::ColdRestart, Fault::PowerLossAfterPut];
/// The other faults of a cycle, which run in random order.
const SHUFFLED_FAULTS: [Fault; 21] = [
    Fault::Kill,
    Fault::Pause,
    Fault::Partition,
    Fault::PartitionInbound,
    Fault::PartitionOutbound,
    Fault::DeposedLeader,
    Fault::MajorityPartition,
    Fault::OldDisk,
    Fault::EmptyDisk,
    Fault::CorruptDisk,
    Fault::SlowDisk,
    Fault::FullDisk,
    Fault::SyncError,
    Fault::MinorityPowerLoss,
    Fault::PowerLoss("shard"),
    Fault::PowerLoss("sequencer"),
    Fault::ColdRestartWithDiskLoss,
    Fault::RollingRestart,
    Fault::Shutdown,
    Fault::Move,
    Fault::HotKeys,
];

pub struct Nemesis<'a> {
    run: &'a Run<'a>,
    /// One client for each key set.
    probes: Vec<Client<'a>>,
    random: StdRng,
    /// The groups whose disks the last cold restart copied.
    backup_groups: BTreeSet<Option<String>>,
    /// The longest time from the injection of a minority fault to a commit on all shards.
    pub max_failover_time: Duration,
}

impl<'a> Nemesis<'a> {
    pub fn new(run: &'a Run<'a>) -> Self {
        Self {
            run,
            probes: Vec::from_iter((0..run.keys.count_key_sets()).map(|_| Client::new(run))),
            random: StdRng::seed_from_u64(run.settings.seed),
            backup_groups: BTreeSet::new(),
            max_failover_time: Duration::ZERO,
        }
    }

    /// Injects and heals each kind of fault once, and continues until `deadline`.
    pub fn run_faults(&mut self, deadline: Instant) {
        for cycle_index in 0.. {
            let mut faults = SHUFFLED_FAULTS;
            faults.shuffle(&mut self.random);
            for fault in FIRST_FAULTS.into_iter().chain(faults) {
                if cycle_index > 0 && Instant::now() >= deadline {
                    return;
                }
                self.run_fault(fault);
            }
        }
    }

    /// Restarts the idle cluster, so that the last reads come from the disks, and requires that the
    /// leases which were held across the restart expire.
    pub fn run_final_restart(&mut self) {
        self.run_probes(|probe, key_set| probe.require_lease(key_set, 500));
        self.run_fault(Fault::ColdRestart);
        self.run_probes(Client::wait_for_lease_expiry);
        self.probes[0].read_retained_log();
    }

    fn run_fault(&mut self, fault: Fault) {
        self.run.propagate_failure();
        // Every node serves, which includes that every replica votes again.
        let nodes = self.run.cluster.query_status(&["--wait"]);
        let targets = self.choose_targets(fault, &nodes);
        let names = Vec::from_iter(targets.iter().take(12).map(|node| &node.name));
        let seconds = self.run.recorder.get_time() as f64 / 1e9;
        println!(
            "{seconds:.3} s: {fault:?}, {} targets {names:?}",
            targets.len()
        );
        self.run.recorder.add_count(&format!("fault: {fault:?}"), 1);

        match fault {
            Fault::Pause => {
                self.run.cluster.apply_action("pause", targets.clone());
                self.require_failover();
                self.run.cluster.apply_action("resume", targets);
            }
            Fault::Partition | Fault::PartitionInbound | Fault::PartitionOutbound => {
                let partition = self.create_partition(fault, &targets);
                self.require_failover();
                self.heal_partition(&partition);
            }
            Fault::DeposedLeader => self.repeat_deposed_leader(&nodes),
            Fault::MajorityPartition => self.run_majority_partition(&targets),
            Fault::Kill | Fault::OldDisk | Fault::EmptyDisk | Fault::CorruptDisk => {
                self.run_restart(fault, &targets);
            }
            Fault::SlowDisk => {
                self.set_disk_faults(&targets, DiskFault::SyncDelay(700));
                self.require_failover();
                self.set_disk_faults(&targets, DiskFault::None);
            }
            Fault::FullDisk | Fault::SyncError => self.run_disk_error(fault, &targets),
            Fault::MinorityPowerLoss => self.run_power_loss(&targets, |_| true),
            Fault::PowerLoss(slow_kind) => {
                self.run_power_loss(&Vec::from_iter(&nodes), |node| node.kind == slow_kind);
            }
            Fault::PowerLossAfterPut => self.run_power_loss_after_put(),
            Fault::ColdRestart | Fault::ColdRestartWithDiskLoss => {
                self.run_cold_restart(fault, &targets);
            }
            Fault::RollingRestart => self.run.cluster.apply_action("restart", targets),
            Fault::Shutdown => {
                self.run.cluster.apply_action("down", []);
                self.run.cluster.apply_action("up", []);
            }
            Fault::Move => self.run_move(targets),
            Fault::HotKeys => self.run_hot_keys(&targets),
        }
        self.verify_service();
    }

    /// Requires that every gateway answers reads, and that every shard commits.
    fn verify_service(&mut self) {
        // The reads go first, since a commit could hide that an earlier one was lost.
        self.run_probes(Client::read_at_all_gateways);
        self.commit_on_all_shards();
        self.run_probes(Client::read_at_all_gateways);
        self.run_probes(|probe, _| probe.read_random_log_page());
    }

    /// The repetitions have their own random numbers, so their count does not affect the later faults.
    fn repeat_deposed_leader(&mut self, nodes: &[Node]) {
        self.run_deposed_leader(nodes);
        let own_random = StdRng::seed_from_u64(!self.run.settings.seed);
        let random = std::mem::replace(&mut self.random, own_random);
        for _ in 1..DEPOSITION_COUNT {
            self.commit_on_all_shards();
            self.run_deposed_leader(&self.run.cluster.query_status(&["--wait"]));
        }
        self.random = random;
    }

    /// Returns up to [`MAX_TARGET_GROUP_COUNT`] of the groups of `nodes`, in random order.
    fn choose_groups<'n>(&mut self, nodes: &'n [Node], is_any_count: bool) -> Vec<&'n [Node]> {
        let mut groups = list_groups(nodes);
        groups.shuffle(&mut self.random);
        // Among 64 shards, the sequencer would otherwise almost never be a target.
        if groups.len() > MAX_TARGET_GROUP_COUNT && self.random.random_bool(0.5) {
            groups.sort_by_key(|replicas| replicas[0].kind != "sequencer");
        }
        if !is_any_count {
            groups.truncate(MAX_TARGET_GROUP_COUNT);
        }
        groups
    }

    fn choose_targets<'n>(&mut self, fault: Fault, nodes: &'n [Node]) -> Vec<&'n Node> {
        let is_disk_lost = matches!(
            fault,
            Fault::EmptyDisk | Fault::CorruptDisk | Fault::ColdRestartWithDiskLoss
        );
        let is_any_count = fault == Fault::OldDisk || !is_disk_lost && self.random.random_bool(0.3);
        let mut groups = self.choose_groups(nodes, is_any_count);
        match fault {
            Fault::DeposedLeader
            | Fault::PowerLoss(_)
            | Fault::PowerLossAfterPut
            | Fault::ColdRestart => return Vec::new(),
            Fault::SyncError => return Vec::from_iter(groups[0]),
            Fault::MajorityPartition => {
                groups.retain(|replicas| replicas[0].kind == "shard");
                return Vec::from_iter(groups[0]);
            }
            Fault::OldDisk => groups.retain(|nodes| self.backup_groups.contains(&nodes[0].group)),
            _ => {}
        }
        groups.truncate(self.random.random_range(1..=groups.len()));
        let mut targets = Vec::new();
        for replicas in groups {
            let mut replicas = Vec::from_iter(replicas);
            assert!(replicas.len() >= 3, "each group needs at least 3 replicas");
            replicas.shuffle(&mut self.random);
            if self.random.random_bool(0.8) {
                replicas.sort_by_key(|node| node.is_leader != Some(true));
            }
            targets.extend(&replicas[..self.random.random_range(1..=(replicas.len() - 1) / 2)]);
        }
        let gateway_count = self.run.count_commit_gateways();
        if matches!(fault, Fault::Kill | Fault::Pause) && gateway_count > 1 {
            let mut gateways = nodes.iter().filter(|node| node.kind == "gateway");
            targets.extend(gateways.nth(self.random.random_range(0..gateway_count)));
        }
        targets
    }

    /// Calls `action` for all key sets concurrently.
    fn run_probes(&mut self, action: impl Fn(&mut Client<'a>, usize) + Sync) {
        std::thread::scope(|scope| {
            for (key_set, probe) in self.probes.iter_mut().enumerate() {
                let action = &action;
                scope.spawn(move || action(probe, key_set));
            }
        });
    }

    /// Returns once a transaction on all data keys has committed in every key set.
    pub fn commit_on_all_shards(&mut self) {
        let keys = Vec::from_iter(0..DATA_KEY_COUNT);
        self.run_probes(|probe, key_set| probe.require_commit(key_set, &keys));
    }

    /// Requires commits while a minority is faulty, and then keeps the fault under load.
    fn require_failover(&mut self) {
        let start_time = Instant::now();
        self.commit_on_all_shards();
        let failover_time = start_time.elapsed();
        if failover_time > self.max_failover_time {
            println!("  the longest failover so far: {failover_time:.1?}");
            self.max_failover_time = failover_time;
        }
        let name = "progress: commits on all shards during a minority's fault";
        self.run.recorder.add_count(name, 1);
        self.sleep_randomly(100..600);
    }

    fn sleep_randomly(&mut self, milliseconds: std::ops::Range<u64>) {
        std::thread::sleep(Duration::from_millis(
            self.random.random_range(milliseconds),
        ));
    }
}

/// Returns the replicas of each group.
fn list_groups(nodes: &[Node]) -> Vec<&[Node]> {
    let groups = nodes.chunk_by(|left, right| left.group == right.group);
    Vec::from_iter(groups.filter(|nodes| nodes[0].group.is_some()))
}
