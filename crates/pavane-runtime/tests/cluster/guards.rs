//! Bad input, overload and unauthorized connections.

use pavane::{Call, RefusalKind};
use pavane_runtime::client::{Client, ClientConfig, MAX_REQUEST_BYTES, Partition, codec};
use pavane_runtime::config::ClusterId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::*;
use crate::protocol::{echo, open_gate, pass_gate, post, repeat};

async fn assert_serving(cluster: &Cluster) {
    let request = echo::Request {
        text: "alive".to_owned(),
    };
    assert_eq!(
        cluster
            .connect_client(FRONT)
            .await
            .call(&request)
            .await
            .unwrap(),
        "alive"
    );
}

async fn get_connect_error(config: &ClientConfig, cluster: &Cluster) -> String {
    Client::connect(config, cluster.get_address(FRONT))
        .await
        .err()
        .unwrap()
        .to_string()
}

pub async fn malformed_bytes_are_rejected_with_their_cause() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let mut hello = Vec::new();
    codec::encode_hello(&mut hello, None);
    let mut other_version = hello.clone();
    other_version[4] += 2;
    let long_body = format!(
        "POST /v1/echo HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n{}",
        "x".repeat(8 << 20)
    );
    for (input, expected) in [
        (other_version, "this node speaks wire versions 7 to 8"),
        ([&hello[..6], &[255; 4]].concat(), "exceeds the limit"),
        (
            [&hello[..], &[255; 4]].concat(),
            "exceeds the limit of 16777216 bytes",
        ),
        ([&hello[..], &[1, 0, 0, 0, 99]].concat(), "malformed packet"),
        ([&hello[..], &hello[6..]].concat(), "unexpected packet type"),
        (b"\0\x01\x02".to_vec(), "400 Bad Request"),
        (long_body.into_bytes(), "413 Content Too Large"),
    ] {
        assert_contains(&cluster.exchange_bytes(FRONT, &input).await, expected);
    }
    assert_serving(&cluster).await;
    // Only the connection that reads the metric remains.
    wait_until(async || cluster.read_metric(FRONT, "pavane_connections").await == 1.0).await;
}

#[pavane::data(json)]
struct OtherEcho;

impl Call for OtherEcho {
    type Response = String;
    const NAME: &'static str = "echo";

    fn get_fingerprint() -> u64 {
        0
    }
}

#[pavane::data(json)]
struct TruncatedEcho(u8);

impl Call for TruncatedEcho {
    type Response = String;
    const NAME: &'static str = "echo";

    fn get_fingerprint() -> u64 {
        echo::Request::get_fingerprint()
    }
}

pub async fn invalid_requests_are_refused_and_the_connection_survives() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let front = cluster.connect_client(FRONT).await;
    assert_refused(
        front.call(&OtherEcho).await,
        RefusalKind::Invalid,
        "another version of the types of `echo`",
    );
    assert_refused(
        front.call(&TruncatedEcho(1)).await,
        RefusalKind::Invalid,
        "malformed parameters of `echo`",
    );
    assert_refused(
        front.call(&crate::protocol::count_posts::Request {}).await,
        RefusalKind::Invalid,
        "unknown procedure",
    );
    assert_refused(
        front.set_partition(Partition::default()).await,
        RefusalKind::Invalid,
        "fault injection is off",
    );
    for length in [MAX_REQUEST_BYTES, 2 * MAX_REQUEST_BYTES] {
        let result = front
            .call(&echo::Request {
                text: "x".repeat(length),
            })
            .await;
        assert_refused(result.map(drop), RefusalKind::Invalid, "exceeds the limit");
    }
    assert!(front.call(&open_gate::Request {}).await.unwrap());
}

