//! The typed client, HTTP, status and embedding.

use mio::{Events, Interest, Poll, Token};
use pavane_runtime::EmbeddedNode;
use pavane_runtime::client::{ReadState, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::*;
use crate::protocol::{describe_system, echo, nodes, open_gate, pass_gate, put_watermark};

fn format_post(procedure: &str, body: &str) -> String {
    format!(
        "POST /v1/{procedure} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

pub async fn pipelined_calls_get_their_own_responses() {
    // The last one is a setting that only earlier releases have.
    for prefix in ["", "tls = true", "[runtime]\ntarget_socket_call_rate = 1"] {
        let cluster = Cluster::start(prefix, &[FRONT, BACK]).await;
        let (front, back) = (
            cluster.connect_client(FRONT).await,
            cluster.connect_client(BACK).await,
        );
        let blocked = front.call(&pass_gate::Request {});
        let create_value = |index: usize| {
            index
                .to_string()
                .repeat(if index == 1_000 { 2 << 20 } else { 1 })
        };
        let calls: Vec<_> = (0..5_000)
            .map(|index| front.call(&create_put(&index.to_string(), &create_value(index))))
            .collect();
        for call in calls {
            assert!(call.await.unwrap());
        }
        for index in [0, 1_000, 4_999] {
            assert!(get_value(&back, &index.to_string()).await == Some(create_value(index)));
        }
        front.call(&open_gate::Request {}).await.unwrap();
        assert!(blocked.await.unwrap());
    }
    verify_watermarks(Cluster::start("", &[BACK]).await).await;
}

/// Each response has the watermark of its own step, although later steps run before its write is synced.
async fn verify_watermarks(cluster: Cluster) {
    let client = cluster.connect_client(BACK).await;
    let mut calls = tokio::task::JoinSet::new();
    for count in 1..=1_000 {
        // The epoch changes with each 100 requests.
        let text = format!("{:016x}-0-{count}", 1 + count / 100);
        let (client, watermark) = (client.clone(), text.try_into().unwrap());
        calls.spawn(async move {
            let request = pavane::encode(&put_watermark::Request {
                watermark,
                length: 1,
            });
            let response = client.exchange_with_watermark::<put_watermark::Request>(&request);
            assert_eq!(response.await.unwrap().1.to_string(), watermark.to_string());
        });
    }
    calls.join_all().await;

    // Another thread converts a result of this length to JSON.
    let body = r#"{"watermark": "00000000000000ff-0-1", "length": 100000}"#;
    let input = format_post("put_watermark", body).replacen("\r\n", "\r\nConnection: close\r\n", 1);
    let response = cluster.exchange_bytes(BACK, input.as_bytes()).await;
    assert_contains(
        &response.to_lowercase(),
        "pavane-watermark: 00000000000000ff-0-1",
    );
}

pub async fn writer_thread_delivers_large_and_small_responses() {
    for has_tls in [false, true] {
        let prefix = format!("tls = {has_tls}\n[runtime]\nwriter_thread_load_percent = 0");
        let cluster = Cluster::start(&prefix, &[FRONT]).await;
        let client = cluster.connect_client(FRONT).await;
        // A response of 9 MB exceeds the socket's buffer, and pauses the connection.
        let create_text = |index: usize| {
            index
                .to_string()
                .repeat(if index % 200 == 100 { 3 << 20 } else { index })
        };
        let calls = Vec::from_iter((0..600).map(|index| {
            client.call(&echo::Request {
                text: create_text(index),
            })
        }));
        for (index, call) in calls.into_iter().enumerate() {
            assert!(call.await.unwrap() == create_text(index));
        }
        if !has_tls {
            let input = format_post("echo", r#"{"text": "a"}"#).repeat(3)
                + "GET /status HTTP/1.1\r\nConnection: close\r\n\r\n";
            let output = cluster.exchange_bytes(FRONT, input.as_bytes()).await;
            assert_eq!(output.matches("HTTP/1.1 200").count(), 4, "{output}");
            for name in [
                "pavane_socket_thread_reads_total",
                "pavane_socket_thread_writes_total",
            ] {
                assert!(cluster.read_metric(FRONT, name).await >= 4.0, "{name}");
            }
        }
    }
}

pub async fn channel_and_codec_work_without_tokio() {
    for prefix in ["", "tls = true"] {
        let cluster = Cluster::start(prefix, &[FRONT]).await;
        let mut channel = cluster
            .config
            .connect_channel(cluster.get_address(FRONT))
            .unwrap();
        let mut poll = Poll::new().unwrap();
        poll.registry()
            .register(
                channel.get_stream(),
                Token(0),
                Interest::READABLE | Interest::WRITABLE,
            )
            .unwrap();
        let text = "x".repeat(3 << 20);
        codec::encode_request(
            channel.get_output(),
            7,
            &echo::Request { text: text.clone() },
        );
        let (mut buffer, mut events) = (Vec::new(), Events::with_capacity(1));
        loop {
            let state = channel.read_input(&mut buffer).unwrap();
            let mut input = &buffer[..];
            if let Some(response) = codec::decode_response(&mut input).unwrap() {
                assert!(response.id == 7 && response.result == Ok(&pavane::encode(&text)));
                break;
            }
            let consumed_bytes = buffer.len() - input.len();
            channel.keep_input(&mut buffer, consumed_bytes);
            channel.flush_output().unwrap();
            if state != ReadState::Pending {
                // The SIGCHLD of another test's node can interrupt the wait.
                while let Err(error) = poll.poll(&mut events, Some(TEST_TIMEOUT)) {
                    assert_eq!(error.kind(), std::io::ErrorKind::Interrupted);
                }
                assert!(state == ReadState::Drained && !events.is_empty());
            }
        }
    }
}

pub async fn pipelined_http_requests_are_answered_in_order() {
    let cluster = Cluster::start("", &[FRONT, BACK]).await;
    let input = [
        format_post("put", r#"{"key": "a", "value": "b"}"#),
        format_post("echo", r#"{"text": "é"}"#),
        format_post("echo", r#"{"text": 1}"#),
        format_post("missing", ""),
        "GET /v1/echo HTTP/1.1\r\n\r\n".to_owned(),
        "GET /status HTTP/1.1\r\nConnection: close\r\n\r\n".to_owned(),
        format_post("echo", r#"{"text": "after close"}"#),
    ];
    let output = cluster
        .exchange_bytes(FRONT, input.concat().as_bytes())
        .await;
    let responses: Vec<_> = output.split("HTTP/1.1 ").skip(1).collect();
    let expected = [
        ("200", "\r\n\r\ntrue\n"),
        ("200", "\r\n\r\n\"é\"\n"),
        (
            "400",
            r#"{"kind":"invalid","message":"invalid parameters of `echo`"#,
        ),
        ("404", "this node serves [echo, "),
        ("405", "takes POST"),
        ("200", r#""is_serving":true"#),
    ];
    assert_eq!(responses.len(), expected.len(), "{output}");
    for (response, (status, text)) in responses.into_iter().zip(expected) {
        assert_eq!(&response[..3], status, "{response}");
        assert_contains(response, text);
    }
    assert_eq!(
        cluster
            .read_metric(
                FRONT,
                r#"pavane_requests_total{procedure="put",outcome="ok"}"#
            )
            .await,
        1.0
    );
    assert_eq!(
        cluster
            .read_metric(
                FRONT,
                r#"pavane_request_seconds_bucket{procedure="echo",le="+Inf"}"#
            )
            .await,
        1.0
    );
}

pub async fn http_client_that_expects_continue_gets_it() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let mut stream = tokio::net::TcpStream::connect(cluster.get_address(FRONT))
        .await
        .unwrap();
    let head = "POST /v1/echo HTTP/1.1\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: 12\r\n\r\n";
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut interim = [0; 25];
    stream.read_exact(&mut interim).await.unwrap();
    assert_eq!(&interim, b"HTTP/1.1 100 Continue\r\n\r\n");
    stream.write_all(br#"{"text":"a"}"#).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(
        response.starts_with("HTTP/1.1 200") && response.ends_with("\"a\"\n"),
        "{response}"
    );
}

pub async fn status_names_the_statement_of_stuck_instances() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let front = cluster.connect_client(FRONT).await;
    let _calls = [(); 3].map(|()| front.call(&pass_gate::Request {}));
    wait_until(async || {
        front
            .get_status()
            .await
            .unwrap()
            .stuck_instances
            .first()
            .is_some_and(|stuck| stuck.count == 3)
    })
    .await;
    let status = front.get_status().await.unwrap();
    assert_eq!(
        (status.is_serving, status.is_leader, status.frame_count),
        (true, None, 3)
    );
    assert_eq!(status.stuck_instances[0].procedure, "Fixture::pass_gate");
    assert_contains(&status.stuck_instances[0].location, "protocol.rs:");
    assert_contains(
        &status.stuck_instances[0].waits_for,
        "a condition at `wait front",
    );
}

pub async fn embedded_node_delivers_events_and_releases_its_resources() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let start_back =
        || EmbeddedNode::start(describe_system(), nodes::back(), &cluster.directory, BACK);
    let mut node = start_back().await.unwrap();
    assert!(
        cluster
            .connect_client(FRONT)
            .await
            .call(&create_put("a", "b"))
            .await
            .unwrap()
    );
    assert_eq!(
        node.receive_event()
            .await
            .unwrap()
            .decode_as::<String>()
            .unwrap(),
        "a"
    );
    assert_contains(&start_back().await.err().unwrap().to_string(), "is in use");
    node.stop().await.unwrap();

    let node =
        crate::fixture::start_embedded_node(describe_system, nodes::back, &cluster.directory, BACK)
            .await;
    assert_eq!(
        get_value(&node.connect_client().await.unwrap(), "a")
            .await
            .unwrap(),
        "b"
    );
    node.stop().await.unwrap();
}
