//! `backup` and `restore` beside other commands, faults and separate disks.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::placement::{Machines, copy_path};
use crate::processes::{assert_failure, expect_failure, list_nodes_in_state, read_process_fields};
use crate::support::{Cluster, call_gateway, expect_success, wait_until};

pub(crate) fn write_value(cluster: &Cluster, value: &str) {
    let request =
        json!({"client_id": value, "request_id": 1, "writes": [{"key": "key", "value": value}]});
    call_gateway(&cluster.list_gateways()[0], "commit", &request);
}

pub(crate) fn read_value(cluster: &Cluster) -> Value {
    let mut response = call_gateway(
        &cluster.list_gateways()[0],
        "read",
        &json!({"keys": ["key"]}),
    );
    response["items"][0]["value"].take()
}

fn get_backup_path(cluster: &Cluster, name: &str) -> String {
    cluster
        .get_directory()
        .join(name)
        .to_str()
        .unwrap()
        .to_owned()
}

/// Compiles `NAME.c` for `LD_PRELOAD`, and returns the path of the library.
pub(crate) fn compile_library(cluster: &Cluster, name: &str) -> PathBuf {
    let library_path = cluster.get_directory().join(format!("{name}.so"));
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", &format!("tests/cluster/{name}.c"), "-o"]);
    expect_success(compiler.arg(&library_path).output().unwrap());
    library_path
}

/// Starts `pavane cluster`, and returns once it has stopped before the call that matches `pattern`.
pub(crate) fn run_until_call(cluster: &Cluster, arguments: &[&str], pattern: &str) -> Child {
    let mut command = cluster.create_pavane_command(arguments);
    command
        .env("LD_PRELOAD", compile_library(cluster, "stopping_call"))
        .env("STOPPING_CALL", pattern);
    let child = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    wait_until(|| {
        let state = read_process_fields(&child.id().to_string()).remove(0);
        assert_ne!(
            state, "Z",
            "{arguments:?} made no call that matches {pattern}"
        );
        state == "T"
    });
    child
}

pub(crate) fn continue_command(child: Child) -> Output {
    kill_process(Pid::from_child(&child), Signal::CONT).unwrap();
    child.wait_with_output().unwrap()
}

/// Returns the contents of each file under `path`, and nothing for each directory.
fn read_tree(path: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let entries = fs::read_dir(path).into_iter().flatten();
    let descendants = entries.flat_map(|entry| read_tree(&entry.unwrap().path()));
    descendants
        .chain([(path.to_owned(), fs::read(path).ok())])
        .collect()
}

#[test]
fn backup_is_of_one_instant_if_the_nodes_stop_or_pause_during_its_first_copy() {
    let cluster = Cluster::start("single");
    for action in ["down", "pause"] {
        let path = get_backup_path(&cluster, action);
        // The shard has been copied by then.
        let backup = run_until_call(&cluster, &["backup", &path], "mkdir */sequencer-0-0");
        write_value(&cluster, action);
        cluster.run_pavane(&[action]);
        expect_success(continue_command(backup));
        for arguments in [&["down"][..], &["restore", &path], &["up"]] {
            cluster.run_pavane(arguments);
        }
        assert_eq!(read_value(&cluster), action);
    }
}

#[test]
fn backup_fails_if_its_pause_ends_early_and_resumes_the_nodes_after_a_signal() {
    let cluster = Cluster::start("single");
    let run_until_second_copy = |name| {
        let arguments = ["backup", &get_backup_path(&cluster, name)];
        run_until_call(&cluster, &arguments, "unlink */nodes/sequencer-0-0/*")
    };
    for (name, expected) in [
        ("resumed", "has continued"),
        ("paused-again", "has changed"),
    ] {
        let backup = run_until_second_copy(name);
        cluster.run_pavane(&["resume"]);
        write_value(&cluster, name);
        if name == "paused-again" {
            cluster.run_pavane(&["pause"]);
        }
        assert_failure(continue_command(backup), expected);
        assert!(
            !cluster
                .get_directory()
                .join(name)
                .join("backup.json")
                .exists()
        );
    }
    let backup = run_until_second_copy("interrupted");
    kill_process(Pid::from_child(&backup), Signal::QUIT).unwrap();
    assert_failure(continue_command(backup), "interrupted by a signal");
    assert_eq!(list_nodes_in_state(&cluster, "paused"), [""; 0]);
}

