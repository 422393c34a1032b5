//! A timeout fires although the projection makes its name wait for a message of a dead node first,
//! and the name stays on the decider's path. The compiler's `timeouts.pavane` has the refused programs.

use crate::case::*;
use crate::cluster::{Cluster, get_receiver};

/// Runs `$body` on production nodes of which the second, `b`, is dead. Returns the `value` of each.
macro_rules! run_without_b {
    ($name:ident: $($body:tt)*) => {{
        define_case!($name durable { $($body)* });
        let mut cluster = Cluster::start($name::describe_system(), $name::nodes::peer(), 4);
        cluster.send_request(0, $name::run::Request {});
        // No schedule of the complete cluster may panic.
        assert!(!$name::create_explorer().list_outcomes().is_empty());
        list_values_after_timeouts(cluster)
    }};
}

fn list_values_after_timeouts(mut cluster: Cluster) -> Vec<u32> {
    cluster.deliver_messages(|message| get_receiver(message) != 1);
    cluster.advance_time(DELAY);
    cluster.deliver_messages(|message| get_receiver(message) != 1);
    let nodes = cluster.nodes.iter_mut();
    nodes
        .map(|node| node.get_role::<Peer>().unwrap().value)
        .collect()
}

#[test]
fn a_receive_times_out_behind_a_chain_of_labels() {
    let values = run_without_b! { case:
        a.(1) -> b.x: u32;
        if b.(choose_bool(context)) { a.{ self.value = 1; } return; }
        if b.(choose_bool(context)) { a.{ self.value = 1; } return; }
        b.(x) -> a._: u32 timeout (DELAY) else { a.{ self.value = 1; } }
    };
    assert_eq!(values, [1, 0, 0, 0]);
}

#[test]
fn a_gather_times_out_behind_a_label() {
    let values = run_without_b! { case:
        let group: [Peer] = a.(list_peers(context, &[2, 3]));
        if b.(choose_bool(context)) {
            b.(1) -> group.x: u32;
            group.(x) -> a._: u32 until count(2) or timeout (DELAY);
        }
        a.{ self.value = 1; }
    };
    assert_eq!(values, [1, 0, 0, 0]);
    let values = run_without_b! { case:
        let group: [Peer] = a.(list_peers(context, &[2, 3]));
        if b.(choose_bool(context)) {
            b.(1) -> group.x: u32;
            group.(Max(x)) -> a._: join Max<u32> until all or timeout (DELAY);
        }
        a.{ self.value = 1; }
    };
    assert_eq!(values, [1, 0, 0, 0]);
}

#[test]
fn a_gather_whose_members_wait_for_a_label_has_an_empty_result() {
    let values = run_without_b! { case:
        let group: [Peer] = a.(list_peers(context, &[2, 3]));
        if b.(choose_bool(context)) { b.(1) -> group._: u32; }
        group.(1) -> a.replies: u32 until count(2) or timeout (DELAY);
        a.{ self.value = 1 + replies.len() as u32; }
    };
    assert_eq!(values, [1, 0, 0, 0]);
    let values = run_without_b! { case:
        let group: [Peer] = a.(list_peers(context, &[2, 3]));
        if b.(choose_bool(context)) { b.(1) -> group._: u32; }
        group.(Max(1)) -> a.peak: join Max<u32> until all or timeout (DELAY);
        a.{ self.value = 1 + u32::from(peak.is_met()); }
    };
    assert_eq!(values, [1, 0, 0, 0]);
}

#[test]
fn within_times_out_behind_a_label() {
    let values = run_without_b! { case:
        if b.(choose_bool(context)) { a.{ self.value = 1; } return; }
        within a.(DELAY) { yield a; } else { a.{ self.value = 1; } }
    };
    assert_eq!(values, [1, 0, 0, 0]);
}

