//! Flow control bounds the durable messages of an instance, and delays no other instance.

use crate::case::*;
use crate::cluster::{ABANDON_TIMEOUT, Cluster, Log, get_receiver};
use pavane::__private::{Delivery, ParameterValue, Parameters};

const MAILBOX_LIMIT: u32 = 8;
const UNACKNOWLEDGED_LIMIT: u32 = 16;

choreography! {
    protocol Flow;
    use role crate::case::Peer;
    node peer { Peer }

    /// `b` starts to receive once its `value` reaches `gate`.
    durable on request stream(count: u32, gate: u32) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(gate) -> b.gate: u32;
        wait b.(self.value >= gate);
        let mut index: u32 = a.(0);
        while a.(index < count) {
            a.{ index += 1; self.stored.set(*self.stored + 1); }
            a.(1) -> b.x: u32;
            b.{ self.stored.set(*self.stored + x); }
            sleep a.(DELAY);
        }
    }

    /// Each message has its own called frame at both names.
    durable on request stream_calls() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        wait b.(self.value > 0);
        loop {
            call add() at a with b;
            sleep a.(DELAY);
        }
    }

    procedure add() at a: Peer with b: Peer {
        a.{ self.stored.set(*self.stored + 1); }
        a.(1) -> b.x: u32;
        b.{ self.stored.set(*self.stored + x); }
    }

    /// `b` is paused by `c`, and must then pause `a`.
    durable on request relay() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        let c: Peer = a.(get_peer(context, 2));
        wait c.(self.value > 0);
        loop {
            a.{ self.stored.set(*self.stored + 1); }
            a.(1) -> b.x: u32;
            b.(x) -> c.y: u32;
            c.{ self.stored.set(*self.stored + y); }
            sleep a.(DELAY);
        }
    }

    /// The member with index 2 returns at once.
    durable on request multicast() at a: Peer {
        let members: [Peer] = a.(list_peers(context, &[1, 2]));
        a.(()) -> members._: ();
        if members.(get_own_index(context) == 2) { return; }
        loop {
            a.(1) -> members.x: u32;
            members.{ self.stored.set(*self.stored + x); }
            sleep a.(DELAY);
        }
    }

    /// The member with index 2 returns at once, and never makes the calls.
    durable on request multicast_calls() at a: Peer {
        let members: [Peer] = a.(list_peers(context, &[1, 2]));
        a.(()) -> members._: ();
        if members.(get_own_index(context) == 2) { return; }
        loop {
            call add_at_members() at a with members;
            sleep a.(DELAY);
        }
    }

    procedure add_at_members() at a: Peer with members: [Peer] {
        a.(1) -> members.x: u32;
        members.{ self.stored.set(*self.stored + x); }
    }

    /// One step sends `count` messages to a name that waits for a withheld one.
    durable on request send_burst(count: u32) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(()) -> b._: ();
        a.(None)? -> b._: ();
        let mut index: u32 = a.(0);
        while a.(index < count) {
            a.{ index += 1; }
            a.(1) -> b._: u32;
        }
    }

    /// The second block releases the receiver of the first, which has ended at `a` by then.
    durable on request release_in_par(count: u32) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        par {
            wait b.(self.value > 0);
            let mut index: u32 = a.(0);
            while a.(index < count) {
                a.{ index += 1; }
                a.(1) -> b.x: u32;
                b.{ self.stored.set(*self.stored + x); }
            }
        } and {
            sleep a.(DELAY * 5);
            a.(1) -> b.value: u32;
            b.{ self.value = value; }
        }
    }

    on request open_gate() at a: Peer {
        a.{ self.value = 1; }
    }
}

fn recover_cluster(logs: Vec<Log>) -> Cluster {
    let limits = [
        ("Node.mailbox_limit", MAILBOX_LIMIT),
        ("Node.unacknowledged_limit", UNACKNOWLEDGED_LIMIT),
    ];
    let limits = limits.map(|(name, limit)| (name.into(), ParameterValue::Integer(limit.into())));
    let parameters = Parameters(limits.into());
    Cluster::recover_with_parameters(describe_system(), nodes::peer(), logs, parameters).unwrap()
}

fn start_cluster() -> Cluster {
    recover_cluster(vec![Log::new(); 3])
}

fn get_stored(cluster: &mut Cluster, node_index: usize) -> u32 {
    *cluster.nodes[node_index].get_role::<Peer>().unwrap().stored
}

fn get_last_record_bytes(cluster: &Cluster, node_index: usize) -> usize {
    cluster.logs[node_index].last().unwrap().1.len()
}

#[test]
fn a_blocked_receiver_pauses_its_sender_and_then_gets_every_message_once() {
    let mut cluster = start_cluster();
    cluster.send_request(
        0,
        stream::Request {
            count: 100,
            gate: 1,
        },
    );
    cluster.run_for(DELAY * 100);
    let mut cluster = recover_cluster(cluster.logs);
    cluster.run_for(DELAY * 100);
    assert!(get_stored(&mut cluster, 0) <= MAILBOX_LIMIT + 2);
    cluster.send_request(1, open_gate::Request {});
    cluster.run_for(DELAY * 110);
    assert_eq!(get_stored(&mut cluster, 1), 100);
    assert!(
        !cluster
            .nodes
            .iter()
            .any(|node| node.get_status().has_durable_work())
    );
}

