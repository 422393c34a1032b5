//! Changes of a cluster's machines and nodes. Each machine has a directory of its own.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use metastore_api::{Write, read};
use metastore_client::{Gateways, StoreClient};
use pavane::runtime::config::{ClusterDirectory, PermitScope};
use pavane::runtime::tls::{Identity, load_client_config};
use serde_json::{Value, json};

use crate::support::{
    Cluster, EXECUTABLE_DIRECTORY, TIMEOUT, call_gateway, expect_success, wait_until,
};

const GROUPS: &str = "group = [{ kind = 'shard', count = 2, replicas = 3 }, { kind = 'sequencer', replicas = 3 }, \
                      { kind = 'gateway', count = 1 }]\n";
/// The directory in which the operator runs `init`. It hosts no node.
pub(crate) const OPERATOR: &str = "operator";

/// Machine `mN` has the host `127.0.0.N`.
pub(crate) fn format_topology(machine_numbers: &[u8]) -> String {
    let format_machine =
        |number| format!("[[machine]]\nname = 'm{number}'\nhost = '127.0.0.{number}'\n");
    GROUPS.to_owned()
        + &machine_numbers
            .iter()
            .map(format_machine)
            .collect::<String>()
}

pub(crate) fn copy_path(source: &Path, destination: &Path) {
    expect_success(
        Command::new("cp")
            .arg("-aT")
            .args([source, destination])
            .output()
            .unwrap(),
    );
}

pub(crate) fn block_on<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    runtime.unwrap().block_on(future)
}

pub(crate) struct Machines {
    pub(crate) parent: Cluster,
    /// The keys `0..key_count` are acknowledged.
    pub(crate) key_count: AtomicUsize,
}

impl Machines {
    pub(crate) fn create() -> Self {
        Self {
            parent: Cluster::create_empty(),
            key_count: 0.into(),
        }
    }

    /// Starts machines 1 to 3, and commits 40 keys.
    pub(crate) fn start(prefix: &str) -> Self {
        let machines = Self::create();
        expect_success(machines.run_init(&(prefix.to_owned() + &format_topology(&[1, 2, 3]))));
        machines.start_machines(&["m1", "m2", "m3"]);
        machines.commit_keys(40);
        machines
    }

    pub(crate) fn get_path(&self, relative_path: &str) -> PathBuf {
        self.parent.get_directory().join(relative_path)
    }

    pub(crate) fn create_command(&self, machine: &str, arguments: &str) -> Command {
        let mut command = Command::new(self.parent.create_pavane_command(&[]).get_program());
        command.arg("cluster").args(arguments.split(' '));
        command.arg("--data-dir").arg(self.get_path(machine));
        command.env("PAVANE_AUTHORITY_DIR", self.get_path("authorities"));
        command
    }

    #[track_caller]
    pub(crate) fn run_pavane(&self, machine: &str, arguments: &str) -> String {
        expect_success(self.create_command(machine, arguments).output().unwrap())
    }

    #[track_caller]
    pub(crate) fn expect_refusal(&self, machine: &str, arguments: &str, expected: &str) {
        assert_refused(
            self.create_command(machine, arguments).output().unwrap(),
            expected,
        );
    }

    pub(crate) fn run_init(&self, topology: &str) -> Output {
        let path = self.get_path("topology.toml");
        fs::write(&path, topology).unwrap();
        let mut command = self.create_command(OPERATOR, "init");
        command.arg("--executables").arg(&*EXECUTABLE_DIRECTORY);
        command.arg("--topology").arg(path).output().unwrap()
    }

    /// Gives `machine` the operator's manifest, certificates and executables.
    pub(crate) fn distribute_files(&self, machine: &str) {
        let (source, destination) = (self.get_path(OPERATOR), self.get_path(machine));
        if fs::create_dir(&destination).is_ok() {
            std::os::unix::fs::symlink(source.join("bin"), destination.join("bin")).unwrap();
        }
        for name in ["cluster.json", "tls"]
            .iter()
            .filter(|name| source.join(name).exists())
        {
            copy_path(&source.join(name), &destination.join(name));
        }
    }

    pub(crate) fn start_machines(&self, names: &[&str]) {
        for name in names {
            self.distribute_files(name);
            self.run_pavane(name, &format!("up --machine {name}"));
        }
        if self.count_permits() > 0 {
            self.run_pavane(OPERATOR, "bootstrap");
        }
        self.run_pavane(OPERATOR, "status --wait");
    }

