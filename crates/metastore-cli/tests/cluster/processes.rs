//! The commands signal only nodes, and take no node for stopped that may run.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use pavane::runtime::config::ClusterDirectory;
use serde_json::{Value, json};

use crate::placement::{Machines, OPERATOR, copy_path, format_topology};
use crate::support::{Cluster, expect_success};

#[track_caller]
pub(crate) fn assert_failure(output: Output, expected: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(2) && stderr.contains(expected),
        "{}: {stderr}",
        output.status
    );
}

#[track_caller]
pub(crate) fn expect_failure(cluster: &Cluster, arguments: &[&str], expected: &str) {
    assert_failure(
        cluster.create_pavane_command(arguments).output().unwrap(),
        expected,
    );
}

pub(crate) fn list_nodes_in_state(cluster: &Cluster, state: &str) -> Vec<String> {
    cluster.list_nodes("name", |node| node["state"] == state)
}

/// Returns the fields of `/proc/PID/stat` from the state on.
pub(crate) fn read_process_fields(pid: &str) -> Vec<String> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let fields = text.rsplit_once(") ").unwrap().1.split(' ');
    fields.map(String::from).collect()
}

#[test]
fn pid_of_another_namespace_is_not_signalled_and_an_empty_pid_file_hides_no_node() {
    let cluster = Cluster::start("single");
    let mut unrelated = Command::new("sleep").arg("600").spawn().unwrap();
    // The writes keep each file's lock.
    let get_pid_path = |name| cluster.get_directory().join(format!("pids/{name}.pid"));
    fs::write(get_pid_path("shard-0-0"), unrelated.id().to_string()).unwrap();
    fs::write(get_pid_path("shard-0-1"), i32::MAX.to_string()).unwrap();
    let output = cluster.create_pavane_command(&["down"]).output().unwrap();
    let exit_status = unrelated.try_wait().unwrap();
    unrelated.kill().unwrap();
    unrelated.wait().unwrap();
    assert_eq!(exit_status, None);
    assert_eq!(expect_success(output), "Stopped 8 nodes\n");
    assert_eq!(list_nodes_in_state(&cluster, "stopped").len(), 8);

    // This needs another `down`: one that fails on the empty file sends no signal at all.
    cluster.run_pavane(&["up"]);
    fs::write(get_pid_path("shard-0-2"), "").unwrap();
    assert_eq!(cluster.run_pavane(&["down"]), "Stopped 8 nodes\n");
    assert_eq!(list_nodes_in_state(&cluster, "stopped").len(), 8);
}

#[test]
fn node_that_cannot_be_signalled_does_not_count_as_stopped() {
    let cluster = Cluster::start("single");
    let get_path = |name| cluster.get_directory().join(name);
    let old_backup = get_path("old");
    cluster.run_pavane(&["backup", old_backup.to_str().unwrap()]);
    cluster.run_pavane(&["down"]);
    // A node in another container holds both locks, and one under a service manager the second.
    for (locked_path, stopped_count) in [("pids/shard-0-1.pid", 7), ("nodes/shard-0-1", 8)] {
        let file = File::open(get_path(locked_path)).unwrap();
        file.lock().unwrap();
        // The pid of the stopped node may have been reused.
        fs::write(get_path("pids/shard-0-1.pid"), i32::MAX.to_string()).unwrap();
        assert_eq!(
            list_nodes_in_state(&cluster, "stopped").len(),
            stopped_count
        );
        std::thread::scope(|scope| {
            let cluster = &cluster;
            for arguments in [
                vec!["down"],
                vec!["kill", "shard-0-1"],
                vec!["restore", old_backup.to_str().unwrap()],
            ] {
                let expected =
                    "node `shard-0-1` is running in a process that this command cannot signal";
                scope.spawn(move || expect_failure(cluster, &arguments, expected));
            }
        });
    }
}

