//! The collector continues without a node that does not answer, and keeps each frame which that node can reach.

use crate::case::*;
use crate::cluster::{ABANDON_TIMEOUT, Cluster, get_receiver};
use pavane::__private::{Message, PartId};

const SILENT_INDEX: usize = 2;

choreography! {
    protocol Exclusions;
    use role crate::case::Peer;
    node peer { Peer }

    /// Node 0 cannot know that `c` is not the silent node.
    durable on request withhold() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        let c: Peer = b.(get_peer(context, 1));
        c.(None)? -> a._: ();
    }

    durable on request withhold_reply() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        b.(None)? -> a._: ();
    }

    durable on request withhold_decision() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(()) -> b._: ();
        a.(None)? -> b._: ();
    }

    /// The initiator binds every name, and waits for `b` while the silent node waits at a gate.
    durable on request await_gate() -> u32 at a: Peer {
        let gate: Peer = a.(get_peer(context, 2));
        let b: Peer = a.(get_peer(context, 1));
        wait gate.(self.value > 0);
        gate.(7) -> b.x: u32;
        b.(x) -> a.x: u32;
        return a.(x);
    }

    /// The initiator is the only sender to `b`, and binds the silent node before its message.
    durable on request decide_late() at a: Peer {
        let b: Peer = a.(get_peer(context, 0));
        a.(()) -> b._: ();
        let gate: Peer = a.(get_peer(context, 2));
        wait gate.(self.value > 0);
        gate.(7) -> a.x: u32;
        a.(x) -> b.x: u32;
        b.{ self.stored.set(x); }
    }

    /// The initiator of the callee is not the origin of its addresses.
    durable on request delegate_decision() at a: Peer {
        let silent: Peer = a.(get_peer(context, 2));
        call decide_after_gate() at silent;
    }

    procedure decide_after_gate() at a: Peer {
        let b: Peer = a.(get_peer(context, 0));
        a.(()) -> b._: ();
        wait a.(self.value > 0);
        a.(7) -> b.x: u32;
        b.{ self.stored.set(x); }
    }

    /// Like `decide_after_gate`, as the origin.
    durable on request decide() at a: Peer {
        let b: Peer = a.(get_peer(context, 0));
        a.(()) -> b._: ();
        wait a.(self.value > 0);
        a.(7) -> b.x: u32;
        b.{ self.stored.set(x); }
    }

    /// The initiator binds a live node after a restart, and the silent one before it.
    durable on request bind_twice() -> u32 at a: Peer {
        let silent: Peer = a.(get_peer(context, 2));
        a.(()) -> silent._: ();
        sleep a.(ABANDON_TIMEOUT / 8);
        let b: Peer = a.(get_peer(context, 1));
        b.{}
        wait silent.(self.value > 0);
        silent.(7) -> a.x: u32;
        return a.(x);
    }

    /// The address of `a` moves through `b` to the silent node, which holds it at a gate.
    durable on request relay() -> u32 at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(()) -> b._: ();
        let silent: Peer = b.(get_peer(context, 2));
        b.(()) -> silent._: ();
        wait silent.(self.value > 0);
        silent.(7) -> a.x: u32;
        return a.(x);
    }

    /// The silent node derives the address of `c`, which no message to that node contains.
    durable on request derive_address() at a: Peer {
        let silent: Peer = a.(get_peer(context, 2));
        a.(()) -> silent._: ();
        let c: Peer = silent.(get_peer(context, 0));
        silent.(()) -> c._: ();
        wait silent.(self.value > 0);
        silent.(7) -> c.x: u32;
        c.{ self.stored.set(x); }
    }

    on request open_gate() at a: Peer {
        a.{ self.value = 1; }
    }
}

fn is_from_silent_node(message: &Message) -> bool {
    message.header.sender.get_node_index() == Some(SILENT_INDEX)
}

fn involves_silent_node(message: &Message) -> bool {
    is_from_silent_node(message) || get_receiver(message) == SILENT_INDEX
}

