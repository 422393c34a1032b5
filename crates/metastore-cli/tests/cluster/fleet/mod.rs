//! The controller and the agents, with TLS and one data directory for each machine.

mod certificates;
mod changes;
mod groups;
mod healing;
mod monitoring;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::executables::PAVANE_PATH;
use crate::support::{Cluster, EXECUTABLE_DIRECTORY, expect_success, wait_until};

/// Machine `mN` is in the zone `N % 3`.
fn format_topology(machines: &[u8], gateway_count: usize, replacement_delay: &str) -> String {
    let mut text = format!(
        "tls = true\nreplacement_delay = '{replacement_delay}'\n\
         [[group]]\nkind = 'shard'\ncount = 2\nreplicas = 3\n\
         [[group]]\nkind = 'sequencer'\nreplicas = 3\n\
         [[group]]\nkind = 'gateway'\ncount = {gateway_count}\n"
    );
    for number in machines {
        let zone = number % 3;
        text += &format!(
            "[[machine]]\nname = 'm{number}'\nhost = '127.107.0.{number}'\ndomain = 'zone-{zone}'\n"
        );
    }
    text
}

fn read_pid(path: &Path) -> Option<Pid> {
    // The node holds the lock while it runs.
    File::open(path).ok()?.try_lock_shared().err()?;
    Pid::from_raw(fs::read_to_string(path).ok()?.trim().parse().ok()?)
}

struct Fleet {
    operator: Cluster,
    agents: BTreeMap<u8, Child>,
}

impl Fleet {
    fn start(machines: &[u8], replacement_delay: &str) -> Self {
        Self::start_topology(&format_topology(machines, 2, replacement_delay), machines)
    }

    fn start_topology(topology: &str, machines: &[u8]) -> Self {
        let mut fleet = Self {
            operator: Cluster::create_empty(),
            agents: BTreeMap::new(),
        };
        fleet.create_controller(topology, machines);
        fleet
    }

    fn create_controller(&mut self, topology: &str, machines: &[u8]) {
        let mut command =
            self.create_apply_command(topology, &["--executables", &EXECUTABLE_DIRECTORY]);
        let mut child = command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        for &machine in machines {
            wait_until(|| {
                self.get_token_path(machine).exists() || child.try_wait().unwrap().is_some()
            });
            self.start_agent(machine);
        }
        expect_success(child.wait_with_output().unwrap());
    }

    /// Applies `topology`, which adds `machine` and moves no node, and waits for its agent.
    fn add_machine(&mut self, topology: &str, machine: u8) {
        self.apply_topology(topology, &["--no-wait"]);
        self.start_agent(machine);
        self.wait_for_status(|status| is_settled(status) && has_state(status, machine, "alive"));
    }

    fn get_directory(&self, machine: u8) -> PathBuf {
        self.operator.get_directory().join(format!("m{machine}"))
    }

    fn get_token_path(&self, machine: u8) -> PathBuf {
        self.operator
            .get_directory()
            .join(format!("tokens/m{machine}.token"))
    }

    fn create_agent_command(directory: &Path, token_path: &Path) -> Command {
        let mut command = Command::new(&*PAVANE_PATH);
        command
            .arg("agent")
            .arg("--data-dir")
            .arg(directory)
            .arg("--token")
            .arg(token_path);
        command
    }

    fn start_agent(&mut self, machine: u8) {
        let directory = self.get_directory(machine);
        let log = File::options()
            .create(true)
            .append(true)
            .open(directory.with_extension("log"));
        let mut command = Self::create_agent_command(&directory, &self.get_token_path(machine));
        // A paused process gets SIGHUP when its process group is orphaned, as that of a background job can be.
        command.process_group(0);
        self.agents
            .insert(machine, command.stderr(log.unwrap()).spawn().unwrap());
    }

    fn signal_nodes(&self, machine: u8, signal: Signal) {
        for name in ["pids", "control/pids"] {
            for entry in fs::read_dir(self.get_directory(machine).join(name))
                .into_iter()
                .flatten()
            {
                _ = read_pid(&entry.unwrap().path()).map(|pid| kill_process(pid, signal));
            }
        }
    }

    fn signal_machine(&self, machine: u8, signal: Signal) {
        kill_process(Pid::from_child(&self.agents[&machine]), signal).unwrap();
        self.signal_nodes(machine, signal);
    }

    fn kill_agent(&mut self, machine: u8) {
        let mut agent = self.agents.remove(&machine).unwrap();
        _ = agent.kill();
        agent.wait().unwrap();
    }

    fn kill_machine(&mut self, machine: u8) {
        self.kill_agent(machine);
        for directory in [
            self.get_directory(machine),
            self.get_directory(machine).join("control"),
        ] {
            let has_record =
                fs::rename(directory.join("fleet.json"), directory.join("fleet.saved")).is_ok();
            // Without `fleet.json` it acts on this machine. It also erases the restart proofs, as a reboot does.
            self.signal_nodes(machine, Signal::KILL);
            _ = Command::new(&*PAVANE_PATH)
                .args(["cluster", "down", "--data-dir"])
                .arg(&directory)
                .output();
            if has_record {
                fs::rename(directory.join("fleet.saved"), directory.join("fleet.json")).unwrap();
            }
        }
    }

