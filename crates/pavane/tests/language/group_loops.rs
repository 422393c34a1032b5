//! A group whose first statement is a loop that each member decides for itself.

use crate::case::*;
use crate::cluster::Cluster;

/// Returns the `value` of each node after the members 1 and 2 have run `$body`.
macro_rules! run_members {
    ($members:ident $procedure:ident: $($body:tt)*) => {{
        mod case {
            use crate::case::*;

            choreography! {
                protocol Jobs;
                use role crate::case::Peer;
                node peer { Peer }

                durable on request $procedure() at a: Peer {
                    let $members: [Peer] = a.((1..3).map(Member::from_node).collect());
                    $($body)*
                }
            }
        }
        let mut cluster = Cluster::start(case::describe_system(), case::nodes::peer(), 3);
        cluster.send_request(0, case::$procedure::Request {});
        cluster.deliver_messages(|_| true);
        assert_eq!(cluster.count_frames(), [0; 3]);
        Vec::from_iter(cluster.nodes.iter_mut().map(|node| node.get_role::<Peer>().unwrap().value))
    }};
}

#[test]
fn a_group_runs_a_loop_whose_body_always_leaves_it() {
    let values = [
        run_members!(g run: while g.(self.value < 9) { g.{ self.value += 1; } break; }),
        run_members!(g run: while g.(self.value < 9) { g.{ self.value += 1; } return; }),
        run_members!(g run: 'outer: loop { loop {
            g.{ self.value += 1; }
            if g.(self.value == 1) { break 'outer; }
        } }),
    ];
    assert_eq!(values, [[0, 1, 1]; 3]);
}
