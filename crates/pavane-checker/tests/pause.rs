//! This test stops its whole process, so it has an executable of its own.

#[path = "choreographies/support.rs"]
#[allow(dead_code)]
mod support;

use std::process::Command;
use std::sync::Once;

use pavane::checker::prelude::*;
use pavane::checker::run::Verdict;
use pavane::prelude::*;

choreography! {
    protocol Paused;

    role Server {}

    node server { Server }
}

#[test]
fn a_pause_of_the_process_does_not_count_toward_the_step_timeout() {
    let pause = Once::new();
    let scenario = Scenario::new("paused")
        .add_nodes(nodes::server(), 1)
        .set_engine(Engine::Stateful)
        .add_node_invariant("the process continues", move |_| {
            // The call outlasts the pause by several polls of the supervisor.
            let script = "kill -STOP $PPID; sleep 6; kill -CONT $PPID; sleep 0.2";
            let run_script = || Command::new("sh").args(["-c", script]).status().unwrap();
            pause.call_once(|| assert!(run_script().success()));
            true
        });
    let (report, _) = support::check_with(describe_system(), scenario, |arguments| {
        arguments.step_timeout = Some(Duration::from_secs(5))
    });
    assert_eq!(report.result, Verdict::Passed, "{report}");
}
