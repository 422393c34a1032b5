//! The directories, markers and manifests that changes of the placement leave behind.

use std::fs;
use std::process::Output;

use serde_json::Value;

use crate::placement::{Machines, OPERATOR, assert_refused, copy_path, format_topology};
use crate::support::{EXECUTABLE_DIRECTORY, expect_success, wait_until};

const NAMES: [&str; 3] = ["m1", "m2", "m3"];

impl Machines {
    /// Runs `init` with `topology` and `flags` in `directory`.
    pub(crate) fn run_init_in(&self, directory: &str, topology: &str, flags: &[&str]) -> Output {
        let path = self.get_path("topology.toml");
        fs::write(&path, topology).unwrap();
        let mut command = self.create_command(directory, "init");
        command.arg("--executables").arg(&*EXECUTABLE_DIRECTORY);
        command
            .args(flags)
            .arg("--topology")
            .arg(path)
            .output()
            .unwrap()
    }

    /// Adds the machines 4 and 5, which host no node.
    pub(crate) fn add_spare_machines(&self) {
        expect_success(self.run_init(&format_topology(&[1, 2, 3, 4, 5])));
        for name in ["m1", "m2", "m3", "m4", "m5"] {
            self.distribute_files(name);
        }
    }

    pub(crate) fn start_machine(&self, name: &str) {
        self.run_pavane(name, &format!("up --machine {name}"));
    }

    pub(crate) fn wait_for_lost_data(&self, node_name: &str) {
        wait_until(|| {
            assert_ne!(self.get_fields("state")[node_name], "serving");
            let problem = self.get_fields("problem")[node_name].to_string();
            problem.contains("its stored data is lost")
        });
    }

    /// Waits until no replica leads, from which another one could copy the log.
    fn wait_for_no_leader(&self) {
        wait_until(|| {
            let values = self.get_fields("is_leader");
            values
                .as_object()
                .unwrap()
                .values()
                .all(|value| value != true)
        });
    }

    /// Starts machines 1 to 3, and moves the nodes of machine 1 to machine 4.
    fn start_with_drained_machine() -> Self {
        let machines = Self::start("");
        machines.add_spare_machines();
        machines.run_pavane("m4", "replace m1 --to m4");
        machines.stop_machines(&["m1"]);
        expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4, 5])));
        machines
    }

    /// Leaves 10 commits on machines 2 and 4 only, stops both, and moves the nodes of machine 4 to machine 1.
    fn move_back_after_commits(&self) {
        self.stop_machines(&["m3"]);
        self.commit_keys(10);
        self.stop_machines(&["m4"]);
        self.wait_for_no_leader();
        self.start_machine("m3");
        self.run_pavane(OPERATOR, "replace m4 --to m1 --no-start");
        self.stop_machines(&["m2"]);
        self.distribute_files("m1");
    }
}

#[test]
fn directory_from_before_a_move_is_outdated_when_the_replica_returns() {
    let machines = Machines::start_with_drained_machine();
    machines.move_back_after_commits();
    for _ in 0..2 {
        machines.start_machine("m1");
        machines.expect_refusal("m5", "replace m2 --to m5", "only 1 of the 3 replicas");
        machines.stop_machines(&["m1"]);
    }
    machines.start_machines(&["m1", "m2"]);
    machines.verify_keys();
}

#[test]
fn replica_that_returns_to_a_machine_inherits_no_accepted_loss() {
    let machines = Machines::start_with_drained_machine();
    let names = ["m2", "m3", "m4"];
    machines.stop_machines(&names);
    machines.distribute_files("m1");
    machines.run_pavane("m1", "accept-loss");
    machines.start_machines(&names);
    machines.move_back_after_commits();
    machines.start_machine("m1");
    machines.wait_for_lost_data("shard-0-0");
    machines.start_machines(&["m2"]);
    machines.verify_keys();
}

#[test]
fn accepted_loss_covers_moved_replicas_and_those_that_left_no_file() {
    let machines = Machines::start_with_drained_machine();
    let names = ["m2", "m3", "m4"];
    machines.stop_machines(&names);
    for name in ["m3", "m4"] {
        let index = if name == "m3" { 2 } else { 0 };
        let path = machines.get_path(name);
        fs::remove_dir_all(path.join(format!("nodes/shard-0-{index}"))).unwrap();
        fs::remove_dir_all(path.join(format!("markers/shard-0-{index}.progress"))).unwrap();
    }
    // As in a data directory that both replicas share.
    copy_path(
        &machines.get_path("m2/markers/shard-0-1.progress"),
        &machines.get_path("m3/markers/shard-0-1.progress"),
    );
    for name in names {
        machines.run_pavane(name, "accept-loss --no-permits-left");
    }
    machines.start_machines(&names);
    machines.commit_keys(10);
}