    pub(crate) fn count_permits(&self) -> usize {
        let directory = ClusterDirectory::new(self.get_path(OPERATOR));
        let cluster_id = directory.load_manifest().unwrap().cluster_id;
        let names = directory.list_permits(cluster_id, PermitScope::AnyBoot);
        names.unwrap().len()
    }

    /// Returns `field` of every node, by name.
    pub(crate) fn get_fields(&self, field: &str) -> Value {
        let status: Value =
            serde_json::from_str(&self.run_pavane(OPERATOR, "status --json")).unwrap();
        let nodes = status["nodes"].as_array().unwrap().iter();
        nodes
            .map(|node| (node["name"].as_str().unwrap(), node[field].clone()))
            .collect()
    }

    /// Returns a client of the newest gateway.
    fn create_client(&self) -> StoreClient {
        let mut gateways = Gateways::load(&self.get_path(OPERATOR)).unwrap();
        gateways.addresses = Vec::from_iter(gateways.addresses.pop());
        StoreClient::new(gateways)
            .with_timeout(TIMEOUT)
            .with_discovery(false)
    }

    pub(crate) fn commit_keys(&self, count: usize) {
        let client = self.create_client();
        block_on(async {
            for _ in 0..count {
                let key = self.key_count.load(Ordering::Relaxed).to_string();
                let write = Write {
                    key: key.as_str().into(),
                    value: Some(key.into()),
                };
                client.commit_writes(Vec::new(), vec![write]).await.unwrap();
                self.key_count.fetch_add(1, Ordering::Relaxed);
            }
        });
    }

    pub(crate) fn verify_keys(&self) {
        let client = self.create_client();
        let numbers = Vec::from_iter(0..self.key_count.load(Ordering::Relaxed));
        block_on(async {
            for chunk in numbers.chunks(500) {
                let keys = chunk
                    .iter()
                    .map(|number| number.to_string().into())
                    .collect();
                let items = client.call(&read::Request { keys }).await.unwrap().items;
                assert_eq!(items.len(), chunk.len());
                for item in items {
                    assert_eq!(item.value.as_deref(), Some(&item.key[..]));
                }
            }
        });
    }

    /// Runs `action` while a client commits, and then verifies all keys.
    fn run_under_load(&self, action: impl FnOnce() + Send) {
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    self.commit_keys(10);
                }
            });
            let result = scope.spawn(action).join();
            is_done.store(true, Ordering::Relaxed);
            result.unwrap();
        });
        self.commit_keys(10);
        self.verify_keys();
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        for number in 1..=9 {
            _ = self.create_command(&format!("m{number}"), "down").output();
        }
        _ = self.create_command(OPERATOR, "down").output();
    }
}

#[track_caller]
pub(crate) fn assert_refused(output: Output, expected: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(2) && stderr.contains(expected),
        "{}: {stderr}",
        output.status
    );
}

fn assert_private(path: &Path) {
    let mode = fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!(
        mode,
        if path.is_dir() { 0o700 } else { 0o600 },
        "{}",
        path.display()
    );
    for entry in fs::read_dir(path).into_iter().flatten() {
        assert_private(&entry.unwrap().path());
    }
}

#[test]
fn added_machines_and_a_lost_manifest_lose_no_key() {
    let machines = Machines::start("");
    for name in ["m1", "m2", "m3"] {
        machines.run_pavane(name, "down");
    }
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4, 5, 6])));
    machines.start_machines(&["m1", "m2", "m3", "m4", "m5", "m6"]);
    machines.verify_keys();

    for name in ["m1", "m2", "m3"] {
        machines.run_pavane(name, "down");
    }
    let other_hosts = format_topology(&[1, 2, 3]).replace("127.0.0.", "127.0.1.");
    assert_refused(
        machines.run_init(&other_hosts),
        "run `pavane cluster export`",
    );

    // Stored data refers to nodes by index.
    let path = machines.get_path("m1/cluster.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["nodes"].as_array_mut().unwrap()[..6].rotate_left(3);
    fs::write(&path, manifest.to_string()).unwrap();
    machines.expect_refusal("m1", "start shard-0-0", "does not fit the stored data");

    fs::remove_file(&path).unwrap();
    machines.run_pavane("m1", "up --machine m1");
    machines.start_machines(&["m2", "m3"]);
    machines.verify_keys();
}

#[test]
fn stored_data_is_accessible_to_its_owner_only() {
    let machines = Machines::start("tls = true\n");
    machines.run_pavane("m3", "down");
    for path in [
        "m3/nodes",
        "m3/logs",
        "operator/tls",
        "operator/cluster.json",
    ] {
        assert_private(&machines.get_path(path));
    }
    let directory = machines.get_path("m3/nodes/shard-0-2");
    expect_success(
        Command::new("chmod")
            .args(["-R", "go+rX"])
            .arg(&directory)
            .output()
            .unwrap(),
    );
    machines.run_pavane("m3", "start shard-0-2");
    machines.run_pavane("m3", "down");
    assert_private(&directory);
}

