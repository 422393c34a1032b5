//! A follower whose syncs are slow, on a host with many logs.

use std::io::{self, Write};
use std::net::TcpStream;

use serde_json::json;

use crate::backups::{compile_library, read_value};
use crate::support::{Cluster, expect_success, load_topology, post_json, wait_until};

fn get_deferred_bytes(address: &str) -> u64 {
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n").unwrap();
    let text = io::read_to_string(stream).unwrap();
    let value = (text.lines()).find_map(|line| line.strip_prefix("pavane_wal_deferred_bytes "));
    value.unwrap().parse().unwrap()
}

#[test]
fn follower_defers_writes_until_its_group_needs_it() {
    let mut topology = load_topology("single");
    topology["group"][0]["count"] = 10.into();
    let cluster = Cluster::start_topology(topology);
    // Every commit passes the sequencer.
    let slow_node = "sequencer-0-2";
    cluster.run_pavane(&["kill", slow_node]);
    let mut command = cluster.create_pavane_command(&["start", slow_node]);
    command.env("LD_PRELOAD", compile_library(&cluster, "slow_sync"));
    expect_success(command.output().unwrap());
    let address = cluster
        .list_nodes("http_address", |node| node["name"] == slow_node)
        .remove(0);
    let gateway = cluster.list_gateways().remove(0);
    let commit_value = |request_id: u64| {
        let writes = [json!({"key": "key", "value": request_id.to_string()})];
        let request = json!({"client_id": "test", "request_id": request_id, "writes": writes});
        wait_until(|| post_json(&gateway, "commit", &request).0 == 200);
    };

    let mut request_id = 0;
    wait_until(|| {
        request_id += 1;
        commit_value(request_id);
        get_deferred_bytes(&address) > 0
    });

    cluster.run_pavane(&["kill", "sequencer-0-1"]);
    commit_value(request_id + 1);
    assert_eq!(get_deferred_bytes(&address), 0);

    cluster.run_pavane(&["kill", slow_node]);
    cluster.run_pavane(&["start", slow_node, "sequencer-0-1"]);
    commit_value(request_id + 2);
    assert_eq!(read_value(&cluster), (request_id + 2).to_string());
}
