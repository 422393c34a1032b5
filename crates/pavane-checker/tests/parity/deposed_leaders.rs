//! The terms and the deposed leaders of a role that runs without its log.

use std::time::Duration;

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_engines_agree, assert_fails, assert_passes, check_with};

choreography! {
    protocol Epochs;

    role Gateway {}
    role Counter { durable epoch: Cell<u64>, term: Option<u64> }
    role Log {}

    node gateway { Gateway }
    node counter { Log, replicated Counter }

    on start raise_epoch at counter: Counter {
        counter.{ *self.epoch += 1; }
    }

    on request compare_epochs(lag_limit: u64) at gateway: Gateway {
        let source: Counter = gateway.(context.get_single_member::<Counter>());
        source.(*self.epoch) -> gateway.epoch: u64;
        let reader: Counter = gateway.(context.get_single_member::<Counter>());
        gateway.((epoch, lag_limit)) -> reader.query: (u64, u64);
        reader.{ assert!(query.0 <= *self.epoch + query.1, "the reader lags by more than lag_limit"); }
    }

    on request store_term() at counter: Counter {
        counter.{ self.term = Some(context.get_term().expect("a replicated role has a term")); }
    }
}

fn create_scenario(failover_count: usize) -> Scenario {
    Scenario::new("epochs")
        .add_nodes(nodes::gateway(), 1)
        .add_nodes(nodes::counter(), 1)
        .run_unreplicated("counter")
        .allow_restarts("counter", failover_count, &[Disk::Intact])
}

#[test]
fn every_deposed_leader_keeps_running() {
    for failover_count in 1..=3 {
        let create = |lag_limit| {
            create_scenario(failover_count)
                .add_request("gateway", compare_epochs::Request { lag_limit })
        };
        for engine in [Engine::Stateful, Engine::Decoupled] {
            let scenario = create(failover_count as u64 - 1).set_engine(engine);
            assert_fails(describe_system(), scenario, ViolationKind::Panic);
            assert_passes(
                describe_system(),
                create(failover_count as u64).set_engine(engine),
            );
        }
    }
    let scenario =
        create_scenario(2).add_request("gateway", compare_epochs::Request { lag_limit: 2 });
    assert_engines_agree(describe_system(), &scenario);
}

fn create_term_scenario(holds: fn(&NodeView, &Counter, u64) -> bool) -> Scenario {
    create_scenario(2)
        .add_request("counter", store_term::Request {})
        .add_node_invariant("the stored term is expected", move |node| {
            (node.get_role::<Counter>())
                .is_none_or(|counter| counter.term.is_none_or(|term| holds(node, counter, term)))
        })
}

#[test]
fn the_role_reads_the_term_that_properties_see() {
    let scenario = create_term_scenario(|node, counter, term| {
        node.get_leadership() == Some(term) && term >= *counter.epoch
    });
    assert_passes(describe_system(), scenario);
}

#[test]
fn a_failover_can_skip_terms() {
    let scenario = create_term_scenario(|_, counter, term| term == *counter.epoch);
    assert_fails(describe_system(), scenario, ViolationKind::Invariant);
}

fn create_sampled_scenario() -> Scenario {
    create_scenario(1)
        .add_request("gateway", compare_epochs::Request { lag_limit: 1 })
        .set_engine(Engine::Random)
}

#[test]
fn random_schedules_of_both_leader_models_are_counted() {
    let (report, _) = check_with(describe_system(), create_sampled_scenario(), |arguments| {
        arguments.schedules = Some(10)
    });
    assert_eq!(report.execution_count, Some(20), "{report}");
}

#[test]
fn a_later_search_names_the_time_limit_of_the_scenario() {
    let (report, _) = check_with(describe_system(), create_sampled_scenario(), |arguments| {
        arguments.schedules = Some(u64::MAX);
        arguments.time_limit = Some(Duration::from_millis(200));
    });
    let reason = report.incomplete_reason.as_deref().unwrap_or_default();
    assert!(
        reason.starts_with("the time limit of 0.2 s was reached"),
        "{report}"
    );
}