#[test]
fn a_handler_that_each_arm_repeats_reaches_a_third_name() {
    let values = run_without_b! { case:
        if b.(choose_bool(context)) {
            b.(1) -> a.x: u32 timeout (DELAY) else { a.(7) -> c.code: u32; c.{ self.value = code; } return; }
            a.(x) -> c._: u32;
        } else {
            b.(true) -> a.y: bool timeout (DELAY) else { a.(7) -> c.code: u32; c.{ self.value = code; } return; }
            a.(y) -> c._: bool;
        }
    };
    assert_eq!(values, [0, 0, 7, 0]);
}

#[test]
fn a_receive_in_a_loop_times_out_behind_the_label_of_its_exit() {
    let values = run_without_b! { case:
        let mut count: u32 = b.(0);
        while b.(count < 2) {
            b.{ count += 1; }
            b.(count) -> a._: u32 timeout (DELAY) else { break; }
        }
        a.{ self.value = 1; }
    };
    assert_eq!(values, [1, 0, 0, 0]);
}

#[test]
fn a_receive_times_out_behind_a_binding() {
    let values = run_without_b! { case:
        let helper: Peer = b.(get_peer(context, 3));
        c.(None)? -> a._: u32 timeout (DELAY) else { a.{ self.value = 1; } return; }
        a.(1) -> helper._: u32;
    };
    assert_eq!(values, [1, 0, 0, 0]);
}

#[test]
fn a_name_whose_first_action_has_a_timeout_starts_without_the_sender() {
    let values = run_without_b! { case:
        let receiver: Peer = a.(get_peer(context, 2));
        a.(()) -> b._: ();
        b.(1) -> receiver._: u32 timeout (DELAY) else { receiver.{ self.value = 1; } }
    };
    assert_eq!(values, [0, 0, 1, 0]);
    let values = run_without_b! { case:
        let receiver: Peer = a.(get_peer(context, 2));
        if b.(choose_bool(context)) { receiver.{ self.value = 1; } return; }
        b.(1) -> receiver._: u32 timeout (DELAY) else { receiver.{ self.value = 1; } }
    };
    assert_eq!(values, [0, 0, 1, 0]);
}

#[test]
fn every_outcome_of_an_early_timeout_is_one_of_the_global_program() {
    define_case!(case durable {
        if b.(choose_bool(context)) {
            emit b.(Word::Yes);
            b.(1) -> a.x: u32 timeout (DELAY) else { emit a.(Word::No); return; }
            emit a.(x);
        } else {
            emit b.(Word::No);
            emit a.(Word::No);
        }
    });
    let expected = ["a:1 b:Yes", "a:No b:No", "a:No b:Yes"];
    assert_eq!(case::create_explorer().list_events(), expected);
}

macro_rules! define_build {
    ($name:ident $(#[$attribute:meta])?) => {
        mod $name {
            use crate::case::*;

            choreography! {
                protocol Builds;
                use role crate::case::Peer;
                node peer { Peer }

                $(#[$attribute])?
                durable on request run() at a: Peer {
                    let b: Peer = a.(get_peer(context, 1));
                    a.(()) -> b._: ();
                    if b.(self.value > 0) { b.(1) -> a._: u32 timeout (DELAY) else {} }
                    sleep b.(DELAY * 9);
                    b.(()) -> a._: ();
                    a.{ self.value = 1; }
                }
            }
        }
    };
}

define_build!(timed_build);
define_build!(untimed_build #[await_labels]);

#[test]
fn a_frame_that_was_stored_with_an_early_timeout_resumes_under_await_labels() {
    for label_delay in [Duration::ZERO, DELAY * 2] {
        let mut old = Cluster::start(
            timed_build::describe_system(),
            timed_build::nodes::peer(),
            2,
        );
        old.send_request(0, timed_build::run::Request {});
        let (system, kind) = (
            untimed_build::describe_system(),
            untimed_build::nodes::peer(),
        );
        let mut cluster = Cluster::recover(system, kind, old.logs).unwrap();
        cluster.advance_time(label_delay);
        cluster.in_flight.append(&mut old.in_flight);
        cluster.run_for(DELAY * 12);
        assert_eq!(cluster.nodes[0].get_role::<Peer>().unwrap().value, 1);
    }
}
