//! In tests every use of an entry runs again, so a wrong key makes a search incomplete.

use std::sync::Arc;

use pavane::prelude::*;

use crate::run::check_machine;
use crate::scenario::{Disk, Scenario};
use crate::search::{Engine, Exploration, SearchOptions};
use crate::system::{Defect, SystemMachine};
use crate::transitions::Transitions;

choreography! {
    protocol Memo;

    role Front {}
    role Counter { durable value: Cell<u8> }
    /// A log without replicas, which restarts empty.
    role Log { durable start_count: Cell<u64>, has_seen_batch: bool }

    node front { Front }
    node counter { Log, replicated Counter }

    on start lead at log: Log {
        log.{ *self.start_count += 1; context.get_port_mut().start_role(*self.start_count); }
    }

    on condition commit at log: Log when (context.get_port().has_batch()) {
        log.{
            let port = context.get_port_mut();
            let index = port.get_applied_index() + u64::from(!port.take_batch().is_empty());
            port.commit_batch(index);
        }
    }

    on request increment() at front: Front {
        let counter: Counter = front.(context.get_single_member::<Counter>());
        counter.{ *self.value += 1; }
    }

    on request inspect_port() at front: Front {
        let log: Log = front.(context.get_single_member::<Log>());
        log.{ self.has_seen_batch = context.get_port().has_batch(); *self.start_count += 1; }
    }
}

fn search_scenario(has_step_memo: bool, defect: Option<Defect>) -> Exploration {
    let mut scenario = Scenario::new("memo")
        .add_nodes(nodes::front(), 1)
        .add_groups(nodes::counter(), 1, 1)
        .add_request("front", increment::Request {})
        .add_request("front", increment::Request {})
        .add_request("front", inspect_port::Request {})
        .allow_restarts("counter", 1, &[Disk::Intact]);
    (scenario.has_step_memo, scenario.defect) = (has_step_memo, defect);
    let machine = SystemMachine::new(&describe_system(), &scenario, &[]);
    let transitions = Transitions::new(Arc::new(machine.expect("the scenario is valid")));
    check_machine(&transitions, Engine::Oracle, &SearchOptions::default())
}

#[test]
fn the_memo_changes_no_state() {
    let [expected, actual] =
        [false, true].map(|has_step_memo| search_scenario(has_step_memo, None));
    assert!(
        actual.counterexample.is_none() && actual.incomplete_reason.is_none(),
        "{actual:?}"
    );
    assert_eq!(
        (actual.state_count, actual.transition_count),
        (expected.state_count, expected.transition_count)
    );
}

#[test]
fn a_key_without_the_port_or_the_disk_is_detected() {
    for defect in [Defect::IgnoredPortView, Defect::IgnoredDisk] {
        let reason = search_scenario(true, Some(defect)).incomplete_reason;
        assert!(
            reason.is_some_and(|reason| reason.contains("step-memo")),
            "{defect:?}"
        );
    }
}
