//! The controller and the agents, with TLS and one data directory for each machine.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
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

    #[track_caller]
    fn run_on_machine(&self, machine: u8, arguments: &[&str]) -> String {
        let mut command = Command::new(&*PAVANE_PATH);
        command
            .arg("cluster")
            .args(arguments)
            .arg("--data-dir")
            .arg(self.get_directory(machine));
        expect_success(command.output().unwrap())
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

fn has_node_on(status: &Value, machine: u8) -> bool {
    let nodes =
        [&status["nodes"], &status["controller"]["nodes"]].map(|nodes| nodes.as_array().unwrap());
    nodes
        .into_iter()
        .flatten()
        .any(|node| node["machine"] == format!("m{machine}"))
}

#[test]
fn replacement_of_a_machine_survives_its_command_and_the_controller() {
    let mut fleet = Fleet::start(&[1, 2, 3], "10m");
    let topology = format_topology(&[2, 3, 4], 3, "10m");
    let plan = fleet.apply_topology(&topology, &["--dry-run"]);
    for step in [
        "add machine m4",
        "add gateway-2 on",
        "move shard-1-0 from m1 to m4",
        "remove machine m1",
    ] {
        assert!(plan.contains(step), "{plan}");
    }
    assert!(is_settled(&fleet.query_status()) && !fleet.get_token_path(4).exists());

    fleet.run_under_load(|fleet| {
        fleet.apply_topology(&topology, &["--no-wait"]);
        let leader = fleet.find_controller_leader();
        fleet.kill_agent(leader);
        let pids = fs::read_dir(fleet.get_directory(leader).join("control/pids")).unwrap();
        for pid in pids.filter_map(|entry| read_pid(&entry.unwrap().path())) {
            kill_process(pid, Signal::KILL).unwrap();
        }
        fleet.start_agent(4);
        fleet.start_agent(leader);
        wait_until(|| {
            fleet
                .agents
                .get_mut(&1)
                .unwrap()
                .try_wait()
                .unwrap()
                .is_some()
        });
        fleet.wait_for_status(is_settled);
    });
    assert!(fleet.agents.remove(&1).unwrap().wait().unwrap().success());
    assert_eq!(fleet.count_node_directories(1), 0);
    let machines = fleet.map_nodes("machine");
    assert_eq!((&*machines["shard-1-0"], machines.len()), ("m4", 12));
    assert!(
        fleet
            .apply_topology(&topology, &[])
            .starts_with("Plan: no change")
    );

    let mut command = Command::new(&*PAVANE_PATH);
    command
        .args(["cluster", "down", "--data-dir"])
        .arg(fleet.get_directory(1));
    expect_refusal(command, "machine `m1` has left the cluster");
}

#[test]
fn bad_topologies_and_tokens_change_nothing_and_a_good_token_adds_a_machine() {
    let mut fleet = Fleet::start(&[1, 2, 3], "10m");
    let (topology, pids) = (
        format_topology(&[1, 2, 3], 2, "10m"),
        fleet.map_nodes("pid"),
    );
    for (text, replacement, expected_text) in [
        (
            "'shard'\ncount = 2",
            "'shard'\ncount = 3",
            "stored data depends on these numbers",
        ),
        (
            "'gateway'\ncount = 2",
            "'gateway'\ncount = 1",
            "stored data depends on these numbers",
        ),
        ("'gateway'", "'unknown'", "unknown"),
        ("tls = true", "tls = false", "`tls` cannot change"),
        ("'10m'", "'1s'", "`replacement_delay` must be between"),
        ("127.107.0.3", "127.107.0.9", "cannot change"),
        ("zone-0", "zone-1", "needs 3 failure domains"),
        (
            "[[machine]]",
            "[parameters]\nunknown = 1\n[[machine]]",
            "unknown",
        ),
    ] {
        expect_refusal(
            fleet.create_apply_command(&topology.replacen(text, replacement, 1), &[]),
            expected_text,
        );
    }
    for command in ["init", "rollback"] {
        expect_refusal(
            fleet.operator.create_pavane_command(&[command]),
            "agents run the cluster",
        );
    }
    assert!(
        fleet
            .apply_topology(&topology, &[])
            .starts_with("Plan: no change")
    );

    fleet.apply_topology(&format_topology(&[1, 2, 3, 4], 2, "10m"), &["--no-wait"]);
    let (directory, path) = (
        fleet.get_directory(9),
        fleet.operator.get_directory().join("other.token"),
    );
    let first_token = fs::read_to_string(fleet.get_token_path(4)).unwrap();
    fleet.operator.run_pavane(&["token", "m4"]);
    let token = fs::read_to_string(fleet.get_token_path(4)).unwrap();
    let expect_token_refusal = |text: &str, expected_text| {
        fs::write(&path, text).unwrap();
        expect_refusal(
            Fleet::create_agent_command(&directory, &path),
            expected_text,
        );
        assert!(!directory.exists());
    };
    expect_token_refusal(&token.replace("m4", "m3"), "is not a token, or is damaged");
    expect_token_refusal(&first_token, "is used, replaced or wrong");
    expect_refusal(
        Fleet::create_agent_command(&fleet.get_directory(1), &fleet.get_token_path(4)),
        "belongs to machine `m1`",
    );
    fleet.start_agent(4);
    fleet.wait_for_status(|status| {
        is_settled(status) && status["controller"]["machines"]["m4"] == "alive"
    });
    expect_token_refusal(&token, "is used, replaced or wrong");
    assert_eq!(fleet.map_nodes("pid"), pids);

    let topology = format_topology(&[1, 2, 3, 4], 2, "10m");
    let output = fleet.apply_topology(&topology, &["--rebalance"]);
    assert!(
        output.starts_with("Plan:\n  move shard-0-0 from m1 to m4\nMoved shard-0-0 to m4\n"),
        "{output}"
    );
    assert!(
        fleet
            .apply_topology(&topology, &["--rebalance"])
            .starts_with("Plan: no change")
    );
}

#[test]
fn restart_down_and_up_act_on_all_machines() {
    let mut fleet = Fleet::start(&[1, 2, 3], "10s");
    let pids = BTreeSet::from_iter(fleet.map_nodes("pid").into_values());
    fleet.run_under_load(|fleet| {
        let topology =
            format_topology(&[1, 2, 3], 2, "10s") + "[runtime]\nmax_connections = 4000\n";
        assert!(
            fleet
                .apply_topology(&topology, &["--dry-run"])
                .contains("roll out the new settings")
        );
        // The loader ignores the further byte, so this is another file of the same build.
        let directory = fleet.operator.get_directory().join("build");
        fs::create_dir(&directory).unwrap();
        for kind in ["shard", "sequencer", "gateway"] {
            fs::copy(
                Path::new(&*EXECUTABLE_DIRECTORY).join(kind),
                directory.join(kind),
            )
            .unwrap();
        }
        let bytes = [fs::read(directory.join("shard")).unwrap(), vec![0]].concat();
        fs::write(directory.join("shard"), &bytes).unwrap();
        let output =
            fleet.apply_topology(&topology, &["--executables", directory.to_str().unwrap()]);
        assert!(output.contains("roll out the new build"), "{output}");
        assert!(fs::read(fleet.get_directory(3).join("bin/shard")).unwrap() == bytes);
        assert!(
            fleet
                .map_nodes("pid")
                .values()
                .all(|pid| !pids.contains(pid))
        );
        let output = fleet.run_on_machine(2, &["restart", "shard-0-0"]);
        assert_eq!(output.matches("Restarted").count(), 1, "{output}");
    });
    fleet.run_on_machine(3, &["down"]);
    assert_eq!(fleet.query_health(), Some(1));
    fleet.run_on_machine(1, &["up"]);
    wait_until(|| fleet.query_health() == Some(0));

    // The agent starts a killed node again.
    let pid = fleet.map_nodes("pid")["shard-0-0"].clone();
    fleet.run_on_machine(1, &["kill", "shard-0-0"]);
    wait_until(|| fleet.query_health() == Some(0) && fleet.map_nodes("pid")["shard-0-0"] != pid);
}

#[test]
fn store_restarts_cold_without_the_controller_and_gets_a_new_one() {
    let machines = [1, 2, 3];
    let mut fleet = Fleet::start(&machines, "10m");
    fleet.write_key(0);
    for machine in machines {
        fleet.kill_machine(machine);
        fs::remove_dir_all(fleet.get_directory(machine).join("control/nodes")).unwrap();
    }
    assert_eq!(fleet.query_health(), Some(1));
    machines
        .into_iter()
        .for_each(|machine| fleet.start_agent(machine));
    fleet.write_key(1);
    fleet.wait_for_status(|status| status["is_serving"] == true);
    assert_eq!(fleet.query_status()["controller"]["is_serving"], false);
    assert_eq!(fleet.query_health(), Some(3));

    let pids = fleet.map_nodes("pid");
    for machine in machines {
        fleet.kill_agent(machine);
        let directory = fleet.get_directory(machine);
        let mut command = Command::new(&*PAVANE_PATH);
        command
            .args(["cluster", "down", "--data-dir"])
            .arg(directory.join("control"));
        expect_success(command.output().unwrap());
        fs::remove_dir_all(directory.join("control")).unwrap();
        fs::remove_file(directory.join("fleet.json")).unwrap();
        fs::remove_file(fleet.get_token_path(machine)).unwrap();
    }
    fs::remove_file(fleet.operator.get_directory().join("fleet.json")).unwrap();
    fleet.create_controller(&format_topology(&machines, 2, "10m"), &machines);
    assert_eq!(fleet.map_nodes("pid"), pids);
    fleet.verify_keys(2);
}

#[test]
fn dead_machine_is_replaced_and_returns_without_harm() {
    let mut fleet = Fleet::start(&[1, 2, 3, 4, 5, 6], "4s");
    fleet.run_under_load(|fleet| {
        let machine = fleet.find_controller_leader();
        fleet.kill_machine(machine);
        fleet.wait_for_status(|status| is_settled(status) && !has_node_on(status, machine));
        let machines = fleet.map_nodes("machine");

        // Its agent starts the old generations from its own manifests.
        assert!(fleet.count_node_directories(machine) > 0);
        fleet.start_agent(machine);
        wait_until(|| {
            fleet.count_node_directories(machine) == 0 && fleet.query_health() == Some(0)
        });
        assert_eq!(fleet.map_nodes("machine"), machines);
    });
}

#[test]
fn silent_zone_and_dead_agent_move_no_node() {
    let mut fleet = Fleet::start(&[1, 2, 3, 4, 5, 6], "4s");
    let machines = fleet.map_nodes("machine");
    let has_state =
        |status: &Value, name: &str, state: &str| status["controller"]["machines"][name] == state;
    // This machine in a fourth zone could take all nodes.
    let spare = "[[machine]]\nname = 'm7'\nhost = '127.107.0.7'\n";
    fleet.apply_topology(
        &(format_topology(&[1, 2, 3, 4, 5, 6], 2, "4s") + spare),
        &["--no-wait"],
    );
    fleet.start_agent(7);
    fleet.wait_for_status(|status| has_state(status, "m7", "alive"));

    for machine in [2, 5] {
        fleet.signal_machine(machine, Signal::STOP);
    }
    fleet.wait_for_status(|status| {
        has_state(status, "m2", "dead") && has_state(status, "m5", "dead")
    });
    let problems = fleet.query_status()["controller"]["problems"].to_string();
    assert!(
        problems.contains("too many machines are silent"),
        "{problems}"
    );
    expect_refusal(
        fleet.operator.create_pavane_command(&["down"]),
        "would not start again without it",
    );
    fleet.write_key(0);
    for machine in [2, 5] {
        fleet.signal_machine(machine, Signal::CONT);
    }
    wait_until(|| fleet.query_health() == Some(0));

    fleet.kill_agent(6);
    fleet.wait_for_status(|status| has_state(status, "m6", "dead"));
    let pids = fleet.map_nodes("pid");
    fleet.start_agent(6);
    wait_until(|| fleet.query_health() == Some(0));
    assert_eq!(
        (fleet.map_nodes("machine"), fleet.map_nodes("pid")),
        (machines, pids)
    );
}

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with("pavane_")).collect()
}