pub async fn requests_past_the_limit_are_refused_as_overloaded() {
    let cluster = Cluster::start("[runtime]\nmax_pending_requests = 4", &[FRONT]).await;
    let front = cluster.connect_client(FRONT).await;
    let _calls = [(); 4].map(|()| front.call(&pass_gate::Request {}));
    assert_refused(
        front.call(&pass_gate::Request {}).await,
        RefusalKind::Overloaded,
        "4 requests",
    );
    assert_contains(
        &cluster
            .exchange_bytes(FRONT, b"POST /v1/pass_gate HTTP/1.1\r\n\r\n")
            .await,
        "429 Too Many Requests",
    );
}

pub async fn requests_that_queue_behind_other_connections_are_refused() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let mut streams = Vec::new();
    for _ in 0..64 {
        streams.push(
            cluster
                .config
                .connect_stream(cluster.get_address(FRONT))
                .await
                .unwrap(),
        );
    }
    // The requests become readable together, and no machine copies 64 x 16 MiB within one turn.
    let mut buffer = crate::admission::encode_timeout(1);
    codec::encode_request(&mut buffer, 0, &repeat::Request { length: 16 << 20 });
    cluster.pause_node(FRONT);
    for stream in &mut streams {
        stream.write_all(&buffer).await.unwrap();
    }
    cluster.send_signal(FRONT, rustix::process::Signal::CONT);
    let metric = r#"pavane_requests_total{procedure="repeat",outcome="overloaded"}"#;
    wait_until(async || cluster.read_metric(FRONT, metric).await > 0.0).await;
}

pub async fn client_that_stops_reading_has_a_bounded_queue() {
    const REQUEST_COUNT: u64 = 200;
    let cluster = Cluster::start("[runtime]\nmax_queue_bytes = 1048576", &[FRONT]).await;
    let mut stream = cluster
        .config
        .connect_stream(cluster.get_address(FRONT))
        .await
        .unwrap();
    let mut buffer = Vec::new();
    for id in 0..REQUEST_COUNT {
        codec::encode_request(&mut buffer, id, &repeat::Request { length: 256 << 10 });
    }
    stream.write_all(&buffer).await.unwrap();
    let metric = r#"pavane_requests_total{procedure="repeat",outcome="unknown"}"#;
    wait_until(async || cluster.read_metric(FRONT, metric).await > 0.0).await;
    assert_serving(&cluster).await;

    // Every request still gets its answer, and the connection works again afterwards.
    buffer.clear();
    codec::encode_request(&mut buffer, REQUEST_COUNT, &repeat::Request { length: 1 });
    stream.write_all(&buffer).await.unwrap();
    let (mut received, mut offset, mut ids) = (Vec::new(), 0, Vec::new());
    while ids.len() <= REQUEST_COUNT as usize {
        assert!(stream.read_buf(&mut received).await.unwrap() > 0);
        let mut input = &received[offset..];
        ids.extend(
            std::iter::from_fn(|| codec::decode_response(&mut input).unwrap())
                .map(|response| response.id),
        );
        offset = received.len() - input.len();
    }
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter(0..=REQUEST_COUNT));
}

pub async fn other_cluster_is_refused_as_client_and_as_peer() {
    let cluster = Cluster::start("", &[FRONT, BACK]).await;
    let config = ClientConfig {
        cluster_id: Some(ClusterId(1)),
        ..ClientConfig::default()
    };
    assert_contains(
        &get_connect_error(&config, &cluster).await,
        "`front-0` belongs to cluster",
    );

    let mut other = Cluster::start("", &[]).await;
    other.manifest.nodes[1].address = cluster.get_address(BACK).to_owned();
    other.directory.save_manifest(&other.manifest).unwrap();
    other.start_node(FRONT).await;
    other
        .connect_client(FRONT)
        .await
        .call(&post::Request { length: 1 })
        .await
        .unwrap();
    wait_until(async || {
        other
            .read_log(FRONT)
            .contains("`back-0` belongs to cluster")
    })
    .await;
    assert_eq!(
        cluster
            .read_metric(BACK, "pavane_messages_received_total")
            .await,
        0.0
    );
}

