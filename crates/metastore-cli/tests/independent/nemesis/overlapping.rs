//! Faults that begin and end independently of each other.
//!
//! A round is a random sequence of steps, after which all faults end and every node must serve.
//! In alternate rounds, any number of replicas may be unavailable. No round loses or damages the
//! disks of more than a minority of a group at once.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use rand::prelude::*;

use super::commands::Backup;
use super::disk::{DiskFault, corrupt_segments};
use super::{Fault, MAX_TARGET_GROUP_COUNT, Nemesis};
use crate::cluster::Node;

const STEPS_PER_ROUND: usize = 24;
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Kill,
    PowerLoss,
    Pause,
    Partition(Fault),
    SlowDisk,
    LoseDisk(DiskLoss),
    /// `pavane cluster restart`, which may be refused.
    Restart,
    /// `pavane cluster move` of a running or stopped replica, which may be refused.
    Move,
    /// `pavane cluster backup`, which may fail.
    Backup,
    /// Ends the outages of some nodes.
    Heal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum DiskLoss {
    Empty,
    OldCopy,
    /// The progress record returns too, so the node does not detect the loss.
    OldSnapshot,
    /// Another machine gets the address. It may have run the replica before, in the same boot.
    OtherMachine,
    Corruption,
}

const STEP_WEIGHTS: [(Step, u32); 16] = [
    (Step::Kill, 4),
    (Step::PowerLoss, 3),
    (Step::Pause, 3),
    (Step::Partition(Fault::Partition), 2),
    (Step::Partition(Fault::PartitionInbound), 1),
    (Step::Partition(Fault::PartitionOutbound), 1),
    (Step::SlowDisk, 2),
    (Step::LoseDisk(DiskLoss::Empty), 2),
    (Step::LoseDisk(DiskLoss::OldCopy), 2),
    (Step::LoseDisk(DiskLoss::OldSnapshot), 3),
    (Step::LoseDisk(DiskLoss::OtherMachine), 4),
    (Step::LoseDisk(DiskLoss::Corruption), 2),
    (Step::Restart, 1),
    (Step::Move, 2),
    (Step::Backup, 1),
    (Step::Heal, 16),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outage {
    Stopped,
    Paused,
    Partitioned,
    SlowDisk,
}

#[derive(Clone, Default)]
struct NodeState {
    outage: Option<Outage>,
    /// Whether the node has not been seen to serve since its last fault.
    is_faulty: bool,
    /// Whether it has not been seen to serve since it lost its restart proof.
    must_rejoin: bool,
    /// Whether it has not been seen to serve since it lost its disk.
    has_lost_disk: bool,
    /// Whether it has also returned to an earlier disk since.
    has_old_disk: bool,
    /// Whether its log was corrupted in this round. A replica serves before it has repaired that.
    is_damaged: bool,
}

/// The state of one round. Indices refer to `nodes`.
struct Round<'a> {
    nodes: &'a [Node],
    states: Vec<NodeState>,
    allows_faulty_majority: bool,
    is_previous_release: bool,
    /// Whether a node was faulty before the current step.
    had_faults: bool,
    backups: Vec<Backup>,
}

