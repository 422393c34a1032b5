//! HTTP conformance, and the bounds on what idle or stalled connections hold.

use pavane_runtime::client::codec;
use rustix::process::{Resource, Rlimit, prlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::*;
use crate::protocol::{echo, open_gate, pass_gate, repeat};

async fn open_stream(cluster: &Cluster, name: &str, input: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(cluster.get_address(name)).await.unwrap();
    // The node may have evicted the connection already.
    _ = stream.write_all(input).await;
    stream
}

fn encode_first_request(request: &impl pavane::Call) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::encode_hello(&mut bytes, None);
    codec::encode_request(&mut bytes, 0, request);
    bytes
}

pub async fn http_follows_the_standard() {
    let cluster = Cluster::start("", &[FRONT]).await;
    for (request, expected_status, expected_text) in [
        ("HEAD /status HTTP/1.1\r\n\r\n", "200", "Content-Length: "),
        ("HEAD /v1/echo HTTP/1.1\r\n\r\n", "405", "Allow: POST\r\n"),
        (
            "PUT /metrics HTTP/1.1\r\n\r\n",
            "405",
            "Allow: GET, HEAD\r\n",
        ),
        (
            "GET http://localhost/status?a HTTP/1.1\r\n\r\n",
            "200",
            "is_serving",
        ),
        ("GET /status HTTP/1.0\r\n\r\n", "200", "is_serving"),
        (
            "POST /v1/open_gate HTTP/1.1\r\nContent-Length: +2\r\n\r\n{}",
            "400",
            "content-length",
        ),
    ] {
        let response = cluster.exchange_bytes(FRONT, request.as_bytes()).await;
        assert_eq!(&response[9..12], expected_status, "{response}");
        assert_contains(&response, expected_text);
        assert_eq!(response.ends_with("\r\n\r\n"), request.starts_with("HEAD"));
    }
}

pub async fn large_http_bodies_keep_their_order() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let long_text = format!("\"{}\"", "x".repeat(1 << 20));
    let requests = [&long_text, "\"a\"", &long_text[1..], &long_text].map(|text| {
        let body = format!("{{\"text\":{text}}}");
        format!(
            "POST /v1/echo HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        )
    });
    let output = cluster
        .exchange_bytes(FRONT, requests.concat().as_bytes())
        .await;
    let responses = Vec::from_iter(output.split("HTTP/1.1 ").skip(1));
    assert_eq!(responses.len(), requests.len());
    for (response, expected) in
        responses
            .iter()
            .zip([&long_text, "\"a\"", "invalid parameters", &long_text])
    {
        assert!(response.contains(expected), "{response:.200}");
    }
    assert_eq!(
        cluster.read_metric(FRONT, "pavane_pending_requests").await,
        0.0
    );
}

pub async fn incomplete_requests_time_out_but_running_ones_do_not() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let front = cluster.connect_client(FRONT).await;
    let running_input = b"POST /v1/pass_gate HTTP/1.1\r\nConnection: close\r\n\r\n";
    let mut running = open_stream(&cluster, FRONT, running_input).await;
    let typed = encode_first_request(&repeat::Request { length: 1 });
    let mut streams = Vec::new();
    for input in [
        &b"GET /status HTTP/1.1\r\n"[..],
        b"POST /v1/echo HTTP/1.1\r\nContent-Length: 9\r\n\r\n{",
        &typed[..typed.len() - 1],
    ] {
        streams.push(open_stream(&cluster, FRONT, input).await);
    }
    for mut stream in streams {
        let mut output = Vec::new();
        stream.read_to_end(&mut output).await.unwrap();
        assert_contains(&String::from_utf8_lossy(&output), "after a timeout");
    }
    front.call(&open_gate::Request {}).await.unwrap();
    let mut response = String::new();
    running.read_to_string(&mut response).await.unwrap();
    assert_contains(&response, "200 OK");
}