#[test]
fn topology_without_a_required_kind_is_refused() {
    let machines = Machines::create();
    let without_sequencer = GROUPS.replace("{ kind = 'sequencer', replicas = 3 },", "");
    assert_refused(
        machines.run_init(&without_sequencer),
        "no node hosts role `GenerationRecorder`",
    );
    assert_refused(
        machines.run_init(&GROUPS.replace("count = 2", "count = 0")),
        "no node hosts role `Shard`",
    );
}

#[test]
fn planned_operations_keep_a_majority_and_a_dead_machine_is_replaced() {
    let machines = Machines::start("");
    machines.run_pavane("m3", "down");
    let pids = machines.get_fields("pid");
    let expected = "only 1 of the 3 replicas of group shard-0 would vote";
    machines.expect_refusal("m1", "restart", expected);
    machines.expect_refusal("m1", "restart gateway-0 shard-0-0", expected);
    let topology = format_topology(&[1, 2, 3, 4]);
    assert_refused(
        machines.run_init(&topology.replace("127.0.0.2", "127.0.0.9")),
        expected,
    );
    expect_success(machines.run_init(&topology));
    machines.distribute_files("m4");
    machines.expect_refusal("m4", "move shard-0-0", expected);
    machines.expect_refusal(
        "m4",
        "replace m2 --trust-disks",
        "only replaces a dead replica",
    );
    machines.expect_refusal("m4", "move shard-0-1 shard-0-2", "move one at a time");
    assert_eq!(machines.get_fields("pid"), pids);

    // After a restart of the other two replicas, each group waits for the dead one.
    for name in ["m1", "m2"] {
        machines.run_pavane(name, "down");
        machines.run_pavane(name, &format!("up --machine {name}"));
    }
    machines.run_pavane("m4", "replace m3");
    machines.commit_keys(10);
    machines.verify_keys();
    // The operator's manifest is stale, and learns of the move from the nodes.
    expect_success(machines.run_init(&format_topology(&[1, 2, 4])));
}

#[test]
fn replaced_process_never_counts_again() {
    const OLD_NODES: &str = "shard-0-2 shard-1-2 sequencer-0-2";

    let machines = Machines::start("");
    machines.run_pavane("m2", "down");
    copy_path(&machines.get_path("m2"), &machines.get_path("old-m2"));
    machines.start_machines(&["m2"]);
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    machines.run_under_load(|| {
        machines.run_pavane("m3", &format!("pause {OLD_NODES}"));
        machines.run_pavane("m4", "replace m3 --to m4");
    });
    assert_eq!(machines.get_fields("machine")["shard-1-2"], "m4");

    // The old processes meet only replicas whose disks and manifest predate the move.
    machines.run_pavane("m1", "down");
    machines.run_pavane("m4", "down");
    machines.run_pavane("m2", "down");
    fs::remove_dir_all(machines.get_path("m2")).unwrap();
    copy_path(&machines.get_path("old-m2"), &machines.get_path("m2"));
    machines.run_pavane("m3", &format!("kill {OLD_NODES}"));
    machines.run_pavane("m2", "up --machine m2");
    machines.run_pavane("m3", "up --machine m3");
    machines.expect_refusal("m3", "status --wait --timeout 2", "0 of 3 replicas vote");

    // The manifest of m1 is stale too, but its nodes have recorded the move.
    machines.run_pavane("m1", "up --machine m1");
    for name in OLD_NODES.split(' ') {
        let log_path = machines.get_path(&format!("m3/logs/{name}.log"));
        wait_until(|| {
            fs::read_to_string(&log_path)
                .unwrap()
                .contains("was moved to 127.0.0.4")
        });
    }
    machines.run_pavane("m4", "up --machine m4");
    machines.run_pavane(OPERATOR, "status --wait");

    // A live replica moves back onto its outdated directory.
    machines.distribute_files("m3");
    machines.run_under_load(|| _ = machines.run_pavane("m3", "move shard-0-2 --to m3"));
    machines
        .run_under_load(|| _ = machines.run_pavane("m1", "kill shard-0-0 shard-1-0 sequencer-0-0"));
}