#[test]
fn restore_keeps_each_node_on_its_disk_and_an_interrupted_one_starts_no_node() {
    let cluster = Cluster::start("single");
    let (root, path) = (cluster.get_directory(), get_backup_path(&cluster, "backup"));
    write_value(&cluster, "saved");
    cluster.run_pavane(&["backup", &path]);
    write_value(&cluster, "discarded");
    cluster.run_pavane(&["down"]);
    // It is another file system on almost every machine.
    let disk = tempfile::tempdir_in("/dev/shm").unwrap();
    let node_path = root.join("nodes/shard-0-1");
    copy_path(&node_path, disk.path());
    fs::remove_dir_all(&node_path).unwrap();
    symlink(disk.path(), &node_path).unwrap();

    let mut restore = run_until_call(&cluster, &["restore", &path], "rename */sequencer-0-1/*");
    restore.kill().unwrap();
    restore.wait().unwrap();
    let expected = "a restore has not finished";
    for action in ["up", "accept-loss"] {
        expect_failure(&cluster, &[action], expected);
    }
    let mut node = Command::new(root.join("bin/shard"));
    let output = node
        .args(["--node", "shard-0-0", "--data-dir"])
        .arg(root)
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains(expected));

    let previous_start = b"previous";
    fs::write(disk.path().join("start"), previous_start).unwrap();
    let output = cluster.run_pavane(&["restore", &path]);
    let kept_path = output.lines().next().unwrap().split_once(" to ").unwrap().1;
    assert_eq!(
        fs::read(format!("{kept_path}/shard-0-1/start")).unwrap(),
        previous_start
    );
    assert_eq!(fs::read_link(&node_path).unwrap(), disk.path());
    cluster.run_pavane(&["up"]);
    assert_eq!(read_value(&cluster), "saved");
    cluster.run_pavane(&["down"]);
}

#[test]
fn backup_without_its_file_modes_restores_to_private_and_executable_files() {
    let cluster = Cluster::start("single");
    let path = get_backup_path(&cluster, "backup");
    write_value(&cluster, "saved");
    cluster.run_pavane(&["backup", &path]);
    cluster.run_pavane(&["down"]);
    let mut command = Command::new("find");
    command.args([&path, "-type", "f", "-exec", "chmod", "444", "{}", "+"]);
    expect_success(command.output().unwrap());
    let get_path = |name| cluster.get_directory().join(name);
    for name in ["bin", "nodes", "markers"] {
        fs::remove_dir_all(get_path(name)).unwrap();
    }
    fs::remove_file(get_path("cluster.json")).unwrap();
    cluster.run_pavane(&["restore", &path]);
    let metadata = fs::metadata(get_path("nodes/shard-0-0/manifest")).unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    cluster.run_pavane(&["up"]);
    assert_eq!(read_value(&cluster), "saved");
}

#[test]
fn refused_restore_changes_nothing_even_without_the_manifest() {
    let machines = Machines::start("tls = true\n");
    let (root, backup_path) = (machines.get_path("m3"), machines.get_path("backup"));
    let run_with_backup = |arguments| {
        let mut command = machines.create_command("m3", arguments);
        command.arg(&backup_path).output().unwrap()
    };
    let read_files = || ["nodes", "tls"].map(|name| read_tree(&root.join(name)));
    for name in ["m1", "m2"] {
        machines.run_pavane(name, "pause");
    }
    expect_success(run_with_backup("backup"));
    machines.run_pavane("m3", "down");
    let expected_files = read_files();
    assert_failure(run_with_backup("restore"), "may be paused or cut off");
    machines.expect_refusal("m3", "accept-loss", "may be paused or cut off");
    assert!(read_files() == expected_files);

    machines.stop_machines(&["m1", "m2"]);
    machines.run_pavane("m3", "certificates add-authority --skip-unreachable");
    fs::remove_file(root.join("cluster.json")).unwrap();
    fs::write(backup_path.join("nodes/shard-1-2/manifest"), "damaged").unwrap();
    let expected_files = read_files();
    assert_failure(run_with_backup("restore"), "fails its checksum");
    assert!(read_files() == expected_files);

    let index_path = backup_path.join("backup.json");
    let mut index: Value = serde_json::from_slice(&fs::read(&index_path).unwrap()).unwrap();
    index["manifest"]["cluster_id"] = "1".repeat(32).into();
    fs::write(index_path, index.to_string()).unwrap();
    assert_failure(run_with_backup("restore"), "the backup is of cluster 1111");
    fs::remove_dir_all(root.join("nodes")).unwrap();
    assert_failure(run_with_backup("restore"), "the backup is of cluster 1111");
}

