//! A label or a stored frame of one build never selects an arm of another.

use crate::cluster::{Cluster, Log};

macro_rules! define_build {
    ($name:ident $procedure:ident { $($body:tt)* }) => {
        mod $name {
            use crate::case::*;

            choreography! {
                protocol Commit;
                use role crate::case::Peer;
                node peer { Peer }

                durable on request $procedure() at a: Peer {
                    let b: Peer = a.(Member::from_node(1));
                    a.(()) -> b._: ();
                    $($body)*
                }
            }
        }
    };
}

define_build!(original decide { if a.(self.value == 0) { emit b.(Word::Yes); } else { emit b.(Word::No); } });
define_build!(negated decide { if a.(self.value != 0) { emit b.(Word::No); } else { emit b.(Word::Yes); } });

macro_rules! recover_build {
    ($build:ident, $logs:expr) => {
        Cluster::recover($build::describe_system(), $build::nodes::peer(), $logs)
    };
}

/// Returns a cluster in which `b` has started and its label is in flight.
fn start_decision() -> Cluster {
    let mut cluster = recover_build!(original, vec![Log::new(); 2]).unwrap();
    cluster.send_request(0, original::decide::Request {});
    cluster.deliver_messages(|message| message.header.point == 0);
    cluster
        .in_flight
        .retain(|message| message.header.point == 1);
    cluster
}

#[test]
fn a_build_with_exchanged_arms_refuses_the_label_and_the_frame() {
    let mut cluster = start_decision();
    let label = cluster.in_flight.pop_front().unwrap();
    let mut other = recover_build!(negated, vec![Log::new(); 2]).unwrap();
    let error = other.nodes[1].handle_message(label).unwrap_err();
    assert!(error.to_string().contains("another version"), "{error}");
    let error = recover_build!(negated, cluster.logs).err().unwrap();
    assert!(error.to_string().contains("procedure `decide`"), "{error}");
}

#[test]
fn an_unchanged_procedure_takes_a_label_of_an_earlier_release() {
    let mut label = start_decision().in_flight.pop_front().unwrap();
    label.header.part = original::nodes::peer()
        .find_part(label.header.part)
        .unwrap()
        .id;
    let mut cluster = recover_build!(original, vec![Log::new(); 2]).unwrap();
    assert!(cluster.nodes[1].handle_message(label).is_ok());
}
