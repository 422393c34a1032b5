//! A keyed instance forgets the callers that were interrupted.

use crate::case::*;
use crate::cluster::Cluster;

choreography! {
    protocol Retries;
    role Worker { is_done: bool }
    node worker { Worker }

    procedure run_job() at a: Worker { wait a.(self.is_done); }
    procedure join_job() at a: Worker { call run_job() at a key (1_u64); }

    on request poll(is_nested: bool) at a: Worker {
        loop {
            within a.(DELAY) {
                if a.(is_nested) { call join_job() at a; } else { call run_job() at a key (1_u64); }
                return;
            }
        }
    }

    on request finish() at a: Worker { a.{ self.is_done = true; } }
}

#[test]
fn retries_of_a_keyed_call_do_not_grow_the_state_and_all_get_the_result() {
    let mut cluster = Cluster::start(describe_system(), nodes::worker(), 1);
    (0..40).for_each(|index| {
        cluster.send_request(
            0,
            poll::Request {
                is_nested: index % 2 == 0,
            },
        )
    });
    let [first_length, last_length] = [1, 100].map(|retry_count| {
        cluster.run_for(DELAY * retry_count);
        let mut state = Vec::new();
        let mut node = pavane::__private::CheckedNode::from(cluster.nodes.remove(0));
        node.encode_state(&mut state);
        cluster.nodes.insert(0, node.into_node());
        state.len()
    });
    assert!(
        last_length < 2 * first_length,
        "{first_length} bytes became {last_length}"
    );
    cluster.send_request(0, finish::Request {});
    assert_eq!(cluster.responses, vec![Ok(Bytes::new()); 41]);
}
