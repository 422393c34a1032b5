//! A search that a signal stops saves its checkpoint.

use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::*;

/// It has 12! orders, so no search ends.
const SOURCE: &str = r#"
use pavane::{checker::prelude::*, prelude::*};

choreography! {
    protocol Appender;
    role Server { values: Vec<u8> }
    node server { Server }
    on request append(value: u8) at server: Server {
        server.{ self.values.push(value); }
        emit server.(value);
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let scenario = Scenario::new("appends")
        .add_nodes(nodes::server(), 1)
        .add_event_monitor("any value", |_: &mut u8, _: &u8| Ok(()));
    vec![(0..12).fold(scenario, |scenario, value| scenario.add_request("server", append::Request { value }))]
}
"#;

/// The command becomes the checker, which installs its handlers before it starts the thread of a search.
fn has_search_started(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    status.starts_with("Name:\tpavane-check") && !status.contains("\nThreads:\t1\n")
}

#[test]
fn a_terminated_search_resumes_with_each_engine_and_reports_a_damaged_checkpoint() {
    let project = Project::create("terminated-search");
    fs::write(project.directory.join("src/lib.rs"), SOURCE).unwrap();
    for engine in ["stateful", "decoupled", "dpor"] {
        let arguments = format!("check --threads 2 --engine {engine} --checkpoint {engine}");
        let mut command = create_command(&project.directory, &arguments);
        let child = command
            .stdout(std::process::Stdio::piped())
            .spawn()
            .unwrap();
        let deadline = Instant::now() + Duration::from_secs(900);
        while !has_search_started(child.id()) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(20));
        }
        // A checkpoint belongs to one executable, and other tests build in the same target directory.
        let checker_path = project.parent.path().join(format!("checker-{engine}"));
        let executable_link = format!("/proc/{}/exe", child.id());
        run_command(
            Command::new("cp").arg(executable_link).arg(&checker_path),
            0,
        );
        kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
        let output = child.wait_with_output().unwrap();
        assert_contains(
            &String::from_utf8_lossy(&output.stdout),
            "a signal has stopped the search",
        );
        assert_eq!(output.status.code(), Some(3));
        let mut command = Command::new(checker_path);
        command
            .current_dir(&project.directory)
            .args(arguments.split(' '));
        let output = run_command(command.args(["--depth-limit", "1"]), 3);
        assert_contains(&output.stdout, "resumed from");
    }
    // In a race of the engines, the report is that of only one of them.
    let directory = project.directory.join("race");
    let mut command = Command::new(project.parent.path().join("checker-stateful"));
    let arguments = "check --threads 2 --switch-after 1 --time-limit 1 --checkpoint race";
    (command.current_dir(&project.directory)).args(arguments.split(' '));
    fs::create_dir(&directory).unwrap();
    let names = ["", ".decoupled"].map(|suffix| format!("terminated-search.appends{suffix}"));
    for name in &names {
        fs::write(directory.join(format!("{name}.checkpoint")), "damaged").unwrap();
    }
    let output = run_command(&mut command, 3);
    for name in names {
        assert_contains(
            &output.stdout,
            &format!("warning: did not resume from race/{name}.checkpoint"),
        );
    }
}