#[test]
fn alert_rules_and_dashboard_use_only_real_metrics() {
    // Witnesses and full replicas have further gauges.
    let topology = format_topology(&[1, 2, 3], 1, "10m").replacen(
        "replicas = 3",
        "replicas = 3\nwitnesses = 1\nruntime = { memory_limit_bytes = 1, disk_limit_bytes = 1 }",
        1,
    );
    let fleet = Fleet::start_topology(&topology, &[1, 2, 3]);
    let scrape_nodes = |nodes: &Value, tls_directory: &str| {
        let nodes = nodes.as_array().unwrap().iter();
        let mut command = Command::new("curl");
        command.current_dir(fleet.operator.get_directory().join(tls_directory));
        command
            .args("-sS --noproxy * --cacert ca.pem --cert client.pem --key client.key".split(' '));
        command.args(
            nodes.map(|node| format!("https://{}/metrics", node["http_address"].as_str().unwrap())),
        );
        expect_success(command.output().unwrap())
    };
    let [rules, dashboard] = ["alerts.yml", "dashboard.json"].map(|name| {
        fs::read_to_string(format!(
            "{}/../../deploy/{name}",
            env!("CARGO_MANIFEST_DIR")
        ))
        .unwrap()
    });
    serde_json::from_str::<Value>(&dashboard).unwrap();
    let used_names = &list_metric_names(&rules) | &list_metric_names(&dashboard);
    assert!(used_names.len() > 20, "{used_names:?}");
    let status = fleet.query_status();
    expect_success(
        fleet
            .operator
            .create_metastore_command(&["scan"])
            .output()
            .unwrap(),
    );
    let mut last_missing = String::new();
    wait_until(|| {
        let metrics = scrape_nodes(&status["nodes"], "tls")
            + &scrape_nodes(&status["controller"]["nodes"], "control/tls");
        let missing = &used_names - &list_metric_names(&metrics);
        if std::mem::replace(&mut last_missing, format!("{missing:?}")) != last_missing {
            eprintln!("no node exports {last_missing}");
        }
        missing.is_empty()
    });
}

