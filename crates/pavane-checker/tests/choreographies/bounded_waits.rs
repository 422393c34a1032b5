//! Decoupled search decides deadlocks only where the form of the procedures excludes them.

use pavane::checker::prelude::*;
use pavane::checker::run::{Reduction, Verdict};
use pavane::prelude::*;
use pavane::{Call, NodeKind};

use crate::support::check_with;

choreography! {
    protocol Waits;

    role Reader {}
    role Waiter { is_ready: bool }
    role Deferrer { responders: Vec<Responder<()>> }
    role Retrier {}
    role Spinner { is_even: bool }
    role Asserter {}
    role Waker {}
    role Voter[] { is_ready: bool }

    #[optional] node reader { Reader }
    #[optional] node waiter { Waiter }
    #[optional] node deferrer { Deferrer }
    #[optional] node retrier { Retrier }
    #[optional] node spinner { Spinner }
    #[optional] node asserter { Asserter }
    #[optional] node waker { Waker }
    node voter { Voter }

    on request read() at reader: Reader {
        let voters: [Voter] = reader.(context.list_members::<Voter>());
        reader.(()) -> voters._: ();
        voters.(()) -> reader._: join () until all;
    }

    on request block() at waiter: Waiter {
        wait waiter.(self.is_ready);
    }

    on request postpone() at deferrer: Deferrer {
        defer deferrer.(|responder| self.responders.push(responder));
    }

    on request retry() at retrier: Retrier {
        call await_voters() at retrier;
    }

    procedure await_voters() at retrier: Retrier {
        let voters: [Voter] = retrier.(context.list_members::<Voter>());
        retrier.(()) -> voters._: ();
        voters.(None::<()>)? -> retrier.replies: join () until all or timeout (Duration::from_secs(1));
        if retrier.(!replies.is_met()) {
            call await_voters() at retrier;
        }
    }

    on request fail_late() at asserter: Asserter {
        let voter: Voter = asserter.(context.choose_member(&context.list_members::<Voter>()));
        voter.(None::<u8>)? -> asserter._: u8 timeout (Duration::from_secs(1)) else {
            assert asserter.(false);
        }
    }

    on request wake() at waker: Waker {
        let voters: [Voter] = waker.(context.list_members::<Voter>());
        waker.(()) -> voters._: ();
        wait voters.(self.is_ready) timeout (Duration::from_secs(1)) else {
            voters.{ self.is_ready = true; }
        }
    }

    on request spin() at spinner: Spinner {
        loop {
            spinner.{ self.is_even = !self.is_even; }
            yield spinner;
        }
    }
}

fn create_scenario<C: Call>(kind: NodeKind, request: C) -> Scenario {
    let name = kind.name;
    Scenario::new(name)
        .add_nodes(kind, 1)
        .add_nodes(nodes::voter(), 2)
        .allow_restarts("voter", 1, &[Disk::Intact])
        .add_request(name, request)
}

fn check_engine(scenario: Scenario, engine: Engine, disable: &[Reduction]) -> Verdict {
    let (report, _) = check_with(describe_system(), scenario, |arguments| {
        (arguments.engine, arguments.disable) = (Some(engine), disable.to_vec())
    });
    report.result
}

#[test]
fn receives_that_can_be_abandoned_need_no_search_for_deadlocks() {
    let scenario = create_scenario(nodes::reader(), read::Request {});
    assert_eq!(
        check_engine(scenario.clone(), Engine::Oracle, &[]),
        Verdict::Passed
    );
    assert_eq!(
        check_engine(scenario.clone(), Engine::Decoupled, &[]),
        Verdict::Passed
    );
    let disabled = [Reduction::BoundedWaits];
    assert_eq!(
        check_engine(scenario.clone(), Engine::Decoupled, &disabled),
        Verdict::Incomplete
    );
    assert_eq!(
        check_engine(scenario.require_progress(&[]), Engine::Decoupled, &[]),
        Verdict::Incomplete
    );
}

#[test]
fn each_way_to_wait_for_ever_leaves_decoupled_search_incomplete() {
    for scenario in [
        create_scenario(nodes::waiter(), block::Request {}),
        create_scenario(nodes::deferrer(), postpone::Request {}),
        create_scenario(nodes::retrier(), retry::Request {}),
        create_scenario(nodes::spinner(), spin::Request {}),
    ] {
        assert_eq!(
            check_engine(scenario, Engine::Decoupled, &[]),
            Verdict::Incomplete
        );
    }
}

#[test]
fn failure_behind_a_spent_budget_leaves_decoupled_search_incomplete() {
    let scenario = create_scenario(nodes::asserter(), fail_late::Request {});
    assert_eq!(
        check_engine(scenario.clone(), Engine::Stateful, &[]),
        Verdict::Violation
    );
    assert_eq!(
        check_engine(scenario, Engine::Decoupled, &[]),
        Verdict::Incomplete
    );
}

#[test]
fn budget_that_another_node_exhausts_is_reported_as_a_cutoff() {
    for (limit, expected) in [(1, true), (2, false)] {
        let scenario = create_scenario(nodes::waker(), wake::Request {})
            .limit_timeouts(limit)
            .set_engine(Engine::Decoupled);
        let (report, _) = check_with(describe_system(), scenario, |_| {});
        let bound = report.bounds.iter().find(|bound| bound.name == "timeouts");
        assert_eq!(
            bound.map(|bound| bound.cutoff_count > 0),
            Some(expected),
            "{report:#}"
        );
    }
}
