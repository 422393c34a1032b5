//! Searches that must not end with a wrong violation, a wrong bound or a trace that does not replay.

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::checker::violation::ViolationKind;
use pavane::prelude::*;

use crate::support::{assert_fails, assert_passes, check_with};

#[pavane::data]
pub struct Started;

choreography! {
    protocol Reports;

    role Front { notice_count: u8 }
    role Back {}
    role Worker[] { step_count: u8 }

    node front { Front }
    node back { Back }
    node worker { Worker }

    on start announce_start at front: Front {
        emit front.(Started);
    }

    durable on request submit() at front: Front {
        let back: Back = front.(context.get_single_member::<Back>());
        front.(()) -> back._: ();
        spawn send_notice() at back;
    }

    /// The assertion fails only in a variant, after a duplicate.
    procedure send_notice() at back: Back {
        let front: Front = back.(context.get_single_member::<Front>());
        back.(()) -> front._: ();
        front.{ self.notice_count += 1; }
        assert front.(self.notice_count < 2 || draw_delay(context) == draw_delay(context));
    }

    on request fill_stack() at worker: Worker {
        yield worker;
        worker.{ self.step_count = recurse_deeply(48) + context.choose(8) as u8; }
    }

    /// It orders members, which refutes their symmetry.
    on request compare_members() at worker: Worker {
        worker.{ self.step_count = pavane::encode(&context.get_member()).iter().fold(0, |sum, byte| sum ^ byte); }
        yield worker;
        yield worker;
        yield worker;
    }
}

fn draw_delay(context: &mut Context) -> Duration {
    context.draw_duration(Duration::from_secs(1), Duration::from_secs(2))
}

/// Uses 128 KiB of stack for each level, and returns 0.
fn recurse_deeply(level_count: u8) -> u8 {
    let buffer = [0; 128 << 10];
    let buffer = std::hint::black_box(&buffer);
    level_count.checked_sub(1).map_or(0, recurse_deeply) + buffer[usize::from(level_count)]
}

fn create_scenario() -> Scenario {
    Scenario::new("reports")
        .add_nodes(nodes::front(), 1)
        .add_nodes(nodes::back(), 1)
        .add_nodes(nodes::worker(), 3)
}

#[test]
fn the_violation_of_a_variant_without_deadlocks_replays() {
    let scenario = create_scenario()
        .add_request("front", submit::Request {})
        .allow_restarts("back", 1, &[Disk::Empty])
        .require_variants(1)
        .set_engine(Engine::Decoupled);
    assert_fails(describe_system(), scenario, ViolationKind::Panic);
}

#[test]
fn the_report_has_the_limit_of_restarts_per_node() {
    let scenario = create_scenario().allow_restarts_per_node("worker", 2, &[Disk::Intact]);
    let text = format!("{:#}", assert_passes(describe_system(), scenario));
    assert!(
        text.contains("restarts of each worker with disks [Intact] <= 2"),
        "{text}"
    );
}

#[test]
fn the_bounds_name_the_kinds_that_restart_and_their_disks() {
    let scenario = create_scenario()
        .allow_restarts("front", UNLIMITED, &[Disk::Intact])
        .limit_restarts(2);
    let text = format!("{:#}", assert_passes(describe_system(), scenario));
    for expected in [
        "restarts of front in total <= 2",
        "restarts of front with disks [Intact] unlimited",
        "restarts of back and worker <= 0",
    ] {
        assert!(text.contains(expected), "{text}");
    }
}

#[test]
fn a_pass_names_the_checked_properties_and_the_unstarted_procedures() {
    let scenario = create_scenario().add_node_invariant("any node", |_| true);
    for (scenario, verdict, properties) in [
        (scenario.clone(), "complete", ", deadlock freedom"),
        (
            scenario.clone().require_progress(&[]),
            "complete",
            ", deadlock freedom, progress",
        ),
        (scenario.clone().allow_deadlock(), "safety only", ""),
        (scenario.set_engine(Engine::Decoupled), "safety only", ""),
    ] {
        let text = assert_passes(describe_system(), scenario).to_string();
        assert!(
            text.starts_with(&format!("reports: passed, {verdict} (")),
            "{text}"
        );
        let expected = format!(
            "): assertions, 1 invariant{properties}\n  never started: compare_members, fill_stack, submit\n"
        );
        assert!(text.ends_with(&expected), "{text}");
        assert_eq!(text.lines().count(), 2, "{text}");
    }
}

#[test]
fn the_start_and_the_setup_reach_goals() {
    for engine in [Engine::Stateful, Engine::Dpor, Engine::Decoupled] {
        let scenario = create_scenario()
            .add_setup(Setup::request("front", submit::Request {}))
            .expect_event("the node starts", |_: &Started| true)
            .expect_response("the setup is answered", |_: &submit::Request, ()| true);
        assert_passes(describe_system(), scenario.set_engine(engine));
    }
}

#[test]
fn a_state_of_the_setup_reaches_goals() {
    let get_count = |node: &NodeView| Some(node.get_role::<Front>()?.notice_count);
    let scenario = create_scenario()
        .add_setup(Setup::request("front", submit::Request {}))
        .expect_node("a node lacks the notice", move |node| {
            get_count(node) == Some(0)
        })
        .expect_views("the views lack the notice", get_count, |counts| {
            counts == [0]
        });
    assert_passes(describe_system(), scenario);
}

#[test]
fn every_engine_gives_a_step_a_large_stack() {
    let scenario = create_scenario()
        .add_request("worker", fill_stack::Request {})
        .add_request("worker", fill_stack::Request {});
    let random = scenario.clone().set_random_schedules(8, 100);
    for scenario in [scenario.set_engine(Engine::Decoupled), random] {
        let (report, _) = check_with(describe_system(), scenario, |_| {});
        assert!(report.violation.is_none(), "{report}");
    }
}

#[test]
fn a_search_without_symmetry_resumes_from_its_own_checkpoint() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = create_scenario()
        .add_request("worker", compare_members::Request {})
        .add_request("worker", compare_members::Request {})
        .set_engine(Engine::Stateful);
    let check_scenario = |depth_limit| {
        check_with(describe_system(), scenario.clone(), |arguments| {
            arguments.checkpoint = Some(directory.path().to_owned());
            arguments.depth_limit = depth_limit;
        })
        .0
    };
    assert_eq!(check_scenario(Some(1)).result, Verdict::Incomplete);
    let report = check_scenario(None);
    let text = format!("{report:#}");
    assert!(
        text.contains("without symmetry") && text.contains("resumed from"),
        "{text}"
    );
    assert_eq!(report.result, Verdict::Passed);
}
