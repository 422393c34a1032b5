//! The collector reclaims the durable frames that no message can reach, and no others.

use crate::case::*;
use crate::cluster::{ABANDON_TIMEOUT, Cluster, get_receiver};
use pavane::__private::{Message, PartId};

const HOUR: Duration = Duration::from_secs(3_600);
/// A recursion of two names to this depth exceeds the 256 derivations of a whole lineage.
const DEPTH: u32 = 135;

choreography! {
    protocol Garbage;
    use role crate::case::Peer;
    node peer { Peer }

    /// `b` may end before the message of `c` arrives.
    durable on request send_late() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        let c: Peer = a.(get_peer(context, 2));
        a.(()) -> b._: ();
        a.(()) -> c._: ();
        c.(1) -> b.x: u32 timeout (DELAY) else { return; }
        b.{ self.stored.set(x); }
    }

    /// In each iteration, an interruption leaves `b` and `c` waiting with each other's address.
    durable on request interrupt(count: u32) at a: Peer {
        while a.(*self.stored < count) {
            a.{ self.stored.set(*self.stored + 1); }
            within a.(DELAY) {
                let b: Peer = a.(get_peer(context, 1));
                let c: Peer = a.(get_peer(context, 2));
                a.(()) -> b._: ();
                a.(()) -> c._: ();
                sleep a.(HOUR);
                call exchange() at a with b, c;
            }
        }
    }

    procedure exchange() at a: Peer with b: Peer, c: Peer {
        a.(1) -> b.x: u32;
        b.(x) -> c.y: u32;
        c.(y) -> b.z: u32;
        b.{ self.stored.set(z); }
    }

    /// `a` waits for `members`, each of which waits for a slow name with an address of its own.
    durable on request wait_for_slow_names() -> usize at a: Peer {
        let members: [Peer] = a.(list_peers(context, &[1, 2]));
        a.(()) -> members._: ();
        let slow: Peer = members.(get_peer(context, 3));
        sleep slow.(HOUR / 12);
        slow.(1) -> members.x: u32;
        members.(x) -> a.replies: u32 until all;
        return a.(replies.len());
    }

    /// The address of `a` moves from `b` to `c` to `d`, each at a gate.
    durable on request relay() -> u32 at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        a.(()) -> b._: ();
        wait b.(self.value > 0);
        let c: Peer = b.(get_peer(context, 2));
        b.(()) -> c._: ();
        wait c.(self.value > 0);
        let d: Peer = c.(get_peer(context, 3));
        c.(()) -> d._: ();
        wait d.(self.value > 0);
        d.(7) -> a.x: u32;
        return a.(x);
    }

    /// The message of `a` reaches the node of `b` long before `b` makes the call.
    durable on request call_late() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        sleep b.(HOUR / 12);
        call store() at a with b;
    }

    procedure store() at a: Peer with b: Peer {
        a.(7) -> b.x: u32;
        b.{ self.stored.set(x); }
    }

    /// Each call of `b` times out before the message of `c` arrives.
    durable on request call_in_loop(is_bound_once: bool) at a: Peer {
        if a.(is_bound_once) {
            let b: Peer = a.(get_peer(context, 1));
            loop {
                par { call call_nested() at a with b; } and { sleep a.(DELAY * 3); }
            }
        }
        loop {
            let fresh: Peer = a.(get_peer(context, 1));
            call call_nested() at a with fresh;
            sleep a.(DELAY * 3);
        }
    }

    procedure call_nested() at a: Peer with b: Peer {
        call time_out() at a with b;
    }

    procedure time_out() at a: Peer with b: Peer {
        let c: Peer = a.(get_peer(context, 2));
        sleep c.(DELAY * 2);
        c.(1) -> b._: u32 timeout (DELAY) else {}
    }

    /// `a` runs many iterations ahead of `b`.
    durable on request call_ahead() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        let mut count: u32 = a.(0);
        while a.(count < 3) {
            a.{ count += 1; }
            sleep b.(HOUR / 12);
            call add_nested() at a with b;
        }
    }

    procedure add_nested() at a: Peer with b: Peer {
        sleep b.(HOUR / 12);
        par {
            a.(7) -> b.x: u32;
            b.{ self.stored.set(*self.stored + x); }
        } and {
            yield b;
        }
    }

    /// `a` reaches the bottom of the recursion long before `b` makes its first call.
    durable on request recurse_ahead(depth: u32) at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        sleep b.(HOUR / 12);
        call recurse(depth) at a with b;
    }

    procedure recurse(depth: u32) at a: Peer with b: Peer {
        if a.(depth == 0) {
            call store() at a with b;
        } else {
            call recurse(depth - 1) at a with b;
        }
    }

    /// Each iteration leaves a late message at the bottom of a recursion.
    durable on request recurse_in_loop(is_bound_once: bool) at a: Peer {
        if a.(is_bound_once) {
            let b: Peer = a.(get_peer(context, 1));
            loop {
                call time_out_at_depth(DEPTH) at a with b;
                sleep a.(ABANDON_TIMEOUT);
            }
        }
        loop {
            let fresh: Peer = a.(get_peer(context, 1));
            call time_out_at_depth(DEPTH) at a with fresh;
            sleep a.(ABANDON_TIMEOUT);
        }
    }

    procedure time_out_at_depth(depth: u32) at a: Peer with b: Peer {
        if a.(depth == 0) {
            call time_out() at a with b;
        } else {
            call time_out_at_depth(depth - 1) at a with b;
        }
    }

    durable on request wait_in_scope() -> u32 at a: Peer {
        scope a.(self.value == 0) {
            let b: Peer = a.(get_peer(context, 1));
            b.(None)? -> a._: ();
        }
        return a.(7);
    }

    on request open_gate() at a: Peer {
        a.{ self.value = 1; }
    }

    durable on request withhold() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        b.(None)? -> a._: ();
    }
}

