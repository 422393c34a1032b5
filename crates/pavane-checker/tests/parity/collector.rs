//! The collector of durable frames.

use std::sync::atomic::{AtomicBool, Ordering};

use pavane::checker::ReplayArguments;
use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::trace::ReplayEnd;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::assert_all_engines_fail;
use crate::support::{
    assert_engines_agree, assert_fails, assert_passes, check_with, create_arguments,
};

choreography! {
    protocol Collected;

    role Front { durable open_count: Cell<u8> }
    role Back { parameter is_refusing: bool = false, start_count: u8 }

    node front { Front }
    node back { Back }

    /// The collection of a refused instance frees its slot in `limit` without the decrement.
    durable on request submit() at front: Front limit (1) {
        front.{ *self.open_count += 1; }
        let back: Back = front.(context.get_single_member::<Back>());
        front.(()) -> back._: ();
        back.((!self.is_refusing).then_some(()))? -> front._: ();
        front.{ *self.open_count -= 1; }
    }

    /// The frame of the back remains, and is no initiator.
    durable on request occupy() at front: Front {
        let back: Back = front.(context.get_single_member::<Back>());
        front.(()) -> back._: ();
        back.{ self.start_count += 1; }
        front.(None)? -> back._: ();
    }

    /// Like `submit`, but only one of 2^20 random schedules withholds the reply.
    durable on request submit_rarely() at front: Front limit (1) {
        front.{ *self.open_count += 1; assert_eq!(*self.open_count, 1); }
        let back: Back = front.(context.get_single_member::<Back>());
        let mut depth: u8 = back.(0);
        while back.(depth < 20 && context.choose(2) == 0) {
            back.{ depth += 1; }
            yield back;
        }
        back.((depth < 20).then_some(()))? -> front._: ();
        front.{ *self.open_count -= 1; }
    }
}

fn create_scenario() -> Scenario {
    Scenario::new("collector")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::back(), 1)
        .add_request("front", submit::Request {})
        .add_request("front", submit::Request {})
        .allow_deadlock()
        .add_node_invariant("one instance is open", |node| {
            node.get_role::<Front>()
                .is_none_or(|front| *front.open_count <= 1)
        })
}

#[test]
fn a_collected_instance_frees_its_slot() {
    let scenario = create_scenario().set_parameter("is_refusing", true);
    assert_all_engines_fail(describe_system(), &scenario, ViolationKind::Invariant);
}

#[test]
fn an_instance_whose_message_is_late_is_not_collected() {
    let scenario = create_scenario().limit_collections(1);
    assert_passes(describe_system(), scenario.clone());
    assert_engines_agree(describe_system(), &scenario);
}

fn create_rare_collection() -> Scenario {
    Scenario::new("rare-collection")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::back(), 1)
        .add_request("front", submit_rarely::Request {})
        .add_request("front", submit_rarely::Request {})
        .allow_deadlock()
}

#[test]
fn a_collection_that_random_schedules_miss_is_explored() {
    let (report, _) = check_with(describe_system(), create_rare_collection(), |_| {});
    let kind = report.violation.as_ref().map(|violation| violation.kind);
    assert_eq!(kind, Some(ViolationKind::Panic), "{report}");
}

#[test]
fn decoupled_search_explores_a_collection_that_random_schedules_miss() {
    let scenario = create_rare_collection().set_engine(Engine::Decoupled);
    assert_fails(describe_system(), scenario, ViolationKind::Panic);
}

#[test]
fn a_collected_frame_makes_room_under_the_limit_of_frames() {
    let scenario = Scenario::new("frames")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::back(), 1)
        .set_parameter("Node.frame_limit", 1)
        .add_request("front", occupy::Request {})
        .add_request("front", occupy::Request {})
        .allow_deadlock()
        .add_node_invariant("the back starts once", |node| {
            (node.get_role::<Back>()).is_none_or(|back| back.start_count <= 1)
        });
    assert_passes(describe_system(), scenario.clone().limit_collections(0));
    assert_fails(describe_system(), scenario, ViolationKind::Invariant);
}

mod budgets {
    use pavane::checker::prelude::*;
    use pavane::prelude::*;

    choreography! {
        protocol Budgets;

        role Server {}
        node server { Server }

        durable on request hang() at server: Server {
            let peer: Server = server.(context.get_single_member::<Server>());
            peer.(None)? -> server._: ();
        }

        on request run_0() at server: Server {}
        on request run_1() at server: Server {}
        on request run_2() at server: Server {}
        on request run_3() at server: Server {}
        on request run_4() at server: Server {}
        on request run_5() at server: Server {}
        on request run_6() at server: Server {}
        on request run_7() at server: Server {}
        on request run_8() at server: Server {}
        on request run_9() at server: Server {}
        on request run_10() at server: Server {}
        on request run_11() at server: Server {}
        on request run_12() at server: Server {}
        on request run_13() at server: Server {}
        on request run_14() at server: Server {}
    }

