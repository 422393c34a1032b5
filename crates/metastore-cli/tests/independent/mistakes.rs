//! Checks that an operator's mistake is refused or harmless.

use std::fs;
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use serde_json::{Value, json};

use crate::client::Run;
use crate::cluster::{Cluster, run_command};
use crate::eviction::send_request;
use crate::executables::PAVANE_PATH;
use crate::settings::{Settings, get_test_directory};

/// Commits a new `key`, and returns the item that a read of it must return.
fn commit_key(run: &Run, key: &str) -> Value {
    let body = json!({"client_id": key, "request_id": 1, "writes": [{"key": key, "value": key}]});
    let outcome = send_request(run, 0, "commit", &body).unwrap();
    json!({"key": key, "value": key, "version": outcome["version"]})
}

/// Runs `make_mistake` between two commits, and then reads both.
fn check_mistake(make_mistake: impl FnOnce(&Cluster)) {
    let settings = Settings {
        topology_path: get_test_directory().join("topologies/mistakes.toml"),
        ..Settings::read_environment()
    };
    let cluster = Cluster::start(&settings);
    let run = Run::new(&settings, &cluster);
    let first_item = commit_key(&run, "first");
    make_mistake(&cluster);
    let expected = json!({"items": [first_item, commit_key(&run, "last")]});
    let body = json!({"keys": ["first", "last"]});
    assert_eq!(send_request(&run, 0, "read", &body), Some(expected));
}

/// Applies `actions` to two of five replicas at once, while a third is dead. If both stopped, the
/// group would wait for the dead one. `leader_index` is the leader's index among these three and the other two.
fn apply_concurrent_actions(cluster: &Cluster, actions: [&str; 2], leader_index: usize) {
    let mut replicas = cluster.query_status(&["--wait"]);
    replicas.retain(|node| node.kind == "shard");
    replicas.sort_by_key(|node| node.is_leader != Some(true));
    replicas.swap(0, leader_index);
    let dead_node = &replicas[2];
    cluster.apply_action("kill", [dead_node]);
    let listener = TcpListener::bind(dead_node.http_address).unwrap();
    listener.set_nonblocking(true).unwrap();
    let mut children = Vec::from_iter(replicas.iter().zip(actions).map(|(node, action)| {
        let mut command = cluster.create_command(action);
        command.arg(&node.name).stdout(Stdio::null());
        command.stderr(Stdio::piped()).spawn().unwrap()
    }));
    let is_running = |child: &mut Child| child.try_wait().unwrap().is_none();
    // A dead host delays each status query, so both commands act on outdated answers.
    while children.iter_mut().any(is_running) {
        std::thread::sleep(Duration::from_millis(300));
        while listener.accept().is_ok() {}
    }
    let mut success_count = 0;
    for child in children {
        let output = child.wait_with_output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success() || stderr.contains("would vote"),
            "{stderr}"
        );
        success_count += usize::from(output.status.success());
    }
    assert!(success_count > 0);
}

#[test]
fn concurrent_commands_keep_the_voting_majority() {
    check_mistake(|cluster| {
        for actions in [["restart", "restart"], ["restart", "move"]] {
            for leader_index in [0, 4] {
                cluster.apply_action("up", []);
                apply_concurrent_actions(cluster, actions, leader_index);
            }
        }
    });
}

#[track_caller]
fn assert_refused(command: &mut Command, expected: &str) {
    let output = command.output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(2) && stderr.contains(expected),
        "{command:?} ended with {}: {stderr}",
        output.status
    );
}

#[test]
fn unusable_backups_are_refused() {
    check_mistake(|cluster| {
        let get_path = |name: &str| cluster.get_directory().join(name);
        let create_command = |action, backup_name| {
            let mut command = cluster.create_command(action);
            command.arg(get_path(backup_name)).stdout(Stdio::piped());
            command
        };
        // In another directory with other certificates, every handshake with a running node fails.
        run_command(&mut create_command("backup", "backup"));
        fs::create_dir(get_path("other")).unwrap();
        fs::copy(get_path("cluster.json"), get_path("other/cluster.json")).unwrap();
        let create_other_command = |action| {
            let mut command = Command::new(&*PAVANE_PATH);
            command
                .args(["cluster", action, "--data-dir"])
                .arg(get_path("other"));
            command
        };
        run_command(&mut create_other_command("init"));
        assert_refused(&mut create_other_command("accept-loss"), "is running");

        cluster.apply_action("down", []);
        for node in cluster.nodes.iter().filter(|node| node.kind == "shard") {
            fs::remove_file(node.data_directory.join("000000000000.wal")).unwrap();
        }
        assert_refused(&mut create_command("backup", "empty"), "no node answers");

        run_command(&mut create_command("restore", "backup"));
        fs::write(get_path("backup/data/shard-0.entries"), []).unwrap();
        assert_refused(&mut create_command("restore", "backup"), "checksum");
        cluster.apply_action("up", []);
    });
}

#[test]
fn certificate_that_no_longer_verifies_is_renewed() {
    check_mistake(|cluster| {
        cluster.apply_action("down", []);
        // As with an expired certificate of an external authority, ca.pem does not accept node.pem.
        let directory = cluster.get_directory().join("tls");
        let other_directory = directory.with_file_name("other-tls");
        pavane::runtime::tls::generate_certificates(&other_directory, &[]).unwrap();
        for name in ["node.pem", "node.key"] {
            fs::rename(other_directory.join(name), directory.join(name)).unwrap();
        }
        run_command(cluster.create_command("certificates").arg("renew"));
        cluster.apply_action("up", []);
    });
}