impl Round<'_> {
    fn list_peers(&self, index: usize) -> Vec<usize> {
        let node = &self.nodes[index];
        let is_peer = |other: &Node| other.kind == node.kind && other.group == node.group;
        Vec::from_iter((0..self.nodes.len()).filter(|&other| is_peer(&self.nodes[other])))
    }

    /// Returns whether the peers of `index` that satisfy `predicate` are a minority.
    fn is_minority(&self, index: usize, predicate: impl Fn(usize, &NodeState) -> bool) -> bool {
        let peers = self.list_peers(index);
        let matches = (peers.iter()).filter(|&&peer| predicate(peer, &self.states[peer]));
        2 * matches.count() < peers.len()
    }

    /// Returns whether a majority of each group runs, and votes or has a restart proof.
    fn has_available_majorities(&self) -> bool {
        let is_unavailable = |_, state: &NodeState| state.outage.is_some() || state.must_rejoin;
        (0..self.nodes.len())
            .filter(|&index| self.states[index].is_faulty)
            .all(|index| self.is_minority(index, is_unavailable))
    }

    fn can_apply(&self, step: Step, index: usize) -> bool {
        let outage = self.states[index].outage;
        let is_applicable = match step {
            Step::Kill | Step::PowerLoss => outage != Some(Outage::Stopped),
            Step::LoseDisk(_) => true,
            Step::Move => matches!(outage, None | Some(Outage::Stopped)),
            _ => outage.is_none(),
        };
        let keeps_data = !matches!(step, Step::LoseDisk(_) | Step::Move)
            || self.is_minority(index, |peer, state| {
                peer == index || state.has_lost_disk || state.is_damaged
            });
        let keeps_majority = self.allows_faulty_majority
            || self.is_minority(index, |peer, state| peer == index || state.is_faulty);
        let is_supported = self.nodes[index].group.is_some()
            || self.nodes[index].kind == "gateway" && matches!(step, Step::Kill | Step::Pause);
        is_supported && is_applicable && keeps_data && keeps_majority
    }

    fn select_nodes(&self, indices: &[usize], predicate: impl Fn(&NodeState) -> bool) -> Vec<Node> {
        let indices = (indices.iter()).filter(|&&index| predicate(&self.states[index]));
        Vec::from_iter(indices.map(|&index| self.nodes[index].clone()))
    }

    fn set_outage(&mut self, indices: &[usize], outage: Option<Outage>) {
        for &index in indices {
            self.states[index].outage = outage;
        }
    }
}