/// Runs for several sweeps, and loses the messages that satisfy `is_lost`.
fn run_sweeps(cluster: &mut Cluster, is_lost: impl Fn(&Message) -> bool) {
    for _ in 0..16 {
        cluster.advance_time(ABANDON_TIMEOUT / 4);
        cluster.deliver_messages(|message| !is_lost(message));
        cluster.in_flight.clear();
    }
}

/// Returns a cluster in which node 0 has excluded the silent node, and keeps one frame for it.
fn start_with_exclusion() -> Cluster {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 3);
    cluster.send_request(0, withhold::Request {});
    run_sweeps(&mut cluster, involves_silent_node);
    cluster
}

fn restart_node(cluster: &mut Cluster, node_index: usize) {
    let mut restarted =
        Cluster::recover(describe_system(), nodes::peer(), cluster.logs.clone()).unwrap();
    cluster.nodes[node_index] = restarted.nodes.swap_remove(node_index);
    cluster.logs[node_index] = restarted.logs.swap_remove(node_index);
}

fn end_silence(cluster: &mut Cluster) {
    cluster.send_request(SILENT_INDEX, open_gate::Request {});
    run_sweeps(cluster, |_| false);
    assert_eq!(cluster.count_frames(), [0; 3]);
}

fn assert_relay_completes(mut cluster: Cluster) {
    run_sweeps(&mut cluster, involves_silent_node);
    end_silence(&mut cluster);
    let expected = Ok(pavane::encode(&7_u32).into());
    assert!(
        cluster.responses.contains(&expected),
        "{:?}",
        cluster.responses
    );
}

#[test]
fn the_collector_continues_without_one_node() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 3);
    cluster.send_request(0, withhold_reply::Request {});
    for _ in 0..5 {
        cluster.advance_time(ABANDON_TIMEOUT);
        cluster.deliver_messages(|message| get_receiver(message) != SILENT_INDEX);
    }
    assert_eq!(cluster.count_frames(), [0; 3], "the frame is not reclaimed");
}

#[test]
fn an_earlier_frame_that_only_a_live_initiator_addresses_is_reclaimed() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 3);
    cluster.send_request(0, withhold_decision::Request {});
    cluster.deliver_messages(|_| true);
    assert_eq!(cluster.count_frames(), [0, 1, 0]);
    run_sweeps(&mut cluster, involves_silent_node);
    assert_eq!(cluster.count_frames(), [0; 3]);
}

/// Runs `request` up to its gate at the silent node, which then falls silent.
fn start_before_silence(node_index: usize, request: impl pavane::Call) -> Cluster {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 3);
    cluster.send_request(node_index, request);
    cluster.deliver_messages(|_| true);
    cluster
}

#[test]
fn an_earlier_frame_is_kept_if_it_has_bound_the_node() {
    assert_relay_completes(start_before_silence(0, await_gate::Request {}));
    let mut cluster = start_before_silence(0, bind_twice::Request {});
    restart_node(&mut cluster, 0);
    run_sweeps(&mut cluster, involves_silent_node);
    assert_eq!(cluster.count_frames(), [1, 0, 1]);
}

#[test]
fn an_earlier_frame_is_kept_if_its_initiator_depends_on_the_node() {
    for mut cluster in [
        start_before_silence(0, decide_late::Request {}),
        start_before_silence(1, decide_late::Request {}),
        start_before_silence(SILENT_INDEX, decide::Request {}),
        start_before_silence(1, delegate_decision::Request {}),
    ] {
        run_sweeps(&mut cluster, involves_silent_node);
        end_silence(&mut cluster);
        assert_eq!(*cluster.nodes[0].get_role::<Peer>().unwrap().stored, 7);
    }
}

#[test]
fn the_frames_of_later_instances_are_reclaimed_without_the_node() {
    let mut cluster = start_with_exclusion();
    for node_index in [1, 0, 1] {
        (0..100).for_each(|_| cluster.send_request(0, withhold::Request {}));
        run_sweeps(&mut cluster, involves_silent_node);
        assert_eq!(cluster.count_frames(), [1, 0, 0]);
        restart_node(&mut cluster, node_index);
        run_sweeps(&mut cluster, involves_silent_node);
    }
    end_silence(&mut cluster);
}

