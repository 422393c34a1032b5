//! Leadership moves under load without an election timeout, in one term for each move.

use std::io::{self, Write};
use std::net::TcpStream;

use serde_json::Value;

use crate::durability::run_under_load;
use crate::support::{Cluster, load_topology, wait_until};

/// Starts a cluster whose election timeout outlasts the test.
fn start_cluster(health_interval: &str) -> Cluster {
    let mut topology = load_topology("small");
    let parameters = format!("election_timeout = '1h'\nhealth_interval = '{health_interval}'");
    topology.insert(
        "parameters".into(),
        parameters.parse::<toml::Table>().unwrap().into(),
    );
    Cluster::start_topology(topology)
}

/// Returns the term and name of the leader of `group`.
fn find_leader(cluster: &Cluster, group: &str) -> Option<(u64, String)> {
    let output = cluster
        .create_pavane_command(&["status", "--json"])
        .output();
    let status: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
    let mut nodes = status["nodes"].as_array().unwrap().iter();
    let node = nodes.find(|node| node["group"] == group && node["is_leader"] == true)?;
    Some((
        node["term"].as_u64().unwrap(),
        node["name"].as_str().unwrap().to_owned(),
    ))
}

#[test]
fn restarted_leader_transfers_before_it_exits() {
    let cluster = start_cluster("1h");
    run_under_load(&cluster, |wait_for_commits| {
        for group in ["shard-0", "sequencer-0"] {
            let (term, leader) = find_leader(&cluster, group).unwrap();
            cluster.run_pavane(&["restart", &leader]);
            wait_for_commits();
            assert_eq!(find_leader(&cluster, group).unwrap().0, term + 1);
            let log_path = cluster.get_directory().join(format!("logs/{leader}.log"));
            assert!(
                std::fs::read_to_string(log_path)
                    .unwrap()
                    .contains("stopped leading")
            );
        }
    });
}

#[test]
fn killed_leader_is_replaced_and_leads_again_after_its_start() {
    let cluster = start_cluster("25ms");
    run_under_load(&cluster, |wait_for_commits| {
        let leader = cluster.wait_for_leader("shard-0");
        cluster.run_pavane(&["kill", &leader]);
        wait_for_commits();
        cluster.run_pavane(&["start", &leader]);
        wait_until(|| find_leader(&cluster, "shard-0").is_some_and(|(_, name)| name == leader));
        wait_for_commits();
    });
}

fn count_connections(address: &str) -> u64 {
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n").unwrap();
    let text = io::read_to_string(stream).unwrap();
    let count = (text.lines()).find_map(|line| line.strip_prefix("pavane_connections "));
    count.unwrap().parse().unwrap()
}

/// Each gateway sends its status probes only to the leader, unless that is silent for `probe_timeout`.
#[test]
fn gateways_reconnect_to_a_restarted_replica_before_it_leads() {
    const GATEWAY_COUNT: u64 = 8;

    let topology = format!(
        "group = [{{ kind = 'shard', replicas = 1 }}, {{ kind = 'sequencer', replicas = 3 }}, {{ kind = 'gateway', count = {GATEWAY_COUNT} }}]\n\
         runtime = {{ probe_timeout = '5s' }}\n\
         parameters = {{ health_interval = '1h' }}"
    );
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let is_follower = |node: &Value| node["kind"] == "sequencer" && node["is_leader"] != true;
    let name = &cluster.list_nodes("name", is_follower)[0];
    let address = &cluster.list_nodes("http_address", |node| node["name"] == **name)[0];
    cluster.run_pavane(&["kill", name]);
    cluster.run_pavane(&["start", name]);
    wait_until(|| count_connections(address) > GATEWAY_COUNT);
}
