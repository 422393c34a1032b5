//! A durable instance resumes after SIGKILL in each of its steps.

use std::time::{Duration, Instant};

use serde_json::json;

use crate::*;

const NODES: [&str; 3] = ["peer-0", "peer-1", "peer-2"];

/// The steps of `fixtures/resumption.rs` at each node. Their names hold the live variables.
const STEPS: [&[&str]; 3] = [
    &[
        "send-1",
        "add-10",
        "send-2",
        "multiply-20",
        "send-3",
        "add-30",
        "end",
    ],
    &["start", "decide-1", "decide-2", "even-2", "decide-3"],
    &["odd-0", "odd-1", "total-30"],
];

/// Only a failing test reaches it.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(
            start.elapsed() < TEST_TIMEOUT,
            "timed out waiting for {description}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

impl Project {
    /// Starts an instance, and kills and restarts the listed nodes inside each listed step.
    fn assert_resumption(&self, kills: &[(&str, &[&str])]) {
        let control = tempfile::tempdir_in(self.parent.path()).unwrap();
        let body = json!({ "directory": control.path() });
        for (step, _) in kills {
            fs::write(control.path().join(step), "").unwrap();
        }
        // A node that is stopped in a step does not report its status.
        let addresses = NODES.map(|node| self.get_address(node));
        let _connection = send_request(&addresses[0], "run", &body);
        for (step, nodes) in kills {
            wait_until(step, || !control.path().join(step).exists());
            for verb in ["kill", "start"] {
                self.run_pavane(
                    &format!("cluster {verb} {} --data-dir data", nodes.join(" ")),
                    0,
                );
            }
        }
        let list_steps = |address| read_response(send_request(address, "list_steps", &body));
        wait_until("the last step", || {
            list_steps(&addresses[0])
                .as_array()
                .unwrap()
                .contains(&json!("end"))
        });
        assert_eq!(
            json!(addresses.each_ref().map(|address| list_steps(address))),
            json!(STEPS),
            "{kills:?}"
        );
    }
}

#[test]
fn durable_instance_resumes_after_a_kill_in_every_step() {
    let project = Project::create("resumption");
    let source = include_str!("../fixtures/resumption.rs");
    fs::write(project.directory.join("src/lib.rs"), source).unwrap();
    // The short timeout makes the collector run during the kills.
    let topology =
        "[parameters]\nNode.abandon_timeout = '100ms'\n[[group]]\nkind = 'peer'\ncount = 3\n";
    fs::write(project.directory.join("topologies/local.toml"), topology).unwrap();
    project.run_pavane(
        "cluster up --topology topologies/local.toml --data-dir data",
        0,
    );

    project.assert_resumption(&[]);
    for (node, steps) in NODES.into_iter().zip(STEPS) {
        for step in steps {
            project.assert_resumption(&[(step, &[node])]);
            project.assert_resumption(&[(step, &NODES)]);
        }
    }
    // One instance that survives a kill of the whole cluster in every iteration.
    let steps = ["start", "odd-0", "even-2", "decide-3", "total-30", "end"];
    project.assert_resumption(&steps.map(|step| (step, &NODES[..])));

    let mut response = String::new();
    let mut stream = send_request(&project.get_address(NODES[0]), "withhold", &json!({}));
    stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert_contains(&response, "`withhold` was abandoned");
}