impl Nemesis<'_> {
    /// Runs at least two rounds, and continues until `deadline`.
    pub fn run_overlapping_faults(&mut self, deadline: Instant) {
        let (cluster, settings) = (self.run.cluster, self.run.settings);
        let middle_time = deadline - settings.min_duration / 2;
        let mut is_previous_release = settings.previous_release_directory.is_some();
        for round_index in (0..).take_while(|&index| index < 2 || Instant::now() < deadline) {
            let is_second_half = Instant::now() >= middle_time;
            let nodes = cluster.query_status(&["--wait", "--timeout=120"]);
            let mut round = Round {
                nodes: &nodes,
                states: vec![NodeState::default(); nodes.len()],
                // A background load first meets the faults that must not stop it.
                allows_faulty_majority: round_index % 2 == 1
                    && (settings.background_load.is_none() || is_second_half),
                is_previous_release,
                had_faults: false,
                backups: Vec::new(),
            };
            for _ in 0..STEPS_PER_ROUND {
                self.run_step(&mut round);
            }
            if is_previous_release && is_second_half {
                self.run_upgrade(&mut round);
                is_previous_release = false;
            }
            self.print_step("the end of the round", &[]);
            self.heal_nodes(&mut round, &Vec::from_iter(0..nodes.len()));
            self.wait_for_rejoins(&round);
            self.verify_service();
            // So that each run has one, without a fault.
            if round_index == 0 && !round.is_previous_release {
                cluster.query_status(&["--wait", "--timeout=120"]);
                round.backups.extend(self.attempt_backup(false, || {}));
            }
            (round.backups.into_iter()).for_each(|backup| self.restore_backup(backup));
        }
        assert!(!is_previous_release, "the run ended before its upgrade");
    }

    /// Requires commits while both replicas of each pair are down, and after each has returned.
    pub fn run_pair_faults(&mut self) {
        let losses = [
            DiskLoss::Empty,
            DiskLoss::OldCopy,
            DiskLoss::OldSnapshot,
            DiskLoss::Corruption,
            DiskLoss::OtherMachine,
        ];
        let steps = [Step::Kill, Step::PowerLoss]
            .into_iter()
            .chain(losses.map(Step::LoseDisk));
        for pair in (0..5).flat_map(|second| (0..second).map(move |first| [first, second])) {
            for step in steps.clone() {
                let nodes = self.run.cluster.query_status(&["--wait"]);
                let mut round = Round {
                    nodes: &nodes,
                    states: vec![NodeState::default(); nodes.len()],
                    allows_faulty_majority: false,
                    is_previous_release: false,
                    had_faults: false,
                    backups: Vec::new(),
                };
                let mut indices = pair.map(|replica_index| {
                    let suffix = format!("-{replica_index}");
                    let is_target =
                        |node: &Node| node.group.is_some() && node.name.ends_with(&suffix);
                    Vec::from_iter((0..nodes.len()).filter(|&index| is_target(&nodes[index])))
                });
                indices.shuffle(&mut self.random);
                let description = format!("{step:?}");
                self.print_step(
                    &description,
                    &round.select_nodes(&indices.concat(), |_| true),
                );
                self.run
                    .recorder
                    .add_count(&format!("fault: {description}"), 1);
                self.apply_step(&mut round, step, &indices.concat());
                for replica_indices in indices {
                    self.require_failover();
                    self.heal_nodes(&mut round, &replica_indices);
                }
                self.verify_service();
            }
        }
    }

    /// Waits until the replicas that have lost a disk in this round vote. One whose old disk was absent from a recovery
    /// reports the log that it has set aside, and no majority was rolled back, so the operator deletes that.
    fn wait_for_rejoins(&self, round: &Round) {
        let run = self.run;
        for (node, state) in
            (round.nodes.iter().zip(&round.states)).filter(|(_, state)| state.has_lost_disk)
        {
            run.retry_until_success(&format!("the rejoin of {}", node.name), |_| {
                let status = (run.cluster.create_connection(node)).get_status(STATUS_TIMEOUT)?;
                if (status["problem"].as_str())
                    .is_some_and(|text| text.starts_with("it votes again, but"))
                {
                    assert!(
                        state.has_old_disk,
                        "{} has diverged without an old disk",
                        node.name
                    );
                    assert_eq!(status["is_voting"], true);
                    run.recorder
                        .add_count("replica: set a diverged log aside", 1);
                    let paths =
                        (1..).map(|number| node.data_directory.join(format!("diverged-{number}")));
                    paths
                        .take_while(|path| path.exists())
                        .for_each(|path| fs::remove_dir_all(path).unwrap());
                }
                (status["is_serving"] == true).then_some(())
            });
        }
    }

    fn run_step(&mut self, round: &mut Round) {
        self.run.propagate_failure();
        let weighted_step = STEP_WEIGHTS.choose_weighted(&mut self.random, |step| step.1);
        let step = weighted_step.unwrap().0;
        round.had_faults = (round.states.iter()).any(|state| state.is_faulty || state.is_damaged);
        let indices = self.choose_step_targets(round, step);
        let targets = round.select_nodes(&indices, |_| true);
        if targets.is_empty() && step != Step::Backup {
            return;
        }
        self.print_step(&format!("{step:?}"), &targets);
        self.run.recorder.add_count(&format!("fault: {step:?}"), 1);
        self.apply_step(round, step, &indices);
        if matches!(step, Step::LoseDisk(_)) && self.random.random_bool(0.5) {
            self.heal_nodes(round, &indices);
        }
        self.sleep_randomly(0..300);
        self.update_states(round);
        let has_commit_gateway = (round.nodes.iter().zip(&round.states))
            .filter(|(node, _)| node.kind == "gateway")
            .take(self.run.count_commit_gateways())
            .any(|(_, state)| !state.is_faulty);
        if has_commit_gateway && round.has_available_majorities() && self.random.random_bool(0.4) {
            self.require_failover();
        }
    }

    fn print_step(&self, description: &str, targets: &[Node]) {
        let seconds = self.run.recorder.get_time() as f64 / 1e9;
        let names = Vec::from_iter(targets.iter().take(24).map(|node| &node.name));
        let target_count = targets.len();
        println!("{seconds:.3} s: {description}, {target_count} targets {names:?}");
    }

    /// Chooses the nodes of `step`, and counts them as faulty.
    fn choose_step_targets(&mut self, round: &mut Round, step: Step) -> Vec<usize> {
        let mut indices = Vec::from_iter(0..round.nodes.len());
        indices.shuffle(&mut self.random);
        if step == Step::Heal {
            indices.retain(|&index| round.states[index].outage.is_some());
            indices.truncate(self.random.random_range(1..=indices.len().max(1)));
            return indices;
        }
        let is_supported = match step {
            Step::Backup => false,
            Step::LoseDisk(
                DiskLoss::OldSnapshot | DiskLoss::OtherMachine | DiskLoss::Corruption,
            ) => !round.is_previous_release,
            _ => true,
        };
        indices.retain(|&index| is_supported && round.can_apply(step, index));
        if matches!(
            step,
            Step::LoseDisk(DiskLoss::OldCopy | DiskLoss::OldSnapshot)
        ) {
            indices.retain(|&index| self.run.cluster.has_snapshot(&round.nodes[index]));
        }
        if self.random.random_bool(0.5) {
            indices.sort_by_cached_key(|&index| !self.is_leader(round, index));
        }
        let max_count = match (step, self.random.random_range(0..10)) {
            (Step::Restart | Step::Move, _) => 1,
            (Step::Kill | Step::PowerLoss, 0..2) => indices.len(),
            (Step::LoseDisk(_), _) | (_, ..8) => MAX_TARGET_GROUP_COUNT,
            _ => indices.len() / 5,
        };
        indices.truncate(max_count);
        if max_count == MAX_TARGET_GROUP_COUNT {
            indices.truncate(self.random.random_range(1..=max_count));
        }
        let clears_proof = round.is_previous_release
            || matches!(step, Step::PowerLoss | Step::LoseDisk(_) | Step::Move);
        indices.retain(|&index| {
            let is_target = round.can_apply(step, index);
            let state = &mut round.states[index];
            state.is_faulty |= is_target;
            state.must_rejoin |= is_target && clears_proof;
            state.has_lost_disk |= is_target && matches!(step, Step::LoseDisk(_) | Step::Move);
            is_target
        });
        indices
    }

    fn is_leader(&self, round: &Round, index: usize) -> bool {
        let mut connection = self.run.cluster.create_connection(&round.nodes[index]);
        round.states[index].outage.is_none()
            && (connection.get_status(STATUS_TIMEOUT))
                .is_some_and(|status| status["is_leader"] == true)
    }

    /// Stops counting the nodes as faulty that serve again.
    fn update_states(&self, round: &mut Round) {
        for (node, state) in round.nodes.iter().zip(&mut round.states) {
            if state.is_faulty && state.outage.is_none() {
                let status = (self.run.cluster.create_connection(node)).get_status(STATUS_TIMEOUT);
                if status.is_some_and(|status| status["is_serving"] == true) {
                    *state = NodeState {
                        is_damaged: state.is_damaged,
                        ..NodeState::default()
                    };
                }
            }
        }
    }

    fn apply_step(&mut self, round: &mut Round, step: Step, indices: &[usize]) {
        let cluster = self.run.cluster;
        let targets = round.select_nodes(indices, |_| true);
        let slow_nodes = round.select_nodes(&Vec::from_iter(0..round.nodes.len()), |state| {
            state.outage == Some(Outage::SlowDisk)
        });
        let end_slow_disks = || {
            slow_nodes
                .iter()
                .for_each(|node| cluster.set_disk_fault(node, DiskFault::None))
        };
        match step {
            Step::Kill => {
                self.kill_nodes(round, indices);
                let is_intact = |state: &NodeState| !state.has_lost_disk && !state.is_damaged;
                self.create_snapshots(&round.select_nodes(indices, is_intact));
            }
            Step::PowerLoss => self.lose_power(round, indices),
            Step::Pause => {
                cluster.apply_action("pause", &targets);
                round.set_outage(indices, Some(Outage::Paused));
            }
            Step::Partition(fault) => {
                self.isolate_nodes(fault, &Vec::from_iter(&targets), None);
                round.set_outage(indices, Some(Outage::Partitioned));
            }
            Step::SlowDisk => {
                let fault = DiskFault::SyncDelay(self.random.random_range(20..700));
                self.set_disk_faults(&Vec::from_iter(&targets), fault);
                round.set_outage(indices, Some(Outage::SlowDisk));
            }
            Step::LoseDisk(loss) => self.lose_disks(round, indices, loss),
            Step::Restart | Step::Move => {
                let action = if step == Step::Move {
                    "move"
                } else {
                    "restart"
                };
                self.attempt_command(action, &targets, None, round.had_faults, end_slow_disks);
                cluster.delete_snapshot(&targets[0]);
                let state = &cluster.query_status(&[])[indices[0]].state;
                round.set_outage(indices, (state == "stopped").then_some(Outage::Stopped));
            }
            Step::Backup if round.is_previous_release => {}
            Step::Backup => {
                let backup = self.attempt_backup(round.had_faults, end_slow_disks);
                round.backups.extend(backup);
            }
            Step::Heal => self.heal_nodes(round, indices),
        }
    }

    fn kill_nodes(&self, round: &mut Round, indices: &[usize]) {
        let nodes = round.select_nodes(indices, |state| state.outage != Some(Outage::Stopped));
        if !nodes.is_empty() {
            self.run.cluster.apply_action("kill", &nodes);
        }
        self.set_disk_faults(&Vec::from_iter(&nodes), DiskFault::None);
        round.set_outage(indices, Some(Outage::Stopped));
    }

    /// Keeps the snapshots within a few groups, since each has the size of a replica.
    fn create_snapshots(&mut self, nodes: &[Node]) {
        let cluster = self.run.cluster;
        let groups = BTreeSet::from_iter(cluster.nodes.iter().flat_map(|node| &node.group));
        for node in nodes {
            let mut first_groups = groups.iter().take(MAX_TARGET_GROUP_COUNT);
            if first_groups.any(|&group| node.group.as_ref() == Some(group))
                && (!cluster.has_snapshot(node) || self.random.random_bool(0.5))
            {
                cluster.create_snapshot(node);
            }
        }
    }

    fn lose_power(&mut self, round: &mut Round, indices: &[usize]) {
        let cluster = self.run.cluster;
        for node in round.select_nodes(indices, |state| state.outage != Some(Outage::SlowDisk)) {
            let delay_ms = *[0, 0, 10, 150].choose(&mut self.random).unwrap();
            cluster.set_disk_fault(&node, DiskFault::SyncDelay(delay_ms));
        }
        self.sleep_randomly(100..400);
        let targets = round.select_nodes(indices, |_| true);
        self.cut_power(&Vec::from_iter(&targets));
        for node in &targets {
            let is_torn = self.random.random_bool(0.5);
            let write_count = cluster.roll_back_writes(node, is_torn, &mut self.random);
            let name = "replica: unsynced writes rolled back";
            self.run.recorder.add_count(name, write_count.unwrap_or(0));
        }
        round.set_outage(indices, Some(Outage::Stopped));
    }

    fn lose_disks(&mut self, round: &mut Round, indices: &[usize], loss: DiskLoss) {
        let cluster = self.run.cluster;
        self.kill_nodes(round, indices);
        for &index in indices {
            let node = &round.nodes[index];
            round.states[index].has_old_disk |=
                !matches!(loss, DiskLoss::Empty | DiskLoss::Corruption);
            match loss {
                DiskLoss::OldCopy => cluster.restore_copy(node),
                DiskLoss::OldSnapshot => cluster.restore_snapshot(node),
                DiskLoss::OtherMachine => {
                    cluster.delete_snapshot(node);
                    cluster.exchange_machine(node);
                }
                _ if !node.data_directory.exists() => {}
                DiskLoss::Empty => fs::remove_dir_all(&node.data_directory).unwrap(),
                DiskLoss::Corruption => {
                    corrupt_segments(node, &mut self.random);
                    round.states[index].is_damaged = true;
                }
            }
        }
    }

    fn heal_nodes(&self, round: &mut Round, indices: &[usize]) {
        let select = |outage| round.select_nodes(indices, |state| state.outage == Some(outage));
        self.heal_partition(&select(Outage::Partitioned));
        self.set_disk_faults(&Vec::from_iter(&select(Outage::SlowDisk)), DiskFault::None);
        for (action, outage) in [("resume", Outage::Paused), ("start", Outage::Stopped)] {
            let nodes = select(outage);
            if !nodes.is_empty() {
                self.run.cluster.apply_action(action, &nodes);
            }
        }
        round.set_outage(indices, None);
    }

    /// Stops all nodes amid the round's faults, and installs the current release.
    fn run_upgrade(&mut self, round: &mut Round) {
        let cluster = self.run.cluster;
        let all_indices = Vec::from_iter(0..round.nodes.len());
        if self.random.random_bool(0.5) {
            self.print_step("an upgrade after `down`", &[]);
            cluster.apply_action("down", []);
        } else {
            self.print_step("an upgrade after a power loss", &[]);
            self.lose_power(round, &all_indices);
        }
        self.set_disk_faults(&Vec::from_iter(round.nodes), DiskFault::None);
        round.set_outage(&all_indices, Some(Outage::Stopped));
        cluster.install_current_release(self.run.settings);
        self.run.recorder.add_count("fault: an upgrade", 1);
    }
}