#[test]
fn backup_without_the_data_of_a_group_is_neither_written_nor_restored() {
    let cluster = Cluster::start("single");
    let get_path = |name: &str| cluster.get_directory().join(name);
    write_value(&cluster, "saved");
    let path = get_backup_path(&cluster, "backup");
    cluster.run_pavane(&["backup", &path]);
    cluster.run_pavane(&["down"]);
    let names = ["shard-0-0", "shard-0-1", "shard-0-2"];
    for name in names {
        fs::remove_dir_all(get_path("nodes").join(name)).unwrap();
    }
    let expected = "the stored data of node `shard-0-0` is missing";
    expect_failure(
        &cluster,
        &["backup", &get_backup_path(&cluster, "absent")],
        expected,
    );
    cluster.apply_action("start", &names.map(String::from));
    expect_failure(
        &cluster,
        &["backup", &get_backup_path(&cluster, "empty")],
        expected,
    );
    cluster.run_pavane(&["down"]);

    // Release 0.4.0 could write such a backup.
    let index_path = get_path("backup/backup.json");
    let mut index: Value = serde_json::from_slice(&fs::read(&index_path).unwrap()).unwrap();
    let node_names = index["node_names"].as_array_mut().unwrap();
    node_names.retain(|name| !names.contains(&name.as_str().unwrap()));
    index["checksums"] = json!({});
    fs::write(index_path, index.to_string()).unwrap();
    expect_failure(&cluster, &["restore", &path], "has no data of `shard-0`");
}

#[test]
fn no_command_changes_a_backup() {
    let cluster = Cluster::start("single");
    let path = get_backup_path(&cluster, "restoring");
    cluster.run_pavane(&["backup", &path]);
    cluster.run_pavane(&["down"]);
    let expected_files = read_tree(Path::new(&path));
    expect_failure(&cluster, &["restore", &path], "which the restore changes");
    for arguments in [&["accept-loss"][..], &["restore", &path], &["up"]] {
        let mut command = Command::new(cluster.create_pavane_command(&[]).get_program());
        command
            .arg("cluster")
            .args(arguments)
            .args(["--data-dir", &path]);
        assert_failure(
            command.output().unwrap(),
            "is a backup, not a data directory",
        );
    }
    assert!(read_tree(Path::new(&path)) == expected_files);
}

#[test]
fn backup_from_after_a_move_restores_on_a_machine_whose_manifest_was_stale() {
    let machines = Machines::start("");
    let run_with_backup = |action| {
        let mut command = machines.create_command("m3", action);
        expect_success(command.arg(machines.get_path("backup")).output().unwrap())
    };
    machines.run_pavane("m2", "move gateway-0 --to m2");
    machines.stop_machines(&["m1", "m2", "m3"]);
    run_with_backup("backup");
    // It updates `cluster.json`.
    machines.run_pavane("m3", "up --machine m3");
    machines.run_pavane("m3", "down");
    run_with_backup("restore");
}