fn start_cluster() -> Cluster {
    Cluster::start(describe_system(), nodes::peer(), 4)
}

fn is_collector(message: &Message) -> bool {
    message.header.part == PartId::COLLECTOR
}

#[test]
fn a_message_to_an_ended_frame_is_reclaimed_after_a_restart_and_never_runs() {
    let mut cluster = start_cluster();
    cluster.send_request(0, send_late::Request {});
    cluster.deliver_messages(|message| get_receiver(message) != 2);
    cluster.advance_time(DELAY);
    cluster.deliver_messages(|message| get_receiver(message) == 2);
    let duplicates = cluster.in_flight.clone();
    cluster.deliver_messages(|_| true);
    let mut cluster = Cluster::recover(describe_system(), nodes::peer(), cluster.logs).unwrap();
    assert_eq!(cluster.count_frames(), [0, 1, 0, 0]);
    cluster.run_for(ABANDON_TIMEOUT);
    cluster.in_flight.extend(duplicates);
    cluster.deliver_messages(|_| true);
    assert_eq!(cluster.count_frames(), [0; 4]);
    assert_eq!(*cluster.nodes[1].get_role::<Peer>().unwrap().stored, 0);
    assert!(
        !cluster
            .nodes
            .iter()
            .any(|node| node.get_status().has_durable_work())
    );
}

#[test]
fn interrupted_names_are_reclaimed_while_their_instance_runs() {
    let mut cluster = start_cluster();
    cluster.send_request(0, interrupt::Request { count: 200 });
    cluster.run_for(DELAY * 190);
    // Two frames for each of the last `abandon_timeout` and a quarter, out of 380.
    let frame_count = cluster.count_frames()[1];
    assert!((60..=80).contains(&frame_count), "{frame_count}");
    cluster.run_for(ABANDON_TIMEOUT * 2);
    assert_eq!(cluster.count_frames(), [0; 4]);
}

#[test]
fn a_chain_of_frames_that_ends_at_a_running_one_is_kept() {
    let mut cluster = start_cluster();
    cluster.send_request(0, wait_for_slow_names::Request {});
    cluster.run_for(HOUR / 12);
    assert_eq!(cluster.responses, [Ok(pavane::encode(&2_usize).into())]);
}

#[test]
fn a_message_that_overtakes_a_call_is_kept() {
    let mut cluster = start_cluster();
    cluster.send_request(0, call_late::Request {});
    cluster.run_for(HOUR / 24);
    assert_eq!(cluster.count_frames(), [0, 2, 0, 0]);
    cluster.run_for(HOUR / 24);
    assert_eq!(*cluster.nodes[1].get_role::<Peer>().unwrap().stored, 7);
}

