//! A durable instance whose step panics is named, and an operator resolves it.

use serde_json::json;

use crate::resumption::wait_until;
use crate::*;

const WORKER: &str = "worker-0";

impl Project {
    /// Waits for the worker to exit, starts it, and returns the id of its one suspended instance.
    fn restart_after_panic(&self) -> String {
        wait_until("the panic", || self.get_node(WORKER)["state"] == "stopped");
        self.run_pavane("cluster start worker-0 --data-dir data", 0);
        let instances = self.get_node(WORKER)["suspended_instances"].clone();
        let [instance] = &instances.as_array().unwrap()[..] else {
            panic!("expected one instance in {instances}");
        };
        let id = instance["id"].as_str().unwrap();
        let status = self.run_pavane("cluster status --data-dir data", 0).stdout;
        let log = fs::read_to_string(self.directory.join("data/logs/worker-0.log")).unwrap();
        for expected in [id, "Division::divide", "attempt to divide by zero"] {
            assert_contains(&status, expected);
            assert_contains(&log, expected);
        }
        id.to_owned()
    }
}

#[test]
fn an_operator_resolves_a_durable_instance_that_panics() {
    let project = Project::create("suspension");
    let topology = "[[group]]\nkind = 'front'\n[[group]]\nkind = 'worker'\n";
    fs::write(
        project.directory.join("src/lib.rs"),
        include_str!("../fixtures/suspension.rs"),
    )
    .unwrap();
    fs::write(project.directory.join("topologies/local.toml"), topology).unwrap();
    project.run_pavane(
        "cluster up --topology topologies/local.toml --data-dir data",
        0,
    );
    let divide =
        |divisor: u32| project.call_node("front-0", "divide", &json!({ "divisor": divisor }));
    let divide_in_scope = |divisor: u32| {
        send_request(
            &project.get_address(WORKER),
            "divide_in_scope",
            &json!({ "cleanup_divisor": divisor }),
        )
    };
    let create_resolve = |id: &str, action: &str| {
        create_command(
            &project.directory,
            &format!("cluster resolve {id} {action} --data-dir data"),
        )
    };
    let wait_for_results = |expected: &[u32]| {
        wait_until("the results", || {
            project.call_node(WORKER, "list_results", &json!({})) == json!(expected)
        });
    };
    let output = run_command(&mut create_resolve("0123", "retry"), 2);
    assert_contains(
        &output.stderr,
        "no running node has a suspended instance `0123`",
    );

    divide(0);
    let id = project.restart_after_panic();
    divide(2);
    wait_for_results(&[30]);
    run_command(&mut create_resolve(&id, "abandon"), 0);

    let _connection = divide_in_scope(3);
    run_command(
        &mut create_resolve(&project.restart_after_panic(), "abandon"),
        0,
    );
    wait_for_results(&[30, 20]);

    let _connection = divide_in_scope(0);
    let id = project.restart_after_panic();
    // The cleanup panics before or after the node has confirmed.
    create_resolve(&id, "abandon").output().unwrap();
    assert_eq!(project.restart_after_panic(), id);
    run_command(&mut create_resolve(&id, "discard"), 0);

    divide(0);
    let id = project.restart_after_panic();
    project.call_node(WORKER, "set_addend", &json!({ "addend": 6 }));
    run_command(&mut create_resolve(&id, "retry"), 0);
    wait_for_results(&[30, 20, 10]);

    project.run_pavane("cluster restart --data-dir data", 0);
    assert_eq!(project.get_node(WORKER)["suspended_instances"], json!([]));
    wait_for_results(&[30, 20, 10]);
    let log = fs::read_to_string(project.directory.join("data/logs/worker-0.log")).unwrap();
    assert_contains(&log, "has_durable_instances=false");
}
