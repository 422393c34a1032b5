//! An incomplete report names the largest smaller scenarios that pass.

use std::time::Duration;

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::prelude::*;

use crate::support::{assert_passes, check_with};

choreography! {
    protocol Polling;

    role Peer[ordered] { tick_count: u8 }

    node peer { Peer }

    on request ask(index: usize) at client: Peer {
        let server: Peer = client.(context.get_member_at::<Peer>(index));
        server.(()) -> client._: ();
    }

    /// A sixth node never answers.
    on request count_peers() at peer: Peer {
        wait peer.(context.count_members::<Peer>() < 6);
    }

    /// A peer that has ticked twice never answers.
    on request count_ticks() at peer: Peer {
        wait peer.(self.tick_count < 2);
    }

    on timer tick at peer: Peer every (Duration::from_secs(1)) {
        peer.{ self.tick_count += 1; }
    }
}

fn create_scenario(tick_limit: usize) -> Scenario {
    Scenario::new("polling")
        .add_nodes(nodes::peer(), 7)
        .limit_starts("tick", tick_limit)
        .add_request(Target::node("peer", 0), ask::Request { index: 3 })
}

/// Decoupled search decides no deadlocks, so its result is incomplete.
fn list_bounds(scenario: Scenario) -> Vec<String> {
    let (report, _) = check_with(describe_system(), scenario, |arguments| {
        arguments.engine = Some(Engine::Decoupled)
    });
    assert_eq!(report.result, Verdict::Incomplete, "{report}");
    let bounds = Vec::from_iter(report.completed_bounds.iter().map(ToString::to_string));
    assert!(
        bounds
            .iter()
            .all(|bound| report.to_string().contains(bound)),
        "{report}"
    );
    bounds
}

#[test]
fn progress_is_complete_up_to_the_largest_size_that_passes() {
    let scenario = create_scenario(0).add_request(Target::node("peer", 0), count_peers::Request {});
    let bounds = list_bounds(scenario);
    assert_eq!(
        bounds[0],
        "safety: complete at 7 nodes, 2 clients, and all budgets"
    );
    let expected =
        "progress: complete at 5 nodes, 2 clients, and all budgets; the next bound fails: ";
    assert!(bounds[1].starts_with(expected), "{bounds:?}");
}

#[test]
fn budgets_rise_at_the_least_size_that_the_requests_allow() {
    let scenario = create_scenario(3).add_request(Target::node("peer", 0), count_ticks::Request {});
    let expected = "progress: complete at 4 nodes, 2 clients, and at most 1 of each budget";
    let bounds = list_bounds(scenario);
    assert!(bounds[1].starts_with(expected), "{bounds:?}");
}

#[test]
fn a_pass_has_no_smaller_bounds() {
    assert_eq!(
        assert_passes(describe_system(), create_scenario(1)).completed_bounds,
        []
    );
}
