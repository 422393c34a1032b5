//! Commands and nodes whose `cluster.json` is stale, lost or different.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::placement::{Machines, OPERATOR, assert_refused, format_topology};
use crate::processes::expect_failure;
use crate::support::{Cluster, EXECUTABLE_DIRECTORY, expect_success, wait_until};

const GROUPS: &str =
    "{ kind = 'shard', replicas = 5 }, { kind = 'sequencer', replicas = 1 }, { kind = 'gateway' }";

fn run_with_topology(
    cluster: &Cluster,
    arguments: &[&str],
    topology: &str,
) -> std::process::Output {
    let path = cluster.get_directory().join("topology.toml");
    fs::write(&path, topology).unwrap();
    let mut command = cluster.create_pavane_command(arguments);
    command.arg("--topology").arg(path).output().unwrap()
}

fn run_init(cluster: &Cluster, topology: &str) -> std::process::Output {
    run_with_topology(
        cluster,
        &["init", "--executables", &EXECUTABLE_DIRECTORY],
        topology,
    )
}

fn load_manifest(cluster: &Cluster) -> Value {
    serde_json::from_slice(&fs::read(cluster.get_directory().join("cluster.json")).unwrap())
        .unwrap()
}

fn count_received_messages(node: &Value) -> u64 {
    let mut stream = TcpStream::connect(node["address"].as_str().unwrap()).unwrap();
    stream
        .write_all(b"GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n")
        .unwrap();
    let mut text = String::new();
    stream.read_to_string(&mut text).unwrap();
    let count = text
        .lines()
        .find_map(|line| line.strip_prefix("pavane_messages_received_total "));
    count.unwrap().parse().unwrap()
}

#[test]
fn replicas_that_elected_no_leader_with_one_list_of_added_nodes_accept_another() {
    let cluster = Cluster::start_topology(format!("group = [{GROUPS}]").parse().unwrap());
    cluster.run_pavane(&["down"]);
    let initial = load_manifest(&cluster);
    let topology = format!("group = [{GROUPS}, {{ kind = 'storage', count = 2 }}]");
    expect_success(run_init(&cluster, &topology));
    let mut extended = load_manifest(&cluster);
    let save_manifest = |manifest: &Value| {
        fs::write(
            cluster.get_directory().join("cluster.json"),
            manifest.to_string(),
        )
        .unwrap()
    };
    // The first pair starts with the list. In the second, one replica learns it from the other.
    for (manifest, index) in [(&extended, 1), (&initial, 2)] {
        save_manifest(manifest);
        cluster.run_pavane(&["start", &format!("shard-0-{index}")]);
        save_manifest(&extended);
        cluster.run_pavane(&["start", "shard-0-0"]);
        for node in [&extended["nodes"][0], &extended["nodes"][index]] {
            let previous_count = count_received_messages(node);
            wait_until(|| count_received_messages(node) > previous_count + 8);
        }
        cluster.run_pavane(&["down"]);
    }
    extended["nodes"].as_array_mut().unwrap()[7..].reverse();
    save_manifest(&extended);
    cluster.run_pavane(&["up"]);

    // Now each replica may have stored the indices of the added nodes.
    cluster.run_pavane(&["down"]);
    extended["nodes"].as_array_mut().unwrap()[7..].reverse();
    save_manifest(&extended);
    for index in 0..5 {
        let mut command = cluster.create_pavane_command(&["start", &format!("shard-0-{index}")]);
        let stderr = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(stderr.contains("does not fit the stored data"), "{stderr}");
    }
}

#[test]
fn tls_and_addresses_cannot_change_while_the_nodes_are_paused() {
    let groups = GROUPS.replace("replicas = 5", "replicas = 1");
    let cluster = Cluster::start_topology(format!("group = [{groups}]").parse().unwrap());
    let topology = format!("tls = true\ngroup = [{groups}]");
    cluster.run_pavane(&["pause"]);
    let stderr = String::from_utf8(run_init(&cluster, &topology).stderr).unwrap();
    assert!(stderr.contains("before `tls` changes"), "{stderr}");
    let machine = "machine = [{ name = 'a', host = '127.0.0.2' }]";
    let output = run_with_topology(
        &cluster,
        &["export"],
        &format!("{machine}\ngroup = [{groups}]"),
    );
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(
        stderr.contains("but it runs at"),
        "{}: {stderr}",
        output.status
    );
    cluster.run_pavane(&["down"]);
    expect_success(run_init(&cluster, &topology));
}

