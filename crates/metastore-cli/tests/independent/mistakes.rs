//! Checks that an operator's mistake is refused or harmless.

use std::fs;
use std::net::TcpListener;
use std::process::{Child, Stdio};
use std::time::Duration;

use serde_json::{Value, json};

use crate::client::Run;
use crate::cluster::{Cluster, run_command};
use crate::eviction::send_request;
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
/// group would wait for the dead one.
fn apply_concurrent_actions(cluster: &Cluster, actions: [&str; 2]) {
    let dead_node = &cluster.nodes[4];
    cluster.apply_action("kill", [dead_node]);
    let listener = TcpListener::bind(dead_node.http_address).unwrap();
    listener.set_nonblocking(true).unwrap();
    let mut children = Vec::from_iter(cluster.nodes.iter().zip(actions).map(|(node, action)| {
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
        apply_concurrent_actions(cluster, ["restart", "restart"]);
    });
}

#[test]
fn certificate_that_no_longer_verifies_is_renewed() {
    check_mistake(|cluster| {
        cluster.apply_action("down", []);
        // As with an expired certificate of an external authority, ca.pem does not accept node.pem.
        let directory = cluster.get_directory().join("tls");
        fs::remove_file(directory.join("ca.key")).unwrap();
        fs::copy(directory.join("ca.pem"), directory.join("node.pem")).unwrap();
        run_command(cluster.create_command("certificates").arg("renew"));
        cluster.apply_action("up", []);
    });
}
