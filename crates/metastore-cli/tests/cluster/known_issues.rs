//! Open bugs. Each test asserts the documented behaviour, and is expected to fail.
//!
//! A test drops its cluster before the last assertion, since a panic would keep the directory.

use std::fs;

use crate::backups::run_until_call;
use crate::builds::{create_build, is_installed};
use crate::placement::{Machines, copy_path, format_topology};
use crate::support::{Cluster, expect_success, wait_until};

#[test]
#[should_panic(expected = "the repeated rollback installed the faulty build")]
fn repetition_of_an_interrupted_rollback_installs_the_previous_build() {
    let cluster = Cluster::start("single");
    cluster.run_pavane(&["down"]);
    cluster.run_pavane(&["up", "--executables", &create_build(&cluster, "faulty")]);
    cluster.run_pavane(&["down"]);
    let mut rollback = run_until_call(&cluster, &["rollback"], "rename */bin.new");
    rollback.kill().unwrap();
    rollback.wait().unwrap();
    cluster.run_pavane(&["rollback"]);
    let is_faulty = is_installed(&cluster, "faulty");
    drop(cluster);
    assert!(
        !is_faulty,
        "the repeated rollback installed the faulty build"
    );
}

#[test]
#[should_panic(expected = "the stored data of node `shard-0-0` is missing")]
fn backup_of_a_gateway_machine_ignores_copied_directories() {
    let machines = Machines::start("");
    let topology = format_topology(&[1, 2, 3, 4]).replace("count = 1", "count = 2");
    expect_success(machines.run_init(&topology));
    machines.distribute_files("m4");
    machines.run_pavane("m1", "down");
    for name in ["nodes", "markers"] {
        copy_path(
            &machines.get_path("m1").join(name),
            &machines.get_path("m4").join(name),
        );
    }
    // In a copy of a running machine, a progress record can refer to entries that the log lacks.
    fs::remove_file(machines.get_path("m4/nodes/shard-0-0/000000000000.wal")).unwrap();
    machines.start_machines(&["m1", "m4"]);
    assert_eq!(machines.get_fields("machine")["gateway-1"], "m4");
    machines.run_on_each(&["m1", "m2", "m3", "m4"], "down");
    let mut command = machines.create_command("m4", "backup");
    let output = command
        .arg(machines.get_path("backup-m4"))
        .output()
        .unwrap();
    drop(machines);
    expect_success(output);
}

#[test]
#[should_panic(expected = "node `gateway-0` has another placement")]
fn interrupted_restore_is_repeatable_with_a_stale_manifest() {
    let cluster = Cluster::create_empty();
    let get_path = |name| cluster.get_directory().join(name);
    let topology = "group = [{ kind = 'shard', replicas = 1 }, { kind = 'sequencer', replicas = 1 }, { kind = 'gateway' }]\n\
                    machine = [{ name = 'a', host = '127.0.0.1' }, { name = 'b', host = '127.0.0.2' }]";
    cluster.apply_topology(topology.parse().unwrap());
    let stale_manifest = fs::read(get_path("cluster.json")).unwrap();
    let source = cluster.list_nodes("machine", |node| node["kind"] == "gateway");
    let destination = if source == ["a"] { "b" } else { "a" };
    cluster.run_pavane(&["move", "gateway-0", "--to", destination]);
    wait_until(|| {
        let record = fs::read(get_path("nodes/shard-0-0/placement")).unwrap_or_default();
        String::from_utf8_lossy(&record).contains("gateway-0")
    });
    cluster.run_pavane(&["down"]);
    // A move that runs in another directory is recorded only in the directories of the nodes.
    fs::write(get_path("cluster.json"), stale_manifest).unwrap();
    let backup_path = get_path("backup");
    let backup_path = backup_path.to_str().unwrap();
    cluster.run_pavane(&["backup", backup_path]);

    let arguments = ["restore", backup_path];
    let mut restore = run_until_call(&cluster, &arguments, "rename */nodes/shard-0-0/restoring/*");
    restore.kill().unwrap();
    restore.wait().unwrap();
    // On a machine with one node, no other directory has recorded the move.
    for name in ["nodes/sequencer-0-0", "nodes/gateway-0"] {
        fs::remove_dir_all(get_path(name)).unwrap();
    }
    let output = cluster.create_pavane_command(&arguments).output().unwrap();
    drop(cluster);
    expect_success(output);
}
