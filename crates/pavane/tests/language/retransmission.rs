//! A retransmission is bounded, and each unacknowledged message gets its turn.

use crate::case::*;
use crate::cluster::{Cluster, Log};
use pavane::__private::{ParameterValue, Parameters};

choreography! {
    protocol Streams;
    use role crate::case::Peer;
    node peer { Peer }

    durable on request stream(count: u32, length: usize, is_open: bool) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(is_open) -> b.is_open: bool;
        wait b.(is_open);
        let mut index: u32 = a.(0);
        while a.(index < count) {
            a.{ index += 1; }
            a.("a".repeat(length)) -> b._: String;
            b.{ self.value += 1; }
        }
    }
}

fn recover_cluster(logs: Vec<Log>) -> Cluster {
    let limit = ("Node.mailbox_limit".into(), ParameterValue::Integer(8));
    Cluster::recover_with_parameters(
        describe_system(),
        nodes::peer(),
        logs,
        Parameters([limit].into()),
    )
    .unwrap()
}

#[test]
fn deferred_messages_that_fill_the_transport_starve_no_other_message() {
    for has_own_channel in [false, true] {
        let mut cluster = recover_cluster(vec![Log::new(); 2]);
        cluster.send_request(
            0,
            stream::Request {
                count: 40,
                length: 1,
                is_open: false,
            },
        );
        cluster.run_for(DELAY);
        if has_own_channel {
            cluster = recover_cluster(cluster.logs);
        }
        cluster.send_request(
            0,
            stream::Request {
                count: 1,
                length: 1,
                is_open: true,
            },
        );
        cluster.in_flight.clear();
        for _ in 0..100 {
            cluster.advance_time(DELAY);
            // The queue of the connection drops the rest of each burst.
            cluster.in_flight.truncate(8);
            cluster.deliver_messages(|_| true);
        }
        let received_count = cluster.nodes[1].get_role::<Peer>().unwrap().value;
        assert_eq!(received_count, 1, "has_own_channel = {has_own_channel}");
    }
}

#[test]
fn one_retransmission_has_a_bounded_size_and_all_messages_arrive() {
    let mut cluster = recover_cluster(vec![Log::new(); 2]);
    cluster.send_request(
        0,
        stream::Request {
            count: 40,
            length: 1 << 20,
            is_open: true,
        },
    );
    cluster.in_flight.clear();
    cluster.advance_time(DELAY);
    let lengths = cluster
        .in_flight
        .iter()
        .map(|message| message.payload.len());
    let byte_count: usize = lengths.sum();
    assert!((1..=10 << 20).contains(&byte_count), "{byte_count}");
    cluster.run_for(30 * DELAY);
    assert_eq!(cluster.nodes[1].get_role::<Peer>().unwrap().value, 40);
}
