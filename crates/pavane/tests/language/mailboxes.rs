//! A volatile frame buffers a bounded number of bytes, with bounded work for each message.

use crate::case::*;
use crate::cluster::{Cluster, Log};
use pavane::__private::{
    Frame, Message, ParameterValue, Parameters, PartInfo, Readiness, Wait, Wake,
};
use std::{any::Any, io};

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
    assert!(first_count <= 4_096, "one turn took {first_count} messages");
}

thread_local! {
    static CLASSIFICATION_COUNT: std::cell::Cell<u32> = const { std::cell::Cell::new(0) };
}

/// The frame of `b`, with a count of the messages that the node reads for it.
#[derive(Debug)]
struct CountingFrame(Box<dyn Frame>);

impl Frame for CountingFrame {
    fn resume(
        &mut self,
        role: &mut dyn Any,
        context: &mut pavane::Context,
        wake: Wake,
    ) -> io::Result<Wait> {
        self.0.resume(role, context, wake)
    }

    fn classify(&self, point: u16, iteration: &[u64]) -> Readiness {
        CLASSIFICATION_COUNT.set(CLASSIFICATION_COUNT.get() + 1);
        self.0.classify(point, iteration)
    }

    fn list_ready_points(&self) -> Option<Vec<(u16, Vec<u64>)>> {
        self.0.list_ready_points()
    }

    fn get_site(&self) -> u32 {
        self.0.get_site()
    }

    fn encode(&self, output: &mut Vec<u8>) {
        self.0.encode(output);
    }
}

fn create_counting_frame() -> Box<dyn Frame> {
    let create = nodes::peer().list_parts().find_map(|part| part.create);
    Box::new(CountingFrame(create.unwrap()()))
}

/// Sends 3,000 values in the order that `reorder_messages` gives them, all during the `sleep`.
fn assert_work_is_linear(reorder_messages: fn(&mut [Message])) {
    let (mut kind, count) = (nodes::peer(), 3_000);
    for part in &mut kind.programs[0].parts {
        if part.create.is_some() {
            *part = Box::leak(Box::new(PartInfo {
                create: Some(create_counting_frame),
                ..**part
            }));
        }
    }
    let mut cluster = Cluster::start(describe_system(), kind, 2);
    cluster.send_request(0, flood::Request { count });
    reorder_messages(cluster.in_flight.make_contiguous());
    cluster.deliver_messages(|_| true);
    cluster.advance_time(DELAY);
    (0..100).for_each(|_| cluster.advance_time(Duration::ZERO));
    assert_eq!(cluster.nodes[1].get_role::<Peer>().unwrap().value, count);
    let read_count = CLASSIFICATION_COUNT.take();
    assert!(
        (count..20 * count).contains(&read_count),
        "{count} values took {read_count} reads of a message"
    );
}

#[test]
fn a_message_for_a_long_mailbox_takes_constant_time() {
    assert_work_is_linear(|_| {});
}

/// The message that starts the frame arrives last.
#[test]
fn a_message_of_a_reversed_stream_takes_constant_time() {
    assert_work_is_linear(<[Message]>::reverse);
}