#[test]
fn hosts_that_return_do_not_serve_the_directories_that_were_left_there() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    machines.change_all_hosts(1, NAMES);
    let new_directories = ["m4", "m5", "m6"];
    machines.start_exports(NAMES, new_directories);
    machines.commit_keys(10);
    machines.stop_machines(&new_directories);

    let topology = format_topology(&[1, 2, 3]);
    let first_host_only = topology
        .replace("127.0.0.2", "127.0.1.2")
        .replace("127.0.0.3", "127.0.1.3");
    machines.distribute_files("m1");
    assert_refused(
        machines.run_init_in("m1", &first_host_only, &[]),
        "run `pavane cluster export`",
    );
    // The hosts return under other addresses.
    let topology = topology.replace("127.0.0.", "127.0.2.");
    assert_refused(
        machines.run_export("m1", &topology),
        "are not their current ones",
    );
    machines.change_all_hosts(2, new_directories);
    for name in NAMES {
        machines.distribute_files(name);
        machines.start_machine(name);
        machines.expect_refusal(name, "bootstrap", "has no permit");
    }
    machines.expect_refusal(
        "m4",
        "bootstrap --timeout 0",
        "not a complete copy of the export",
    );
    machines.expect_refusal(
        OPERATOR,
        "status --wait --timeout 1",
        "0 of 3 replicas vote",
    );
    machines.stop_machines(&NAMES);
    machines.start_exports(new_directories, NAMES);
    machines.verify_keys();
}

#[test]
fn two_edits_of_the_ports_keep_the_directories_current() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    let topology = format_topology(&[1, 2, 3]);
    let addresses = machines.get_fields("http_address");
    let port = addresses["shard-0-0"]
        .as_str()
        .unwrap()
        .rsplit_once(':')
        .unwrap()
        .1;
    // Each machine has a host of its own, on which the ports of the cluster are free.
    for first_port in ["1", port] {
        let topology = topology.replace("host =", &format!("first_port = {first_port}\nhost ="));
        expect_success(machines.run_init(&topology));
    }
    machines.start_machines(&NAMES);
    machines.verify_keys();
}

#[test]
fn new_address_needs_a_stopped_node_and_counts_for_later_commands() {
    let machines = Machines::start("");
    machines.add_spare_machines();
    let topology = format_topology(&[1, 2, 3, 4, 5]).replace("127.0.0.3", "127.0.0.6");
    machines.distribute_files("m6");
    assert_refused(
        machines.run_init_in("m6", &topology, &[]),
        "first run `pavane cluster down`",
    );

    machines.stop_machines(&["m3"]);
    expect_success(machines.run_init_in("m6", &topology, &[]));
    let address = machines.get_fields("http_address")["shard-0-2"].to_string();
    assert!(address.contains("127.0.0.6:"), "{address}");
    machines.expect_refusal("m4", "replace m2 --to m4", "only 1 of the 3 replicas");
    machines.run_pavane("m6", "up --machine m3");
    machines.run_pavane(OPERATOR, "status --wait");

    // The machines in this directory's manifest still have the former host.
    machines.run_pavane("m2", "move gateway-0 --to m3 --no-start");
    let address = machines.get_fields("http_address")["gateway-0"].to_string();
    assert!(address.contains("127.0.0.6:"), "{address}");
}

#[test]
fn added_nodes_are_known_to_other_directories_before_they_start() {
    let machines = Machines::start("");
    let topology = format_topology(&[1, 2, 3]).replace("count = 1", "count = 2");
    expect_success(machines.run_init_in("m2", &topology, &[]));
    assert!(machines.get_fields("http_address")["gateway-1"].is_string());
}

#[test]
fn data_move_that_another_machine_has_published_is_trusted() {
    let machines = Machines::start("");
    machines.add_spare_machines();
    machines.run_pavane("m4", "move gateway-0 --to m4");
    machines.stop_machines(&NAMES);
    let mut topology = format_topology(&[1, 2, 3, 4, 5]);
    for number in 1..=3 {
        topology = topology.replace(&format!("127.0.0.{number}"), &format!("127.0.1.{number}"));
    }
    expect_success(machines.run_export("m4", &topology));
    machines.stop_machines(&["m4"]);
    machines.start_machine("m4");
    for name in NAMES {
        expect_success(machines.run_export(name, &topology));
        machines.start_machine(name);
    }
    copy_path(
        &machines.get_path("m4/cluster.json"),
        &machines.get_path("operator/cluster.json"),
    );
    machines.run_pavane(OPERATOR, "status --wait --timeout 60");
    machines.verify_keys();
}

#[test]
fn moved_replica_proves_the_bootstrap_to_machines_with_the_initial_manifest() {
    let machines = Machines::start("");
    machines.add_spare_machines();
    machines.run_pavane("m4", "replace m3 --to m4 --no-start");
    machines.stop_machines(&NAMES);
    machines.start_machine("m4");
    for name in ["m1", "m2"] {
        fs::remove_dir_all(machines.get_path(name)).unwrap();
        machines.distribute_files(name);
        machines.start_machine(name);
    }
    machines.expect_refusal(
        OPERATOR,
        "status --wait --timeout 2",
        "0 of 3 replicas vote",
    );
    machines.wait_for_lost_data("shard-0-2");
}