#[test]
fn address_changes_while_another_program_has_the_port() {
    let groups = GROUPS.replace("replicas = 5", "replicas = 1");
    let cluster =
        Cluster::start_topology(format!("tls = true\ngroup = [{groups}]").parse().unwrap());
    let addresses = cluster.list_nodes("http_address", |_| true);
    cluster.run_pavane(&["down"]);
    // A node whose first start has failed has no directory.
    fs::remove_dir_all(cluster.get_directory().join("nodes/gateway-0")).unwrap();
    for (address, banner) in addresses.iter().zip(["", "SSH-2.0-Server\r\n", ""]) {
        let listener = TcpListener::bind(address).unwrap();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                _ = (
                    stream.read(&mut [0; 4096]),
                    stream.write_all(banner.as_bytes()),
                );
            }
        });
    }
    let topology =
        format!("tls = true\nmachine = [{{ name = 'a', host = '127.0.0.2' }}]\ngroup = [{groups}]");
    expect_success(run_with_topology(&cluster, &["export"], &topology));
    cluster.run_pavane(&["up"]);
}

#[test]
fn address_and_a_waiting_status_follow_a_move_in_another_directory() {
    let machines = Machines::start("");
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    let get_address = |directory| machines.run_pavane(directory, "address gateway-0");
    let old_address = get_address(OPERATOR);
    let machine = &machines.get_fields("machine")["gateway-0"];
    machines.run_pavane(machine.as_str().unwrap(), "kill gateway-0");

    let listener = TcpListener::bind(old_address.trim()).unwrap();
    let mut command = machines.create_command(OPERATOR, "status --wait --timeout 60");
    let status = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    // The second query shows that the command waits. The handshake of a peer has a placement.
    let is_query = |stream: &std::io::Result<TcpStream>| {
        let mut bytes = [0; 256];
        let length = stream.as_ref().unwrap().read(&mut bytes).unwrap_or(0);
        length > 0 && !String::from_utf8_lossy(&bytes).contains("node_count")
    };
    listener.incoming().filter(is_query).take(2).for_each(drop);
    drop(listener);
    machines.run_pavane("m4", "move gateway-0 --to m4");
    assert_ne!(get_address("m4"), old_address);
    let address = get_address(OPERATOR);
    let status = status.wait_with_output().unwrap().status;
    assert_eq!((address, status.success()), (get_address("m4"), true));
}

#[test]
fn lost_manifest_is_not_restored_from_a_node_that_has_left() {
    let machines = Machines::start("runtime = { allow_fault_injection = true }\n");
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    // The first entry of the listing leaves.
    let entries = fs::read_dir(machines.get_path("m1/nodes")).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    let path = paths
        .find(|path| path.join("cluster.json").exists())
        .unwrap();
    machines.run_pavane(
        "m4",
        &format!("move {} --to m4", path.file_name().unwrap().display()),
    );
    machines.run_pavane("m1", "down");
    machines.start_machines(&["m1"]);
    machines.run_pavane("m1", "down");

    // A copy of the directory can give the outdated file the latest time.
    let file = fs::File::open(path.join("cluster.json")).unwrap();
    file.set_modified(std::time::SystemTime::now()).unwrap();
    fs::remove_file(machines.get_path("m1/cluster.json")).unwrap();
    machines.run_pavane("m1", "up --machine m1");
    let text = fs::read_to_string(machines.get_path("m1/cluster.json")).unwrap();
    assert!(!text.contains("allow_fault_injection"));
}