    fn create_apply_command(&self, topology: &str, arguments: &[&str]) -> Command {
        let path = self.operator.get_directory().join("topology.toml");
        fs::write(&path, topology).unwrap();
        let mut command = self.operator.create_pavane_command(&["apply"]);
        command.arg("--topology").arg(path).args(arguments);
        command
    }

    #[track_caller]
    fn apply_topology(&self, topology: &str, arguments: &[&str]) -> String {
        expect_success(
            self.create_apply_command(topology, arguments)
                .output()
                .unwrap(),
        )
    }

    fn create_machine_command(&self, machine: u8, arguments: &[&str]) -> Command {
        let mut command = Command::new(&*PAVANE_PATH);
        command
            .arg("cluster")
            .args(arguments)
            .arg("--data-dir")
            .arg(self.get_directory(machine));
        command
    }

    fn query_status(&self) -> Value {
        serde_json::from_str(&self.operator.run_pavane(&["status", "--json"])).unwrap()
    }

    fn query_health(&self) -> Option<i32> {
        self.operator
            .create_pavane_command(&["status", "--check"])
            .output()
            .unwrap()
            .status
            .code()
    }

    /// Returns `field` of each node of the store, by name.
    fn map_nodes(&self, field: &str) -> BTreeMap<String, String> {
        let status = self.query_status();
        let nodes = status["nodes"].as_array().unwrap().iter();
        (nodes.map(|node| {
            (
                node["name"].as_str().unwrap().to_owned(),
                node[field].to_string().replace('"', ""),
            )
        }))
        .collect()
    }

    fn wait_for_status(&self, is_expected: impl Fn(&Value) -> bool) {
        wait_until(|| is_expected(&self.query_status()));
    }

    fn find_controller_leader(&self) -> u8 {
        let mut machine = None;
        wait_until(|| {
            let status = self.query_status();
            let mut nodes = status["controller"]["nodes"].as_array().unwrap().iter();
            let leader = nodes.find(|node| node["is_leader"] == true);
            machine = leader.and_then(|node| node["machine"].as_str()?[1..].parse().ok());
            machine.is_some()
        });
        machine.unwrap()
    }

    fn write_key(&self, index: usize) {
        let arguments = ["put", &format!("key-{index}"), "value", "--timeout", "120"];
        expect_success(
            self.operator
                .create_metastore_command(&arguments)
                .output()
                .unwrap(),
        );
    }

    fn verify_keys(&self, key_count: usize) {
        let mut command =
            self.operator
                .create_metastore_command(&["scan", "key-", "--timeout", "120"]);
        assert_eq!(
            expect_success(command.output().unwrap()).lines().count(),
            key_count
        );
    }

    /// Runs `action` while a client writes. No write may fail or be lost.
    fn run_under_load(&mut self, action: impl FnOnce(&mut Self)) {
        struct StopGuard<'a>(&'a AtomicBool);
        impl Drop for StopGuard<'_> {
            fn drop(&mut self) {
                self.0.store(true, Ordering::Relaxed);
            }
        }

        let (is_done, key_count) = (AtomicBool::new(false), AtomicUsize::new(0));
        let directory = self.operator.get_directory().to_owned();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    let key = format!("key-{}", key_count.fetch_add(1, Ordering::Relaxed));
                    let mut command = Command::new(crate::executables::METASTORE_PATH);
                    command
                        .args(["put", &key, "value", "--timeout", "120", "--data-dir"])
                        .arg(&directory);
                    expect_success(command.output().unwrap());
                }
            });
            let _guard = StopGuard(&is_done);
            wait_until(|| key_count.load(Ordering::Relaxed) > 1);
            action(self);
        });
        self.verify_keys(key_count.into_inner());
    }

    fn count_node_directories(&self, machine: u8) -> usize {
        let paths = ["nodes", "control/nodes"].map(|name| self.get_directory(machine).join(name));
        paths.iter().flat_map(fs::read_dir).flatten().count()
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for machine in Vec::from_iter(self.agents.keys().copied()) {
            self.kill_machine(machine);
        }
        _ = fs::remove_file(self.operator.get_directory().join("fleet.json"));
    }
}

#[track_caller]
fn expect_refusal(mut command: Command, expected_text: &str) {
    let output = command.output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(2) && stderr.contains(expected_text),
        "{}: {stderr}",
        output.status
    );
}

fn is_settled(status: &Value) -> bool {
    let controller = &status["controller"];
    status["is_serving"] == true
        && controller["is_serving"] == true
        && controller["pending_steps"].as_array().unwrap().is_empty()
}

fn has_state(status: &Value, machine: u8, state: &str) -> bool {
    status["controller"]["machines"][format!("m{machine}")] == state
}

fn has_problem(status: &Value, text: &str) -> bool {
    status["controller"]["problems"].to_string().contains(text)
}

/// Starts `command`, and kills it once it has printed a line with `text`.
fn kill_after_line(mut command: Command, text: &str) {
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(
        lines.any(|line| line.unwrap().contains(text)),
        "{command:?} has not printed {text:?}"
    );
    child.kill().unwrap();
    child.wait().unwrap();
}

fn has_node_on(status: &Value, machine: u8) -> bool {
    let nodes =
        [&status["nodes"], &status["controller"]["nodes"]].map(|nodes| nodes.as_array().unwrap());
    nodes
        .into_iter()
        .flatten()
        .any(|node| node["machine"] == format!("m{machine}"))
}
