//! Runs the machines of a topology under `pavane agent`, each in a directory of its own.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::cluster::{Cluster, Node};
use crate::nemesis::DiskFault;
use crate::settings::{Settings, TIMEOUT};

pub const ZONE_COUNT: usize = 5;
pub const INITIAL_MACHINE_COUNT: usize = 2 * ZONE_COUNT;
pub const REPLACEMENT_DELAY: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The agents that have been started and not killed, by machine.
pub type Agents = BTreeMap<usize, Child>;

pub fn format_machine_name(machine: usize) -> String {
    format!("m{machine}")
}

/// Sets the machines of `topology`. Runs with different seeds have different addresses.
pub fn set_machines(topology: &mut toml::Table, machines: impl Iterator<Item = usize>, seed: u64) {
    let tables = machines.map(|machine| {
        toml::Table::from_iter([
            ("name".into(), format_machine_name(machine).into()),
            (
                "host".into(),
                format!("127.108.{}.{}", seed % 256, machine + 1).into(),
            ),
            (
                "domain".into(),
                format!("zone-{}", machine % ZONE_COUNT).into(),
            ),
        ])
    });
    topology.insert("machine".into(), Vec::from_iter(tables).into());
    topology.insert("tls".into(), true.into());
    topology.insert(
        "replacement_delay".into(),
        format!("{REPLACEMENT_DELAY:?}").into(),
    );
}

/// Returns the process that holds the lock on the pid file at `path`.
fn read_pid(path: &Path) -> Option<Pid> {
    File::open(path).ok()?.try_lock_shared().err()?;
    Pid::from_raw(fs::read_to_string(path).ok()?.trim().parse().ok()?)
}

impl Cluster {
    /// Creates the cluster of `topology.toml` with `apply`.
    pub fn create_fleet(&mut self, settings: &Settings) {
        self.nodes = list_shim_nodes(&self.get_directory().join("topology.toml"));
        let mut process = self.create_apply_command();
        process.args(settings.list_build_arguments());
        let mut process = process.spawn().unwrap();
        for machine in 0..INITIAL_MACHINE_COUNT {
            while !self.get_token_path(machine).exists() {
                assert_eq!(process.try_wait().unwrap(), None, "`apply` wrote no token");
                std::thread::sleep(POLL_INTERVAL);
            }
            self.start_agent(machine);
        }
        assert!(process.wait().unwrap().success(), "`apply` failed");
        self.nodes = self.query_status(&[]);
    }

    pub fn create_apply_command(&self) -> Command {
        let mut command = self.create_command("apply");
        command.arg("--topology");
        command.arg(self.get_directory().join("topology.toml"));
        command
    }

    pub fn get_machine_directory(&self, machine: usize) -> PathBuf {
        self.get_directory().join(format_machine_name(machine))
    }

    pub fn get_token_path(&self, machine: usize) -> PathBuf {
        let name = format_machine_name(machine);
        self.get_directory().join(format!("tokens/{name}.token"))
    }

    /// Returns every node of the store, with the directory that it would have on `machine`.
    pub fn list_disks(&self, machine: usize) -> Vec<Node> {
        let directory = self.get_machine_directory(machine).join("nodes");
        Vec::from_iter(self.nodes.iter().map(|node| Node {
            data_directory: directory.join(&node.name),
            ..node.clone()
        }))
    }

    /// Does nothing if the agent runs.
    pub fn start_agent(&self, machine: usize) {
        let mut agents = self.agents.lock().unwrap();
        if (agents.get_mut(&machine)).is_some_and(|agent| agent.try_wait().unwrap().is_none()) {
            return;
        }
        let directory = self.get_machine_directory(machine);
        let mut disks = self.list_disks(machine);
        for index in 0..3 {
            let name = format!("controller-0-{index}");
            disks.push(Node {
                data_directory: directory.join("nodes").join(&name),
                name,
                ..disks[0].clone()
            });
        }
        for node in &disks {
            self.set_disk_fault(node, DiskFault::None);
        }
        let mut options = File::options();
        let log = options.create(true).append(true);
        let agent = (self.create_pavane_command().args(["agent", "--data-dir"]))
            .arg(&directory)
            .arg("--token")
            .arg(self.get_token_path(machine))
            .env("LD_PRELOAD", self.get_directory().join("disk_shim.so"))
            .env("DISK_SHIM_ROOT", &directory)
            .stderr(log.open(directory.with_extension("log")).unwrap())
            .spawn();
        agents.insert(machine, agent.unwrap());
        self.machines.lock().unwrap().insert(machine);
    }

    pub fn is_agent_running(&self, machine: usize) -> bool {
        let mut agents = self.agents.lock().unwrap();
        (agents.get_mut(&machine)).is_some_and(|agent| agent.try_wait().unwrap().is_none())
    }

    pub fn signal_agent(&self, machine: usize, signal: Signal) {
        if self.is_agent_running(machine) {
            _ = kill_process(
                Pid::from_child(&self.agents.lock().unwrap()[&machine]),
                signal,
            );
        }
    }

    pub fn kill_agent(&self, machine: usize) {
        if let Some(mut agent) = self.agents.lock().unwrap().remove(&machine) {
            _ = agent.kill();
            agent.wait().unwrap();
        }
    }

    /// Signals the nodes and the controller's replica on `machine`, and returns their names.
    pub fn signal_nodes(&self, machine: usize, signal: Signal) -> Vec<String> {
        let directories =
            ["pids", "control/pids"].map(|name| self.get_machine_directory(machine).join(name));
        let paths = (directories
            .iter()
            .flat_map(fs::read_dir)
            .flatten()
            .flatten())
        .map(|entry| entry.path());
        Vec::from_iter(paths.filter_map(|path| {
            kill_process(read_pid(&path)?, signal).ok()?;
            Some(path.file_stem()?.to_str()?.to_owned())
        }))
    }

    /// Returns the names of the nodes that ran on `machine`, once they have exited.
    pub fn kill_machine(&self, machine: usize) -> Vec<String> {
        self.kill_agent(machine);
        let names = self.signal_nodes(machine, Signal::KILL);
        let deadline = Instant::now() + TIMEOUT;
        // A node that the agent has just started may not have had its pid file yet.
        std::thread::sleep(5 * POLL_INTERVAL);
        while !self.signal_nodes(machine, Signal::KILL).is_empty() && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
        }
        names
    }
}

/// Returns a placeholder for each node of the topology, since the shim needs its files before the first start.
fn list_shim_nodes(topology_path: &Path) -> Vec<Node> {
    let topology: toml::Table = fs::read_to_string(topology_path).unwrap().parse().unwrap();
    let mut names = Vec::new();
    for table in topology["group"].as_array().unwrap() {
        let get_count = |key| table.get(key).and_then(toml::Value::as_integer);
        for index in 0..get_count("count").unwrap_or(1) {
            let name = format!("{}-{index}", table["kind"].as_str().unwrap());
            match get_count("replicas") {
                Some(count) => names.extend((0..count).map(|replica| format!("{name}-{replica}"))),
                None => names.push(name),
            }
        }
    }
    let create_node = |name| {
        let node = serde_json::json!({"name": name, "kind": "", "state": "", "http_address": "0.0.0.0:0", "data_directory": "", "broken_links": []});
        serde_json::from_value(node).unwrap()
    };
    Vec::from_iter(names.into_iter().map(create_node))
}
