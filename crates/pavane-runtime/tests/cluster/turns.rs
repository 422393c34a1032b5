//! No input makes one turn of the event loop long.

use crate::fixture::*;
use crate::protocol::{echo, measure_after_gate, open_gate, pass_gate};

pub async fn pipelined_status_requests_take_many_turns() {
    const STATUS_COUNT: usize = 2_000;
    let cluster = Cluster::start("", &[FRONT]).await;
    let front = cluster.connect_client(FRONT).await;
    let _calls = Vec::from_iter((0..20_000).map(|_| front.call(&pass_gate::Request {})));
    wait_until(async || front.get_status().await.unwrap().frame_count == 20_000).await;
    let mut input = Vec::new();
    pavane_runtime::client::codec::encode_hello(&mut input, None);
    // The length, the tag and the id of an admin request, and its payload.
    let packet = [&[21, 0, 0, 0, 4][..], &[0; 8], b"\"get_status\""].concat();
    input.extend(packet.repeat(STATUS_COUNT));
    let output = cluster.exchange_bytes(FRONT, &input).await;

    // The uptime is that of the turn.
    let fields = output.split("\"uptime_seconds\":").skip(1);
    let uptimes = Vec::from_iter(fields.map(|text| text.split_once(',').unwrap().0));
    assert_eq!(uptimes.len(), STATUS_COUNT);
    let max_count = uptimes
        .chunk_by(PartialEq::eq)
        .map(<[_]>::len)
        .max()
        .unwrap();
    assert!(
        max_count < STATUS_COUNT / 2,
        "one turn answered {max_count} requests"
    );
}

pub async fn more_responses_than_one_dispatch_takes_all_arrive() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let front = cluster.connect_client(FRONT).await;
    let calls = Vec::from_iter((0..1 << 16).map(|_| front.call(&pass_gate::Request {})));
    front.call(&open_gate::Request {}).await.unwrap();
    for call in calls {
        assert!(call.await.unwrap());
    }
}

/// The large requests exceed the window, so they queue.
pub async fn connection_is_read_again_once_its_queue_drains_without_a_response() {
    let cluster = Cluster::start("", &[FRONT]).await;
    let (client, other) = (
        cluster.connect_client(FRONT).await,
        cluster.connect_client(FRONT).await,
    );
    let send_small_requests = async || {
        for call in [(); 100].map(|()| {
            other.call(&echo::Request {
                text: String::new(),
            })
        }) {
            call.await.unwrap();
        }
    };
    send_small_requests().await;
    let (request, mut waiting_calls) = (
        measure_after_gate::Request {
            text: "x".repeat(1 << 20),
        },
        Vec::new(),
    );
    let send_large_requests = async {
        for _ in 0..4 {
            waiting_calls.extend([(); 8].map(|()| client.call(&request)));
            client
                .call(&echo::Request {
                    text: String::new(),
                })
                .await
                .unwrap();
        }
    };
    tokio::select! {
        () = send_large_requests => {}
        () = async { loop { send_small_requests().await; } } => {}
    }
}
