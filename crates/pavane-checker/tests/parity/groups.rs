//! A topology with `count = 3` has three groups, and one with `replicas = 3` has one.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes, check_with};

choreography! {
    protocol Groups;

    role Peer[] {}

    node peer { Peer }

    on request list_peers() at peer: Peer {
        peer.{ assert_eq!(context.list_group().len(), 3); }
    }

    on request test_size() at peer: Peer when (context.get_group_size() == 3) {}

    on request get_rank() -> Option<u32> at peer: Peer {
        return peer.(context.get_rank());
    }
}

fn create_scenario(request: impl pavane::Call) -> Scenario {
    Scenario::new("groups").add_request("peer", request)
}

#[test]
fn code_that_reads_its_group_passes_only_with_stated_groups() {
    let listing = create_scenario(list_peers::Request {});
    for scenario in [listing.clone(), create_scenario(test_size::Request {})] {
        let (report, _) = check_with(
            describe_system(),
            scenario.clone().add_nodes(nodes::peer(), 3),
            |_| {},
        );
        assert_eq!(report.result, Verdict::Incomplete, "{report}");
        assert!(format!("{report:#}").contains("add_groups"), "{report}");
        let report = assert_passes(describe_system(), scenario.add_groups(nodes::peer(), 1, 3));
        assert!(format!("{report:#}").contains("`replicas = 3`"), "{report}");
    }
    assert_fails(
        describe_system(),
        listing.add_groups(nodes::peer(), 3, 1),
        ViolationKind::Panic,
    );
}

#[test]
fn a_rank_needs_no_stated_groups() {
    let scenario = create_scenario(get_rank::Request {}).add_nodes(nodes::peer(), 3);
    assert!(
        assert_passes(describe_system(), scenario)
            .contracts
            .is_empty()
    );
}