#[test]
fn manifest_of_the_majority_repairs_nodes_that_were_added_in_another_order() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    let format_with_storage = |gateway_count: u8| {
        let groups = format!("count = {gateway_count} }}, {{ kind = 'storage', count = 3 }}]");
        format_topology(&[1, 2, 3]).replace("count = 1 }]", &groups)
    };
    for gateway_count in [1, 2] {
        expect_success(machines.run_init_in("m1", &format_with_storage(gateway_count), &[]));
    }
    expect_success(machines.run_init(&format_with_storage(2)));
    machines.start_machine("m1");
    machines.stop_machines(&["m1"]);
    machines.start_machines(&NAMES);
    machines.verify_keys();

    // Now the replicas may have stored the indices of the added nodes.
    machines.stop_machines(&NAMES);
    let path = machines.get_path("m1/cluster.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["nodes"].as_array_mut().unwrap()[10..].reverse();
    fs::write(path, manifest.to_string()).unwrap();
    machines.expect_refusal("m1", "start shard-0-0", "does not fit the stored data");
}

#[test]
fn edit_that_was_undone_during_a_stop_ends_no_running_node() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    let topology = format_topology(&[1, 2, 3]);
    for topology in [&topology.replace("127.0.0.3", "127.0.0.6"), &topology] {
        expect_success(machines.run_export("m1", topology));
    }
    machines.start_machine("m3");
    machines.expect_refusal(
        "m1",
        "up --machine m1",
        "node shard-0-2 has had a new address",
    );
}

#[test]
fn mistyped_host_of_a_data_move_can_be_corrected_beside_the_moved_directory() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    for name in NAMES {
        for prefix in ["127.0.1.", "127.0.2."] {
            let topology = format_topology(&[1, 2, 3]).replace("127.0.0.", prefix);
            expect_success(machines.run_export(name, &topology));
        }
    }
    NAMES.iter().for_each(|name| machines.start_machine(name));
    copy_path(
        &machines.get_path("m1/cluster.json"),
        &machines.get_path("operator/cluster.json"),
    );
    machines.run_pavane(OPERATOR, "status --wait --timeout 60");
    machines.verify_keys();
}

#[test]
fn machine_that_dies_before_the_first_start_is_replaced() {
    let machines = Machines::create();
    expect_success(machines.run_init(&format_topology(&[1, 2, 3])));
    machines.add_spare_machines();
    for name in ["m1", "m2"] {
        machines.start_machine(name);
    }
    // This delivers the permits of m1 and m2, and times out on m3.
    machines.expect_refusal(OPERATOR, "bootstrap --timeout 2", "are not bootstrapped");
    for name in ["m1", "m2"] {
        machines.deliver_permits(name);
    }
    machines.run_pavane(OPERATOR, "replace m3 --to m4 --no-start");
    machines.distribute_files("m4");
    machines.start_machine("m4");
    machines.run_pavane(OPERATOR, "bootstrap");
    machines.run_pavane(OPERATOR, "status --wait");
}

#[test]
fn export_with_a_mistyped_host_can_be_corrected_before_the_old_hosts_export() {
    let machines = Machines::start("");
    machines.stop_machines(&NAMES);
    let format_hosts = |prefix| format_topology(&[1, 2, 3]).replace("127.0.0.", prefix);
    for prefix in ["127.0.9.", "127.0.1."] {
        expect_success(machines.run_export(OPERATOR, &format_hosts(prefix)));
    }
    for name in NAMES {
        machines.distribute_files(name);
        expect_success(machines.run_export(name, &format_hosts("127.0.1.")));
    }
    machines.start_exports(NAMES, ["m4", "m5", "m6"]);
    machines.verify_keys();
}

#[test]
fn directory_whose_replica_has_rejoined_without_its_export_is_not_exported() {
    let machines = Machines::start("");
    machines.stop_machines(&["m1"]);
    let format_host = |host| format_topology(&[1, 2, 3]).replace("127.0.0.1", host);
    expect_success(machines.run_export(OPERATOR, &format_host("127.0.1.1")));
    machines.distribute_files("m4");
    machines.run_pavane("m4", "up --machine m1");
    machines.run_pavane("m2", "status --wait");
    machines.commit_keys(10);
    machines.stop_machines(&["m4"]);

    // Only the running nodes know that the replica has rejoined.
    expect_success(machines.run_export(OPERATOR, &format_host("127.0.2.1")));
    assert_refused(
        machines.run_export("m1", &format_host("127.0.2.1")),
        "are not their current ones",
    );
}

#[test]
fn export_skips_the_directory_of_a_replica_that_has_left() {
    let machines = Machines::start("");
    machines.add_spare_machines();
    machines.run_pavane("m4", "move shard-0-0 --to m4");
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    let names = ["m1", "m2", "m3", "m4"];
    machines.stop_machines(&names);
    let topology = format_topology(&[1, 2, 3, 4]).replace("127.0.0.", "127.0.1.");
    for directory in [OPERATOR].into_iter().chain(names) {
        expect_success(machines.run_export(directory, &topology));
    }
    machines.start_machines(&names);
    machines.verify_keys();
}