#[test]
fn gateways_and_storage_nodes_join_a_running_cluster() {
    let machines = Machines::start("");
    let pids = machines.get_fields("pid");
    let groups = "count = 2 }, { kind = 'storage', count = 2 }]";
    let topology = format_topology(&[1, 2, 3, 4]).replace("count = 1 }]", groups);
    expect_success(machines.run_init(&topology));
    machines.run_under_load(|| machines.start_machines(&["m1", "m2", "m3", "m4"]));

    let addresses = machines.get_fields("http_address");
    let gateway = addresses["gateway-0"].as_str().unwrap();
    wait_until(|| call_gateway(gateway, "describe_store", &json!({}))["storage_count"] == 2);
    call_gateway(
        gateway,
        "assign_leases",
        &json!({"names": ["a", "b"], "ttl_ms": 60_000}),
    );
    wait_until(|| call_gateway(gateway, "get_holder_statistics", &json!({}))["held_count"] == 2);
    let new_pids = machines.get_fields("pid");
    for (name, pid) in pids.as_object().unwrap() {
        assert_eq!(&new_pids[name], pid, "{name} restarted");
    }
}

/// Completes a TLS handshake as an HTTPS client does, which verifies the host of `address`.
fn verify_https_certificate(tls_directory: &Path, address: &str) -> std::io::Result<()> {
    let config = load_client_config(tls_directory, Identity::Client).unwrap();
    let host = address.split(':').next().unwrap().to_owned();
    let mut session = rustls::ClientConnection::new(config, host.try_into().unwrap()).unwrap();
    session
        .complete_io(&mut std::net::TcpStream::connect(address)?)
        .map(drop)
}

#[test]
fn certificates_and_a_host_change_while_the_cluster_serves() {
    let machines = Machines::start("tls = true\n");
    let format_with_host =
        |host| "tls = true\n".to_owned() + &format_topology(&[1, 2, 3]).replace("127.0.0.1", host);
    // Release 0.2.0 discarded the authority's key.
    fs::remove_dir_all(machines.get_path("authorities")).unwrap();
    machines.distribute_files("old-client");
    machines.run_pavane("m1", "down");
    assert_refused(
        machines.run_init(&format_with_host("127.0.0.7")),
        "certificates renew",
    );
    machines.start_machines(&["m1"]);

    let pids = machines.get_fields("pid");
    machines.run_under_load(|| {
        machines.run_pavane(OPERATOR, "certificates add-authority");
        machines.expect_refusal(
            OPERATOR,
            "certificates remove-old-authorities",
            "does not accept",
        );
        copy_path(
            &machines.get_path("m2/tls/ca.pem"),
            &machines.get_path("old-client/tls/ca.pem"),
        );
        machines.run_pavane(OPERATOR, "certificates renew");
        machines.run_pavane("old-client", "status --wait");
        machines.run_pavane(OPERATOR, "status --wait");
    });
    machines.run_under_load(|| {
        _ = machines.run_pavane(OPERATOR, "certificates remove-old-authorities")
    });
    machines.expect_refusal("old-client", "status --wait --timeout 0", "is unreachable");
    assert_eq!(machines.get_fields("pid"), pids);

    machines.run_pavane("m1", "down");
    expect_success(machines.run_init(&format_with_host("127.0.0.7")));
    machines.start_machines(&["m1"]);
    let addresses = machines.get_fields("http_address");
    let gateway = addresses["gateway-0"].as_str().unwrap();
    assert!(gateway.starts_with("127.0.0.7:"));
    verify_https_certificate(&machines.get_path("m2/tls"), gateway).unwrap();
    assert_eq!(machines.get_fields("pid")["shard-0-1"], pids["shard-0-1"]);
    machines.commit_keys(10);
    machines.verify_keys();
}

#[test]
fn status_has_the_gauges_of_roles_and_the_leaders_of_each_machine() {
    let machines = Machines::start("");
    let status: Value =
        serde_json::from_str(&machines.run_pavane(OPERATOR, "status --wait --json")).unwrap();
    let counts = status["leaders_by_machine"].as_object().unwrap();
    assert!(counts.keys().eq(["m1", "m2", "m3"]));
    assert_eq!(counts.values().filter_map(Value::as_u64).sum::<u64>(), 3);
    let sum_gauge = |name: &str| -> u64 {
        let nodes = status["nodes"].as_array().unwrap().iter();
        let leaders = nodes.filter(|node| node["is_leader"] == true);
        leaders
            .filter_map(|node| node["gauges"][name].as_u64())
            .sum()
    };
    assert_eq!(sum_gauge("keys"), 40);
    assert_eq!(sum_gauge("global_log_next_position"), 41);
    assert!(sum_gauge("log_last_index") > 40);
}

