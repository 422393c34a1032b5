//! `backup` under load and beside faults.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pavane::runtime::backup::{BackupConnection, Source};
use pavane::runtime::config::ClusterDirectory;
use pavane::runtime::control::ControlClient;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::processes::{assert_failure, expect_failure, read_process_fields};
use crate::support::{
    Cluster, call_gateway, expect_success, get_protocol_path, list_keys_by_shard, post_json,
    wait_until,
};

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

pub(crate) fn get_backup_path(cluster: &Cluster, name: &str) -> String {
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
pub(crate) fn read_tree(path: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let entries = fs::read_dir(path).into_iter().flatten();
    let descendants = entries.flat_map(|entry| read_tree(&entry.unwrap().path()));
    descendants
        .chain([(path.to_owned(), fs::read(path).ok())])
        .collect()
}

#[track_caller]
fn expect_refused_backup(cluster: &Cluster, expected: &str) {
    let path = get_backup_path(cluster, "refused");
    expect_failure(cluster, &["backup", &path, "--timeout", "0"], expected);
    assert_eq!(fs::read_dir(path).unwrap().count(), 0);
}

/// Odd requests write one key of `client_id` on each shard, and even ones a new key.
fn create_commit(client_id: &str, request_id: u64) -> Value {
    let keys = match request_id % 2 {
        0 => vec![format!("{client_id}/{request_id}")],
        _ => list_keys_by_shard(client_id).into(),
    };
    let writes = keys
        .iter()
        .map(|key| json!({"key": key, "value": request_id.to_string()}));
    json!({"client_id": client_id, "request_id": request_id, "writes": Vec::from_iter(writes)})
}

#[test]
fn backup_under_load_with_replicas_down_restores_beside_the_running_original() {
    const CLIENT_IDS: [&str; 4] = ["a", "b", "c", "d"];

    let cluster = Cluster::start("small");
    let (gateway, path) = (
        &cluster.list_gateways()[0],
        get_backup_path(&cluster, "backup"),
    );
    for (action, group) in [("kill", "shard-1"), ("pause", "sequencer-0")] {
        let is_follower = |node: &Value| node["group"] == group && node["is_leader"] == false;
        cluster.apply_action(action, &cluster.list_nodes("name", is_follower)[..1]);
    }
    let (is_stopped, exchanges) = (AtomicBool::new(false), Mutex::new(Vec::new()));
    let run_client = |client_id| {
        for request_id in (1..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
            let request = create_commit(client_id, request_id);
            let response = call_gateway(gateway, "commit", &request);
            exchanges.lock().unwrap().push((request, response));
        }
    };
    let count_exchanges = || exchanges.lock().unwrap().len();
    let (saved_count, output) = std::thread::scope(|scope| {
        for client_id in CLIENT_IDS {
            scope.spawn(move || run_client(client_id));
        }
        wait_until(|| count_exchanges() >= 100);
        let result = (
            count_exchanges(),
            cluster.create_pavane_command(&["backup", &path]).output(),
        );
        is_stopped.store(true, Ordering::Relaxed);
        result
    });
    expect_success(output.unwrap());
    let last_version =
        call_gateway(gateway, "commit", &create_commit("later", 1))["version"].as_u64();

    let copy = cluster.create_sibling();
    copy.run_pavane(&[
        "restore",
        &path,
        "--topology",
        &get_protocol_path("topologies/small.toml"),
    ]);
    copy.run_pavane(&["up"]);
    let copy_gateway = &copy.list_gateways()[0];
    let read_values = |gateway, client_id| {
        let response = call_gateway(
            gateway,
            "read",
            &json!({"keys": list_keys_by_shard(client_id)}),
        );
        Vec::from_iter(
            response["items"]
                .as_array()
                .unwrap()
                .iter()
                .map(|item| item["value"].clone()),
        )
    };
    for client_id in CLIENT_IDS {
        let values = read_values(copy_gateway, client_id);
        assert_eq!(values, [(); 4].map(|()| values[0].clone()));
    }
    // A retry that committed again would get a new position and version.
    for (request, response) in &exchanges.into_inner().unwrap()[..saved_count] {
        assert_eq!(call_gateway(copy_gateway, "commit", request), *response);
        let page = call_gateway(
            copy_gateway,
            "read_log",
            &json!({"from": response["position"], "limit": 1}),
        );
        assert_eq!(page["entries"][0]["writes"], request["writes"]);
    }
    let version =
        call_gateway(copy_gateway, "commit", &create_commit("copy", 1))["version"].as_u64();
    assert!(
        version > last_version.map(|version| version + (1 << 40)),
        "{version:?}"
    );
    assert!(
        read_values(copy_gateway, "later")[0].is_null()
            && read_values(gateway, "copy")[0].is_null()
    );
}

#[test]
fn stream_continues_at_another_replica_and_omits_later_commits() {
    let cluster = Cluster::start("single");
    let (gateway, path) = (
        &cluster.list_gateways()[0],
        get_backup_path(&cluster, "backup"),
    );
    // The values do not compress, so they fill several chunks.
    for request_id in 1..=8_u64 {
        let hashes =
            (0..20_000_u64).map(|index| xxh3_64(&(request_id << 32 | index).to_le_bytes()));
        let write = json!({"key": "large", "value": String::from_iter(hashes.map(|hash| hash.to_string()))});
        call_gateway(
            gateway,
            "commit",
            &json!({"client_id": "large", "request_id": request_id, "writes": [write]}),
        );
    }
    write_value(&cluster, "saved");
    let is_follower = |node: &Value| node["kind"] == "shard" && node["is_leader"] == false;
    let followers = cluster.list_nodes("name", is_follower);
    let backup = run_until_call(&cluster, &["backup", &path], "fsync */shard-0.entries");
    write_value(&cluster, "later");
    cluster.apply_action("kill", &followers);
    expect_success(continue_command(backup));
    for arguments in [&["down"][..], &["restore", &path], &["up"]] {
        cluster.run_pavane(arguments);
    }
    assert_eq!(read_value(&cluster), "saved");

    let path = get_backup_path(&cluster, "interrupted");
    let backup = run_until_call(&cluster, &["backup", &path], "fsync */shard-0.entries");
    cluster.run_pavane(&["down"]);
    assert_failure(continue_command(backup), "error: no ");
    assert_eq!(fs::read_dir(path).unwrap().count(), 0);
}

#[tokio::test]
async fn hold_ends_without_its_command_and_no_client_can_request_one() {
    let cluster = Cluster::start("single");
    let is_leader = |node: &Value| node["kind"] == "shard" && node["is_leader"] == true;
    let address = &cluster.list_nodes("http_address", is_leader)[0];
    let (status, _) = post_json(
        address,
        "hold_for_backup",
        json!({"hold_id": 1, "timeout_ms": 1}),
    );
    assert_eq!(status, 404);

    let directory = ClusterDirectory::new(cluster.get_directory());
    let manifest = directory.load_manifest().unwrap();
    let client = ControlClient::new(&directory, &manifest).unwrap();
    let mut connection = BackupConnection::connect(&client, address).await.unwrap();
    let (timeout, node_count) = (Duration::from_millis(150), manifest.nodes.len());
    let error = (connection
        .hold_source(Source::Entries, 1, timeout, node_count - 1)
        .await)
        .unwrap_err();
    assert!(error.to_string().contains("nodes were added"), "{error}");
    (connection
        .hold_source(Source::Entries, 1, timeout, node_count)
        .await)
        .unwrap();
    write_value(&cluster, "after the timeout");
    assert!(connection.confirm_hold(Source::Entries, 1).await.is_err());
}

#[test]
fn backup_fails_while_a_majority_has_lost_its_data() {
    let cluster = Cluster::start("single");
    write_value(&cluster, "acknowledged");
    let names = ["shard-0-0", "shard-0-1"].map(String::from);
    cluster.apply_action("kill", &names);
    for name in &names {
        fs::remove_dir_all(cluster.get_directory().join("nodes").join(name)).unwrap();
    }
    // The remaining replica may still take itself for the leader.
    expect_refused_backup(&cluster, "`shard-0");
    cluster.apply_action("start", &names);
    expect_refused_backup(&cluster, "`shard-0");
    cluster.run_pavane(&["down"]);
    expect_refused_backup(&cluster, "a backup reads from the running cluster");
    let path = get_backup_path(&cluster, "accepted");
    for arguments in [&["accept-loss"][..], &["up"], &["backup", &path]] {
        cluster.run_pavane(arguments);
    }
}

#[test]
fn backup_fails_while_a_shard_without_replicas_refuses_its_empty_directory() {
    let topology = "group = [{ kind = 'shard' }, { kind = 'sequencer' }, { kind = 'gateway' }]";
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    write_value(&cluster, "acknowledged");
    cluster.run_pavane(&["kill", "shard-0"]);
    fs::remove_dir_all(cluster.get_directory().join("nodes/shard-0")).unwrap();
    cluster.run_pavane(&["start", "shard-0"]);
    expect_refused_backup(&cluster, "its stored data is lost");
}
