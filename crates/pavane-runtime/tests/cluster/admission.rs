//! Shares, timeouts, the limit of connections and stalls, as clients see them.

use std::time::{Duration, Instant};

use pavane::RefusalKind;
use pavane_runtime::client::{WireVersions, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::*;
use crate::protocol::{echo, open_gate, pass_gate};

const HELLO_TAG: u8 = 0;
const TIMEOUT_TAG: u8 = 24;
const PENDING_METRIC: &str = "pavane_pending_requests";

pub fn encode_timeout(timeout_ms: u32) -> Vec<u8> {
    pavane::encode(&pavane::encode(&(TIMEOUT_TAG, timeout_ms)))
}

fn format_request(procedure: &str, headers: &str) -> Vec<u8> {
    format!("POST /v1/{procedure} HTTP/1.1\r\n{headers}\r\n").into()
}

pub async fn client_has_one_share_and_its_timeouts_on_both_interfaces() {
    const REQUEST_COUNT: u64 = 3000;
    const TIMEOUT: Duration = Duration::from_millis(50);
    // The window then never grows.
    let cluster = Cluster::start("runtime.max_queue_delay = '1h'", &[FRONT]).await;
    let name_hash = xxhash_rust::xxh3::xxh3_64(b"flood");
    let hello = pavane::encode(&(HELLO_TAG, None::<u128>, None::<(u32, u32)>, name_hash));
    let version = WireVersions::SUPPORTED.max;
    let mut input = [b"\xF0PVN", &[version; 2][..], &pavane::encode(&hello)].concat();
    (0..REQUEST_COUNT).for_each(|id| codec::encode_request(&mut input, id, &pass_gate::Request {}));
    let mut flood = TcpStream::connect(cluster.get_address(FRONT))
        .await
        .unwrap();
    flood.write_all(&input).await.unwrap();
    wait_until(async || cluster.read_metric(FRONT, PENDING_METRIC).await == REQUEST_COUNT as f64)
        .await;

    let request = format_request("pass_gate", "Pavane-Timeout-Ms: 1.5\r\n");
    assert_contains(
        &cluster.exchange_bytes(FRONT, &request).await,
        "must be a whole number",
    );

    let request = format_request(
        "pass_gate",
        "Pavane-Client: flood\r\nPavane-Timeout-Ms: 50\r\n",
    );
    let late_response = cluster.exchange_bytes(FRONT, &request);
    // Another client starts its share of the full window, and queues the rest.
    let client = cluster.connect_client(FRONT).await;
    let calls = Vec::from_iter((0..REQUEST_COUNT).map(|_| client.call(&pass_gate::Request {})));
    let late_client = client.with_deadline(Instant::now() + TIMEOUT);
    let late_call = late_client.call(&pass_gate::Request {});
    let open_gate = async {
        let expected = (2 * REQUEST_COUNT + 2) as f64;
        wait_until(async || cluster.read_metric(FRONT, PENDING_METRIC).await == expected).await;
        tokio::time::sleep(2 * TIMEOUT).await;
        let request = format_request("open_gate", "Pavane-Client: operator\r\n");
        assert_contains(&cluster.exchange_bytes(FRONT, &request).await, "200 OK");
    };
    let (late_response, ()) = tokio::join!(late_response, open_gate);
    assert_contains(&late_response, "429 Too Many Requests");
    assert_refused(
        late_call.await,
        RefusalKind::Overloaded,
        "within its timeout",
    );
    for call in calls {
        assert!(call.await.unwrap());
    }
}

pub async fn connection_beyond_the_limit_is_refused_and_displaces_no_busy_one() {
    const MAX_CONNECTIONS: usize = 20;
    let settings = format!("[runtime]\nmax_connections = {MAX_CONNECTIONS}");
    let cluster = Cluster::start(&settings, &[FRONT]).await;
    let operator = cluster.connect_client(FRONT).await;
    let first_call = operator.call(&pass_gate::Request {});
    let request = format_request("pass_gate", "Connection: close\r\n");
    let mut responses = tokio::task::JoinSet::new();
    for count in 2..=2 * MAX_CONNECTIONS {
        let mut stream = TcpStream::connect(cluster.get_address(FRONT))
            .await
            .unwrap();
        stream.write_all(&request).await.unwrap();
        responses.spawn(async move {
            let mut response = String::new();
            stream.read_to_string(&mut response).await.unwrap();
            response
        });
        // The status is served beyond the limit too.
        assert!(cluster.read_metric(FRONT, PENDING_METRIC).await <= count as f64);
    }
    for _ in 0..MAX_CONNECTIONS {
        let response = responses.join_next().await.unwrap().unwrap();
        assert_contains(&response, "429 Too Many Requests");
        assert_contains(&response, "limit of 20 connections");
    }
    operator.call(&open_gate::Request {}).await.unwrap();
    assert!(first_call.await.unwrap());
    let responses = responses.join_all().await;
    let count_responses = |text| responses.iter().filter(|one| one.contains(text)).count();
    assert!(count_responses("200 OK") >= MAX_CONNECTIONS / 2);
    assert_eq!(
        count_responses("200 OK") + count_responses("429 Too Many"),
        responses.len()
    );
}

pub async fn node_that_pauses_repeatedly_tells_its_clients() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let client = cluster.connect_client(FRONT).await;
    let request = format_request("open_gate", "");
    wait_until(async || {
        cluster.pause_node(FRONT);
        tokio::time::sleep(Duration::from_millis(60)).await;
        cluster.send_signal(FRONT, rustix::process::Signal::CONT);
        let text = String::new();
        client.call(&echo::Request { text }).await.unwrap();
        client.get_lateness_ms() >= 40
            && (cluster.exchange_bytes(FRONT, &request).await).contains("Pavane-Lateness-Ms: ")
    })
    .await;
}