pub async fn tls_node_refuses_clients_without_its_certificate() {
    let cluster = Cluster::start("tls = true", &[FRONT]).await;
    assert_contains(
        &get_connect_error(&ClientConfig::default(), &cluster).await,
        "requires mutual TLS",
    );
    assert!(
        !cluster
            .exchange_bytes(FRONT, b"GET /status HTTP/1.1\r\n\r\n")
            .await
            .contains("HTTP")
    );

    // This client trusts the cluster, but its own certificate is from another authority.
    let other = Cluster::start("tls = true", &[]).await;
    let other_directory = other.directory.get_tls_directory();
    std::fs::copy(
        cluster.directory.get_tls_directory().join("ca.pem"),
        other_directory.join("ca.pem"),
    )
    .unwrap();
    let config = ClientConfig::default()
        .with_tls_directory(&other_directory)
        .unwrap();
    get_connect_error(&config, &cluster).await;
    wait_until(async || cluster.read_log(FRONT).contains("invalid peer certificate")).await;
    assert_serving(&cluster).await;

    let plain = Cluster::start("", &[FRONT]).await;
    get_connect_error(&config, &plain).await;
    wait_until(async || {
        plain
            .read_log(FRONT)
            .contains("uses TLS, but this cluster does not")
    })
    .await;
}

pub async fn client_certificate_cannot_act_as_a_peer() {
    let cluster = Cluster::start("tls = true", &[FRONT]).await;
    let socket = tokio::net::TcpStream::connect(cluster.get_address(FRONT))
        .await
        .unwrap();
    let connector = tokio_rustls::TlsConnector::from(cluster.config.tls.clone().unwrap());
    let mut stream = connector
        .connect(pavane_runtime::tls::get_server_name(), socket)
        .await
        .unwrap();
    // The hello of node index 1 to node index 0.
    let hello = pavane::encode(&(
        0_u8,
        Some(cluster.manifest.cluster_id.0),
        Some((1_u32, 0_u32)),
    ));
    stream
        .write_all(&[&b"\xF0PVN\x07\x07"[..], &pavane::encode(&hello)].concat())
        .await
        .unwrap();
    wait_until(async || {
        cluster
            .read_log(FRONT)
            .contains("a peer must present a node certificate")
    })
    .await;
}

pub async fn address_outside_loopback_requires_tls() {
    let mut cluster = Cluster::start("", &[]).await;
    cluster.manifest.nodes[0].address = "0.0.0.0:0".to_owned();
    cluster.directory.save_manifest(&cluster.manifest).unwrap();
    assert_contains(
        &cluster.expect_refusal_to_start(FRONT),
        "is not on loopback, so `tls` must be true",
    );
}

pub async fn moved_node_does_not_start_on_another_machine() {
    let mut cluster = Cluster::start("tls = true", &[REPLICAS[0]]).await;
    cluster.kill_node(REPLICAS[0]).await;
    let index = cluster.manifest.find_node(REPLICAS[0]).unwrap();
    cluster.manifest.move_node(index, None).unwrap();
    // The node would listen on all interfaces, since its host is no IP address. This one has an empty
    // label, so the resolver refuses it without a query.
    cluster.manifest.nodes[index].address = "other..invalid:0".to_owned();
    cluster.directory.save_manifest(&cluster.manifest).unwrap();
    let path = cluster.directory.get_node_directory(REPLICAS[0]);
    for _ in 0..2 {
        cluster.spawn_node(REPLICAS[0]);
        wait_until(async || {
            let log = cluster.read_log(REPLICAS[0]);
            assert!(!log.contains("listening"), "{log}");
            log.contains("no longer runs here. Keep its directory")
        })
        .await;
        assert_eq!(cluster.wait_for_exit(REPLICAS[0]).await, Some(1));
        _ = std::fs::remove_dir_all(&path);
    }
}