impl Machines {
    pub(crate) fn stop_machines(&self, names: &[&str]) {
        for name in names {
            self.run_pavane(name, "down");
        }
    }

    /// Runs `export` with `topology` in `directory`.
    pub(crate) fn run_export(&self, directory: &str, topology: &str) -> Output {
        let path = self.get_path("topology.toml");
        fs::write(&path, topology).unwrap();
        let mut command = self.create_command(directory, "export");
        command.arg("--topology").arg(path).output().unwrap()
    }

    /// Exports the nodes of machines 1 to 3 from `directories` to the hosts `127.0.SUBNET.N`.
    pub(crate) fn change_all_hosts(&self, subnet: u8, directories: [&str; 3]) {
        let topology = format_topology(&[1, 2, 3]).replace("127.0.0.", &format!("127.0.{subnet}."));
        for directory in [OPERATOR].iter().chain(&directories) {
            expect_success(self.run_export(directory, &topology));
        }
    }

    /// Starts machines 1 to 3 in `destinations`, on copies of the exports in `sources`.
    pub(crate) fn start_exports(&self, sources: [&str; 3], destinations: [&str; 3]) {
        for ((source, destination), name) in
            sources.iter().zip(destinations).zip(["m1", "m2", "m3"])
        {
            self.distribute_files(destination);
            let path = self.get_path(destination).join("nodes");
            _ = fs::remove_dir_all(&path);
            copy_path(&self.get_path(source).join("nodes"), &path);
            self.run_pavane(destination, &format!("up --machine {name}"));
            self.run_pavane(source, "bootstrap");
        }
        self.run_pavane(OPERATOR, "status --wait");
    }

    /// Starts machines 1 to 3 in `directories`, expects the groups to refuse, and stops them.
    pub(crate) fn expect_lost_data(&self, directories: [&str; 3]) {
        for (directory, machine) in directories.iter().zip(["m1", "m2", "m3"]) {
            self.distribute_files(directory);
            self.run_pavane(directory, &format!("up --machine {machine}"));
        }
        // A replica also reports that problem until a recovery admits it.
        self.expect_refusal(
            OPERATOR,
            "status --wait --timeout 1",
            "0 of 3 replicas vote",
        );
        wait_until(|| {
            assert_ne!(self.get_fields("state")["shard-0-0"], "serving");
            let problem = self.get_fields("problem")["shard-0-0"].to_string();
            problem.contains("its stored data is lost")
        });
        self.stop_machines(&directories);
    }
}

#[test]
fn exchanged_disks_and_hosts_without_the_moved_data_start_no_new_store() {
    let machines = Machines::start("");
    machines.stop_machines(&["m1", "m2", "m3"]);
    machines.expect_refusal("m3", "up", "pass --machine");
    machines.expect_lost_data(["m2", "m3", "m1"]);

    machines.change_all_hosts(1, ["m1", "m2", "m3"]);
    machines.expect_lost_data(["m4", "m5", "m6"]);

    machines.start_machines(&["m1", "m2", "m3"]);
    machines.verify_keys();
}

#[test]
fn emptied_disk_is_not_trusted_after_a_second_restart() {
    let machines = Machines::start("");
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    machines.stop_machines(&["m2"]);
    machines.commit_keys(10);
    machines.stop_machines(&["m1", "m3"]);
    fs::remove_dir_all(machines.get_path("m1/nodes")).unwrap();
    machines.run_pavane("m2", "up --machine m2");
    for _ in 0..2 {
        machines.run_pavane("m1", "up --machine m1");
        machines.expect_refusal("m4", "replace m3 --trust-disks", "run with stored data");
        machines.stop_machines(&["m1"]);
    }
    machines.start_machines(&["m1", "m3"]);
    machines.verify_keys();
}

#[test]
fn renewal_that_ends_between_a_certificate_and_its_key_is_completed() {
    let machines = Machines::start("tls = true\n");
    // The nodes of m3 cannot create this temporary file, and so write only node.pem.
    let temporary_path = machines.get_path("m3/tls/node.key.tmp");
    fs::create_dir(&temporary_path).unwrap();
    machines.expect_refusal(OPERATOR, "certificates renew", "did not install");
    machines.stop_machines(&["m3"]);
    fs::remove_dir(&temporary_path).unwrap();
    machines.expect_refusal(OPERATOR, "certificates install", "pass --skip-unreachable");
    machines.run_pavane(OPERATOR, "certificates install --skip-unreachable");
    machines.run_pavane("m3", "up --machine m3");
    machines.run_pavane(OPERATOR, "status --wait");
    machines.verify_keys();
}
