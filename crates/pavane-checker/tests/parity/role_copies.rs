//! Two hosted roles of a node may each include a role without procedures.

use crate::support::check_with;
use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

choreography! {
    protocol Shop;

    role Stock[] { durable count: Cell<i64> }
    role Seats { include stock: Stock }
    role Rooms { include stock: Stock }
    node shop { Seats, Rooms }

    on request sell_room() at rooms: Rooms {
        rooms.{ *self.stock.count -= 1; }
    }
}

fn create_scenario(holds: fn(&NodeView<'_>) -> bool) -> Scenario {
    Scenario::new("sale")
        .add_nodes(nodes::shop(), 1)
        .add_request("shop", sell_room::Request {})
        .add_node_invariant("no negative stock", holds)
}

#[test]
fn an_ambiguous_lookup_of_a_role_fails_the_check() {
    let scenario = create_scenario(|node| *node.get_role::<Stock>().unwrap().count >= 0);
    let (report, _) = check_with(describe_system(), scenario, |_| {});
    assert!(report.violation.is_some(), "{report}");
    assert!(
        report
            .to_string()
            .contains("`get_role::<Stock>()` is ambiguous"),
        "{report}"
    );
}

#[test]
fn an_invariant_can_visit_every_copy_of_a_role() {
    let scenario = create_scenario(|node| {
        node.list_role_copies::<Stock>()
            .all(|stock| *stock.count >= 0)
    });
    crate::assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
}
