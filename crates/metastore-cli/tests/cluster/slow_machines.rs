//! Replicas on machines whose links are slow. It needs root.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use metastore_api::{Write, scan};
use tokio::runtime::Runtime;

use crate::namespaces::{Network, get_host};
use crate::support::{Cluster, EXECUTABLE_DIRECTORY};

const REPLICA_COUNT: usize = 3;

/// Runs `test` on a shard whose replicas have a machine each, and equal ranks. A further machine has the other nodes.
fn run_on_machines(test: impl FnOnce(&Cluster, &Network) + Send + 'static) {
    // The build may need the network.
    let executable_directory = &*EXECUTABLE_DIRECTORY;
    let run_test = move || {
        let network = Network::create_and_enter(REPLICA_COUNT + 1);
        let cluster = Cluster::create_empty();
        let mut topology = format!(
            "group = [{{ kind = 'shard', replicas = {REPLICA_COUNT} }}, {{ kind = 'sequencer', replicas = 1 }}, {{ kind = 'gateway' }}]\n"
        );
        topology += "parameters = { election_rank = 0 }\n";
        for index in 0..=REPLICA_COUNT {
            let kinds = if index < REPLICA_COUNT {
                "'shard'"
            } else {
                "'sequencer', 'gateway'"
            };
            let host = get_host(index);
            topology +=
                &format!("[[machine]]\nname = 'm{index}'\nhost = '{host}'\nkinds = [{kinds}]\n");
        }
        let topology_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&topology_file, topology).unwrap();
        let path = topology_file.path().to_str().unwrap();
        cluster.run_pavane(&[
            "init",
            "--topology",
            path,
            "--executables",
            executable_directory,
        ]);
        for index in 0..=REPLICA_COUNT {
            let command = cluster.create_pavane_command(&["up", "--machine", &format!("m{index}")]);
            network.run_command(index, &command);
        }
        cluster.run_pavane(&["status", "--wait"]);
        test(&cluster, &network);
    };
    std::thread::spawn(run_test).join().unwrap();
}

fn create_writes(prefix: &str, count: usize, value_bytes: usize) -> Vec<Write> {
    let mut state = 1_u64;
    let mut generate_byte = || {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
        (state >> 56) as u8
    };
    Vec::from_iter((0..count).map(|index| Write {
        key: format!("{prefix}/{index}").into(),
        value: Some(Vec::from_iter((0..value_bytes).map(|_| generate_byte())).into()),
    }))
}

fn get_shard_term(cluster: &Cluster) -> u64 {
    let status: serde_json::Value =
        serde_json::from_str(&cluster.run_pavane(&["status", "--wait", "--json"])).unwrap();
    let nodes = (status["nodes"].as_array().unwrap().iter()).filter(|node| node["kind"] == "shard");
    nodes
        .filter_map(|node| node["term"].as_u64())
        .max()
        .unwrap()
}

fn commit_longest_writes(cluster: &Cluster) {
    let (client, writes) = (cluster.create_client(), create_writes("large", 64, 65_000));
    (Runtime::new()
        .unwrap()
        .block_on(client.commit_writes(Vec::new(), writes)))
    .unwrap();
}

/// The two copies take 1.7 s, which exceeds both `election_timeout` and `quorum_timeout`.
#[test]
#[ignore = "needs root"]
fn longest_commits_cause_no_election_loop_as_root() {
    run_on_machines(|cluster, network| {
        (0..REPLICA_COUNT).for_each(|index| network.limit_rate(index, 40));
        // The first one may cause an election, which shows that another leader is no faster.
        commit_longest_writes(cluster);
        let first_term = get_shard_term(cluster);
        (0..3).for_each(|_| commit_longest_writes(cluster));
        let election_count = get_shard_term(cluster) - first_term;
        assert!(election_count <= 1, "{election_count} elections");
    });
}

#[test]
#[ignore = "needs root"]
fn leader_with_the_only_slow_link_is_replaced_as_root() {
    run_on_machines(|cluster, network| {
        let leader = cluster.wait_for_leader("shard-0");
        let address = cluster
            .list_nodes("http_address", |node| node["name"] == *leader)
            .remove(0);
        let index = (0..REPLICA_COUNT).find(|&index| address.starts_with(&get_host(index)));
        network.limit_rate(index.unwrap(), 10);
        commit_longest_writes(cluster);
        assert_ne!(cluster.wait_for_leader("shard-0"), leader);
    });
}

/// The scans ask for 7 s of the link at once.
#[test]
#[ignore = "needs root"]
fn scans_that_exceed_a_link_leave_it_to_short_requests_as_root() {
    const SCANNER_COUNT: usize = 100;
    run_on_machines(|cluster, network| {
        (0..REPLICA_COUNT).for_each(|index| network.limit_rate(index, 100));
        Runtime::new().unwrap().block_on(async {
            let client = cluster.create_client();
            for index in 0..10 {
                let writes = create_writes(&format!("item/{index}"), 10, 10_000);
                client.commit_writes(Vec::new(), writes).await.unwrap();
            }
            let scan_keys = async || {
                let request = scan::Request {
                    prefix: "item/".into(),
                    after: None,
                    limit: 2048,
                };
                cluster.create_client().call(&request).await.unwrap();
            };
            let mut max_duration = Duration::ZERO;
            let repeat_puts = async {
                loop {
                    let start_time = Instant::now();
                    (client
                        .commit_writes(Vec::new(), create_writes("short", 1, 1))
                        .await)
                        .unwrap();
                    max_duration = max_duration.max(start_time.elapsed());
                }
            };
            tokio::select! {
                _ = join_all((0..SCANNER_COUNT).map(|_| scan_keys())) => {}
                () = repeat_puts => {}
            }
            assert!(
                max_duration < Duration::from_secs(4),
                "a put took {max_duration:?}"
            );
        });
    });
}