    #[test]
    fn a_scenario_without_a_budget_left_for_the_collector_is_incomplete() {
        let scenario = Scenario::new("budgets")
            .add_nodes(nodes::server(), 1)
            .add_request("server", hang::Request {})
            .allow_deadlock();
        // The abandonments have the sixteenth.
        let scenario = (0..15).fold(scenario, |scenario, index| {
            scenario.limit_timeouts_in(&format!("run_{index}"), 1)
        });
        crate::assert_incomplete(describe_system(), scenario, "the collector may have work");
    }
}

#[test]
fn an_interrupted_search_for_work_of_the_collector_is_no_pass() {
    const TIME_LIMIT: Duration = Duration::from_secs(3);

    // Each search starts the node once, so the main search is the only one without a delay.
    let has_started = AtomicBool::new(false);
    let scenario = create_rare_collection()
        .set_engine(Engine::Stateful)
        .map_recoveries("front", move |_, recovery| {
            if has_started.swap(true, Ordering::Relaxed) {
                std::thread::sleep(TIME_LIMIT + Duration::from_millis(200));
            }
            vec![recovery]
        });
    let (report, _) = check_with(describe_system(), scenario, |arguments| {
        arguments.time_limit = Some(TIME_LIMIT)
    });
    assert_ne!(report.result, Verdict::Passed, "{report}");
}

fn create_swept_scenario() -> Scenario {
    Scenario::new("swept")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::back(), 1)
        .set_parameter("is_refusing", true)
        .add_request("front", submit::Request {})
        .allow_deadlock()
        .set_engine(Engine::Stateful)
}

#[test]
fn the_peak_of_a_search_with_the_default_sweep_replays() {
    let directory = tempfile::tempdir().unwrap();
    let checker = Checker::new("test", describe_system(), &[create_swept_scenario()]);
    let reports = checker.check_scenarios(&create_arguments(&directory), |_| {});
    let arguments = ReplayArguments {
        trace: reports.unwrap().remove(0).peak_trace_path.unwrap(),
        ..ReplayArguments::default()
    };
    assert_eq!(
        checker.replay_trace(&arguments).unwrap().end,
        ReplayEnd::Passed
    );
}

#[test]
fn the_search_with_the_default_sweep_resumes_from_its_own_checkpoint() {
    let directory = tempfile::tempdir().unwrap();
    // Only the search with the sweep has executions of this length.
    let check_scenario = |depth_limit| {
        check_with(describe_system(), create_swept_scenario(), |arguments| {
            arguments.checkpoint = Some(directory.path().to_owned());
            arguments.depth_limit = depth_limit;
        })
        .0
    };
    assert_eq!(check_scenario(Some(6)).result, Verdict::Incomplete);
    let report = check_scenario(None);
    assert_eq!(report.result, Verdict::Passed, "{report}");
    assert!(
        report
            .notes
            .iter()
            .any(|note| note.starts_with("resumed from")),
        "{report:#}"
    );
}

mod idle {
    use std::time::Duration;

    use pavane::NodeKind;
    use pavane::checker::prelude::*;
    use pavane::checker::system::SystemMachine;
    use pavane::prelude::*;

    choreography! {
        protocol Idle;

        role Plain[] {}
        role Guarded[] {}
        role Returning[] {}
        role Counting[] {}
        role Calling[] {}

        node plain { Plain }
        node guarded { Guarded }
        node returning { Returning }
        node counting { Counting }
        node calling { Calling }

        durable on request poll() at a: Plain {
            let peers: [Plain] = a.(context.list_members::<Plain>());
            peers.(true) -> a._: bool until all(true);
        }

        durable on request ask() at a: Guarded {
            let b: Guarded = a.(a);
            b.(false) -> a.is_ready: bool when (is_ready);
        }

        durable on request leave() at a: Returning {
            let peers: [Returning] = a.(context.list_members::<Returning>());
            if peers.(context.choose(2) == 0) {
                return;
            }
            peers.(()) -> a._: () until all;
        }

        durable on request count() at a: Counting {
            let peers: [Counting] = a.(context.list_members::<Counting>());
            peers.(()) -> a._: join () until count(9);
        }

        durable on request delegate() at a: Calling {
            call interrupt() at a;
        }

        procedure interrupt() at a: Calling {
            within a.(Duration::from_secs(1)) {
                yield a;
            }
        }
    }

    fn is_idle(kind: NodeKind, disk: Disk) -> bool {
        let name = kind.name;
        let scenario = (Scenario::new("idle").add_nodes(kind, 2)).allow_restarts(name, 1, &[disk]);
        let machine = SystemMachine::new(&describe_system(), &scenario, &[]);
        machine.expect("the scenario is valid").is_collector_idle()
    }

    #[test]
    fn the_collector_is_idle_only_if_every_awaited_message_comes() {
        assert!(is_idle(nodes::plain(), Disk::Intact));
        assert!(!is_idle(nodes::plain(), Disk::Empty));
        for kind in [
            nodes::guarded(),
            nodes::returning(),
            nodes::counting(),
            nodes::calling(),
        ] {
            assert!(!is_idle(kind.clone(), Disk::Intact), "{}", kind.name);
        }
    }
}