#[test]
fn late_messages_to_called_frames_are_reclaimed_while_their_loop_runs() {
    for is_bound_once in [true, false] {
        let mut cluster = start_cluster();
        cluster.send_request(0, call_in_loop::Request { is_bound_once });
        cluster.run_for(DELAY * 300);
        // The stored entries know their callers, too.
        let mut cluster = Cluster::recover(describe_system(), nodes::peer(), cluster.logs).unwrap();
        cluster.run_for(DELAY * 300);
        // One entry for each iteration of the last `abandon_timeout` and a quarter, out of 200.
        let frame_count = cluster.count_frames()[1];
        assert!((10..=18).contains(&frame_count), "{frame_count}");
    }
}

#[test]
fn messages_that_overtake_the_calls_of_later_iterations_are_kept() {
    let mut cluster = start_cluster();
    cluster.send_request(0, call_ahead::Request {});
    cluster.run_for(HOUR / 2);
    assert_eq!(*cluster.nodes[1].get_role::<Peer>().unwrap().stored, 21);
}

#[test]
fn messages_are_kept_in_a_recursion_that_exceeds_a_lineage() {
    let mut cluster = start_cluster();
    cluster.send_request(0, recurse_ahead::Request { depth: DEPTH });
    cluster.run_for(HOUR / 12);
    assert_eq!(*cluster.nodes[1].get_role::<Peer>().unwrap().stored, 7);
    assert_eq!(cluster.count_frames(), [0; 4]);
}

#[test]
fn late_messages_in_a_deep_recursion_are_reclaimed_while_their_loop_runs() {
    for is_bound_once in [true, false] {
        let mut cluster = start_cluster();
        cluster.send_request(0, recurse_in_loop::Request { is_bound_once });
        cluster.run_for(ABANDON_TIMEOUT * 5 - DELAY);
        let frame_count = cluster.count_frames()[1];
        assert!(frame_count <= 3, "{frame_count}");
    }
}

#[test]
fn a_frame_in_a_scope_is_kept_until_its_condition_fails() {
    let mut cluster = start_cluster();
    cluster.send_request(0, wait_in_scope::Request {});
    cluster.run_for(ABANDON_TIMEOUT * 3);
    cluster.send_request(0, open_gate::Request {});
    cluster.deliver_messages(|_| true);
    assert_eq!(cluster.responses[1], Ok(pavane::encode(&7_u32).into()));
}

#[test]
fn a_frame_is_kept_while_its_message_is_unacknowledged() {
    let mut cluster = start_cluster();
    (1..=3).for_each(|node_index| cluster.send_request(node_index, open_gate::Request {}));
    cluster.send_request(0, relay::Request {});
    cluster.advance_time(ABANDON_TIMEOUT);
    cluster.deliver_messages(is_collector);
    cluster.deliver_messages(|_| true);
    assert_eq!(cluster.responses[3], Ok(pavane::encode(&7_u32).into()));
}

#[test]
fn a_frame_is_kept_while_a_node_that_it_never_addressed_is_silent() {
    let mut cluster = start_cluster();
    (1..=2).for_each(|node_index| cluster.send_request(node_index, open_gate::Request {}));
    cluster.send_request(0, relay::Request {});
    cluster.deliver_messages(|_| true);
    assert_eq!(cluster.count_frames(), [1, 0, 0, 1]);
    for _ in 0..5 {
        cluster.advance_time(ABANDON_TIMEOUT);
        cluster.deliver_messages(|message| get_receiver(message) != 3);
    }
    cluster.send_request(3, open_gate::Request {});
    cluster.deliver_messages(|_| true);
    assert_eq!(cluster.responses[3], Ok(pavane::encode(&7_u32).into()));
}

#[test]
fn a_frame_is_kept_if_its_address_moves_behind_the_probes() {
    let mut cluster = start_cluster();
    cluster.send_request(0, relay::Request {});
    cluster.deliver_messages(|_| true);
    cluster.advance_time(ABANDON_TIMEOUT);
    cluster.deliver_messages(|message| get_receiver(message) != 1);
    cluster.send_request(1, open_gate::Request {});
    cluster.deliver_messages(|message| !is_collector(message));
    // No host has reported a reference in this round.
    assert_eq!(cluster.count_frames(), [1, 0, 1, 0]);
    // The address moves again, after the second round has probed its destination.
    let is_second_probe = |message: &Message| is_collector(message) && get_receiver(message) == 2;
    cluster.deliver_messages(|message| !is_second_probe(message));
    cluster.send_request(2, open_gate::Request {});
    cluster.deliver_messages(|message| !is_collector(message));
    cluster.deliver_messages(|_| true);
    assert_eq!(cluster.count_frames(), [1, 0, 0, 1]);
    cluster.send_request(3, open_gate::Request {});
    cluster.deliver_messages(|_| true);
    assert_eq!(cluster.responses[3], Ok(pavane::encode(&7_u32).into()));
}

