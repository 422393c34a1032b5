//! Clients whose requests or responses are delayed on the way.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use metastore_client::{Gateways, StoreClient};
use serde_json::json;

use crate::support::{Cluster, TIMEOUT, call_gateway, expect_success, load_topology, wait_until};

/// Gets the number of bytes that a proxy is about to forward.
type Delay = Arc<dyn Fn(usize) + Send + Sync>;

fn forward_bytes(mut source: &TcpStream, mut destination: &TcpStream, delay_bytes: &Delay) {
    let mut buffer = [0; 8192];
    while let Ok(length @ 1..) = source.read(&mut buffer) {
        delay_bytes(length);
        if destination.write_all(&buffer[..length]).is_err() {
            break;
        }
    }
}

/// Returns the address of a proxy of `gateway`. `create_delays` gives each connection its delay of
/// requests and its delay of responses.
fn start_duplex_proxy(
    gateway: String,
    mut create_delays: impl FnMut() -> [Delay; 2] + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(&gateway).unwrap();
            let [delay_request, delay_response] = create_delays();
            std::thread::spawn(move || {
                std::thread::scope(|scope| {
                    scope.spawn(|| {
                        forward_bytes(&client, &server, &delay_request);
                        _ = (
                            client.shutdown(Shutdown::Both),
                            server.shutdown(Shutdown::Both),
                        );
                    });
                    forward_bytes(&server, &client, &delay_response);
                });
            });
        }
    });
    address
}

fn start_proxy(gateway: String, delay_response: Delay) -> String {
    start_duplex_proxy(gateway, move || [Arc::new(drop), delay_response.clone()])
}

/// Returns the delay of a link that all of its users share, and the bytes that it has carried.
fn create_slow_link() -> (Delay, Arc<Mutex<usize>>) {
    const BYTES_PER_SECOND: u32 = 400_000;
    let forwarded_bytes = Arc::new(Mutex::new(0));
    let link = forwarded_bytes.clone();
    let delay_bytes = Arc::new(move |length| {
        let mut forwarded_bytes = link.lock().unwrap();
        *forwarded_bytes += length;
        std::thread::sleep(Duration::from_secs(length as u64) / BYTES_PER_SECOND);
    });
    (delay_bytes, forwarded_bytes)
}

fn put_value(gateway: &str, request_id: u64) {
    let writes = [json!({"key": "key", "value": "v".repeat(100_000)})];
    let request = json!({"client_id": "a", "request_id": request_id, "writes": writes});
    call_gateway(gateway, "commit", &request);
}

#[test]
fn hedges_leave_a_slow_link_to_the_response_that_is_arriving() {
    let cluster = Cluster::start("single");
    let gateways = cluster.list_gateways();
    (0..40).for_each(|request_id| put_value(&gateways[0], request_id));
    let (delay_bytes, forwarded_bytes) = create_slow_link();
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
fn slow_response_gets_few_hedges_at_many_gateways() {
    let cluster = Cluster::start("single");
    let gateway = cluster.list_gateways().remove(0);
    (0..40).for_each(|request_id| put_value(&gateway, request_id));
    let (delay_bytes, _) = create_slow_link();
    let byte_counts = [(); 24].map(|()| Arc::new(AtomicU64::new(0)));
    let proxies = byte_counts.clone().map(|byte_count| {
        let delay_bytes = delay_bytes.clone();
        let count_bytes = move |length| {
            byte_count.fetch_add(length as u64, Ordering::Relaxed);
            delay_bytes(length * 3 / 2);
        };
        start_proxy(gateway.clone(), Arc::new(count_bytes))
    });

    let arguments = ["log", "--timeout", "120", "--endpoints", &proxies.join(",")];
    let mut command = cluster.create_metastore_command(&arguments);
    assert_eq!(
        expect_success(command.output().unwrap()).lines().count(),
        40
    );
    let transfers = (byte_counts.iter()).filter(|count| count.load(Ordering::Relaxed) > 100_000);
    assert!(transfers.count() <= 5, "{byte_counts:?}");
}

#[tokio::test]
async fn stalled_upload_that_continues_does_not_compete_with_its_hedge() {
    const REQUEST_BYTES: usize = 4_000_000;
    let cluster = Cluster::start("single");
    let (delay_bytes, forwarded_bytes) = create_slow_link();
    let (link, connection_count) = (forwarded_bytes.clone(), Arc::new(AtomicU64::new(0)));
    let mut gateways = Gateways::load(cluster.get_directory()).unwrap();
    let proxy = start_duplex_proxy(gateways.addresses.remove(0), move || {
        connection_count.fetch_add(1, Ordering::Relaxed);
        let (link, connection_count, delay_bytes) =
            (link.clone(), connection_count.clone(), delay_bytes.clone());
        let stall_until_hedge = move |length| {
            if *link.lock().unwrap() > REQUEST_BYTES / 4 {
                wait_until(|| connection_count.load(Ordering::Relaxed) > 1);
            }
            delay_bytes(length);
        };
        [Arc::new(stall_until_hedge), Arc::new(drop)]
    });
    gateways.addresses = vec![proxy];

    let writes = ["a", "b", "c", "d"].map(|key| metastore_api::Write {
        key: key.into(),
        value: Some("v".repeat(REQUEST_BYTES / 4).into()),
    });
    let client = StoreClient::new(gateways).with_timeout(TIMEOUT);
    client
        .commit_writes(Vec::new(), writes.into())
        .await
        .unwrap();
    let forwarded_bytes = *forwarded_bytes.lock().unwrap();
    assert!(forwarded_bytes < REQUEST_BYTES * 3 / 2, "{forwarded_bytes}");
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
