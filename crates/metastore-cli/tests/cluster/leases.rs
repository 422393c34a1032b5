//! Leases of storage-node processes, under pauses, failovers, restores and jumps of the wall clock.

use metastore_api::{compute_shard_index, get_lease_key};
use serde_json::{Value, json};

use crate::backups::compile_library;
use crate::support::{
    Cluster, SHARD_COUNT, call_gateway, expect_success, list_keys_by_shard, wait_until,
};

/// Restarts every node with a wall clock that keeps jumping by two days.
fn restart_with_shifting_clocks(cluster: &Cluster) {
    let library_path = compile_library(cluster, "shifting_clock");
    cluster.apply_action("kill", &cluster.list_nodes("name", |_| true));
    let mut command = cluster.create_pavane_command(&["up"]);
    expect_success(command.env("LD_PRELOAD", library_path).output().unwrap());
}

#[test]
fn paused_holder_is_fenced_while_clocks_jump_and_the_grantor_fails_over() {
    let cluster = Cluster::start("small");
    restart_with_shifting_clocks(&cluster);
    let gateway = &cluster.list_gateways()[0];
    let get_token =
        |name| call_gateway(gateway, "get_lease", &json!({"name": name}))["token"].as_u64();
    let wait_for_token = |name| {
        let mut token = None;
        wait_until(|| {
            token = get_token(name);
            token.is_some()
        });
        token.unwrap()
    };
    // One shard grants both leases, and another holds the fenced key.
    let (short_name, long_name) = ("{disk}/short", "{disk}/long");
    let shard = compute_shard_index(&get_lease_key(short_name.as_bytes()), SHARD_COUNT);
    let fenced_key = &list_keys_by_shard("block")[(shard + 1) % SHARD_COUNT];
    let write_fenced = |request_id: u64, name: &str, token: u64| -> Value {
        let request = json!({
            "client_id": "a",
            "request_id": request_id,
            "conditions": [{"key": format!("!lease/{name}"), "version": token}],
            "writes": [{"key": fenced_key, "value": name}],
        });
        call_gateway(gateway, "commit", &request)["status"].clone()
    };
    for (name, ttl_ms) in [(short_name, 500), (long_name, 3_600_000)] {
        let request = json!({"names": [name], "ttl_ms": ttl_ms});
        call_gateway(gateway, "assign_leases", &request);
    }
    let (short_token, long_token) = (wait_for_token(short_name), wait_for_token(long_name));

    let holders = cluster.list_nodes("name", |node| node["kind"] == "storage");
    let grantor = [cluster.wait_for_leader(&format!("shard-{shard}"))];
    cluster.apply_action("pause", &holders);
    cluster.apply_action("kill", &grantor);
    wait_until(|| get_token(short_name).is_none());
    assert_eq!(write_fenced(1, short_name, short_token), "conflict");
    assert_eq!(write_fenced(2, long_name, long_token), "committed");

    cluster.apply_action("resume", &holders);
    assert!(wait_for_token(short_name) > short_token);
    assert_eq!(write_fenced(3, short_name, short_token), "conflict");
    assert_eq!(get_token(long_name), Some(long_token));
}

/// Retries a release after `discard_history` has run on the stopped cluster with the path of an earlier backup.
fn verify_release_across_loss(discard_history: impl FnOnce(&Cluster, &str)) {
    let cluster = Cluster::start("small");
    let call_procedure =
        |name, request: Value| call_gateway(&cluster.list_gateways()[0], name, &request);
    let get_generation = || {
        call_procedure("get_assignment_generation", json!({}))
            .as_u64()
            .unwrap()
    };
    let backup_path = cluster.get_directory().join("backup");
    let backup_path = backup_path.to_str().unwrap();
    cluster.run_pavane(&["backup", backup_path]);
    for _ in 0..5 {
        call_procedure("release_assigned_leases", json!({}));
    }
    let earlier_generation = get_generation();
    cluster.run_pavane(&["down"]);
    discard_history(&cluster, backup_path);
    cluster.run_pavane(&["up"]);
    let later_generation = get_generation();
    assert!(
        (earlier_generation + 1..1 << 53).contains(&later_generation),
        "generation {later_generation} follows {earlier_generation}"
    );

    let assignment = json!({"names": ["disk"], "ttl_ms": 3000, "handoff_interval_ms": 100});
    call_procedure("assign_leases", assignment);
    let release = json!({"generation": earlier_generation});
    call_procedure("release_assigned_leases", release);
    // A released lease would get at most one further token, from a running transfer.
    let mut tokens = std::collections::BTreeSet::new();
    wait_until(|| {
        tokens.extend(call_procedure("get_lease", json!({"name": "disk"}))["token"].as_u64());
        tokens.len() > 3
    });
}

#[test]
fn assignment_generation_increases_across_a_restore() {
    verify_release_across_loss(|cluster, backup_path| {
        cluster.run_pavane(&["restore", backup_path]);
    });
}

#[test]
fn assignment_generation_increases_across_an_accepted_loss() {
    verify_release_across_loss(|cluster, _| {
        std::fs::remove_dir_all(cluster.get_directory().join("nodes")).unwrap();
        cluster.run_pavane(&["accept-loss"]);
    });
}