#[test]
fn a_blocked_receiver_pauses_a_loop_of_calls() {
    let mut cluster = start_cluster();
    cluster.send_request(0, stream_calls::Request {});
    cluster.run_for(DELAY * 100);
    assert!(get_stored(&mut cluster, 0) <= MAILBOX_LIMIT + 2);
    cluster.send_request(1, open_gate::Request {});
    cluster.run_for(DELAY * 100);
    assert!(get_stored(&mut cluster, 1) >= 100);
    assert_eq!(get_stored(&mut cluster, 1), get_stored(&mut cluster, 0));
}

#[test]
fn a_paused_frame_pauses_its_own_sender() {
    let mut cluster = start_cluster();
    cluster.send_request(0, relay::Request {});
    cluster.run_for(DELAY * 100);
    assert!(get_stored(&mut cluster, 0) <= 2 * (MAILBOX_LIMIT + 2));
    cluster.send_request(2, open_gate::Request {});
    cluster.run_for(DELAY * 100);
    assert!(get_stored(&mut cluster, 2) >= 100);
    assert_eq!(get_stored(&mut cluster, 2), get_stored(&mut cluster, 0));
}

#[test]
fn deferred_messages_of_one_par_block_do_not_pause_another() {
    let mut cluster = start_cluster();
    let count = MAILBOX_LIMIT * 3;
    cluster.send_request(0, release_in_par::Request { count });
    cluster.run_for(DELAY * 10);
    assert_eq!(get_stored(&mut cluster, 1), count);
}

#[test]
fn an_unreachable_receiver_pauses_its_sender() {
    let mut cluster = start_cluster();
    cluster.send_request(
        0,
        stream::Request {
            count: 100,
            gate: 0,
        },
    );
    for _ in 0..100 {
        cluster.in_flight.clear();
        cluster.advance_time(DELAY);
    }
    assert!(get_stored(&mut cluster, 0) <= UNACKNOWLEDGED_LIMIT);
    cluster.run_for(DELAY * 110);
    assert_eq!(get_stored(&mut cluster, 1), 100);
}

#[test]
fn deferred_messages_do_not_stop_the_retransmissions_of_another_instance() {
    let mut cluster = start_cluster();
    // Their deferred messages exceed one batch of retransmissions on the channel that all share.
    (0..300).for_each(|_| {
        cluster.send_request(
            0,
            stream::Request {
                count: 100,
                gate: 1,
            },
        )
    });
    cluster.run_for(DELAY * (MAILBOX_LIMIT + 1));
    let is_deferral = |delivery: &Delivery| matches!(delivery, Delivery::Deferral(_));
    cluster.advance_time(DELAY);
    cluster.deliver_messages(|message| get_receiver(message) == 1);
    assert!(
        cluster
            .in_flight
            .iter()
            .any(|message| is_deferral(&message.header.delivery))
    );
    cluster.send_request(0, stream::Request { count: 1, gate: 0 });
    cluster.in_flight.clear();
    cluster.run_for(DELAY * 3);
    assert_eq!(get_stored(&mut cluster, 1), 1);
}

#[test]
fn messages_to_a_member_that_returned_are_dropped_after_a_restart_too() {
    let mut cluster = start_cluster();
    cluster.send_request(0, multicast::Request {});
    cluster.run_for(DELAY * 5);
    let record_bytes = get_last_record_bytes(&cluster, 2);
    cluster.run_for(DELAY * 95);
    let mut cluster = recover_cluster(cluster.logs);
    cluster.run_for(DELAY * 100);
    assert_eq!(get_last_record_bytes(&cluster, 2), record_bytes);
    assert!(get_stored(&mut cluster, 1) >= 200);
    assert_eq!(get_stored(&mut cluster, 2), 0);
    assert!(!cluster.nodes[2].get_status().has_durable_work());
}

#[test]
fn messages_to_the_calls_of_a_member_that_returned_are_dropped() {
    let mut cluster = start_cluster();
    cluster.send_request(0, multicast_calls::Request {});
    cluster.run_for(DELAY * 200);
    assert!(cluster.count_frames()[2] <= MAILBOX_LIMIT as usize + 1);
    assert!(get_stored(&mut cluster, 1) >= 200);
}

#[test]
fn deferred_messages_do_not_retain_a_frame_that_nothing_else_reaches() {
    let mut cluster = start_cluster();
    let count = MAILBOX_LIMIT * 3;
    cluster.send_request(0, send_burst::Request { count });
    cluster.run_for(DELAY);
    assert!(cluster.nodes[0].get_status().has_durable_work());
    cluster.run_for(ABANDON_TIMEOUT * 2);
    assert_eq!(cluster.count_frames(), [0; 3]);
    assert!(
        !cluster
            .nodes
            .iter()
            .any(|node| node.get_status().has_durable_work())
    );
}

#[test]
fn a_build_without_the_procedure_of_a_tombstone_starts() {
    use crate::collection as other;
    let mut cluster = start_cluster();
    cluster.send_request(0, multicast::Request {});
    cluster.run_for(DELAY);
    assert_eq!(cluster.count_frames()[2], 1);
    let logs = vec![Log::new(), Log::new(), cluster.logs.remove(2)];
    let cluster = Cluster::recover(other::describe_system(), other::nodes::peer(), logs).unwrap();
    assert_eq!(cluster.count_frames(), [0; 3]);
}
