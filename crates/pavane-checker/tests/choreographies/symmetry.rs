//! Code that tells the members of a family apart gets the verdict of a search without symmetry.

use std::sync::Arc;

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;
use pavane_checker::search::SearchOptions;
use pavane_checker::semantics::{Semantics, StepList};
use pavane_checker::system::SystemMachine;
use pavane_checker::transitions::Transitions;

use crate::support::{assert_passes, check_with};

/// Its join keeps the left operand.
#[pavane::data]
pub struct Ticket(u8);

impl Join for Ticket {
    fn join(self, _: Self) -> Self {
        self
    }
}

choreography! {
    protocol Tickets;

    role Office { tickets: MemberMap<u8>, winner: u8 }
    role Worker[] { is_registered: bool, is_promoted: bool, tick_count: u8, number: u8 }
    role Shard[ordered] {}

    node office { Office }
    node worker { Worker }
    node shard { Shard }

    on condition register at worker: Worker when (!self.is_registered) {
        worker.{ self.is_registered = true; }
        let office: Office = worker.(context.get_single_member::<Office>());
        worker.(context.get_member()) -> office.member: Member;
        office.{
            let ticket = self.tickets.len() as u8;
            self.tickets.insert(member, ticket);
        }
        office.(()) -> worker._: ();
    }

    on request draw(method: String, forbidden_ticket: u8) at office: Office when (self.tickets.len() == 3) {
        office.{ self.winner = select_ticket(&self.tickets, &method); }
        assert office.(self.winner != forbidden_ticket);
    }

    on request count(special_id: u8) at worker: Worker {
        while worker.(self.tick_count < 60) {
            worker.{
                self.tick_count += 1;
                self.is_promoted = self.tick_count == 50 && get_id(context) == special_id;
            }
            yield worker;
        }
    }

    on request pick(special_id: u8) at worker: Worker {
        let number: u8 = choose worker.(vec![0, 1]);
        worker.{ self.number = number * u8::from(get_id(context) == special_id); }
    }

    on request promote() at worker: Worker {
        worker.{ self.is_promoted = true; }
    }
}

/// Reads the id without the call being recorded as one that exposes ids.
fn get_id(context: &Context) -> u8 {
    *pavane::encode(&context.get_member()).last().unwrap()
}

fn select_ticket(tickets: &MemberMap<u8>, method: &str) -> u8 {
    let select_by_key = |get_key: fn(Member) -> Vec<u8>| {
        tickets
            .map_values(|member, &ticket| (get_key(member), ticket))
            .list_sorted_values()[0]
            .1
    };
    match method {
        "join" => tickets.join_values(|&ticket| Ticket(ticket)).unwrap().0,
        "encoding" => select_by_key(|member| pavane::encode(&member)),
        "text" => select_by_key(|member| format!("{member:?}").into_bytes()),
        "other family" => *tickets.iter_ordered::<Shard>().next().unwrap().1,
        _ => tickets.join_values(|&ticket| Min(ticket)).unwrap().0,
    }
}

fn create_scenario(method: &str, forbidden_ticket: u8) -> Scenario {
    let request = draw::Request {
        method: method.to_owned(),
        forbidden_ticket,
    };
    Scenario::new("tickets")
        .add_nodes(nodes::office(), 1)
        .add_nodes(nodes::worker(), 3)
        .add_request("office", request)
}

#[test]
fn a_step_that_orders_members_is_explored_for_every_order() {
    for engine in [Engine::Stateful, Engine::Dpor, Engine::Decoupled] {
        let check_method = |method, forbidden_ticket| {
            check_with(
                describe_system(),
                create_scenario(method, forbidden_ticket).set_engine(engine),
                |_| {},
            )
            .0
        };
        for method in ["join", "encoding", "text", "other family"] {
            for ticket in 0..3 {
                let report = check_method(method, ticket);
                assert_eq!(report.result, Verdict::Violation, "{method}: {report:#}");
            }
            let report = check_method(method, 3);
            assert_eq!(report.result, Verdict::Passed, "{method}: {report:#}");
            assert!(
                report.warnings[0].contains("the step of office#0"),
                "{report:#}"
            );
            assert!(!report.reductions.contains(&"symmetry"));
        }
        let report = check_method("minimum", 2);
        assert_eq!(report.result, Verdict::Passed);
        assert!(report.reductions.contains(&"symmetry"), "{report:#}");
    }
}

#[test]
fn an_invariant_that_orders_members_is_checked_for_every_order() {
    let scenario = create_scenario("minimum", 2)
        .limit_starts("register", 0)
        .add_request("worker", promote::Request {})
        .add_node_invariant("node 3 is never promoted", |node| {
            let is_promoted = node
                .get_role::<Worker>()
                .is_some_and(|worker| worker.is_promoted);
            !is_promoted || pavane::encode(&node.get_member()).last() != Some(&3)
        });
    let (report, _) = check_with(describe_system(), scenario, |_| {});
    assert_eq!(
        report.violation.map(|violation| violation.kind),
        Some(ViolationKind::Invariant)
    );
}

