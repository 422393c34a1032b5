//! A step that fails in a continuation ends it, also where invariants and monitors do not apply.

use pavane::checker::prelude::*;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_incomplete;
use crate::support::{assert_fails, assert_passes};

const SECOND: Duration = Duration::from_secs(1);

#[pavane::data(json)]
#[derive(Copy)]
pub enum Defect {
    None,
    Assertion,
    AssertionInOneOutcome,
    AssertionAfterResponse,
    LeakAfterResponse,
}

choreography! {
    protocol Audit;

    role Front[] {}
    role Auditor { record_count: u8 }
    role Server { expiry: Timer, has_expired: bool, renewal_count: u8, lease: Timer }

    node front { Front }
    node auditor { Auditor }
    node server { Server }

    /// The response does not depend on the auditor, at which only a retry has the `defect`.
    on request record(defect: Defect) at front: Front {
        let auditor: Auditor = front.(context.get_single_member::<Auditor>());
        front.(defect) -> auditor.defect: Defect;
        auditor.{ self.record_count += 1; }
        if auditor.(self.record_count > 1) {
            spawn handle_repetition(defect) at auditor;
        }
        sleep front.(SECOND);
    }

    procedure handle_repetition(defect: Defect) at auditor: Auditor {
        assert auditor.(!matches!(defect, Defect::Assertion), "the record is repeated");
        assert auditor.(!matches!(defect, Defect::AssertionInOneOutcome) || context.choose(100) != 37);
        sleep auditor.(10 * SECOND);
        assert auditor.(!matches!(defect, Defect::AssertionAfterResponse));
        wait auditor.(!matches!(defect, Defect::LeakAfterResponse));
    }

    on request await_expiry() at server: Server {
        server.{ self.expiry.set(10 * SECOND, context); }
        wait server.(self.has_expired);
    }

    /// It ends after one renewal.
    on request await_early_expiry() at server: Server {
        server.{ self.expiry.set(3 * SECOND / 2, context); }
        wait server.(self.has_expired);
    }

    on timer expire at server: Server from self.expiry {
        server.{ self.has_expired = true; }
    }

    on timer renew at server: Server every (SECOND) when (self.expiry.is_set()) {
        server.{ self.renewal_count += 1; }
        assert server.(self.renewal_count < 3, "the third renewal fails");
    }

    on request await_lease() at server: Server {
        server.{ self.lease.set(3 * SECOND, context); }
        sleep server.(2 * SECOND);
        sleep server.(2 * SECOND);
        let is_early: bool = server.(self.lease.is_set());
        wait server.(!is_early);
    }

    on timer end_lease at server: Server from self.lease {
        let peer: Server = server.(context.get_single_member::<Server>());
        server.(()) -> peer._: ();
    }
}

fn create_audit(defect: Defect) -> Scenario {
    Scenario::new("audit")
        .add_nodes(nodes::front(), 2)
        .add_nodes(nodes::auditor(), 1)
        .add_request("front", record::Request { defect })
        .allow_permanent_failures("front", 1)
}

fn create_server(request: impl pavane::Call) -> Scenario {
    Scenario::new("server")
        .add_nodes(nodes::server(), 1)
        .add_request("server", request)
}

#[test]
fn a_failure_during_or_after_a_retry_is_a_violation() {
    for (defect, expected) in [
        (Defect::Assertion, ViolationKind::Panic),
        (Defect::AssertionInOneOutcome, ViolationKind::Panic),
        (Defect::AssertionAfterResponse, ViolationKind::Panic),
        (Defect::LeakAfterResponse, ViolationKind::LeakedFrame),
    ] {
        assert_fails(describe_system(), create_audit(defect), expected);
    }
}

#[test]
fn the_trace_of_a_retry_ends_with_the_step_that_fails() {
    let scenario = create_audit(Defect::Assertion);
    let text = assert_fails(describe_system(), scenario, ViolationKind::Panic);
    assert_eq!(text.matches("receives front#").count(), 2, "{text}");
}

#[test]
fn an_invariant_does_not_apply_to_a_retry() {
    let scenario = create_audit(Defect::None).add_node_invariant("one record", |node| {
        (node.get_role::<Auditor>()).is_none_or(|auditor| auditor.record_count <= 1)
    });
    assert_passes(describe_system(), scenario);
}

#[test]
fn a_procedure_that_is_not_fair_must_not_fail_during_a_wait() {
    let scenario = create_server(await_expiry::Request {}).require_progress(&["expire"]);
    assert_fails(describe_system(), scenario.clone(), ViolationKind::Panic);
    let limited = scenario.limit_starts("renew", 2);
    assert_incomplete(describe_system(), limited, "the third renewal fails");
}

#[test]
fn an_invariant_applies_after_a_start_that_is_not_fair() {
    let create_scenario = |limit| {
        create_server(await_early_expiry::Request {})
            .require_progress(&["expire"])
            .add_node_invariant("few renewals", move |node| {
                (node.get_role::<Server>()).is_none_or(|server| server.renewal_count <= limit)
            })
    };
    assert_fails(
        describe_system(),
        create_scenario(0),
        ViolationKind::Invariant,
    );
    assert_incomplete(
        describe_system(),
        create_scenario(1).limit_starts("renew", 1),
        "few renewals",
    );
    assert_passes(
        describe_system(),
        create_scenario(2).limit_starts("renew", 1),
    );
}

#[test]
fn an_omitted_timer_does_not_start_during_a_wait() {
    let scenario = create_server(await_early_expiry::Request {})
        .add_node_invariant("no renewal", |node| {
            (node.get_role::<Server>()).is_none_or(|server| server.renewal_count == 0)
        })
        .omit_procedure("renew");
    for scenario in [
        scenario.clone(),
        scenario.clone().require_progress_with_all_procedures(),
    ] {
        let report = assert_passes(describe_system(), scenario);
        assert!(report.contracts[0].contains("`renew`"), "{report}");
    }
    let limited = scenario.clone().limit_starts("renew", 0);
    assert_incomplete(describe_system(), limited, "no renewal");
    let without_expiry = scenario.omit_procedure("expire");
    assert_fails(describe_system(), without_expiry, ViolationKind::Deadlock);
}

#[test]
fn a_continuation_fires_timers_only_in_orders_that_the_drift_limit_allows() {
    let scenario = create_server(await_lease::Request {})
        .limit_starts("end_lease", UNLIMITED)
        .limit_clock_drift(0.01, SECOND / 2);
    for fair_procedures in [&["end_lease"][..], &[]] {
        let scenario = scenario.clone().require_progress(fair_procedures);
        assert_passes(describe_system(), scenario);
    }
}