#[test]
fn port_changes_if_another_program_has_it_at_the_first_start() {
    let cluster = Cluster::create_empty();
    let listener = TcpListener::bind("127.0.0.2:0").unwrap();
    let groups = GROUPS.replace("replicas = 5", "replicas = 1");
    let format_topology = |port: u16| {
        format!(
            "machine = [{{ name = 'a', host = '127.0.0.2', first_port = {port} }}]\ngroup = [{groups}]"
        )
    };
    expect_success(run_init(
        &cluster,
        &format_topology(listener.local_addr().unwrap().port()),
    ));
    std::thread::spawn(move || listener.incoming().for_each(drop));
    let output = cluster.create_pavane_command(&["up"]).output().unwrap();
    crate::processes::assert_failure(output, "the port is in use");
    expect_success(run_init(&cluster, &format_topology(2000)));
}

#[test]
fn manifest_with_new_ports_of_running_nodes_starts_no_node() {
    let machines = Machines::start("");
    machines.stop_machines(&["m1", "m2", "m3"]);
    let topology =
        format_topology(&[1, 2, 3]).replace("'127.0.0.2'", "'127.0.0.2'\nfirst_port = 1");
    expect_success(machines.run_init(&topology));
    for name in ["m2", "m3"] {
        machines.start_machine(name);
    }
    machines.distribute_files("m1");
    for arguments in ["up --machine m1", "start gateway-0"] {
        machines.expect_refusal("m1", arguments, "has had a new address");
    }
    // The other nodes may start before those with the new ports.
    machines.stop_machines(&["m2"]);
    machines.start_machine("m1");
}

#[test]
fn directory_that_no_node_has_updated_assigns_no_fixed_port() {
    let machines = Machines::start("");
    machines.stop_machines(&["m1", "m2", "m3"]);
    let topology =
        format_topology(&[1, 2, 3, 4]).replace("count = 1", "count = 2") + "first_port = 2000";
    assert_refused(machines.run_init(&topology), "start one node first");
    expect_success(machines.run_init_in("m1", &topology, &[]));
}

#[test]
fn node_that_a_service_manager_starts_refuses_new_ports_of_running_nodes() {
    let machines = Machines::start("");
    machines.stop_machines(&["m1", "m2", "m3"]);
    let topology =
        format_topology(&[1, 2, 3]).replace("'127.0.0.2'", "'127.0.0.2'\nfirst_port = 1");
    expect_success(machines.run_init(&topology));
    for name in ["m2", "m3"] {
        machines.start_machine(name);
    }
    machines.distribute_files("m1");
    let mut gateway = Command::new(machines.get_path("m1/bin/gateway"))
        .args(["--node", "gateway-0", "--data-dir"])
        .arg(machines.get_path("m1"))
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let log_path = machines.get_path("m2/logs/shard-0-1.log");
    let has_ended = || {
        fs::read_to_string(&log_path)
            .unwrap()
            .contains("was moved to")
    };
    wait_until(|| has_ended() || gateway.try_wait().unwrap().is_some());
    let has_refused = gateway.try_wait().unwrap().is_some();
    _ = gateway.kill();
    let stderr = String::from_utf8(gateway.wait_with_output().unwrap().stderr).unwrap();
    assert!(has_refused, "the gateway has ended a running replica");
    assert!(stderr.contains("has had a new address"), "{stderr}");
}

#[test]
fn lost_manifest_of_a_machine_with_only_a_gateway_is_restored() {
    let machines = Machines::create();
    let topology = format_topology(&[1, 2, 3, 4]) + "kinds = ['gateway']";
    expect_success(machines.run_init(&topology));
    machines.start_machines(&["m1", "m2", "m3", "m4"]);
    assert_eq!(machines.get_fields("machine")["gateway-0"], "m4");
    machines.stop_machines(&["m4"]);
    fs::remove_file(machines.get_path("m4/cluster.json")).unwrap();
    machines.start_machine("m4");
    machines.commit_keys(1);
}