fn create_workers() -> Scenario {
    Scenario::new("workers")
        .add_nodes(nodes::worker(), 3)
        .limit_starts("register", 0)
}

#[test]
fn a_late_call_of_the_middle_node_is_verified() {
    let machine = SystemMachine::new(
        &describe_system(),
        &create_workers().add_request("worker", count::Request { special_id: 1 }),
        &[],
    );
    let transitions = Transitions::new(Arc::new(machine.unwrap()));
    transitions.enable_symmetry_verification(Engine::Stateful, &SearchOptions::default());
    let semantics = Semantics::new(&transitions);
    let (mut state, mut list) = (
        semantics.create_initial_state().unwrap(),
        StepList::default(),
    );
    for _ in 0..50 {
        assert_eq!(transitions.get_asymmetry(), None);
        semantics.list_steps(&state, &mut list);
        let step = list.steps.iter().find(|enabled| enabled.step.node == 1);
        semantics.apply_step(&mut state, step.unwrap()).unwrap();
    }
    assert!(transitions.get_asymmetry().is_some());
}

#[test]
fn equal_outcomes_hide_no_further_outcome_of_another_node() {
    for special_id in 0..3 {
        let scenario = create_workers().add_request("worker", pick::Request { special_id });
        let report = assert_passes(describe_system(), scenario);
        assert!(!report.reductions.contains(&"symmetry"), "{report:#}");
    }
}

mod waiting_frames {
    use super::*;

    choreography! {
        protocol WaitingFrames;

        role Server { is_idle: bool }
        role Caller[] {}

        node server { Server }
        node caller { Caller }

        on request ask() at caller: Caller {
            let server: Server = caller.(context.get_single_member::<Server>());
            caller.(()) -> server._: ();
            wait server.(self.is_idle) timeout (Duration::from_secs(1)) else {}
        }

        on condition stop at server: Server when (context.is_stopping() && self.is_idle) {
            server.{ self.is_idle = false; }
        }
    }

    /// The checker compares the actions of a node under each hint, and three frames of 11 callers
    /// have over 720 renamings.
    #[test]
    fn origins_of_frames_beside_a_hinted_condition_are_not_exposed() {
        let scenario = Scenario::new("waiting-frames")
            .add_nodes(nodes::server(), 1)
            .add_nodes(nodes::caller(), 11);
        let scenario = (0..3).fold(scenario, |scenario, _| {
            scenario.add_request("caller", ask::Request {})
        });
        let report = assert_passes(describe_system(), scenario);
        assert!(report.reductions.contains(&"symmetry"), "{report:#}");
    }
}

mod ordered_pairs {
    use super::*;

    #[pavane::data]
    pub struct Pair(pub Member, pub Member);

    #[pavane::data]
    pub struct Peers(pub MemberSet);

    fn order_by_text(left: Member, right: Member) -> Pair {
        match format!("{left:?}") < format!("{right:?}") {
            true => Pair(left, right),
            false => Pair(right, left),
        }
    }

    choreography! {
        protocol OrderedPairs;

        role Worker[] { peer: Option<Member>, peers: MemberSet }

        node worker { Worker }

        on request pair(is_ordered: bool) at worker: Worker {
            worker.{
                self.peers = context.list_members::<Worker>().exclude(context.get_member());
                self.peer = Some(context.choose_member(&self.peers));
            }
            emit worker.(Peers(self.peers.clone()));
            emit worker.(Pair(context.get_member(), self.peer.unwrap()));
            if worker.(is_ordered) {
                emit worker.(order_by_text(context.get_member(), self.peer.unwrap()));
            }
        }
    }

    /// Returns whether the search keeps its symmetry if the code at `location` orders two members.
    fn is_symmetric(location: &'static str) -> bool {
        let create_pair = move |own_location, left, right| match location == own_location {
            true => order_by_text(left, right),
            false => Pair(left, right),
        };
        let is_ordered = location == "event";
        let scenario = Scenario::new("pairs")
            .add_nodes(nodes::worker(), 4)
            .add_request("worker", pair::Request { is_ordered })
            .add_monitor(
                "last pair",
                move |state: &mut (Option<Pair>, Option<Peers>), observation| {
                    if let Some(Pair(left, right)) = observation.get_event() {
                        state.0 = Some(create_pair("monitor", left, right));
                    }
                    state.1 = observation.get_event().or(state.1.take());
                    Ok(())
                },
            )
            .add_pair_invariant(
                "any views",
                move |node| {
                    let worker = node.get_role::<Worker>()?;
                    let pair =
                        (worker.peer).map(|peer| create_pair("view", node.get_member(), peer));
                    Some((pair, worker.peers.clone()))
                },
                |_, _| true,
            );
        (assert_passes(describe_system(), scenario).reductions).contains(&"symmetry")
    }

    #[test]
    fn the_order_of_members_in_an_event_a_view_or_a_monitor_refutes_symmetry() {
        assert_eq!(["event", "view", "monitor"].map(is_symmetric), [false; 3]);
        assert!(is_symmetric("nowhere"));
    }
}
