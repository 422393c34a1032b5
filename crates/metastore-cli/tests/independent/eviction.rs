//! Checks that no request of an evicted client applies again. The clients of `driver.rs` are never
//! idle, so no shard evicts them.

use std::fs;

use rand::prelude::*;
use serde_json::{Value, json};

use crate::client::Run;
use crate::cluster::Cluster;
use crate::history::{Counts, add_count};
use crate::settings::{Settings, TIMEOUT, get_test_directory};

const ROUND_COUNT: usize = 4;
/// Earlier rounds have only timestamps as request ids.
const FIRST_COUNTER_ROUND: usize = 2;
const CLIENTS_PER_ROUND: usize = 150;
/// These puts evict no further client, so the log is compacted beyond the last eviction.
const FILLER_PUTS_PER_ROUND: usize = 450;
/// Request ids from this one on are timestamps, and lower ones are counters.
const MIN_TIMESTAMP: u64 = 1 << 50;

/// Returns the response, or `None` if the request is refused as `expired`.
pub fn send_request(
    run: &Run,
    gateway_index: usize,
    procedure: &str,
    body: &Value,
) -> Option<Value> {
    let gateway = run.cluster.list_gateways()[gateway_index];
    let mut connection = run.cluster.create_connection(gateway);
    run.retry_until_success(procedure, |_| {
        match connection.post_json(&format!("/v1/{procedure}"), body, TIMEOUT) {
            Ok((200, response)) => Some(Some(serde_json::from_slice(&response).unwrap())),
            Ok((410, _)) => Some(None),
            Ok((429 | 503 | 504, _)) | Err(_) => None,
            Ok((status_code, _)) => panic!("{procedure} {body} returned status {status_code}"),
        }
    })
}

/// Returns the only commit of a new client: a put or a transaction, which may have a false condition.
fn create_commit(client_index: usize, round_index: usize, random: &mut StdRng) -> Value {
    let request_id = match round_index < FIRST_COUNTER_ROUND || random.random_bool(0.5) {
        true => MIN_TIMESTAMP + client_index as u64,
        false => random.random_range(1..100),
    };
    let first_key = random.random_range(0..30);
    let keys = first_key..first_key + random.random_range(1..=3);
    let writes = keys.map(|key| json!({"key": format!("key-{key}"), "value": "value"}));
    // The next commit that deletes the key makes the condition true, so a retry could then commit.
    let condition_key = format!("key-{}", random.random_range(0..30));
    let condition = json!({"key": condition_key, "version": null});
    let mut writes = Vec::from_iter(writes);
    if random.random_bool(0.4) {
        writes[0]["value"] = Value::Null;
    }
    json!({
        "client_id": format!("client-{client_index}"),
        "request_id": request_id,
        "conditions": Vec::from_iter(random.random_bool(0.3).then_some(condition)),
        "writes": writes,
    })
}

fn create_filler_put(index: usize) -> Value {
    json!({
        "client_id": "filler",
        "request_id": MIN_TIMESTAMP + index as u64,
        "conditions": [],
        "writes": [{"key": format!("filler-{}", index % 30), "value": "x".repeat(1024)}],
    })
}

/// Restarts every node, or gives each replica of each group an empty disk, one after another.
fn inject_fault(cluster: &Cluster, round_index: usize) {
    if round_index % 2 == 1 {
        cluster.apply_action("kill", &cluster.nodes);
        cluster.apply_action("start", &cluster.nodes);
        cluster.query_status(&["--wait"]);
        return;
    }
    for replica_index in 0..3 {
        let suffix = format!("-{replica_index}");
        let nodes = cluster.nodes.iter();
        let targets = nodes.filter(|node| node.group.is_some() && node.name.ends_with(&suffix));
        cluster.apply_action("kill", targets.clone());
        for node in targets.clone() {
            fs::remove_dir_all(&node.data_directory).unwrap();
        }
        cluster.apply_action("start", targets);
        cluster.query_status(&["--wait"]);
    }
}

#[test]
#[ignore = "sends 8,400 sequential commits to a second cluster"]
fn requests_of_evicted_clients_apply_once() {
    let settings = Settings {
        topology_path: get_test_directory().join("topologies/eviction.toml"),
        ..Settings::read_environment()
    };
    let cluster = Cluster::start(&settings);
    let run = Run::new(&settings, &cluster);
    let mut random = StdRng::seed_from_u64(settings.seed);
    let mut commits = Vec::new();
    let mut counts = Counts::new();
    for round_index in 0..ROUND_COUNT {
        for index in 0..CLIENTS_PER_ROUND + FILLER_PUTS_PER_ROUND {
            let commit = match index < CLIENTS_PER_ROUND {
                true => create_commit(commits.len(), round_index, &mut random),
                false => create_filler_put(commits.len()),
            };
            let outcome = send_request(&run, 0, "commit", &commit)
                .unwrap_or_else(|| panic!("the new request {commit} is refused as expired"));
            add_count(&mut counts, &format!("new: {}", outcome["status"]), 1);
            commits.push((commit, outcome));
        }
        inject_fault(&cluster, round_index);
        for (index, (commit, first_outcome)) in commits.iter().enumerate() {
            let Some(outcome) = send_request(&run, index % 2, "commit", commit) else {
                // Even if one shard recorded all of them, the last 16 are in its `outcome_window`.
                assert!(index + 16 < commits.len(), "{commit} expired too early");
                add_count(&mut counts, "retry: expired", 1);
                continue;
            };
            assert_eq!(outcome, *first_outcome, "a retry of {commit}");
            add_count(&mut counts, "retry: the first outcome", 1);
        }
    }
    println!("{counts:#?}");
    assert!(counts["retry: expired"] > 0);

    commits.retain(|(_, outcome)| outcome["status"] == "committed");
    let mut entries = Vec::new();
    loop {
        let body = json!({"from": entries.len() + 1, "limit": 4096});
        let page = send_request(&run, 0, "read_log", &body).unwrap();
        entries.extend(page["entries"].as_array().unwrap().iter().cloned());
        if page["next_position"] == entries.len() + 1 {
            break;
        }
    }
    assert_eq!(entries.len(), commits.len(), "the length of the log");
    for (entry, (commit, outcome)) in entries.iter().zip(&commits) {
        assert_eq!(entry["client_id"], commit["client_id"]);
        assert_eq!(entry["position"], outcome["position"]);
    }
}
