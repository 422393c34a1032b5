//! What the clients of a cluster observe.

use std::collections::BTreeMap;

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{assert_fails, assert_passes};

choreography! {
    protocol Clients;

    role Grid {}

    node grid { Grid }

    on request list_cells(count: u8) -> BTreeMap<(u8, u8), bool> at grid: Grid {
        if grid.(count > 1) { refuse grid.(Refusal::new(RefusalKind::Invalid, "too many cells")); }
        return grid.((0..count).map(|index| ((index, index), true)).collect());
    }
}

fn create_scenario(count: u8) -> Scenario {
    Scenario::new("clients")
        .add_nodes(nodes::grid(), 1)
        .add_request("grid", list_cells::Request { count })
}

#[test]
fn a_result_without_a_json_form_is_a_violation() {
    assert_passes(describe_system(), create_scenario(0));
    assert_all_engines_fail(describe_system(), &create_scenario(1), ViolationKind::Panic);
}

#[test]
fn a_refused_request_of_the_setup_is_unexercised() {
    let setup = Setup::request("grid", list_cells::Request { count: 2 });
    let scenario = create_scenario(0).add_setup(setup);
    assert_fails(describe_system(), scenario.clone(), ViolationKind::Vacuous);
    assert_passes(describe_system(), scenario.allow_unexercised("list_cells"));
}

#[test]
fn a_monitor_of_any_name_sees_lost_responses() {
    let scenario = create_scenario(0).allow_losses(1);
    let scenario = scenario.add_monitor("linearizability", |_: &mut (), seen| {
        let refusal = seen.get_refusal::<list_cells::Request>();
        refusal.map_or(Ok(()), |(_, refusal)| Err(refusal.message))
    });
    assert_fails(describe_system(), scenario, ViolationKind::Monitor);
}
