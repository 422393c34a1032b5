//! A volatile frame buffers a bounded number of bytes.

use crate::case::*;
use crate::cluster::{Cluster, Log};
use pavane::__private::{Message, ParameterValue, Parameters};

choreography! {
    protocol Floods;
    use role crate::case::Peer;
    node peer { Peer }

    on request flood(count: u32) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(()) -> b._: ();
        sleep b.(DELAY);
        while a.(self.value < count) {
            a.{ self.value += 1; }
            a.(()) -> b._: ();
            b.{ self.value += 1; }
        }
    }
}

/// Returns how many of `count` messages a blocked frame has taken after its first turn, and in the end.
fn count_messages(count: u32, parameters: Parameters) -> (u32, u32) {
    let mut cluster = Cluster::recover_with_parameters(
        describe_system(),
        nodes::peer(),
        vec![Log::new(); 2],
        parameters,
    )
    .unwrap();
    cluster.send_request(0, flood::Request { count });
    for message in std::mem::take(&mut cluster.in_flight) {
        _ = cluster.nodes[1].handle_message(message);
    }
    cluster.advance_time(DELAY);
    let get_count = |cluster: &mut Cluster| cluster.nodes[1].get_role::<Peer>().unwrap().value;
    let first_count = get_count(&mut cluster);
    (0..1_000).for_each(|_| cluster.advance_time(Duration::ZERO));
    (first_count, get_count(&mut cluster))
}

#[test]
fn a_blocked_volatile_frame_drops_the_messages_past_its_limit() {
    let limit = ParameterValue::Integer(100 * size_of::<Message>() as u64);
    let parameters = Parameters([("Node.volatile_mailbox_bytes".into(), limit)].into());
    assert_eq!(count_messages(200, parameters).1, 100);
}

#[test]
fn a_long_stream_arrives_whole_over_several_turns() {
    let (first_count, count) = count_messages(17_000, Parameters::default());
    assert_eq!(count, 17_000);
    // Each of these steps reads the whole mailbox.
    assert!(first_count < 1_000, "one turn took {first_count} messages");
}

/// Asserts that the last of 3,000 messages are handled about as fast as the first. If `is_buffered`, all
/// arrive during the `sleep`.
fn assert_arrival_time_is_constant(is_buffered: bool) {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
    cluster.send_request(0, flood::Request { count: 3_000 });
    let mut durations = Vec::new();
    for message in std::mem::take(&mut cluster.in_flight) {
        let start_time = std::time::Instant::now();
        cluster.nodes[1].handle_message(message).unwrap();
        durations.push(start_time.elapsed());
        if durations.len() == 1 && !is_buffered {
            cluster.advance_time(DELAY);
        }
    }
    // The minimum of 100 samples excludes preemptions.
    let [first, last] =
        [0, 2_900].map(|index| *durations[index..index + 100].iter().min().unwrap());
    assert!(
        last < 10 * first,
        "the time per message has grown from {first:?} to {last:?}"
    );
}

#[test]
fn a_message_for_an_empty_mailbox_takes_constant_time() {
    assert_arrival_time_is_constant(false);
}

/// An open bug. It is expected to fail: each arrival reads the whole mailbox.
#[test]
#[should_panic(expected = "the time per message has grown")]
#[ignore = "compares durations, so load can hide its bug"]
fn a_message_for_a_long_mailbox_takes_constant_time() {
    assert_arrival_time_is_constant(true);
}
