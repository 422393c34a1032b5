//! Values that the main search approximates: nonces, member names, durations and archived entries.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_passes, check_with};

const SECOND: Duration = Duration::from_secs(1);

choreography! {
    protocol Variants;

    role Peer[] { recovery_id: RecoveryId, durable last_token: Cell<Vec<u8>> }
    role Log[] {}
    role Journal { durable value: Cell<u8> }

    node peer { Peer }
    node journal { Log, replicated Journal }

    on start read_recovery at peer: Peer {
        peer.{ self.recovery_id = context.get_recovery().id; }
    }

    on request issue_token(is_rising: bool, is_nonce: bool) at peer: Peer {
        peer.{
            let token = match is_nonce {
                true => pavane::encode(&context.get_boot_nonce()),
                false => pavane::encode(&self.recovery_id),
            };
            let last = std::mem::replace(&mut *self.last_token, token.clone());
            assert!(last.is_empty() || token == last || (token > last) == is_rising);
        }
    }

    on request compare_peers(is_name: bool) at peer: Peer {
        let other: Peer = peer.(context.list_members::<Peer>().exclude(peer).get_single().unwrap());
        peer.(self.recovery_id) -> other.id: RecoveryId;
        other.(id == self.recovery_id) -> peer.is_equal: bool;
        assert peer.(if is_name { context.format_member(peer) == context.format_member(other) } else { is_equal });
    }

    on request compare_durations(case_index: u8) at peer: Peer {
        peer.{
            let is_short = context.draw_duration(SECOND, SECOND * 2) == SECOND;
            assert!(match case_index {
                0 => is_short == (context.draw_duration(SECOND, SECOND * 2) == SECOND),
                1 => is_short == context.get_sync_delay().is_zero(),
                2 => context.get_recent_sync_delay(SECOND) == context.get_sync_delay(),
                3 => context.get_rank().is_some(),
                _ => context.get_recent_sync_delay(SECOND) <= context.get_sync_delay(),
            });
        }
    }

    on request write_value(value: u8) at journal: Journal {
        journal.{ self.value.set(value); }
    }

    on request read_entries(forbidden_count: usize) at journal: Journal {
        if let Some(range) = journal.(context.get_entry_range()) {
            journal.{ context.request_entries(range.start); }
        } else {
            return;
        }
        wait journal.(context.has_supplied_entries());
        journal.{ assert_ne!(context.take_entry_changes("Journal.value").1.len(), forbidden_count); }
    }
}

fn create_peers(count: usize) -> Scenario {
    Scenario::new("variants").add_nodes(nodes::peer(), count)
}

#[track_caller]
fn assert_panics(scenario: Scenario) {
    let (report, text) = check_with(describe_system(), scenario, |_| {});
    let kind = report.violation.as_ref().map(|violation| violation.kind);
    assert_eq!(kind, Some(ViolationKind::Panic), "{report}{text}");
}

#[test]
fn encoded_nonces_and_recovery_ids_get_both_orders() {
    for (is_rising, is_nonce) in [(false, false), (false, true), (true, false), (true, true)] {
        let create_request = || issue_token::Request {
            is_rising,
            is_nonce,
        };
        assert_panics(
            create_peers(1)
                .add_request("peer", create_request())
                .add_request("peer", create_request())
                .allow_restarts("peer", 1, &[Disk::Intact]),
        );
    }
}

#[test]
fn two_nodes_get_distinct_recovery_ids_and_names() {
    for is_name in [false, true] {
        assert_panics(create_peers(2).add_request("peer", compare_peers::Request { is_name }));
    }
}

#[test]
fn durations_vary_independently_and_a_rank_may_be_absent() {
    for case_index in 0..4 {
        assert_panics(
            create_peers(1).add_request("peer", compare_durations::Request { case_index }),
        );
    }
}

#[test]
fn a_search_too_large_for_variants_prints_its_approximations() {
    let list_bounds = |node_count| {
        let scenario = create_peers(node_count)
            .add_request("peer", compare_durations::Request { case_index: 4 })
            .allow_sampled_variants();
        let report = assert_passes(describe_system(), scenario);
        ["nonce assignments", "independent timing values"]
            .map(|name| Some(report.bounds.iter().find(|bound| bound.name == name)?.limit))
    };
    assert_eq!(list_bounds(3), [Some(16), None]);
    assert_eq!(list_bounds(9), [Some(1); 2]);
}

#[test]
fn a_role_without_its_log_reads_each_number_of_archived_entries() {
    let create_scenario = |forbidden_count| {
        Scenario::new("entries")
            .add_groups(nodes::journal(), 1, 1)
            .run_unreplicated("journal")
            .add_request("journal", write_value::Request { value: 1 })
            .add_request("journal", write_value::Request { value: 2 })
            .add_request("journal", read_entries::Request { forbidden_count })
    };
    (0..=2).map(create_scenario).for_each(assert_panics);
    let report = assert_passes(
        describe_system(),
        create_scenario(3).allow_archived_entries(),
    );
    assert!(
        format!("{report:#}").contains("steps per archived entry <= 1"),
        "{report}"
    );
}
