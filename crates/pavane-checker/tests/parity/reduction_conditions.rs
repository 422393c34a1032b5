//! Programs at the limits of the side conditions of reductions (journal/reduction-arguments.md).

use std::time::Duration;

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

const ENGINES: [Engine; 2] = [Engine::Stateful, Engine::Decoupled];

mod dropped_responder {
    use super::*;

    choreography! {
        protocol Tickets;

        role Office { buyers: Vec<Responder<u64>>, request_count: u64 }
        role Venue {}

        node office { Office }
        node venue { Venue }

        on request buy() -> u64 at office: Office limit (1) {
            office.{ self.request_count += 1; }
            spawn order_seat() at office;
            defer office.(|responder| self.buyers.push(responder));
        }

        procedure order_seat() at office: Office {
            let buyers: Vec<Responder<u64>> = office.(std::mem::take(&mut self.buyers));
            let venue: Venue = office.(context.get_single_member::<Venue>());
            venue.(None::<u64>)? -> office.seat: u64 timeout (Duration::from_secs(1)) else { return; }
            office.{ for buyer in buyers { buyer.respond(&seat, context); } }
        }
    }

    #[test]
    fn the_end_of_a_frame_with_a_responder_frees_the_slot_of_its_request() {
        for engine in ENGINES {
            let create_scenario = |timeout_count| {
                Scenario::new("tickets")
                    .add_nodes(nodes::office(), 1)
                    .add_nodes(nodes::venue(), 1)
                    .add_request("office", buy::Request {})
                    .add_request("office", buy::Request {})
                    .limit_timeouts(timeout_count)
                    .limit_abandonments(1)
                    .allow_deadlock()
                    .set_engine(engine)
                    .add_node_invariant("one request is accepted", |node| {
                        (node.get_role::<Office>()).is_none_or(|office| office.request_count < 2)
                    })
            };
            assert_fails(
                describe_system(),
                create_scenario(1),
                ViolationKind::Invariant,
            );
            assert_passes(describe_system(), create_scenario(0));
        }
    }
}

mod names_of_group_members {
    use super::*;

    choreography! {
        protocol Epochs;

        role Gateway {}
        role Relay[] {}
        role Counter { durable epoch: Cell<u64>, newer_count: u64 }
        role Log {}

        node gateway { Gateway }
        node relay { Relay }
        node counter { Log, replicated Counter }

        on start raise_epoch at counter: Counter {
            counter.{ *self.epoch += 1; }
        }

        on request spread_epoch() at gateway: Gateway {
            let source: Counter = gateway.(context.get_single_member::<Counter>());
            source.(*self.epoch) -> gateway.epoch: u64;
            let relays: [Relay] = gateway.(context.list_members::<Relay>());
            gateway.(epoch) -> relays.epoch: u64;
            call report_epoch(epoch) at relays;
        }

        procedure report_epoch(epoch: u64) at relay: Relay {
            let reader: Counter = relay.(context.get_single_member::<Counter>());
            relay.(epoch) -> reader.epoch: u64;
            reader.{ self.newer_count += u64::from(epoch > *self.epoch); }
            assert reader.(self.newer_count < 3, "three relays have reported a newer epoch");
        }
    }

    #[test]
    fn a_deposed_leader_takes_the_message_of_each_member_of_a_group() {
        for engine in ENGINES {
            let create_scenario = |relay_count: usize| {
                Scenario::new("epochs")
                    .add_nodes(nodes::gateway(), 1)
                    .add_nodes(nodes::relay(), relay_count)
                    .add_nodes(nodes::counter(), 1)
                    .run_unreplicated("counter")
                    .allow_restarts("counter", 1, &[Disk::Intact])
                    .add_request("gateway", spread_epoch::Request {})
                    .allow_deadlock()
                    .set_engine(engine)
            };
            assert_fails(describe_system(), create_scenario(3), ViolationKind::Panic);
            assert_passes(describe_system(), create_scenario(2));
        }
    }
}

mod nonce_of_two_roles {
    use super::*;

    choreography! {
        protocol Nonces;

        role Caller { previous_nonce: Option<pavane::BootNonce> }
        role Front { has_answered: bool }
        role Cleaner { has_run: bool }

        node caller { Caller }
        node server { Front, Cleaner }

        on timer run_cleaner at cleaner: Cleaner every (Duration::from_secs(1)) {
            cleaner.{ self.has_run = true; }
        }

        on request get_nonce() at caller: Caller {
            let front: Front = caller.(context.get_single_member::<Front>());
            front.((context.get_boot_nonce(), !std::mem::replace(&mut self.has_answered, true)))
                -> caller.answer: (pavane::BootNonce, bool);
            caller.{
                let (nonce, is_first_answer) = answer;
                if is_first_answer {
                    assert_ne!(self.previous_nonce.replace(nonce), Some(nonce), "two starts have one nonce");
                }
            }
        }
    }

    #[test]
    fn a_read_of_the_nonce_counts_with_and_without_an_instance_of_another_role() {
        for engine in ENGINES {
            let client = Client::new()
                .send("caller", get_nonce::Request {})
                .send("caller", get_nonce::Request {});
            let scenario = Scenario::new("nonces")
                .add_nodes(nodes::caller(), 1)
                .add_nodes(nodes::server(), 1)
                .allow_restarts("server", 1, &[Disk::Intact])
                .limit_starts("run_cleaner", 1)
                .add_client(client)
                .allow_deadlock()
                .set_engine(engine);
            assert_passes(describe_system(), scenario);
        }
    }
}
