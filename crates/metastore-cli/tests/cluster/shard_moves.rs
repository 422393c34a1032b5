//! `metastore move-shard`, under load and across restores. The independent fault test also moves shards.

use std::process::Stdio;

use serde_json::{Value, json};

use crate::backups::get_backup_path;
use crate::support::{
    Cluster, SHARD_COUNT, call_gateway, expect_success, get_protocol_path, list_keys_by_shard,
};

pub fn run_metastore(cluster: &Cluster, arguments: &[&str]) -> String {
    let mut command = cluster.create_metastore_command(arguments);
    // Every copy of a stored cluster has the same id, so a watermark of an earlier run would report a loss.
    command.env("XDG_STATE_HOME", cluster.get_directory().join("state"));
    expect_success(command.args(["--timeout", "120"]).output().unwrap())
}

fn list_groups(cluster: &Cluster) -> Vec<Value> {
    let output = run_metastore(cluster, &["shards", "--json"]);
    Vec::from_iter(
        output
            .lines()
            .map(|line| serde_json::from_str::<Value>(line).unwrap()["group"].take()),
    )
}

#[test]
fn the_load_generator_verifies_a_store_whose_shards_move() {
    let cluster = Cluster::start("small");
    let workload_path = get_protocol_path("workloads/small.toml");
    let arguments = [
        "bench",
        "--workload",
        &workload_path,
        "--rate",
        "500",
        "--duration",
        "3",
        "--key-count",
        "20000",
    ];
    let mut bench = cluster
        .create_metastore_command(&arguments)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut number = SHARD_COUNT;
    while bench.try_wait().unwrap().is_none() {
        let [shard, group] =
            [number, number + number / SHARD_COUNT].map(|index| (index % SHARD_COUNT).to_string());
        let output = run_metastore(&cluster, &["move-shard", &shard, &group]);
        assert_eq!(
            output.split(';').next().unwrap(),
            format!(
                "shard {shard}: group {group}, epoch {}",
                number / SHARD_COUNT
            )
        );
        number += 1;
    }
    expect_success(bench.wait_with_output().unwrap());
}

#[test]
fn a_move_outlasts_a_restore_and_the_loss_of_its_source() {
    let cluster = Cluster::start("small");
    let [key, ..] = &list_keys_by_shard("key");
    let put = [
        "put",
        key,
        "first",
        "--client-id",
        "client",
        "--request-id",
        "1",
    ];
    let outcome = run_metastore(&cluster, &put);
    run_metastore(&cluster, &["move-shard", "0", "2"]);
    let backup_path = get_backup_path(&cluster, "backup");
    cluster.run_pavane(&["backup", &backup_path]);
    run_metastore(&cluster, &["move-shard", "0", "3"]);
    run_metastore(&cluster, &["put", key, "second"]);

    for arguments in [&["down"][..], &["restore", &backup_path], &["up"]] {
        cluster.run_pavane(arguments);
    }
    assert_eq!(list_groups(&cluster), [2, 1, 2, 3]);
    assert_eq!(run_metastore(&cluster, &put), outcome);

    let directories = cluster.list_nodes("name", |node| node["group"] == "shard-0");
    cluster.run_pavane(&["down"]);
    for name in directories {
        std::fs::remove_dir_all(cluster.get_directory().join("nodes").join(name)).unwrap();
    }
    cluster.run_pavane(&["accept-loss"]);
    cluster.run_pavane(&["up"]);
    // A new gateway first asks the empty group, which must not serve its initial shard.
    for gateway in cluster.list_gateways() {
        assert_eq!(
            call_gateway(&gateway, "read", &json!({"keys": [key]}))["items"][0]["value"],
            "first"
        );
    }
    assert_eq!(list_groups(&cluster), [2, 1, 2, 3]);
}