#[test]
fn replace_revives_the_controller_and_the_store_after_a_power_loss() {
    let mut fleet = Fleet::start(&[1, 2, 3, 4], "10m");
    fleet.write_key(0);
    for machine in [1, 2, 3, 4] {
        fleet.kill_machine(machine);
    }
    for machine in [2, 3, 4] {
        fleet.start_agent(machine);
    }
    let mut command = (fleet.operator).create_pavane_command(&["replace", "m1", "--to", "m4"]);
    // It is refused until the surviving replicas run.
    wait_until(|| command.output().unwrap().status.success());
    fleet.wait_for_status(|status| is_settled(status) && !has_node_on(status, 1));
    fleet.verify_keys(1);
}

#[test]
fn spare_that_missed_a_new_authority_gets_no_node_until_it_joins_again() {
    let mut fleet = Fleet::start(&[1, 2, 3], "8s");
    fleet.apply_topology(&format_topology(&[1, 2, 3, 4], 2, "8s"), &["--no-wait"]);
    fleet.start_agent(4);
    fleet.wait_for_status(|status| {
        is_settled(status) && status["controller"]["machines"]["m4"] == "alive"
    });
    for action in ["add-authority", "renew", "remove-old-authorities"] {
        fleet.operator.run_pavane(&["certificates", action]);
    }
    fleet.wait_for_status(|status| status["controller"]["machines"]["m4"] == "uncertified");
    assert_eq!(fleet.query_health(), Some(3));
    let topology = format_topology(&[2, 3, 4], 2, "8s");
    expect_refusal(
        fleet.create_apply_command(&topology, &[]),
        "no live machine can take",
    );

    fleet.operator.run_pavane(&["token", "m4"]);
    fleet.kill_agent(4);
    fleet.start_agent(4);
    wait_until(|| fleet.query_health() == Some(0));
    fleet.apply_topology(&topology, &[]);
    fleet.write_key(0);
}
