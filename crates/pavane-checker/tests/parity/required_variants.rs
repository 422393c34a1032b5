//! A scenario of any size passes only with the variants that its code needs, unless it accepts samples.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes};

const SECOND: Duration = Duration::from_secs(1);
/// This many outcomes put a variant beyond the budget of those that are optional.
const CHOICE_COUNT: usize = 2_000;

choreography! {
    protocol Variants;

    role Server[] {}

    node server { Server }

    /// Fails after `failing_choice`, if two durations of one step differ.
    on request compare_draws(failing_choice: usize) at server: Server {
        let choice: usize = server.(context.choose(CHOICE_COUNT));
        yield server;
        assert server.(draw_delay(context) == draw_delay(context) || choice != failing_choice);
    }

    /// Fails after one choice, if members have distinct names.
    on request compare_names() at server: Server {
        let choice: usize = server.(context.choose(CHOICE_COUNT));
        yield server;
        assert server.(context.format_member(context.get_member()) == "server" || choice != 1_234);
    }

    /// Never ends after one choice at the node with `blocked_rank`.
    on request wait_at_rank(blocked_rank: u32) at server: Server {
        let choice: usize = server.(context.choose(CHOICE_COUNT / 2));
        yield server;
        // Only a continuation expires this timeout, and thus reads the rank.
        within server.(SECOND) { wait server.(false); }
        let is_blocked: bool = server.(context.get_rank() == Some(blocked_rank) && choice == 234);
        wait server.(!is_blocked);
    }
}

fn draw_delay(context: &mut Context) -> Duration {
    context.draw_duration(SECOND, 2 * SECOND)
}

fn create_scenario(node_count: usize, request: impl pavane::Call) -> Scenario {
    Scenario::new("variants")
        .add_groups(nodes::server(), 1, node_count)
        .add_request("server", request)
}

fn create_draws(node_count: usize, failing_choice: usize) -> Scenario {
    create_scenario(node_count, compare_draws::Request { failing_choice })
}

#[test]
fn a_required_variant_finds_what_the_samples_miss() {
    let scenario = create_draws(1, 1_234).require_variants(1);
    assert_fails(describe_system(), scenario, ViolationKind::Panic);
}

#[test]
fn independent_durations_are_searched_by_default() {
    for node_count in [1, 13] {
        let scenario = create_draws(node_count, 1_234);
        assert_fails(describe_system(), scenario, ViolationKind::Panic);
    }
    let report = assert_passes(describe_system(), create_draws(13, CHOICE_COUNT));
    assert!(
        report.to_string().contains("passed, complete ("),
        "{report}"
    );
}

#[test]
fn member_names_are_searched_by_default() {
    let scenario = create_scenario(3, compare_names::Request {});
    assert_fails(describe_system(), scenario, ViolationKind::Panic);
}

#[test]
fn each_assignment_of_ranks_is_judged_by_default() {
    for blocked_rank in 0..4 {
        let scenario = create_scenario(4, wait_at_rank::Request { blocked_rank });
        assert_fails(describe_system(), scenario, ViolationKind::Deadlock);
    }
}

#[test]
fn accepted_samples_are_not_reported_as_complete() {
    let scenario = create_draws(1, CHOICE_COUNT).allow_sampled_variants();
    let report = assert_passes(describe_system(), scenario);
    assert!(report.to_string().contains("passed, sampled ("), "{report}");
}

#[test]
fn the_samples_of_one_protocol_are_a_contract_and_exempt_no_other() {
    let scenario = create_draws(1, CHOICE_COUNT).allow_sampled_protocols(&["Variants"]);
    let report = assert_passes(describe_system(), scenario);
    assert!(report.contracts[0].contains("`Variants`"), "{report}");
    let scenario = create_draws(1, 1_234).allow_sampled_protocols(&["Other"]);
    assert_fails(describe_system(), scenario, ViolationKind::Panic);
}
