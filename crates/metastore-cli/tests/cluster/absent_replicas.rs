//! Restarts while a minority of a group is down.

use pavane::runtime::config::{ClusterDirectory, erase_restart_proof};
use serde_json::{Value, json};

use crate::support::{Cluster, call_gateway, list_keys_by_shard, post_json, wait_until};

impl Cluster {
    /// Kills `nodes` as a power loss does, which also clears the machines' memory.
    pub fn cut_power(&self, nodes: &[String]) {
        self.apply_action("kill", nodes);
        let manifest = (ClusterDirectory::new(self.get_directory()).load_manifest()).unwrap();
        for name in nodes {
            erase_restart_proof(manifest.cluster_id, name).unwrap();
        }
    }
}

/// Retries a commit that writes `request_id` to all `keys`.
fn write_keys(gateway: &str, request_id: u64, keys: &[String]) {
    let create_write = |key| json!({"key": key, "value": request_id.to_string()});
    let writes = Vec::from_iter(keys.iter().map(create_write));
    let request = json!({"client_id": "test", "request_id": request_id, "writes": writes});
    wait_until(|| post_json(gateway, "commit", &request).0 == 200);
}

fn read_values(gateway: &str, keys: &[String]) -> Vec<Value> {
    let response = call_gateway(gateway, "read", &json!({"keys": keys}));
    let items = response["items"].as_array().unwrap();
    items.iter().map(|item| item["value"].clone()).collect()
}

#[test]
fn restarted_replicas_vote_beside_a_dead_one_but_not_after_a_reboot() {
    let cluster = Cluster::start("small");
    let (gateway, keys) = (&cluster.list_gateways()[0], list_keys_by_shard("key"));
    let list_replicas = |index| [format!("sequencer-0-{index}"), format!("shard-0-{index}")];
    cluster.apply_action("kill", &list_replicas(2));
    write_keys(gateway, 1, &keys);
    let restarts = [&[0][..], &[1], &[0, 1]];
    for (request_id, indices) in (2..).zip(restarts) {
        let names = Vec::from_iter(indices.iter().copied().flat_map(list_replicas));
        cluster.apply_action("kill", &names);
        cluster.apply_action("start", &names);
        write_keys(gateway, request_id, &list_keys_by_shard("other"));
        assert_eq!(read_values(gateway, &keys), ["1"; 4]);
    }

    cluster.cut_power(&list_replicas(1));
    cluster.apply_action("start", &list_replicas(1));
    let is_waiting = |node: &Value| {
        node["is_voting"] == true
            && (node["problem"].as_str()).is_some_and(|text| text.starts_with("no leader"))
    };
    wait_until(|| cluster.list_nodes("name", is_waiting).len() == 2);
    let mut joining = cluster.list_nodes("name", |node| {
        node["is_voting"] == false && node["state"] != "stopped"
    });
    joining.sort();
    assert_eq!(joining, list_replicas(1));
}

/// Restarts one replica beside a dead one, while it cannot open `hidden_path`.
fn verify_restart_proof_without(hidden_path: &str) {
    let cluster = Cluster::start("small");
    let (gateway, keys) = (&cluster.list_gateways()[0], list_keys_by_shard("key"));
    let library = crate::backups::compile_library(&cluster, "hidden_path");
    let run_restricted = |arguments: &[&str]| {
        let mut command = cluster.create_pavane_command(arguments);
        command
            .env("LD_PRELOAD", &library)
            .env("HIDDEN_PATH", hidden_path);
        crate::support::expect_success(command.output().unwrap());
    };
    run_restricted(&["restart", "shard-0-1"]);
    cluster.run_pavane(&["kill", "shard-0-2"]);
    write_keys(gateway, 1, &keys);
    cluster.run_pavane(&["kill", "shard-0-1"]);
    run_restricted(&["start", "shard-0-1"]);
    write_keys(gateway, 2, &keys);
    assert_eq!(read_values(gateway, &keys), ["2"; 4]);
    run_restricted(&["down"]);
}

#[test]
fn restarted_replica_votes_although_it_cannot_list_shared_memory() {
    verify_restart_proof_without("/dev/shm");
}

#[test]
fn restarted_replica_votes_although_it_cannot_read_the_boot_id() {
    // Before Linux 5.18, a tmpfs has no birth times.
    if std::fs::metadata("/dev/shm").unwrap().created().is_ok() {
        verify_restart_proof_without("/proc/sys/kernel/random/boot_id");
    }
}

#[test]
fn other_groups_serve_after_a_power_loss_without_one_replica() {
    let cluster = Cluster::start("small");
    let (gateway, keys) = (&cluster.list_gateways()[0], list_keys_by_shard("key"));
    write_keys(gateway, 1, &keys);
    let names = cluster.list_nodes("name", |_| true);
    let other_names = cluster.list_nodes("name", |node| node["name"] != "shard-0-2");
    for request_id in [2, 4] {
        cluster.cut_power(&names);
        cluster.apply_action("start", &other_names);
        write_keys(gateway, request_id, &keys[1..]);
        write_keys(gateway, request_id + 1, &keys[3..]);
    }
    assert_eq!(read_values(gateway, &keys[1..]), ["4", "4", "5"]);
    let status = cluster.run_pavane(&["status"]);
    assert!(
        status.contains("missing: shard-0-2. If a machine is lost"),
        "{status}"
    );

    cluster.run_pavane(&["up"]);
    assert_eq!(read_values(gateway, &keys), ["1", "4", "4", "5"]);
    write_keys(gateway, 6, &keys);
}