#[test]
fn backup_fails_without_the_directories_of_a_majority() {
    let cluster = Cluster::start("single");
    write_value(&cluster, "first");
    cluster.run_pavane(&["kill", "shard-0-2"]);
    write_value(&cluster, "second");
    cluster.run_pavane(&["down"]);
    let remove_directory =
        |name| fs::remove_dir_all(cluster.get_directory().join("nodes").join(name)).unwrap();
    remove_directory("shard-0-0");
    cluster.run_pavane(&["backup", &get_backup_path(&cluster, "minority")]);
    remove_directory("shard-0-1");
    let arguments = ["backup", &get_backup_path(&cluster, "majority")];
    expect_failure(&cluster, &arguments, "`shard-0-0`, `shard-0-1`");
    cluster.run_pavane(&["accept-loss"]);
    cluster.run_pavane(&["up"]);
    cluster.run_pavane(&["backup", &get_backup_path(&cluster, "accepted")]);
}

#[test]
fn backup_fails_on_replicas_that_have_lost_their_markers_too() {
    let cluster = Cluster::start("single");
    write_value(&cluster, "lost");
    cluster.run_pavane(&["down"]);
    for name in ["nodes", "markers"] {
        fs::remove_dir_all(cluster.get_directory().join(name)).unwrap();
    }
    expect_failure(&cluster, &["up", "--timeout", "1"], "");
    let has_marker = |name: &String| {
        let path = format!("markers/{name}.json");
        cluster.get_directory().join(path).exists()
    };
    let names = cluster.list_nodes("name", |node| node["kind"] != "gateway");
    wait_until(|| names.iter().all(has_marker));
    let arguments = ["backup", &get_backup_path(&cluster, "backup")];
    expect_failure(&cluster, &arguments, "is missing from");
}

#[test]
fn backup_with_one_outdated_replica_serves_after_its_restore() {
    let cluster = Cluster::start("single");
    let [path, copy] = ["nodes/shard-0-1", "copy"].map(|name| cluster.get_directory().join(name));
    write_value(&cluster, "old");
    cluster.run_pavane(&["down"]);
    copy_path(&path, &copy);
    cluster.run_pavane(&["up"]);
    write_value(&cluster, "new");
    cluster.run_pavane(&["kill", "shard-0-1"]);
    fs::remove_dir_all(&path).unwrap();
    fs::rename(copy, path).unwrap();
    let backup_path = get_backup_path(&cluster, "backup");
    cluster.run_pavane(&["backup", &backup_path]);
    assert!(!Path::new(&backup_path).join("nodes/shard-0-1").exists());
    for arguments in [&["down"][..], &["restore", &backup_path], &["up"]] {
        cluster.run_pavane(arguments);
    }
    assert_eq!(read_value(&cluster), "new");
}

#[test]
fn backup_syncs_the_logs_that_it_has_copied_before_it_is_complete() {
    let cluster = Cluster::start("single");
    cluster.run_pavane(&["pause"]);
    let path = get_backup_path(&cluster, "backup");
    let root = cluster.get_directory().canonicalize().unwrap();
    let pattern = format!("fsync {}/nodes/shard-0-0/*.wal", root.display());
    let backup = run_until_call(&cluster, &["backup", &path], &pattern);
    let is_complete = Path::new(&path).join("backup.json").exists();
    expect_success(continue_command(backup));
    assert!(!is_complete);
}

#[test]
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
    cluster.run_pavane(&arguments);
    cluster.run_pavane(&["up"]);
    let machines = cluster.list_nodes("machine", |node| node["kind"] == "gateway");
    assert_eq!(machines, [destination]);
}

#[test]
fn backup_fails_while_a_shard_without_replicas_refuses_its_empty_directory() {
    let topology = "group = [{ kind = 'shard' }, { kind = 'sequencer' }, { kind = 'gateway' }]";
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    write_value(&cluster, "acknowledged");
    cluster.run_pavane(&["down"]);
    fs::remove_dir_all(cluster.get_directory().join("nodes/shard-0")).unwrap();
    cluster.run_pavane(&["start", "shard-0"]);
    let path = get_backup_path(&cluster, "refused");
    expect_failure(&cluster, &["backup", &path], "`shard-0` is missing");
    let path = get_backup_path(&cluster, "accepted");
    for arguments in [&["down"][..], &["accept-loss"], &["up"], &["backup", &path]] {
        cluster.run_pavane(arguments);
    }
}
