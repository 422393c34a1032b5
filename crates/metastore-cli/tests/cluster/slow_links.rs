//! Clients whose responses are delayed on the way.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::json;

use crate::support::{Cluster, call_gateway, expect_success, load_topology, wait_until};

/// Returns the address of a proxy of `gateway`. It calls `delay_bytes` before it forwards that many to a client.
fn start_proxy(gateway: String, delay_bytes: Arc<dyn Fn(usize) + Send + Sync>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let (server, delay_bytes) =
                (TcpStream::connect(&gateway).unwrap(), delay_bytes.clone());
            std::thread::spawn(move || {
                std::thread::scope(|scope| {
                    scope.spawn(|| {
                        _ = std::io::copy(&mut &client, &mut &server);
                        _ = (
                            client.shutdown(Shutdown::Both),
                            server.shutdown(Shutdown::Both),
                        );
                    });
                    let mut buffer = [0; 8192];
                    while let Ok(length @ 1..) = (&server).read(&mut buffer) {
                        delay_bytes(length);
                        if (&client).write_all(&buffer[..length]).is_err() {
                            break;
                        }
                    }
                });
            });
        }
    });
    address
}

fn put_value(gateway: &str, request_id: u64) {
    let writes = [json!({"key": "key", "value": "v".repeat(100_000)})];
    let request = json!({"client_id": "a", "request_id": request_id, "writes": writes});
    call_gateway(gateway, "commit", &request);
}

#[test]
fn hedges_leave_a_slow_link_to_the_response_that_is_arriving() {
    const BYTES_PER_SECOND: u32 = 400_000;
    let cluster = Cluster::start("single");
    let gateways = cluster.list_gateways();
    (0..40).for_each(|request_id| put_value(&gateways[0], request_id));
    let forwarded_bytes = Arc::new(Mutex::new(0));
    let link = forwarded_bytes.clone();
    let delay_bytes = Arc::new(move |length| {
        let mut forwarded_bytes = link.lock().unwrap();
        *forwarded_bytes += length;
        std::thread::sleep(Duration::from_secs(length as u64) / BYTES_PER_SECOND);
    });
    let proxies = (gateways.into_iter()).map(|gateway| start_proxy(gateway, delay_bytes.clone()));
    let endpoints = Vec::from_iter(proxies).join(",");

    let arguments = ["log", "--timeout", "120", "--endpoints", &endpoints];
    let log = expect_success(
        cluster
            .create_metastore_command(&arguments)
            .output()
            .unwrap(),
    );
    assert_eq!(log.lines().count(), 40);
    let forwarded_bytes = *forwarded_bytes.lock().unwrap();
    assert!(forwarded_bytes < log.len() * 3 / 2, "{forwarded_bytes}");
}

#[test]
fn log_starts_at_the_oldest_entry_while_the_store_drops_entries() {
    let mut topology = load_topology("single");
    topology.insert(
        "parameters".into(),
        toml::toml!(retained_bytes = 500_000).into(),
    );
    let cluster = Cluster::start_topology(topology);
    let gateway = cluster.list_gateways().remove(0);
    let (address, next_request_id) = (gateway.clone(), AtomicU64::new(0));
    let response_count = Mutex::new(0);
    let drop_entries = move |_| {
        let get_first_position = || {
            let request = json!({"from": 1_u64 << 50, "limit": 0});
            call_gateway(&address, "read_log", &request)["first_position"].as_u64()
        };
        let mut response_count = response_count.lock().unwrap();
        *response_count += 1;
        if *response_count <= 3 {
            let first_position = get_first_position();
            wait_until(|| {
                put_value(&address, next_request_id.fetch_add(1, Ordering::Relaxed));
                get_first_position() > first_position
            });
        }
    };
    let proxy = start_proxy(gateway, Arc::new(drop_entries));

    let arguments = [
        "log",
        "--limit",
        "1",
        "--timeout",
        "120",
        "--endpoints",
        &proxy,
    ];
    let log = expect_success(
        cluster
            .create_metastore_command(&arguments)
            .output()
            .unwrap(),
    );
    assert_eq!(log.lines().count(), 1);
}

#[tokio::test]
async fn client_accepts_the_longest_timeout() {
    let cluster = Cluster::start("single");
    let client = cluster.create_client().with_timeout(Duration::MAX);
    assert_eq!(client.get_log_bounds().await.unwrap(), 1..1);
}