pub async fn idle_connections_leave_descriptors_for_clients_peers_and_the_log() {
    const FILE_LIMIT: u64 = 256;
    let cluster = Cluster::start("", &[FRONT, BACK]).await;
    let limit = Rlimit {
        current: Some(FILE_LIMIT),
        maximum: Some(FILE_LIMIT),
    };
    prlimit(Some(cluster.get_pid(BACK)), Resource::Nofile, limit).unwrap();
    let earlier_client = cluster.connect_client(BACK).await;
    assert_eq!(get_value(&earlier_client, "a").await, None);
    let (mut hello, mut streams) = (Vec::new(), Vec::new());
    codec::encode_hello(&mut hello, None);
    for input in [&b""[..], b"GET /", &hello].repeat(100) {
        streams.push(open_stream(&cluster, BACK, input).await);
    }
    // These writes need a connection to a peer, and new segments.
    let front = cluster.connect_client(FRONT).await;
    for value in [&"x".repeat(8 << 20), &"y".repeat(8 << 20), "z"] {
        front.call(&create_put("a", value)).await.unwrap();
    }
    for client in [earlier_client, cluster.connect_client(BACK).await] {
        assert_eq!(get_value(&client, "a").await.unwrap(), "z");
    }
}

pub async fn incomplete_requests_share_a_bound() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let text = "x".repeat(15 << 20);
    let http = format!("POST /v1/echo HTTP/1.1\r\nContent-Length: 16000000\r\n\r\n{text}");
    let request = echo::Request { text };
    let typed = encode_first_request(&request);
    let mut streams = Vec::new();
    for input in [http.as_bytes(), &typed[..typed.len() - 1]].repeat(6) {
        streams.push(open_stream(&cluster, FRONT, input).await);
    }
    for stream in &mut streams[..2] {
        let mut output = Vec::new();
        stream.read_to_end(&mut output).await.unwrap();
        assert_contains(
            &String::from_utf8_lossy(&output),
            "incomplete requests exceed",
        );
    }
    let front = cluster.connect_client(FRONT).await;
    assert!(front.call(&request).await.unwrap() == request.text);
    let metric = "pavane_client_input_bytes";
    assert!(cluster.read_metric(FRONT, metric).await <= f64::from(128 << 20));
    drop(streams);
    wait_until(async || cluster.read_metric(FRONT, metric).await == 0.0).await;
}

pub async fn unread_responses_share_a_bound() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let input = encode_first_request(&repeat::Request { length: 40 << 20 });
    let mut streams = Vec::new();
    for _ in 0..5 {
        streams.push(open_stream(&cluster, FRONT, &input).await);
    }
    let evictions = "pavane_connections_evicted_total";
    wait_until(async || cluster.read_metric(FRONT, evictions).await > 0.0).await;
    let metric = "pavane_client_output_bytes";
    assert!(cluster.read_metric(FRONT, metric).await <= f64::from(128 << 20));
    drop(streams);
    wait_until(async || cluster.read_metric(FRONT, metric).await == 0.0).await;
}

pub async fn new_responses_displace_no_client_that_reads() {
    const RESPONSE_BYTES: usize = 35 << 20;
    let cluster = Cluster::start("", &[FRONT]).await;
    let input = encode_first_request(&repeat::Request {
        length: RESPONSE_BYTES as _,
    });
    let mut reader = open_stream(&cluster, FRONT, &input).await;
    let (mut buffer, mut read_bytes) = (vec![0; 128 << 10], 0);
    // These reads are too short for the poller to report the socket, so its client is the least recently active.
    let mut other_streams = Vec::new();
    while read_bytes < RESPONSE_BYTES {
        reader
            .read_exact(&mut buffer)
            .await
            .expect("the node keeps the connection of the first reader");
        read_bytes += buffer.len();
        if other_streams.len() < 4 {
            let mut stream = open_stream(&cluster, FRONT, &input).await;
            // This is beyond the answer to the handshake, and within both a response and its refusal.
            stream.read_exact(&mut [0; 48]).await.unwrap();
            other_streams.push(stream);
        }
    }
}

pub async fn requests_of_disconnected_clients_are_counted() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let stream = open_stream(
        &cluster,
        FRONT,
        &encode_first_request(&pass_gate::Request {}),
    )
    .await;
    wait_until(async || cluster.read_metric(FRONT, "pavane_pending_requests").await == 1.0).await;
    // The unread answer to the handshake turns the close into a reset.
    stream.readable().await.unwrap();
    drop(stream);
    wait_until(async || cluster.read_metric(FRONT, "pavane_connections").await == 1.0).await;
    let front = cluster.connect_client(FRONT).await;
    front.call(&open_gate::Request {}).await.unwrap();
    let metric = r#"pavane_requests_total{procedure="pass_gate",outcome="ok"}"#;
    wait_until(async || cluster.read_metric(FRONT, metric).await == 1.0).await;
}
