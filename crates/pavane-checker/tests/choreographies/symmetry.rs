//! Code that tells the members of a family apart gets the verdict of a search without symmetry.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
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
    role Worker[] { is_registered: bool }
    role Shard[ordered] {}

    node office { Office }
    node worker { Worker }
    node shard { Shard }

    on request register(method: String, forbidden_ticket: u8) at worker: Worker when (!self.is_registered) {
        worker.{ self.is_registered = true; }
        let office: Office = worker.(context.get_single_member::<Office>());
        worker.((context.get_member(), method, forbidden_ticket)) -> office.entry: (Member, String, u8);
        office.{
            let ticket = self.tickets.len() as u8;
            self.tickets.insert(entry.0, ticket);
        }
        yield office;
        office.{ self.winner = select_ticket(&self.tickets, &entry.1); }
        assert office.(self.tickets.len() < 3 || self.winner != entry.2);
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
    let scenario = Scenario::new("tickets")
        .add_nodes(nodes::office(), 1)
        .add_nodes(nodes::worker(), 3);
    (0..3).fold(scenario, |scenario, _| {
        scenario.add_request(
            "worker",
            register::Request {
                method: method.to_owned(),
                forbidden_ticket,
            },
        )
    })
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
            let report = check_method(method, 2);
            assert_eq!(report.result, Verdict::Violation, "{method}: {report:#}");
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
    let scenario = Scenario::new("one-request")
        .add_nodes(nodes::office(), 1)
        .add_nodes(nodes::worker(), 3)
        .add_request(
            "worker",
            register::Request {
                method: String::new(),
                forbidden_ticket: 0,
            },
        )
        .add_node_invariant("node 3 never registers", |node| {
            let is_registered = node
                .get_role::<Worker>()
                .is_some_and(|worker| worker.is_registered);
            !is_registered || pavane::encode(&node.get_member()).last() != Some(&3)
        });
    let (report, _) = check_with(describe_system(), scenario, |_| {});
    assert_eq!(report.result, Verdict::Violation);
}
