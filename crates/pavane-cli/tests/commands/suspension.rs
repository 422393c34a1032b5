//! A durable instance whose step panics is named, and an operator resolves it.

use serde_json::json;

use crate::resumption::wait_until;
use crate::running_builds::run_cluster;
use crate::stored_types::REPLICAS;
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
    // The nodes unwind whatever the profile says.
    fs::create_dir_all(project.directory.join(".cargo")).unwrap();
    let configuration = "profile.release.panic = 'abort'";
    fs::write(project.directory.join(".cargo/config.toml"), configuration).unwrap();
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

fn start_payments_cluster(name: &str) -> Project {
    let project = Project::create_replicated_pairs(name);
    let source = include_str!("../fixtures/payments.rs");
    fs::write(project.directory.join("src/lib.rs"), source).unwrap();
    let settings = "[runtime]\nallow_fault_injection = true\n[[group]]";
    project.replace_text("topologies/local.toml", "[[group]]", settings);
    run_cluster(&project, "up --topology topologies/local.toml", 0);
    project
}

#[test]
fn instance_is_discarded_only_on_its_leader() {
    let project = start_payments_cluster("discarded-payments");
    project.call_leader("start_payments", &json!({}));
    let mut name = "";
    // The leader may exit before it has responded.
    wait_until("a request that is not refused", || {
        name = project.find_leader();
        let mut response = String::new();
        _ = send_request(&project.get_address(name), "clear_rate", &json!({}))
            .read_to_string(&mut response);
        !response.starts_with("HTTP/1.1 503")
    });
    wait_until("the panic", || project.get_node(name)["state"] == "stopped");
    project.find_leader();
    run_cluster(&project, &format!("start {name}"), 0);
    let id = project.get_node(name)["suspended_instances"][0]["id"].clone();
    let arguments = format!(
        "cluster resolve {} discard --data-dir data",
        id.as_str().unwrap()
    );
    let output = create_command(&project.directory, &arguments)
        .output()
        .unwrap();
    // The leadership returns to that replica by itself.
    if output.status.success() {
        assert_eq!(project.find_leader(), name);
    } else {
        assert_contains(&String::from_utf8_lossy(&output.stderr), "lead");
    }
}

#[test]
fn drain_runs_the_jobs_that_an_instance_awaits_and_needs_a_leader() {
    let project = start_payments_cluster("drained-payments");
    project.call_leader("add_jobs", &json!({}));
    run_cluster(&project, "down --drain", 0);

    run_cluster(&project, "up", 0);
    project.call_leader("start_payments", &json!({}));
    for name in REPLICAS {
        let peers = Vec::from_iter(REPLICAS.into_iter().filter(|&peer| peer != name));
        let partition = json!({ "drop_to": peers, "drop_from": peers, "drop_relayed": true });
        let mut stream = TcpStream::connect(project.get_address(name)).unwrap();
        stream
            .write_all(format_post("/partition", &partition).as_bytes())
            .unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
    }
    wait_until("a group without a leader", || {
        (REPLICAS.iter()).all(|name| project.get_node(name)["is_leader"] == false)
    });
    assert_contains(
        &run_cluster(&project, "down --drain --timeout 0", 2).stderr,
        "has no leader",
    );
}