#[test]
fn a_frame_is_kept_if_the_node_acknowledges_its_address_after_the_exclusion() {
    for has_restart in [false, true] {
        let mut cluster = start_with_exclusion();
        cluster.send_request(0, relay::Request {});
        cluster.deliver_messages(|message| message.header.part != PartId::COLLECTOR);
        if has_restart {
            restart_node(&mut cluster, 1);
        }
        assert_relay_completes(cluster);
    }
}

#[test]
fn a_frame_is_kept_if_the_node_has_derived_its_address_from_an_unacknowledged_message() {
    let mut cluster = start_with_exclusion();
    cluster.send_request(1, derive_address::Request {});
    cluster.deliver_messages(|message| get_receiver(message) != 1);
    assert_eq!(cluster.count_frames(), [2, 0, 1]);
    run_sweeps(&mut cluster, involves_silent_node);
    end_silence(&mut cluster);
    assert_eq!(*cluster.nodes[0].get_role::<Peer>().unwrap().stored, 7);
}

#[test]
fn a_frame_is_kept_if_its_instance_starts_before_every_host_watches_the_node() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 3);
    cluster.send_request(0, withhold::Request {});
    cluster.deliver_messages(|_| true);
    cluster.advance_time(ABANDON_TIMEOUT);
    cluster.deliver_messages(|message| !involves_silent_node(message));
    cluster.advance_time(ABANDON_TIMEOUT);
    // Only node 0 has had the first probe of the exclusion.
    cluster.deliver_messages(|message| get_receiver(message) == 0);
    (0..2).for_each(|_| cluster.send_request(0, relay::Request {}));
    cluster.deliver_messages(|message| message.header.part != PartId::COLLECTOR);
    cluster.deliver_messages(|message| !involves_silent_node(message));
    run_sweeps(&mut cluster, involves_silent_node);
    assert_eq!(cluster.count_frames(), [3, 0, 2]);
    assert_relay_completes(cluster);
}

#[test]
fn no_reachable_frame_is_reclaimed_under_random_partitions() {
    for seed in 0..100_u64 {
        let mut state = seed;
        let mut draw_index = |count: usize| {
            state = state
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1);
            (state >> 33) as usize % count
        };
        let mut cluster = start_with_exclusion();
        // By sender and receiver.
        let mut lost_links = [[false, false, true], [false, false, true], [true; 3]];
        let mut relay_count = 0;
        for _ in 0..150 {
            match draw_index(16) {
                0 => lost_links[draw_index(3)][draw_index(3)] ^= true,
                1 => cluster.send_request(draw_index(2), withhold::Request {}),
                2 => {
                    cluster.send_request(0, relay::Request {});
                    relay_count += 1;
                }
                3..=6 => cluster.advance_time(ABANDON_TIMEOUT / 2),
                _ => {
                    let delayed_index = draw_index(6);
                    let is_lost = |message: &Message| {
                        lost_links[message.header.sender.get_node_index().unwrap()]
                            [get_receiver(message)]
                    };
                    cluster.deliver_messages(|message| {
                        !is_lost(message) && get_receiver(message) != delayed_index
                    });
                    cluster.in_flight.retain(|message| !is_lost(message));
                }
            }
        }
        end_silence(&mut cluster);
        let completed = cluster
            .responses
            .iter()
            .filter(|response| response.as_deref() == Ok(&pavane::encode(&7_u32)[..]));
        assert_eq!(completed.count(), relay_count, "seed {seed}");
    }
}

/// An open bug: no live node knows whether the silent one was bound.
#[test]
#[should_panic(expected = "the frame is not reclaimed")]
fn a_frame_with_a_relayed_binding_is_collected_without_one_node() {
    let cluster = start_with_exclusion();
    assert_eq!(cluster.count_frames(), [0; 3], "the frame is not reclaimed");
}
