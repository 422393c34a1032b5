//! Code that tells the members of a family apart gets the verdict of a search without symmetry.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::check_with;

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
    role Worker[] { is_registered: bool, is_promoted: bool }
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

    on request promote() at worker: Worker {
        worker.{ self.is_promoted = true; }
    }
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
