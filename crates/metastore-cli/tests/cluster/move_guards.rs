//! `move`, `replace` and `restart` beside stalled, damaged and unreachable replicas, and after an interruption.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Stdio;

use pavane::runtime::config::ClusterDirectory;
use serde_json::{Value, json};

use crate::backups::compile_library;
use crate::placement::{Machines, OPERATOR, copy_path, format_topology};
use crate::rollback::roll_back_record;
use crate::support::{call_gateway, expect_success, list_keys_by_shard, wait_until};

const MINORITY: &str = "only 1 of the 3 replicas of group shard-0 would vote";

/// Makes the calls of a preloaded library hang until it is dropped.
struct Stall {
    marker_path: PathBuf,
}

impl Stall {
    /// Restarts `node` on `machine` with `library`. See hanging_rename.c for `text`.
    fn begin(machines: &Machines, machine: &str, node: &str, library: &str, text: &str) -> Self {
        let marker_path = machines.get_path("stall");
        machines.run_pavane(machine, &format!("kill {node}"));
        let mut command = machines.create_command(machine, &format!("start {node}"));
        command
            .env("LD_PRELOAD", compile_library(&machines.parent, library))
            .env(library.to_uppercase(), &marker_path)
            .env("HANGING_TEXT", text);
        expect_success(command.output().unwrap());
        machines.run_pavane(OPERATOR, "status --wait");
        fs::create_dir(&marker_path).unwrap();
        Self { marker_path }
    }

    fn wait_for_call(&self) {
        wait_until(|| self.marker_path.join("waiting").exists());
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        _ = fs::rename(&self.marker_path, self.marker_path.with_extension("ended"));
    }
}

fn start_with_spare_machines() -> Machines {
    let machines = Machines::start("runtime = { allow_fault_injection = true }\n");
    machines.add_spare_machines();
    machines
}

impl Machines {
    fn get_text(&self, node: &str, field: &str) -> String {
        let values = self.get_fields(field);
        values[node].as_str().unwrap_or_default().to_owned()
    }

    fn wait_for_problem(&self, node: &str, expected: &str) {
        wait_until(|| self.get_text(node, "problem").contains(expected));
    }

    fn wait_for_replacement(&self, machine: &str, node: &str) {
        let path = self.get_path(&format!("{machine}/logs/{node}.log"));
        wait_until(|| fs::read_to_string(&path).unwrap().contains("was moved to"));
    }

    /// Repeats `bootstrap`, which fails while any machine is absent, until the nodes on `name` have their permits.
    pub(crate) fn deliver_permits(&self, name: &str) {
        let machines = self.get_fields("machine");
        let nodes = machines.as_object().unwrap().iter();
        let nodes = Vec::from_iter(nodes.filter(|(_, machine)| *machine == name));
        wait_until(|| {
            self.create_command(OPERATOR, "bootstrap --timeout 0")
                .output()
                .unwrap();
            (nodes.iter()).all(|(node, _)| {
                !self
                    .get_path(&format!("{OPERATOR}/permits/{node}"))
                    .exists()
            })
        });
    }

    /// Makes `node` drop all packets from and to `peers`.
    fn set_partition(&self, node: &str, peers: &[&str]) {
        let body = json!({"drop_to": peers, "drop_from": peers, "drop_relayed": true}).to_string();
        let mut stream = TcpStream::connect(self.get_text(node, "http_address")).unwrap();
        let head = "POST /partition HTTP/1.1\r\nConnection: close\r\nContent-Length";
        (stream.write_all(format!("{head}: {}\r\n\r\n{body}", body.len()).as_bytes())).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
    }
}

#[test]
fn replica_with_a_hung_write_is_reported_and_does_not_count() {
    let machines = start_with_spare_machines();
    let stall = Stall::begin(&machines, "m3", "shard-0-2", "hanging_sync", "");
    machines.commit_keys(10);
    stall.wait_for_call();
    machines.expect_refusal("m4", "move shard-0-1 --to m4 --timeout 5", MINORITY);
    machines.wait_for_problem("shard-0-2", "a write to its disk has not completed");
    machines.commit_keys(10);
}