#[test]
fn manifest_with_edited_witnesses_starts_no_replica() {
    let groups = GROUPS.replace("replicas = 5", "replicas = 3, witnesses = 1");
    let cluster = Cluster::start_topology(format!("group = [{groups}]").parse().unwrap());
    cluster.run_pavane(&["kill", "shard-0-2"]);
    let (path, original) = (
        cluster.get_directory().join("cluster.json"),
        load_manifest(&cluster),
    );
    let mut edited = original.clone();
    edited["nodes"][2]["is_witness"] = false.into();
    fs::write(&path, edited.to_string()).unwrap();
    expect_failure(&cluster, &["start", "shard-0-2"], "`is_witness`");

    // Without a directory, only the peers can tell.
    fs::remove_dir_all(cluster.get_directory().join("nodes/shard-0-2")).unwrap();
    cluster.run_pavane(&["start", "shard-0-2"]);
    wait_until(|| {
        let log_path = cluster.get_directory().join("logs/shard-0-2.log");
        assert!(cluster.list_nodes("name", |node| node["is_voting"] == false) == ["shard-0-2"]);
        fs::read_to_string(log_path)
            .unwrap()
            .contains("other witnesses")
    });
    cluster.run_pavane(&["kill", "shard-0-2"]);
    fs::write(&path, original.to_string()).unwrap();
    cluster.run_pavane(&["up"]);
}

#[test]
fn init_lists_the_failure_domains() {
    let topology = (format_topology(&[1, 2, 3, 4]).replace("'m1'", "'m1'\ndomain = 'zone-a'"))
        .replace("'m2'", "'m2'\ndomain = 'zome-a'")
        .replace("'m3'", "'m3'\ndomain = 'zone-a'");
    let stdout = expect_success(Machines::create().run_init(&topology));
    let expected = "3 failure domains: m4 (m4); zome-a (m2); zone-a (m1, m3)";
    assert!(stdout.contains(expected), "{stdout}");
}

/// Moves a replica to `m4` while `m1` is unreachable, and then leaves only `m1` running. Returns the topology.
fn move_replica_behind_partition(machines: &Machines) -> String {
    let topology = format_topology(&[1, 2, 3, 4]) + "first_port = 2000";
    for directory in [OPERATOR, "m1"] {
        expect_success(machines.run_init_in(directory, &topology, &[]));
    }
    machines.stop_machines(&["m1"]);
    machines.run_pavane(OPERATOR, "move shard-0-0 --to m4 --no-start");
    let address = machines.run_pavane(OPERATOR, "address shard-0-0");
    assert_eq!(address, "127.0.0.4:2000\n");
    machines.stop_machines(&["m2", "m3"]);
    machines.start_machine("m1");
    topology
}

#[test]
fn moves_on_both_sides_of_a_partition_assign_different_ports() {
    let machines = Machines::start("");
    move_replica_behind_partition(&machines);
    machines.run_pavane("m1", "move gateway-0 --to m4 --no-start");
    let address = machines.run_pavane("m1", "address gateway-0");
    assert_eq!(address, "127.0.0.4:2109\n");
}

/// An open bug: both sides must give an added node the same port (journal/bugs/partitioned-moves-share-port.md).
#[test]
#[should_panic(expected = "the added node has the port of the moved one")]
fn addition_and_move_on_both_sides_of_a_partition_assign_different_ports() {
    let machines = Machines::start("");
    let topology = move_replica_behind_partition(&machines).replace("count = 1", "count = 2");
    expect_success(machines.run_init_in("m1", &topology, &[]));
    let address = machines.run_pavane("m1", "address gateway-1");
    // The directory of a test that panics is kept.
    drop(machines);
    assert_ne!(
        address, "127.0.0.4:2000\n",
        "the added node has the port of the moved one"
    );
}

#[test]
fn move_does_not_use_the_former_host_of_a_spare_machine() {
    let machines = Machines::start("");
    let topology = format_topology(&[1, 2, 3, 4]);
    expect_success(machines.run_init_in("m1", &topology.replace("0.0.4", "0.9.4"), &[]));
    expect_success(machines.run_init(&topology));
    let arguments = "move shard-0-0 --to m4 --no-start";
    machines.expect_refusal("m1", arguments, "another table for machine `m4`");
    expect_success(machines.run_init_in("m1", &topology, &[]));
    assert!(machines.run_pavane("m1", arguments).contains("127.0.0.4:"));
}
