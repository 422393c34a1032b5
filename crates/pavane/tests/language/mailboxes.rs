//! A volatile frame buffers a bounded number of messages.

use crate::case::*;
use crate::cluster::Cluster;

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

/// The default of `Node.volatile_mailbox_limit`.
const LIMIT: u32 = 16_384;

#[test]
fn a_blocked_volatile_frame_drops_the_messages_past_its_limit() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
    cluster.send_request(0, flood::Request { count: LIMIT + 10 });
    for message in std::mem::take(&mut cluster.in_flight) {
        _ = cluster.nodes[1].handle_message(message);
    }
    cluster.advance_time(DELAY);
    let get_count = |cluster: &mut Cluster| cluster.nodes[1].get_role::<Peer>().unwrap().value;
    // Each of these steps reads the whole mailbox.
    let first_count = get_count(&mut cluster);
    (0..1_000).for_each(|_| cluster.advance_time(Duration::ZERO));
    assert_eq!(get_count(&mut cluster), LIMIT);
    assert!(first_count < 1_000, "one turn took {first_count} messages");
}
