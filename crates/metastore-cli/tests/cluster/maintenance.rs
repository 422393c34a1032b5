//! Planned maintenance stops no group, and moves no node to a dead machine.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::placement::{Machines, format_topology};
use crate::support::{Cluster, call_gateway, expect_success, list_keys_by_shard, load_topology};

#[test]
fn restart_ends_only_when_the_replica_has_rebuilt_its_role() {
    let mut topology = load_topology("small");
    // Each slice applies one entry, so a short log takes long.
    let parameters = toml::toml! { apply_bytes = 0 };
    topology.insert("parameters".into(), parameters.into());
    let cluster = Cluster::start_topology(topology);
    let gateway = cluster.list_gateways().remove(0);
    for request_id in 1..=40 {
        let [key, ..] = list_keys_by_shard(&format!("{request_id}/"));
        let writes = [json!({"key": key, "value": "1"})];
        let request = json!({"client_id": "loader", "request_id": request_id, "writes": writes});
        call_gateway(&gateway, "commit", &request);
    }
    let leader = cluster.wait_for_leader("shard-0");
    let followers = cluster.list_nodes("name", |node| {
        node["group"] == "shard-0" && node["name"] != leader
    });
    let list_rebuilt_replicas = || {
        // The command exits with 1 during a rebuild.
        let output = cluster
            .create_pavane_command(&["status", "--json"])
            .output();
        let status: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        let nodes = status["nodes"].as_array().unwrap().iter();
        let rebuilt = nodes.filter(|node| node["gauges"]["keys"] == 40);
        Vec::from_iter(rebuilt.map(|node| node["name"].as_str().unwrap().to_owned()))
    };
    cluster.run_pavane(&["restart", &followers[0]]);
    assert!(list_rebuilt_replicas().contains(&followers[0]));

    // The leader stops only after the rebuild of the replica before it.
    let mut command = cluster.create_pavane_command(&["restart", &followers[1], &leader]);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let has_restarted_leader = lines.any(|line| line.unwrap() == format!("Restarted {leader}"));
    let rebuilt_replicas = list_rebuilt_replicas();
    assert!(child.wait().unwrap().success() && has_restarted_leader);
    assert!(rebuilt_replicas.contains(&followers[1]));
    assert_eq!(list_rebuilt_replicas().len(), 3);
}

#[test]
fn default_destination_is_neither_a_dead_nor_a_replaced_machine() {
    let machines = Machines::start("");
    machines.run_pavane("m3", "down");
    expect_success(machines.run_init(&format_topology(&[1, 2, 3, 4])));
    machines.distribute_files("m4");
    machines.run_pavane("m4", "replace m3");
    let expected = "Machine `m3` has no node and may have been replaced";
    machines.expect_refusal("m4", "replace m2 --no-start", expected);

    // The gateway is on m1. Of the others, m3 has the fewest nodes, and m2 comes first.
    machines.run_pavane("m2", "down");
    let output = machines.run_pavane("m4", "move gateway-0 --no-start");
    assert!(output.contains("Moved gateway-0 to m4"), "{output}");
}
