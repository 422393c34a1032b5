//! Overlapping faults of whole machines and their agents, while the controller heals and an operator changes the topology.
//!
//! A round begins with the loss of one machine, which must heal unattended. Random steps follow. Then all faults end,
//! and the cluster must reach its topology and serve. A round loses at most one machine's disks.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Child, Stdio};
use std::time::Instant;

use pavane::runtime::config::{ClusterDirectory, erase_restart_proof};
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{DiskFault, Nemesis};
use crate::agents::{
    INITIAL_MACHINE_COUNT, REPLACEMENT_DELAY, ZONE_COUNT, format_machine_name, set_machines,
};
use crate::cluster::run_command;
use crate::settings::TIMEOUT;

const STEPS_PER_ROUND: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    PowerLoss,
    Pause,
    /// The nodes of the store drop all messages of other machines, and the agent is paused.
    Partition,
    KillAgent,
    /// SIGTERM, which also stops the agent's nodes.
    StopAgent,
    KillNodes,
    AddMachine,
    RemoveMachine,
    ChangeSettings,
    /// Starts the command with these arguments, which may fail.
    Command(&'static [&'static str]),
    /// Kills the running commands.
    KillCommands,
    /// Lets the controller find the silent machines dead.
    Wait,
    Heal,
}

const STEP_WEIGHTS: [(Step, u32); 14] = [
    (Step::PowerLoss, 5),
    (Step::Pause, 3),
    (Step::Partition, 2),
    (Step::KillAgent, 2),
    (Step::StopAgent, 1),
    (Step::KillNodes, 2),
    (Step::AddMachine, 2),
    (Step::RemoveMachine, 3),
    (Step::ChangeSettings, 1),
    (Step::Command(&["restart"]), 1),
    (Step::Command(&["down"]), 1),
    (Step::KillCommands, 1),
    (Step::Wait, 5),
    (Step::Heal, 8),
];

struct Fleet {
    topology: toml::Table,
    /// The machines of `topology`.
    machines: BTreeSet<usize>,
    /// The machines that have left `topology` in this round.
    removed_machines: BTreeSet<usize>,
    faulty_machines: BTreeSet<usize>,
    next_machine: usize,
    commands: Vec<Child>,
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.kill_commands();
    }
}

impl Fleet {
    fn list_machines(&self) -> Vec<usize> {
        Vec::from_iter(self.machines.union(&self.removed_machines).copied())
    }

    fn kill_commands(&mut self) {
        for mut command in self.commands.drain(..) {
            _ = command.kill();
            _ = command.wait();
        }
    }
}

fn list_nodes(status: &Value) -> impl Iterator<Item = &Value> {
    let lists = [&status["nodes"], &status["controller"]["nodes"]];
    lists.into_iter().flat_map(Value::as_array).flatten()
}

fn get_machine(node: &Value) -> usize {
    node["machine"].as_str().unwrap()[1..].parse().unwrap()
}

fn is_settled(status: &Value) -> bool {
    let controller = &status["controller"];
    status["is_serving"] == true
        && controller["is_serving"] == true
        && controller["pending_steps"] == json!([])
        && list_nodes(status).all(|node| node["state"] == "serving")
}

