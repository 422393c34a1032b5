//! A timeout fires although the projection makes its name wait for a message of a dead node first.

use crate::case::*;
use crate::cluster::{Cluster, get_receiver};

/// Runs `$body` on production nodes of which the second, `b`, is dead. Returns the `value` of each.
macro_rules! run_without_b {
    ($name:ident: $($body:tt)*) => { run_without_b!($name, 1: $($body)*) };
    ($name:ident, $timeout_count:literal: $($body:tt)*) => {{
        define_case!($name durable { $($body)* });
        let mut cluster = Cluster::start($name::describe_system(), $name::nodes::peer(), 4);
        cluster.send_request(0, $name::run::Request {});
        // No schedule of the complete cluster may panic.
        assert!(!$name::create_explorer().list_outcomes().is_empty());
        list_values_after_timeouts(cluster, $timeout_count)
    }};
}

fn list_values_after_timeouts(mut cluster: Cluster, timeout_count: usize) -> Vec<u32> {
    cluster.deliver_messages(|message| get_receiver(message) != 1);
    for _ in 0..timeout_count {
        cluster.advance_time(DELAY);
        cluster.deliver_messages(|message| get_receiver(message) != 1);
    }
    let nodes = cluster.nodes.iter_mut();
    nodes
        .map(|node| node.get_role::<Peer>().unwrap().value)
        .collect()
}

#[test]
fn a_receive_times_out_behind_a_chain_of_labels() {
    let values = run_without_b! { case:
        a.(1) -> b.x: u32;
        if b.(choose_bool(context)) { return; }
        if b.(choose_bool(context)) { return; }
        b.(x) -> a._: u32 timeout (DELAY) else { a.{ self.value = 1; } }
    };
    assert_eq!(values, [1, 0, 0, 0]);
}

#[test]
fn a_gather_times_out_behind_a_label() {
    let values = run_without_b! { case:
        let group: [Peer] = a.(list_peers(context, &[2, 3]));
        if b.(choose_bool(context)) { return; }
        group.(1) -> a.replies: u32 until count(2) or timeout (DELAY);
        a.{ self.value = 1 + replies.len() as u32; }
    };
    assert_eq!(values, [1, 0, 0, 0]);
    let values = run_without_b! { case:
        let group: [Peer] = a.(list_peers(context, &[2, 3]));
        if b.(choose_bool(context)) { return; }
        group.(Max(1)) -> a.peak: join Max<u32> until all or timeout (DELAY);
        a.{ self.value = 1 + u32::from(peak.is_met()); }
    };
    assert_eq!(values, [1, 0, 0, 0]);
}

#[test]
fn within_and_wait_time_out_behind_a_label() {
    let values = run_without_b! { case:
        if b.(choose_bool(context)) { return; }
        within a.(DELAY) { yield a; } else { a.{ self.value = 1; } }
        wait c.(self.value == 5) timeout (DELAY) else { c.{ self.value = 2; } }
    };
    assert_eq!(values, [1, 0, 2, 0]);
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
            b.(count) -> a._: u32 timeout (DELAY) else { a.{ self.value = 1; } break; }
        }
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
        if b.(choose_bool(context)) { return; }
        b.(1) -> receiver._: u32 timeout (DELAY) else { receiver.{ self.value = 1; } }
    };
    assert_eq!(values, [0, 0, 1, 0]);
}

#[test]
fn a_receive_in_a_par_block_times_out_behind_a_label() {
    let values = run_without_b! { case, 2:
        if b.(choose_bool(context)) { return; }
        par {
            b.(1) -> a._: u32 timeout (DELAY) else { a.{ self.value += 1; } }
        } and {
            a.{ self.value += 10; }
        }
    };
    assert_eq!(values, [11, 0, 0, 0]);
}

mod nested_calls {
    use crate::case::*;

    choreography! {
        protocol NestedCalls;
        use role crate::case::Peer;
        node peer { Peer }

        durable on request run() at a: Peer {
            let b: Peer = a.(get_peer(context, 1));
            if b.(self.value > 0) { return; }
            call relay() at a with b;
        }

        procedure relay() at client: Peer with server: Peer {
            let value: u32 = call fetch() at client with server;
            client.{ self.value = value; }
        }

        procedure fetch() -> u32 at client: Peer with server: Peer {
            server.(1) -> client.value: u32 timeout (DELAY) else { return client.(2); }
            return client.(value);
        }
    }
}

#[test]
fn a_receive_in_nested_calls_times_out_behind_a_label() {
    let mut cluster = Cluster::start(
        nested_calls::describe_system(),
        nested_calls::nodes::peer(),
        2,
    );
    cluster.send_request(0, nested_calls::run::Request {});
    assert_eq!(list_values_after_timeouts(cluster, 2), [2, 0]);
}
