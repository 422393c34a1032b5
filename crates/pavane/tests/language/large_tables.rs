//! The collector and a change of leader scan a large table of frames in several turns.

use crate::case::*;
use crate::cluster::{ABANDON_TIMEOUT, Cluster, get_receiver};
use pavane::__private::{Message, PartId};

const NEVER: Signal = Signal::new("never");

choreography! {
    protocol Tables;
    use role crate::case::Peer;
    node peer { Peer }

    durable procedure idle() at a: Peer { wait a.(NEVER.until(false)); }

    on request fill(count: u32) at a: Peer {
        let mut index: u32 = a.(0);
        while a.(index < count) { a.{ index += 1; } spawn idle() at a; }
    }

    on request advance() at a: Peer { a.{ self.value += 1; } }
    on request hold_slot() at a: Peer { wait a.(self.value > 0); }

    /// The addresses of `a` move from `b` to its callee, and then into a message.
    durable on request ask() at a: Peer {
        let b: Peer = a.(get_peer(context, 1));
        wait b.(self.value > 1);
        call answer() at a with b;
    }

    procedure answer() at a: Peer with b: Peer {
        wait b.(self.value > 2);
        b.(7) -> a.x: u32;
        a.{ self.stored.set(x); }
    }

    durable on request withhold() at a: Peer {
        let b: Peer = a.(get_peer(context, 0));
        b.(None)? -> a._: ();
    }
}

const FRAME_COUNT: u32 = 24_000;

fn finish_turns(cluster: &mut Cluster) {
    (0..10).for_each(|_| cluster.advance_time(Duration::from_millis(1)));
}

fn is_collector(message: &Message) -> bool {
    message.header.part == PartId::COLLECTOR
}

#[test]
fn a_report_takes_several_turns_and_misses_no_address_that_moves_meanwhile() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
    // `b` gets the last slot, and its callee one in the middle.
    for _ in 0..2 {
        (0..2).for_each(|_| cluster.send_request(1, hold_slot::Request {}));
        cluster.send_request(1, fill::Request { count: FRAME_COUNT });
    }
    cluster.send_request(1, hold_slot::Request {});
    cluster.send_request(0, ask::Request {});
    cluster.deliver_messages(|_| true);
    cluster.advance_time(ABANDON_TIMEOUT);
    for round in 0..3 {
        cluster.deliver_messages(|message| is_collector(message) && get_receiver(message) == 1);
        let has_report =
            (cluster.in_flight.iter()).any(|message| message.header.sender == Member::from_node(1));
        assert!(round > 0 || !has_report, "one turn scanned all frames");
        // In the second round the scan passes the middle first.
        if round == 1 {
            cluster.advance_time(Duration::ZERO);
        }
        cluster.send_request(1, advance::Request {});
        finish_turns(&mut cluster);
        cluster.deliver_messages(|message| is_collector(message) && get_receiver(message) == 0);
    }
    cluster.deliver_messages(|_| true);
    assert_eq!(*cluster.nodes[0].get_role::<Peer>().unwrap().stored, 7);
}

#[test]
fn garbage_at_the_end_of_a_large_table_is_reclaimed() {
    let mut cluster = Cluster::start(describe_system(), nodes::peer(), 2);
    cluster.send_request(1, fill::Request { count: FRAME_COUNT });
    // The second probe arrives during the scan for the first.
    (0..2).for_each(|node_index| cluster.send_request(node_index, withhold::Request {}));
    cluster.run_for(ABANDON_TIMEOUT + DELAY * 10);
    assert_eq!(cluster.count_frames(), [0, FRAME_COUNT as usize]);
}

mod replicated {
    use super::{NEVER, finish_turns};
    use crate::{case::*, cluster::Cluster};

    choreography! {
        protocol Replicated;
        role Log[] {}
        role Service[] {}
        node replica { Log, replicated Service }

        procedure idle() at log: Log { wait log.(NEVER.until(false)); }

        on request fill() at log: Log {
            let mut index: u32 = log.(0);
            while log.(index < 200_000) { log.{ index += 1; } spawn idle() at log; }
        }

        on request ask(id: u32) -> u32 at log: Log {
            let service: Service = log.(context.get_single_member::<Service>());
            log.(()) -> service._: ();
            service.(()) -> log._: () timeout (DELAY) else {}
            return log.(id);
        }
    }

    #[test]
    fn a_change_of_leader_takes_several_turns_and_expires_no_later_request() {
        let mut cluster = Cluster::start(describe_system(), nodes::replica(), 1);
        cluster.send_request(0, fill::Request {});
        (0..2).for_each(|_| cluster.send_request(0, ask::Request { id: 0 }));
        cluster.advance_time(DELAY / 2);
        cluster.send_request(0, ask::Request { id: 1 });
        // The first requests time out, and leave their slots to the last.
        cluster.advance_time(DELAY / 2);
        cluster.responses.clear();
        cluster.nodes[0].handle_input(pavane::__private::Input::LeaderChange {
            group: Member::from_group(0),
            delivered_headers: &[],
        });
        (0..2).for_each(|_| cluster.send_request(0, ask::Request { id: 2 }));
        assert_eq!(cluster.responses, [], "one turn scanned all frames");
        finish_turns(&mut cluster);
        assert_eq!(cluster.responses, [Ok(pavane::encode(&1_u32).into())]);
    }
}