impl Nemesis<'_> {
    /// Runs at least two rounds, and continues until `deadline`.
    pub fn run_machine_faults(&mut self, deadline: Instant) {
        let path = self.run.cluster.get_directory().join("topology.toml");
        let mut fleet = Fleet {
            topology: fs::read_to_string(path).unwrap().parse().unwrap(),
            machines: BTreeSet::from_iter(0..INITIAL_MACHINE_COUNT),
            removed_machines: BTreeSet::new(),
            faulty_machines: BTreeSet::new(),
            next_machine: INITIAL_MACHINE_COUNT,
            commands: Vec::new(),
        };
        for _ in (0..).take_while(|&index| index < 2 || Instant::now() < deadline) {
            self.lose_machine(&mut fleet);
            for _ in 0..STEPS_PER_ROUND {
                self.run.propagate_failure();
                let step = STEP_WEIGHTS.choose_weighted(&mut self.random, |step| step.1);
                self.run_machine_step(&mut fleet, step.unwrap().0);
                self.sleep_randomly(0..600);
            }
            self.end_machine_round(&mut fleet);
        }
    }

    /// Cuts the power of every machine, and starts its agent again.
    pub(super) fn restart_all_machines(&mut self) {
        let cluster = self.run.cluster;
        let mut machines = Vec::from_iter(cluster.agents.lock().unwrap().keys().copied());
        machines.retain(|&machine| cluster.is_agent_running(machine));
        self.cut_machine_power(&machines);
        machines
            .iter()
            .for_each(|&machine| cluster.start_agent(machine));
        self.wait_for_fleet("the cold restart", is_settled);
        self.verify_service();
    }

    /// Also gives the clients the addresses of the gateways that have moved.
    fn query_fleet_status(&self) -> Value {
        self.run.cluster.query_raw_status(&[])
    }

    fn wait_for_fleet(&self, description: &str, is_expected: impl Fn(&Value) -> bool) {
        let start_time = Instant::now();
        let path = self.run.cluster.get_directory().join("status.json");
        self.run.retry_until_success(description, |_| {
            let status = self.query_fleet_status();
            fs::write(&path, status.to_string()).unwrap();
            is_expected(&status).then_some(())
        });
        println!("  {description} took {:.1?}", start_time.elapsed());
    }

    fn print_machine_step(&self, description: &str, machines: &[usize]) {
        let seconds = self.run.recorder.get_time() as f64 / 1e9;
        println!("{seconds:.3} s: {description}, machines {machines:?}");
        (self.run.recorder).add_count(&format!("fault: {description}"), 1);
    }

    /// Half of the losses are reinstalled at once with empty disks. The others must be replaced.
    fn lose_machine(&mut self, fleet: &mut Fleet) {
        let cluster = self.run.cluster;
        let status = self.query_fleet_status();
        let machine = get_machine(list_nodes(&status).choose(&mut self.random).unwrap());
        self.cut_machine_power(&[machine]);
        if self.random.random_bool(0.5) {
            self.print_machine_step("a reinstallation", &[machine]);
            fs::remove_dir_all(cluster.get_machine_directory(machine)).unwrap();
            run_command(
                cluster
                    .create_command("token")
                    .arg(format_machine_name(machine)),
            );
            cluster.start_agent(machine);
            self.require_failover();
        } else {
            self.print_machine_step("a dead machine", &[machine]);
            fleet.faulty_machines.insert(machine);
            self.require_failover();
        }
        self.wait_for_fleet("the healing", is_settled);
        self.verify_service();
    }

    fn cut_machine_power(&mut self, machines: &[usize]) {
        let cluster = self.run.cluster;
        let disks = Vec::from_iter(
            machines
                .iter()
                .flat_map(|&machine| cluster.list_disks(machine)),
        );
        for node in &disks {
            let delay_ms = *[0, 0, 10, 150].choose(&mut self.random).unwrap();
            cluster.set_disk_fault(node, DiskFault::SyncDelay(delay_ms));
        }
        self.sleep_randomly(100..400);
        for &machine in machines {
            cluster.signal_agent(machine, Signal::STOP);
            cluster.signal_nodes(machine, Signal::STOP);
        }
        let root = cluster.get_directory();
        let ids = [root.to_owned(), root.join("control")].map(|path| {
            ClusterDirectory::new(path)
                .load_manifest()
                .unwrap()
                .cluster_id
        });
        for name in machines
            .iter()
            .flat_map(|&machine| cluster.kill_machine(machine))
        {
            for id in ids {
                erase_restart_proof(id, &name).unwrap();
            }
        }
        for node in &disks {
            let is_torn = self.random.random_bool(0.5);
            let write_count = cluster.roll_back_writes(node, is_torn, &mut self.random);
            (self.run.recorder).add_count(
                "replica: unsynced writes rolled back",
                write_count.unwrap_or(0),
            );
        }
    }

    /// Chooses one machine, often that of a leader or of a moving node; or its zone; or all.
    fn choose_machines(&mut self, fleet: &Fleet, status: &Value) -> Vec<usize> {
        let machines = fleet.list_machines();
        let mut nodes = Vec::from_iter(list_nodes(status));
        nodes.shuffle(&mut self.random);
        match self.random.random_range(0..4) {
            0 => {
                nodes.sort_by_key(|node| node["kind"] != "controller" || node["is_leader"] != true)
            }
            1 => nodes.sort_by_key(|node| node["kind"] != "sequencer" || node["is_leader"] != true),
            2 => nodes.sort_by_key(|node| {
                node["state"] == "serving" || fleet.faulty_machines.contains(&get_machine(node))
            }),
            _ => {}
        }
        let machine = get_machine(nodes[0]);
        match self.random.random_range(0..12) {
            0 => machines,
            1 | 2 => Vec::from_iter(
                machines
                    .into_iter()
                    .filter(|other| other % ZONE_COUNT == machine % ZONE_COUNT),
            ),
            3 => vec![*machines.choose(&mut self.random).unwrap()],
            _ => vec![machine],
        }
    }

    fn run_machine_step(&mut self, fleet: &mut Fleet, step: Step) {
        let cluster = self.run.cluster;
        let status = self.query_fleet_status();
        let mut machines = self.choose_machines(fleet, &status);
        match step {
            Step::AddMachine => machines = vec![fleet.next_machine],
            Step::RemoveMachine => machines.truncate(1),
            Step::Heal => {
                machines = Vec::from_iter(fleet.faulty_machines.iter().copied());
                machines.shuffle(&mut self.random);
                machines.truncate(self.random.random_range(1..=machines.len().max(1)));
            }
            Step::ChangeSettings | Step::Command(_) | Step::KillCommands | Step::Wait => {
                machines.clear()
            }
            Step::KillNodes => {}
            _ => fleet.faulty_machines.extend(&machines),
        }
        self.print_machine_step(&format!("{step:?}"), &machines);
        for &machine in &machines {
            match step {
                Step::Pause => {
                    cluster.signal_agent(machine, Signal::STOP);
                    cluster.signal_nodes(machine, Signal::STOP);
                }
                Step::Partition => {
                    cluster.signal_agent(machine, Signal::STOP);
                    let others = list_nodes(&status).filter(|node| {
                        get_machine(node) != machine && node["kind"] != "controller"
                    });
                    let names = Vec::from_iter(others.map(|node| &node["name"]));
                    self.partition_machine(
                        machine,
                        &json!({"drop_to": names, "drop_from": names, "drop_relayed": true}),
                    );
                }
                Step::KillAgent => cluster.kill_agent(machine),
                Step::StopAgent => cluster.signal_agent(machine, Signal::TERM),
                Step::KillNodes => _ = cluster.signal_nodes(machine, Signal::KILL),
                Step::Heal => self.heal_machine(fleet, machine),
                _ => {}
            }
        }
        match step {
            Step::PowerLoss => self.cut_machine_power(&machines),
            Step::AddMachine => self.add_machine(fleet),
            Step::RemoveMachine => {
                let zone = machines[0] % ZONE_COUNT;
                if fleet.machines.remove(&machines[0]) {
                    fleet.removed_machines.insert(machines[0]);
                }
                while !(fleet.machines.iter()).any(|machine| machine % ZONE_COUNT == zone) {
                    fleet.machines.insert(fleet.next_machine);
                    fleet.faulty_machines.insert(fleet.next_machine);
                    fleet.next_machine += 1;
                }
                self.start_apply(fleet);
            }
            Step::ChangeSettings => {
                let runtime = fleet.topology["runtime"].as_table_mut().unwrap();
                runtime.insert(
                    "max_connections".into(),
                    self.random.random_range(8000..16000).into(),
                );
                self.start_apply(fleet);
            }
            Step::Command(arguments) => {
                let mut command = cluster.create_command(arguments[0]);
                command.args(&arguments[1..]).arg("--timeout=5");
                (fleet.commands).push(command.stdout(Stdio::null()).spawn().unwrap());
            }
            Step::KillCommands => fleet.kill_commands(),
            Step::Wait => {
                std::thread::sleep(REPLACEMENT_DELAY.mul_f64(self.random.random_range(0.8..1.3)))
            }
            _ => {}
        }
    }

    /// Sends `partition` to the nodes that `machine` runs according to its own manifest.
    fn partition_machine(&self, machine: usize, partition: &Value) {
        let cluster = self.run.cluster;
        let directory = ClusterDirectory::new(cluster.get_machine_directory(machine));
        let nodes = directory.load_manifest().map(|manifest| manifest.nodes);
        for node in nodes.unwrap_or_default() {
            if node.machine == Some(format_machine_name(machine)) {
                let mut connection =
                    cluster.connect_to_address(node.address.to_string().parse().unwrap());
                _ = connection.post_json("/partition", partition, REPLACEMENT_DELAY / 10);
            }
        }
    }

    /// A machine that the controller has yet to invite stays faulty.
    fn heal_machine(&self, fleet: &mut Fleet, machine: usize) {
        let cluster = self.run.cluster;
        cluster.signal_nodes(machine, Signal::CONT);
        self.partition_machine(machine, &json!({}));
        cluster.signal_agent(machine, Signal::CONT);
        if cluster.get_token_path(machine).exists() {
            cluster.start_agent(machine);
            fleet.faulty_machines.remove(&machine);
        }
    }

    fn add_machine(&self, fleet: &mut Fleet) {
        fleet.machines.insert(fleet.next_machine);
        fleet.faulty_machines.insert(fleet.next_machine);
        fleet.next_machine += 1;
        self.start_apply(fleet);
    }

    fn save_topology(&self, fleet: &mut Fleet) {
        let machines = fleet.machines.iter().copied();
        set_machines(&mut fleet.topology, machines, self.run.settings.seed);
        let directory = self.run.cluster.get_directory();
        fs::write(directory.join("topology.new"), fleet.topology.to_string()).unwrap();
        fs::rename(
            directory.join("topology.new"),
            directory.join("topology.toml"),
        )
        .unwrap();
    }

    fn start_apply(&self, fleet: &mut Fleet) {
        self.save_topology(fleet);
        let mut command = self.run.cluster.create_apply_command();
        command.arg("--timeout=5").stdout(Stdio::null());
        fleet.commands.push(command.spawn().unwrap());
    }

    fn end_machine_round(&mut self, fleet: &mut Fleet) {
        let cluster = self.run.cluster;
        self.print_machine_step("the end of the round", &[]);
        fleet.kill_commands();
        // The next round needs a spare in each zone.
        while (0..ZONE_COUNT).any(|zone| {
            fleet
                .machines
                .iter()
                .filter(|machine| *machine % ZONE_COUNT == zone)
                .count()
                < 2
        }) {
            let zone_size = (fleet.machines.iter())
                .filter(|machine| *machine % ZONE_COUNT == fleet.next_machine % ZONE_COUNT)
                .count();
            if zone_size < 2 {
                fleet.machines.insert(fleet.next_machine);
            }
            fleet.next_machine += 1;
        }
        self.save_topology(fleet);
        for machine in fleet.list_machines() {
            self.heal_machine(fleet, machine);
        }
        // An agent that got SIGTERM while it was paused exits only now.
        let start_agents = || {
            for &machine in &fleet.machines {
                if cluster.get_token_path(machine).exists() {
                    cluster.start_agent(machine);
                }
            }
        };
        let timeout_argument = format!("--timeout={}", TIMEOUT.as_secs());
        for mut command in [cluster.create_apply_command(), cluster.create_command("up")] {
            let mut process = command.arg(&timeout_argument).spawn().unwrap();
            while process.try_wait().unwrap().is_none() {
                start_agents();
                self.query_fleet_status();
            }
            assert!(process.wait().unwrap().success(), "{command:?} failed");
        }
        self.wait_for_fleet("the topology", |status| {
            start_agents();
            is_settled(status)
                && list_nodes(status).all(|node| fleet.machines.contains(&get_machine(node)))
        });
        for machine in std::mem::take(&mut fleet.removed_machines) {
            let start_time = Instant::now();
            while cluster.is_agent_running(machine) && start_time.elapsed() < 3 * REPLACEMENT_DELAY
            {
                self.sleep_randomly(10..20);
            }
            if cluster.is_agent_running(machine) {
                println!("  the agent of the removed machine {machine} keeps running");
                (self.run.recorder).add_count("agent: keeps running after its removal", 1);
            }
            cluster.kill_machine(machine);
        }
        fleet.faulty_machines.clear();
        self.verify_service();
    }
}