#[test]
fn a_request_whose_message_was_withheld_is_refused_after_a_lost_sweep() {
    let mut cluster = start_cluster();
    cluster.send_request(0, withhold::Request {});
    cluster.deliver_messages(|_| true);
    cluster.advance_time(ABANDON_TIMEOUT);
    assert!(
        cluster
            .in_flight
            .pop_back()
            .as_ref()
            .is_some_and(is_collector)
    );
    cluster.run_for(ABANDON_TIMEOUT - DELAY);
    assert_eq!(cluster.responses, []);
    cluster.run_for(DELAY);
    let refusal = cluster.responses[0].as_ref().unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Unknown);
}

mod replicated {
    use crate::case::*;
    use crate::cluster::{ABANDON_TIMEOUT, Cluster};

    choreography! {
        protocol Replicated;
        /// A log whose batches commit at once.
        role Log[] { commit_count: u64 }
        role Service[] {}
        node replica { Log, replicated Service }

        on request lead() at log: Log {
            log.{ context.get_port_mut().start_role(1); }
        }

        on condition commit at log: Log when (context.get_port().has_batch()) {
            log.{
                let port = context.get_port_mut();
                self.commit_count += u64::from(!port.take_batch().is_empty());
                port.commit_batch(self.commit_count);
            }
        }

        durable on request ask(is_answered: bool) at log: Log {
            let service: Service = log.(context.get_single_member::<Service>());
            log.(is_answered) -> service.is_answered: bool;
            sleep service.(ABANDON_TIMEOUT * 3);
            service.(is_answered.then_some(()))? -> log._: ();
            log.(()) -> service._: ();
        }
    }

    #[test]
    fn a_replicated_role_retains_frames_and_is_collected() {
        let mut cluster = Cluster::start(describe_system(), nodes::replica(), 2);
        cluster.send_request(0, lead::Request {});
        cluster.send_request(1, ask::Request { is_answered: true });
        cluster.send_request(1, ask::Request { is_answered: false });
        cluster.run_for(ABANDON_TIMEOUT * 3 - DELAY);
        assert_eq!(cluster.count_frames(), [2, 2]);
        cluster.run_for(ABANDON_TIMEOUT * 2);
        assert_eq!(cluster.count_frames(), [0, 0]);
        let successes = Vec::from_iter(cluster.responses.iter().map(Result::is_ok));
        assert_eq!(successes, [true, true, false]);
    }
}

mod growth {
    use crate::case::*;

    choreography! {
        protocol Growth;
        use role crate::case::Peer;
        #[scalable]
        node peer { Peer }

        /// The address of `a` moves through `b` to the newest member.
        durable on request relay() at a: Peer {
            let b: Peer = a.(get_peer(context, 1));
            a.(()) -> b._: ();
            let c: Peer = b.(get_peer(context, context.count_members::<Peer>() - 1));
            sleep c.(super::HOUR / 12);
            c.(7) -> a.x: u32;
            a.{ self.stored.set(x); }
        }

        durable on request call_within(is_slow: bool) at a: Peer {
            within a.(DELAY) {
                let b: Peer = a.(get_peer(context, 1));
                call answer() at a with b;
                wait a.(!is_slow);
            }
        }

        procedure answer() at a: Peer with b: Peer { b.(()) -> a._: (); }
    }
}

#[test]
fn a_node_that_misses_an_added_one_reclaims_no_frame() {
    let start_cluster =
        |node_count| Cluster::start(growth::describe_system(), growth::nodes::peer(), node_count);
    let mut cluster = start_cluster(3);
    cluster.nodes[0] = start_cluster(2).nodes.remove(0);
    cluster.send_request(0, growth::relay::Request {});
    cluster.run_for(HOUR / 11);
    assert_eq!(*cluster.nodes[0].get_role::<Peer>().unwrap().stored, 7);
}

#[test]
fn only_an_interrupted_region_leaves_a_tombstone() {
    let frame_counts = [false, true].map(|is_slow| {
        let mut cluster = Cluster::start(growth::describe_system(), growth::nodes::peer(), 2);
        cluster.send_request(0, growth::call_within::Request { is_slow });
        cluster.run_for(DELAY * 2);
        cluster.count_frames()
    });
    assert_eq!(frame_counts, [[0, 0], [1, 0]]);
}