#[test]
fn node_has_a_session_of_its_own_and_no_descriptor_of_the_caller() {
    let cluster = Cluster::start("single");
    cluster.run_pavane(&["kill", "gateway-0"]);
    let start = cluster.create_pavane_command(&["start", "gateway-0"]);
    let mut command = Command::new("sh");
    command.args(["-c", "exec \"$0\" \"$@\" 9>inherited"]);
    command.arg(start.get_program()).args(start.get_args());
    expect_success(
        command
            .current_dir(cluster.get_directory())
            .output()
            .unwrap(),
    );

    let pid = fs::read_to_string(cluster.get_directory().join("pids/gateway-0.pid")).unwrap();
    assert_eq!(read_process_fields(pid.trim())[3], pid.trim());
    for entry in fs::read_dir(format!("/proc/{}/fd", pid.trim())).unwrap() {
        let target = fs::read_link(entry.unwrap().path());
        assert!(!target.is_ok_and(|path| path.ends_with("inherited")));
    }
}

#[test]
#[ignore = "needs root"]
fn command_that_runs_as_root_leaves_the_manifest_to_its_owner() {
    const USER_ID: u32 = 65534;

    let machines = Machines::start("");
    let path = machines.get_path("operator/cluster.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["version"] = json!(3);
    fs::write(&path, manifest.to_string()).unwrap();
    chown(&path, Some(USER_ID), Some(USER_ID)).unwrap();
    machines.run_pavane(OPERATOR, "init");
    assert_ne!(fs::read_to_string(&path).unwrap(), manifest.to_string());
    assert_eq!(fs::metadata(&path).unwrap().uid(), USER_ID);
}

#[test]
fn pause_and_resume_skip_stopped_nodes() {
    let cluster = Cluster::start("single");
    let names = cluster.list_nodes("name", |_| true);
    cluster.run_pavane(&["kill", "shard-0-1"]);
    cluster.apply_action("pause", &names);
    assert_eq!(list_nodes_in_state(&cluster, "paused").len(), 7);
    cluster.run_pavane(&["kill", "gateway-0"]);
    cluster.apply_action("resume", &names);
    assert_eq!(list_nodes_in_state(&cluster, "paused"), [""; 0]);
    assert_eq!(cluster.run_pavane(&["pause"]), "Paused 6 nodes\n");
    assert_eq!(cluster.run_pavane(&["resume"]), "Resumed 6 nodes\n");
}

#[test]
fn pid_file_that_a_move_or_a_copy_leaves_does_not_prove_a_stop() {
    let machines = Machines::start("tls = true\n");
    let expect_unreachable = |machine, name| {
        let expected = format!("would keep their certificates: {name};");
        machines.expect_refusal(machine, "certificates renew", &expected);
    };
    copy_path(
        &machines.get_path("m3/pids/shard-0-2.pid"),
        &machines.get_path("m1/pids/shard-0-2.pid"),
    );
    machines.run_pavane("m3", "pause shard-0-2");
    expect_unreachable("m1", "shard-0-2");
    machines.run_pavane("m3", "resume shard-0-2");

    assert_eq!(machines.get_fields("machine")["gateway-0"], "m1");
    machines.run_pavane("m2", "move gateway-0 --to m2");
    machines.run_pavane("m2", "kill gateway-0");
    expect_unreachable("m1", "gateway-0");
    // The node will start with the files of this directory.
    machines.run_pavane("m2", "certificates renew");
}

#[test]
#[ignore = "needs root"]
fn commands_that_create_files_refuse_the_cluster_of_another_user_as_root() {
    let cluster = Cluster::start("single");
    chown(cluster.get_directory().join("markers"), Some(65534), None).unwrap();
    for command in ["status", "pause", "resume", "down"] {
        cluster.run_pavane(&[command]);
    }
    for command in [
        "init",
        "up",
        "start gateway-0",
        "restart",
        "accept-loss",
        "restore backup",
        "rollback",
        "move gateway-0",
        "replace a",
    ] {
        let mut command = cluster.create_pavane_command(&Vec::from_iter(command.split(' ')));
        assert_failure(command.output().unwrap(), "run this command as that user");
    }
}

fn get_proof_path(directory: &Path, name: &str) -> PathBuf {
    let manifest = ClusterDirectory::new(directory).load_manifest().unwrap();
    format!("/dev/shm/pavane-{}-{name}", manifest.cluster_id).into()
}

#[test]
fn down_erases_only_the_restart_proofs_of_its_directory() {
    let machines = Machines::start("");
    let has_proof = |name| get_proof_path(&machines.get_path(OPERATOR), name).exists();
    machines.stop_machines(&[OPERATOR, "m1"]);
    assert_eq!(["shard-0-0", "shard-0-1"].map(has_proof), [false, true]);
}

#[test]
#[ignore = "needs root"]
fn foreign_entry_at_the_path_of_a_restart_proof_does_not_fail_down_as_root() {
    let cluster = Cluster::start("single");
    let [foreign_path, other_path] =
        ["shard-0-0", "shard-0-1"].map(|name| get_proof_path(cluster.get_directory(), name));
    // Root could delete another user's file, but `unlink` fails on a directory.
    fs::remove_file(&foreign_path).unwrap();
    fs::create_dir(&foreign_path).unwrap();
    chown(&foreign_path, Some(54_321), None).unwrap();
    let output = cluster.create_pavane_command(&["down"]).output();
    fs::remove_dir(foreign_path).unwrap();
    expect_success(output.unwrap());
    assert!(!other_path.exists());
}

#[test]
#[ignore = "needs root"]
fn node_whose_user_stands_for_all_unmapped_ones_needs_tls_as_root() {
    let cluster = Cluster::start("single");
    cluster.run_pavane(&["down"]);
    let user_id = fs::read_to_string("/proc/sys/kernel/overflowuid").unwrap();
    let command = cluster.create_pavane_command(&["start", "shard-0-0"]);
    let output = Command::new("unshare")
        .args(["--map-group=0", &format!("--map-user={}", user_id.trim())])
        .arg(command.get_program())
        .args(command.get_args())
        .output();
    assert_failure(output.unwrap(), "every unmapped user of the host");
}

#[test]
fn executables_are_private_in_an_existing_directory() {
    let machines = Machines::create();
    fs::create_dir(machines.get_path(OPERATOR)).unwrap();
    expect_success(machines.run_init(&format_topology(&[1, 2, 3])));
    let metadata = fs::metadata(machines.get_path("operator/bin")).unwrap();
    assert_eq!(metadata.mode() & 0o777, 0o700);
}

#[test]
fn down_in_a_copy_of_the_directory_keeps_the_restart_proofs() {
    let machines = Machines::start("");
    machines.stop_machines(&["m1"]);
    copy_path(&machines.get_path("m1"), &machines.get_path("m4"));
    machines.start_machines(&["m1"]);
    machines.stop_machines(&["m4"]);
    let has_proof = get_proof_path(&machines.get_path(OPERATOR), "shard-0-0").exists();
    assert!(has_proof, "the proof of a running replica is erased");
}

#[test]
fn sigterm_during_the_recovery_ends_a_node_with_0() {
    let cluster = Cluster::start("single");
    cluster.run_pavane(&["down"]);
    // The node blocks in its read of this pipe. Process 1 of a container gets only the signals that it handles.
    let path = cluster.get_directory().join("cluster.json");
    fs::remove_file(&path).unwrap();
    expect_success(Command::new("mkfifo").arg(&path).output().unwrap());
    let mut command = Command::new(cluster.get_directory().join("bin/shard"));
    command.args(["--node", "shard-0-0", "--data-dir"]);
    let mut node = command.arg(cluster.get_directory()).spawn().unwrap();
    let _writer = File::create(&path).unwrap();
    fs::remove_file(&path).unwrap();
    let script = format!("kill -TERM {}", node.id());
    expect_success(Command::new("sh").args(["-c", &script]).output().unwrap());
    assert_eq!(node.wait().unwrap().code(), Some(0));
}