#[test]
fn idle_replica_whose_disk_hangs_does_not_count_and_can_be_moved() {
    let machines = start_with_spare_machines();
    let _stall = Stall::begin(&machines, "m3", "shard-0-2", "hanging_rename", "cluster_id");
    machines.expect_refusal("m2", "restart shard-0-1", MINORITY);
    machines.run_pavane("m4", "move shard-0-2 --to m4");
    machines.verify_keys();
}

#[test]
fn replica_with_the_last_intact_copy_of_an_entry_is_not_replaced() {
    let machines = start_with_spare_machines();
    machines.stop_machines(&["m3"]);
    let (gateway, value) = (
        machines.get_text("gateway-0", "http_address"),
        "x".repeat(4096),
    );
    let keys = list_keys_by_shard("damaged");
    for (index, key) in keys.iter().enumerate() {
        let writes = [json!({"key": key, "value": value})];
        let request = json!({"client_id": "writer", "request_id": index + 1, "writes": writes});
        call_gateway(&gateway, "commit", &request);
    }
    machines.commit_keys(10);
    machines.run_pavane("m1", "pause");
    machines.run_pavane("m2", "kill shard-0-1");
    machines.stop_machines(&["m2", "m1"]);
    let entries = fs::read_dir(machines.get_path("m2/nodes/shard-0-1")).unwrap();
    let (path, offset) = (entries.map(|entry| entry.unwrap().path()))
        .filter(|path| path.extension() == Some("wal".as_ref()))
        .find_map(|path| {
            let bytes = fs::read(&path).unwrap();
            let offset = (bytes.windows(64)).position(|window| window == [b'x'; 64])?;
            Some((path, offset as u64))
        })
        .unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(b"y", offset).unwrap();
    for name in ["m2", "m3"] {
        machines.start_machine(name);
    }
    machines.wait_for_problem("shard-0-1", "are damaged");

    machines.expect_refusal(
        OPERATOR,
        "replace m1 --to m4 --no-start",
        "shard-0-1 does not count",
    );
    machines.start_machines(&["m1"]);
    let response = call_gateway(&gateway, "read", &json!({"keys": keys}));
    assert!((response["items"].as_array().unwrap().iter()).all(|item| item["value"] == value));
}

#[test]
fn replica_with_the_data_that_its_group_has_lost_is_not_replaced() {
    let machines = start_with_spare_machines();
    let names = ["m1", "m2", "m3"];
    let get_path =
        |index: usize| machines.get_path(&format!("{}/nodes/shard-0-{index}", names[index]));
    let get_copy_path = |index: usize| machines.get_path(&format!("old-{index}"));
    machines.stop_machines(&names);
    (0..3).for_each(|index| copy_path(&get_path(index), &get_copy_path(index)));
    machines.start_machines(&names);
    machines.commit_keys(20);
    machines.stop_machines(&names);
    for (index, name) in names.into_iter().enumerate() {
        fs::remove_dir_all(get_path(index)).unwrap();
        copy_path(&get_copy_path(index), &get_path(index));
        roll_back_record(&machines.get_path(name), &format!("shard-0-{index}"));
        machines.start_machine(name);
    }
    let has_refusing_leader = |name: &str| {
        machines.get_fields("is_leader")[name] == true
            && machines
                .get_text(name, "problem")
                .contains("is behind the sequencer")
    };
    wait_until(|| {
        ["shard-0-0", "shard-0-1", "shard-0-2"]
            .into_iter()
            .any(has_refusing_leader)
    });
    machines.run_pavane("m3", "kill shard-0-2");
    wait_until(|| {
        ["shard-0-0", "shard-0-1"]
            .into_iter()
            .any(has_refusing_leader)
    });
    machines.expect_refusal(
        OPERATOR,
        "move shard-0-2 --to m4 --no-start",
        "that its group has lost",
    );
}

