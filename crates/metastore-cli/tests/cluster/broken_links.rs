//! The store serves while the link between any two machines is broken.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use metastore_api::{CommitResponse, LogEntry, Write, commit};
use metastore_client::Gateways;
use pavane::runtime::client::{Client, Partition};
use tokio::runtime::Runtime;

use crate::durability::run_commits_under_load;
use crate::namespaces::{Network, get_host};
use crate::support::{
    Cluster, EXECUTABLE_DIRECTORY, SHARD_COUNT, TIMEOUT, list_keys_by_shard, wait_until,
};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Each machine has a gateway, and a replica of every group.
fn format_topology(hosts: &[String]) -> String {
    let count = hosts.len();
    let mut text = format!(
        "[[group]]\nkind = 'shard'\ncount = {SHARD_COUNT}\nreplicas = {count}\n\
         [[group]]\nkind = 'sequencer'\nreplicas = {count}\n\
         [[group]]\nkind = 'gateway'\ncount = {count}\n"
    );
    for (index, host) in hosts.iter().enumerate() {
        text += &format!("[[machine]]\nname = 'm{index}'\nhost = '{host}'\n");
    }
    text
}

/// Commits to each shard through each gateway.
async fn commit_everywhere(cluster: &Cluster, gateway_count: usize) -> Vec<LogEntry> {
    let gateways = &Gateways::load(cluster.get_directory()).unwrap();
    let identities = &cluster.create_client();
    let commit_key = &async |gateway_index, shard_index: usize| {
        let address = gateways.get_address(gateway_index);
        let client = Client::connect(&gateways.config, address).await.unwrap();
        let (client_id, request_id) = identities.allocate_identity();
        let keys = list_keys_by_shard(&format!("{client_id}/{request_id}/"));
        let request = commit::Request {
            client_id,
            request_id,
            conditions: Vec::new(),
            writes: vec![Write {
                key: keys[shard_index].as_str().into(),
                value: Some("value".into()),
            }],
        };
        loop {
            if let Ok(CommitResponse::Committed { position, version }) = client.call(&request).await
            {
                let commit::Request {
                    client_id, writes, ..
                } = request;
                return LogEntry {
                    position,
                    client_id,
                    request_id,
                    version,
                    writes,
                };
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let commits = (0..gateway_count)
        .flat_map(|index| (0..SHARD_COUNT).map(move |shard_index| commit_key(index, shard_index)));
    join_all(commits).await
}

/// Drops the packets in `directions` of one link, and requires commits within `timeout`.
fn verify_broken_link(
    cluster: &Cluster,
    machine_count: usize,
    directions: &[(usize, usize)],
    timeout: Duration,
    set_dropped: impl Fn(usize, usize, bool),
) -> Vec<LogEntry> {
    let read_status = || {
        let output = cluster.create_pavane_command(&["status"]).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    let (source, destination) = directions[0];
    let (first, second) = (source.min(destination), source.max(destination));
    let expected = format!("the link between machines m{first} and m{second} is broken");
    wait_until(|| !read_status().contains(&expected));
    let start_time = Instant::now();
    for &(source, destination) in directions {
        set_dropped(source, destination, true);
    }
    let commits =
        async { tokio::time::timeout(timeout, commit_everywhere(cluster, machine_count)).await };
    let Ok(entries) = Runtime::new().unwrap().block_on(commits) else {
        panic!("a shard has no commit within {timeout:?} without the packets in {directions:?}");
    };
    println!("{directions:?}: commits after {:?}", start_time.elapsed());
    wait_until(|| read_status().contains(&expected));
    for &(source, destination) in directions {
        set_dropped(source, destination, false);
    }
    entries
}

#[test]
fn every_shard_commits_at_every_gateway_beside_a_broken_link() {
    let topology = format_topology(&["127.0.0.1"; 3].map(str::to_owned));
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let config = Gateways::load(cluster.get_directory()).unwrap().config;
    let list_nodes = |field| {
        [0, 1].map(|index| cluster.list_nodes(field, |node| node["machine"] == format!("m{index}")))
    };
    let (names, addresses) = (list_nodes("name"), list_nodes("http_address"));
    let set_dropped = |source: usize, destination: usize, is_dropped| {
        let mut partition = Partition::default();
        if is_dropped {
            partition.drop_to = names[destination].clone();
        }
        Runtime::new().unwrap().block_on(async {
            for address in &addresses[source] {
                let client = Client::connect(&config, address).await.unwrap();
                client.set_partition(partition.clone()).await.unwrap();
            }
        })
    };
    run_commits_under_load(&cluster, |_| {
        [&[(0, 1)][..], &[(0, 1), (1, 0)]]
            .map(|directions| verify_broken_link(&cluster, 3, directions, TIMEOUT, set_dropped))
            .concat()
    });
}

fn verify_each_link(machine_count: usize) {
    // The build may need the network.
    let executable_directory = &*EXECUTABLE_DIRECTORY;
    let run_test = move || {
        let network = Network::create_and_enter(machine_count);
        let cluster = Cluster::create_empty();
        let topology_file = tempfile::NamedTempFile::new().unwrap();
        let hosts = Vec::from_iter((0..machine_count).map(get_host));
        std::fs::write(&topology_file, format_topology(&hosts)).unwrap();
        let path = topology_file.path().to_str().unwrap();
        cluster.run_pavane(&[
            "init",
            "--topology",
            path,
            "--executables",
            executable_directory,
        ]);
        for index in 0..machine_count {
            let command = cluster.create_pavane_command(&["up", "--machine", &format!("m{index}")]);
            network.run_command(index, &command);
        }
        cluster.run_pavane(&["status", "--wait"]);
        let set_dropped =
            |source, destination, is_dropped| network.set_dropped(source, destination, is_dropped);
        run_commits_under_load(&cluster, |_| {
            let mut entries = Vec::new();
            // Each link breaks while the tunnels around the previous one still exist.
            for range in [0..1, 1..2, 0..2] {
                for second in 0..machine_count {
                    for first in 0..second {
                        let directions = &[(first, second), (second, first)][range.clone()];
                        entries.extend(verify_broken_link(
                            &cluster,
                            machine_count,
                            directions,
                            RECOVERY_TIMEOUT,
                            set_dropped,
                        ));
                    }
                }
            }
            entries
        });
    };
    std::thread::spawn(run_test).join().unwrap();
}

#[test]
#[ignore = "needs root"]
fn three_machines_commit_within_five_seconds_of_each_broken_link_as_root() {
    verify_each_link(3);
}

#[test]
#[ignore = "needs root"]
fn five_machines_commit_within_five_seconds_of_each_broken_link_as_root() {
    verify_each_link(5);
}

#[test]
fn restart_and_move_refuse_the_only_replica_that_reaches_both_others() {
    let topology = format_topology(&["127.0.0.1"; 3].map(str::to_owned));
    let cluster = Cluster::start_topology(topology.parse().unwrap());
    let leader = cluster.wait_for_leader("shard-0");
    let [names, addresses] = ["name", "http_address"].map(|field| {
        cluster.list_nodes(field, |node| {
            node["group"] == "shard-0" && node["name"] != *leader
        })
    });
    let config = Gateways::load(cluster.get_directory()).unwrap().config;
    Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&config, &addresses[0]).await.unwrap();
        let partition = Partition {
            drop_to: vec![names[1].clone()],
            ..Partition::default()
        };
        client.set_partition(partition).await.unwrap();
    });
    for action in ["restart", "move"] {
        let output = cluster
            .create_pavane_command(&[action, &leader])
            .output()
            .unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        let expected = format!("{} does not reach {}", names[0], names[1]);
        assert!(
            !output.status.success() && stderr.contains(&expected),
            "{action}: {}: {stderr}",
            output.status
        );
    }
    cluster.run_pavane(&["restart", &names[0]]);
    cluster.run_pavane(&["restart", &leader]);
}
