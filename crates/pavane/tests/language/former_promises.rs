//! Open bugs: promises of 0.4.0 that no longer hold (journal/promises-since-0.4.0.md).
//!
//! Each test that is expected to fail has a control without its trigger.

use crate::case::*;
use crate::cluster::{ABANDON_TIMEOUT, Cluster};

choreography! {
    protocol Relays;
    use role crate::case::Peer;
    node peer { Peer }

    /// Binds `name_count` further names, each of which awaits the next. The last one runs a long loop.
    procedure await_loop(name_count: u32) at a: Peer {
        if a.(name_count == 0) {
            while a.(self.value < 90) { sleep a.(DELAY); a.{ self.value += 1; } }
        } else {
            let b: Peer = a.(get_peer(context, 1 - get_own_index(context) as usize));
            a.(name_count - 1) -> b.remaining_count: u32;
            call await_loop(remaining_count) at b;
            b.(()) -> a._: ();
        }
    }

    on request relay(name_count: u32) at a: Peer { call await_loop(name_count) at a; }

    durable on request send_increment() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(()) -> b._: ();
        b.{ self.value += 1; *self.stored += 1; }
    }
}

fn assert_names_stay_alive(name_count: u32) {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
    cluster.send_request(0, relay::Request { name_count });
    cluster.run_for(5 * ABANDON_TIMEOUT);
    assert!(
        matches!(cluster.responses[..], [Ok(_)]),
        "the request was abandoned"
    );
}

#[test]
fn a_loop_keeps_alive_a_chain_of_16_names() {
    assert_names_stay_alive(16);
}

#[test]
#[should_panic(expected = "the request was abandoned")]
fn a_loop_keeps_alive_a_chain_of_20_names() {
    assert_names_stay_alive(20);
}

/// Restarts both nodes after the receiver's step, whose record is lost unless it `is_synced`. No output of that step
/// has left the receiver.
fn assert_message_runs_once(is_synced: bool) {
    let get_receiver_counts = |cluster: &mut Cluster| {
        let peer = cluster.nodes[1].get_role::<Peer>().unwrap();
        (peer.value, *peer.stored)
    };
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
    cluster.send_request(0, send_increment::Request {});
    let mut logs = cluster.logs.clone();
    cluster.deliver_messages(|message| crate::cluster::get_receiver(message) == 1);
    assert_eq!(get_receiver_counts(&mut cluster), (1, 1));
    if is_synced {
        logs[1] = cluster.logs[1].clone();
    }
    let mut cluster = Cluster::recover(describe_system(), nodes::peer(), logs).unwrap();
    cluster.run_for(10 * DELAY);
    let (run_count, stored_count) = get_receiver_counts(&mut cluster);
    assert_eq!(stored_count, 1);
    assert_eq!(run_count, 0, "the local code has run again");
}

#[test]
fn a_durable_message_runs_once_despite_a_crash_after_its_sync() {
    assert_message_runs_once(true);
}

#[test]
#[should_panic(expected = "the local code has run again")]
fn a_durable_message_runs_once_despite_a_crash_before_its_sync() {
    assert_message_runs_once(false);
}
