//! Open bugs. Each test states the right behaviour, and is expected to fail until that is built.

use crate::cluster::{Cluster, Log, get_receiver};
use pavane::__private::{ParameterValue, Parameters};

mod quorum {
    use crate::case::*;

    choreography! {
        protocol Quorum;
        use role crate::case::Peer;
        node peer { Peer }

        durable on request run() at a: Peer {
            while a.(self.value < 20) {
                let voters: [Peer] = a.(list_peers(context, &[1, 2, 3]));
                voters.(()) -> a._: join () until majority;
                a.{ self.value += 1; }
            }
        }
    }
}

#[test]
#[should_panic(expected = "the loop has stopped")]
fn a_durable_quorum_loop_continues_without_one_member() {
    let parameters = Parameters(
        [(
            "Node.unacknowledged_limit".into(),
            ParameterValue::Integer(8),
        )]
        .into(),
    );
    let (system, kind) = (quorum::describe_system(), quorum::nodes::peer());
    let mut cluster =
        Cluster::recover_with_parameters(system, kind, vec![Log::new(); 4], parameters).unwrap();
    cluster.send_request(0, quorum::run::Request {});
    cluster.deliver_messages(|message| get_receiver(message) != 3);
    let is_paused = cluster.nodes[0].list_frames().any(|frame| frame.is_paused);
    assert_eq!(is_paused, cluster.responses.is_empty());
    assert_eq!(cluster.responses.len(), 1, "the loop has stopped");
}

mod withheld {
    use crate::case::*;

    choreography! {
        protocol Withheld;
        use role crate::case::Peer;
        node peer { Peer }

        durable on request run() at a: Peer {
            let b: Peer = a.(get_peer(context, 1));
            b.(None)? -> a._: ();
        }
    }
}

#[test]
#[should_panic(expected = "the frame is not reclaimed")]
fn the_collector_continues_without_one_node() {
    let mut cluster = Cluster::start(withheld::describe_system(), withheld::nodes::peer(), 3);
    cluster.send_request(0, withheld::run::Request {});
    for _ in 0..5 {
        cluster.advance_time(crate::cluster::ABANDON_TIMEOUT);
        cluster.deliver_messages(|message| get_receiver(message) != 2);
    }
    assert_eq!(cluster.count_frames(), [0; 3], "the frame is not reclaimed");
}
