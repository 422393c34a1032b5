//! Connections between builds with different ranges of wire versions.

use pavane_runtime::client::{Client, WireVersions, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::*;
use crate::protocol::echo;

const VERSION: u8 = WireVersions::SUPPORTED.max;
const HELLO_TAG: u8 = 0;
const METRIC: &str = "pavane_wire_connections{kind=\"peer\",version=\"8\"}";

fn encode_welcome(version: u8) -> [u8; 6] {
    [2, 0, 0, 0, 1, version]
}

/// Returns the handshake of a client, or of node index 1 to node index 0.
fn encode_hello(cluster: &Cluster, versions: &[u8], is_peer: bool) -> Vec<u8> {
    let peers = is_peer.then_some((1_u32, 0_u32));
    let hello = pavane::encode(&(HELLO_TAG, Some(cluster.manifest.cluster_id.0), peers));
    [b"\xF0PVN", versions, &pavane::encode(&hello)].concat()
}

pub async fn newer_client_gets_the_common_version_and_its_pipelined_response() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let mut input = encode_hello(&cluster, &[VERSION, VERSION + 3], false);
    let text = "pipelined".to_owned();
    codec::encode_request(&mut input, 1, &echo::Request { text });
    let output = cluster.exchange_bytes(FRONT, &input).await;
    assert_eq!(output.as_bytes()[..6], encode_welcome(VERSION));
    assert_contains(&output, "pipelined");

    let client = cluster.connect_client(FRONT).await;
    assert_eq!(client.get_wire_version(), VERSION);
    let status = client.get_status().await.unwrap();
    assert_eq!(status.wire_versions, WireVersions::SUPPORTED);
}

pub async fn disjoint_range_and_release_0_5_0_are_refused_with_both_ranges() {
    let cluster = Cluster::start("", &[FRONT]).await;
    for (versions, offered) in [
        (&[9, 10][..], "versions 9 to 10"),
        (&[6, 6], "version 6"),
        (&[5], "version 5"),
    ] {
        let expected =
            format!("this node speaks wire versions 7 to 8, and the other side wire {offered};");
        for is_peer in [false, true] {
            let hello = encode_hello(&cluster, versions, is_peer);
            assert_contains(&cluster.exchange_bytes(FRONT, &hello).await, &expected);
        }
    }
}

/// Reads the preamble and the first packet of `stream`.
async fn read_handshake(stream: &mut TcpStream) -> std::io::Result<Vec<u8>> {
    let mut handshake = vec![0; 10];
    stream.read_exact(&mut handshake).await?;
    let length: u32 = pavane::decode(&handshake[6..]).unwrap();
    handshake.resize(10 + length as usize, 0);
    stream.read_exact(&mut handshake[10..]).await?;
    Ok(handshake)
}

/// Returns the peer connection that `FRONT` opens to the address of the stopped node `BACK`, and its handshake.
async fn accept_peer(cluster: &Cluster) -> (TcpStream, Vec<u8>) {
    let listener = TcpListener::bind(cluster.get_address(BACK)).await.unwrap();
    let client = cluster.connect_client(FRONT).await;
    let _response = client.call(&create_put("key", "value"));
    // `FRONT` also opens control connections to that address, to deliver the permit of `BACK`.
    loop {
        let mut stream = listener.accept().await.unwrap().0;
        if let Ok(handshake) = read_handshake(&mut stream).await
            && handshake[10] == HELLO_TAG
        {
            return (stream, handshake);
        }
    }
}

pub async fn both_ends_of_a_peer_connection_learn_the_common_version() {
    let mut cluster = Cluster::start("", &[FRONT]).await;
    let (mut front, mut handshake) = accept_peer(&cluster).await;
    assert_eq!(cluster.read_metric(FRONT, METRIC).await, 0.0);
    front.write_all(&encode_welcome(VERSION)).await.unwrap();
    wait_until(async || cluster.read_metric(FRONT, METRIC).await == 1.0).await;
    cluster.kill_node(FRONT).await;

    cluster.start_node(BACK).await;
    handshake[5] = VERSION + 1;
    let mut back = TcpStream::connect(cluster.get_address(BACK)).await.unwrap();
    back.write_all(&handshake).await.unwrap();
    let mut welcome = [0; 6];
    back.read_exact(&mut welcome).await.unwrap();
    assert_eq!(welcome, encode_welcome(VERSION));
    assert_eq!(cluster.read_metric(BACK, METRIC).await, 1.0);
}

pub async fn version_that_was_not_offered_ends_the_connection() {
    const EXPECTED: &str = "selected wire version 9, but was offered wire versions 7 to 8";
    let cluster = Cluster::start("", &[FRONT]).await;
    let mut peer = accept_peer(&cluster).await.0;
    peer.write_all(&encode_welcome(9)).await.unwrap();
    wait_until(async || cluster.read_log(FRONT).contains(EXPECTED)).await;

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (result, _stream) = tokio::join!(Client::connect(&cluster.config, &address), async {
        let mut stream = listener.accept().await.unwrap().0;
        stream.write_all(&encode_welcome(9)).await.unwrap();
        stream
    });
    assert_contains(&result.err().unwrap().to_string(), EXPECTED);
}