#[test]
fn voter_that_only_the_command_cannot_reach_is_not_replaced() {
    let machines = start_with_spare_machines();
    for node in ["shard-0-0", "shard-0-1"] {
        machines.set_partition(node, &["shard-0-2"]);
    }
    // Without its restart proof, the replica has a current disk and no vote.
    machines.stop_machines(&["m3"]);
    machines.start_machine("m3");
    machines.commit_keys(10);
    let path = machines.get_path("m4/cluster.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["nodes"][0]["address"] = "127.0.0.1:1".into();
    fs::write(path, manifest.to_string()).unwrap();
    machines.expect_refusal("m4", "move shard-0-0 --to m4 --no-start", MINORITY);
    machines.commit_keys(10);
}

#[test]
fn move_that_fails_in_a_stall_after_the_probe_never_takes_effect() {
    let machines = start_with_spare_machines();
    // A proposal and a placement have this text, and the record of a first probe does not.
    let stall = Stall::begin(&machines, "m1", "shard-0-0", "hanging_rename", "generation");
    let mut command = machines.create_command(OPERATOR, "move shard-0-1 --to m4 --no-start");
    assert!(!command.output().unwrap().status.success());
    stall.wait_for_call();
    wait_until(|| {
        let leaders = machines.get_fields("is_leader");
        leaders["shard-0-1"] == true || leaders["shard-0-2"] == true
    });
    machines.run_pavane(OPERATOR, "move shard-0-0 --to m5 --no-start");
    drop(stall);
    machines.wait_for_replacement("m1", "shard-0-0");
    assert_eq!(machines.get_text("shard-0-1", "machine"), "m2");
    machines.start_machines(&["m5"]);
    machines.verify_keys();
}

#[test]
fn replica_whose_move_may_still_take_effect_does_not_count() {
    let machines = start_with_spare_machines();
    // Only a placement has this text.
    let stall = Stall::begin(
        &machines,
        "m1",
        "shard-0-0",
        "hanging_rename",
        "layout_hash",
    );
    let mut command = machines.create_command("m4", "move shard-0-1 --to m4 --no-start");
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    stall.wait_for_call();
    child.kill().unwrap();
    child.wait().unwrap();
    machines.expect_refusal(OPERATOR, "move shard-0-0 --to m5 --no-start", MINORITY);
    drop(stall);
    machines.wait_for_replacement("m2", "shard-0-1");
    machines.start_machines(&["m4"]);
    machines.run_pavane("m3", "restart shard-0-2");
    machines.verify_keys();
}

#[test]
fn repeated_replace_waits_until_the_new_replicas_vote() {
    let machines = start_with_spare_machines();
    machines.run_pavane("m4", "replace m3 --to m4 --no-start");
    for node in ["shard-0-0", "shard-0-1"] {
        machines.set_partition(node, &["shard-0-2"]);
    }
    machines.start_machine("m4");
    for arguments in ["replace m3 --to m4 --timeout 1", "replace m3 --timeout 1"] {
        machines.expect_refusal("m4", arguments, "the nodes are not ready");
    }
    for node in ["shard-0-0", "shard-0-1"] {
        machines.set_partition(node, &[]);
    }
    machines.run_pavane("m4", "replace m3 --to m4");
    assert_eq!(machines.get_fields("is_voting")["shard-0-2"], true);
}

#[test]
fn unused_permit_exempts_no_node_from_the_checks() {
    let machines = Machines::create();
    let topology = format_topology(&[1, 2, 3])
        .replace("'sequencer', replicas = 3", "'sequencer', replicas = 1");
    expect_success(machines.run_init(&topology));
    machines.start_machines(&["m1", "m2", "m3"]);
    machines.run_pavane("m2", "kill shard-0-1");
    machines.commit_keys(10);
    // A late replica of a restored group, or a refused `init`, leaves such a permit.
    let directory = ClusterDirectory::new(machines.get_path(OPERATOR));
    let cluster_id = directory.load_manifest().unwrap().cluster_id;
    for (name, expected) in [
        ("shard-0-2", MINORITY),
        ("sequencer-0-0", "has the only copy"),
    ] {
        directory.issue_permit(cluster_id, name, 0).unwrap();
        machines.expect_refusal(OPERATOR, &format!("move {name} --no-start"), expected);
    }
}

#[test]
fn machine_that_dies_between_its_bootstrap_and_the_first_election_is_replaced() {
    let machines = Machines::create();
    expect_success(machines.run_init(&format_topology(&[1, 2, 3])));
    machines.add_spare_machines();
    for name in ["m3", "m1", "m2"] {
        machines.start_machine(name);
        machines.deliver_permits(name);
        if name == "m3" {
            machines.stop_machines(&[name]);
        }
    }
    machines.run_pavane(OPERATOR, "replace m3 --to m4 --no-start");
    machines.distribute_files("m4");
    machines.start_machine("m4");
    machines.run_pavane(OPERATOR, "bootstrap");
    machines.commit_keys(2);
    // A group with entries gives its data to the successor.
    machines.run_pavane(OPERATOR, "status --wait");
    machines.stop_machines(&["m2"]);
    machines.run_pavane(OPERATOR, "replace m2 --to m5 --no-start");
    assert_eq!(machines.count_permits(), 0);
}

/// An open bug: the lost replica may have received the placement (journal/bugs/failed-move-applies-later.md).
#[test]
#[should_panic(expected = "has an unfinished move")]
fn lost_replica_is_replaced_after_a_move_that_was_killed_before_its_publication() {
    let machines = start_with_spare_machines();
    // The moved replica is the last one that stores the proposal.
    let stall = Stall::begin(&machines, "m2", "shard-0-1", "hanging_rename", "record_ids");
    let mut command = machines.create_command("m4", "move shard-0-1 --to m4 --no-start");
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    stall.wait_for_call();
    child.kill().unwrap();
    child.wait().unwrap();
    drop(stall);
    machines.stop_machines(&["m3"]);
    let mut command = machines.create_command("m5", "move shard-0-2 --to m5 --no-start");
    let output = command.output().unwrap();
    // The directory of a test that panics is kept.
    drop(machines);
    expect_success(output);
}

#[test]
fn repeated_replace_starts_no_node_that_the_operator_has_stopped() {
    let machines = start_with_spare_machines();
    machines.run_pavane("m4", "replace m3 --to m4");
    machines.run_pavane("m4", "kill shard-0-2");
    machines.run_pavane("m4", "replace m5");
    assert_ne!(machines.get_text("shard-0-2", "state"), "serving");
}

#[test]
fn two_machines_of_five_that_die_before_the_first_election_are_replaced_by_repeated_commands() {
    let machines = Machines::create();
    let format_machines = |numbers: &[u8]| {
        (format_topology(numbers).replace("replicas = 3", "replicas = 5"))
            .replace("count = 2", "count = 1")
    };
    expect_success(machines.run_init(&format_machines(&[1, 2, 3, 4, 5])));
    expect_success(machines.run_init(&format_machines(&[1, 2, 3, 4, 5, 6, 7])));
    for name in ["m4", "m5", "m1", "m2", "m3"] {
        machines.distribute_files(name);
        machines.start_machine(name);
        machines.deliver_permits(name);
        if ["m4", "m5"].contains(&name) {
            machines.stop_machines(&[name]);
        }
    }
    for (old, new) in [("m4", "m6"), ("m5", "m7")] {
        let arguments = format!("replace {old} --to {new} --no-start");
        machines.run_pavane(OPERATOR, &arguments);
        assert_eq!(machines.count_permits(), 2);
        // A kill after the publication of the move leaves no permit.
        fs::remove_dir_all(machines.get_path("operator/permits")).unwrap();
        machines.run_pavane(OPERATOR, &arguments);
        assert_eq!(machines.count_permits(), 2);
        machines.distribute_files(new);
        machines.start_machine(new);
        machines.deliver_permits(new);
    }
    machines.commit_keys(2);
}
