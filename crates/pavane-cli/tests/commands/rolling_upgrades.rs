//! A protocol with a replicated role and a durable procedure changes without a stop, while two nodes are down.

use serde_json::json;

use crate::resumption::wait_until;
use crate::running_builds::run_cluster;
use crate::*;

const TOPOLOGY_PATH: &str = "topologies/local.toml";
const INIT: &str = "init --topology topologies/local.toml";
const ABSENT_REPLICA: &str = "manager-0-4";
const ATTEMPT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

/// No timeout of the protocol expires during the test.
const TOPOLOGY: &str = "parameters = { stripe_width = 2, data_count = 1, call_timeout = '1h' }
group = [
    { kind = 'manager', replicas = 5 },
    { kind = 'storage', count = 3 },
    { kind = 'worker' },
    { kind = 'writer' },
]";

/// The text before which each edit goes, and the edit. `MARK` precedes what needs a mark.
const EDITS: [(&str, &str); 7] = [
    (
        "pub data_count: u8,\n}",
        "MARK pub reason: Option<String>,\n",
    ),
    (
        "slot,\n            spare,",
        "reason: Some(format!(\"slot {slot}\")),\n",
    ),
    (
        "durable last_version",
        "MARK durable reasons: Sequence<Option<String>>,\n",
    ),
    (
        "self.layout.holders[plan.slot as usize] =",
        "self.reasons.push(plan.reason.clone());\n",
    ),
    (
        "let committer: Manager = worker.",
        "MARK worker.(plan.layout.committed_version) -> spare.version: u64;\n\
         MARK spare.(self.fragments.contains_key(&version)) -> worker.is_verified: bool;\n\
         MARK assert worker.(is_verified);\n",
    ),
    (
        "/// Overwrites the stripe",
        "MARK on request list_reasons() -> Vec<Option<String>> at manager: Manager {\n\
         return manager.(self.reasons.iter_from(0).cloned().collect());\n}\n",
    ),
    (
        "let survivors:",
        "worker.{ eprintln!(\"repairing slot {}\", plan.slot); }\n",
    ),
];

impl Project {
    /// Writes the fixture with all edits, and `mark` before those that need one.
    fn write_edited_stripes(&self, mark: &str) {
        let mut source = include_str!("../fixtures/stripes.rs").replace(
            "protocol StripeRepair;",
            "#[version(2)] protocol StripeRepair;",
        );
        for (position, edit) in EDITS {
            assert_eq!(source.matches(position).count(), 1, "{position}");
            source = source.replace(position, &(edit.replace("MARK", mark) + position));
        }
        fs::write(self.directory.join("src/lib.rs"), source).unwrap();
    }

    /// Returns `src/lib.rs:LINE` for the first line with `text`.
    fn find_location(&self, text: &str) -> String {
        let source = fs::read_to_string(self.directory.join("src/lib.rs")).unwrap();
        let index = source.lines().position(|line| line.contains(text)).unwrap();
        format!("src/lib.rs:{}", index + 1)
    }

    /// Calls `procedure` without parameters at the first node that satisfies `is_selected`, until that succeeds.
    /// A change of leader refuses a request, and a restart may lose one of its messages.
    pub fn call_until_answered(
        &self,
        is_selected: fn(&&Value) -> bool,
        procedure: &str,
        body: &Value,
    ) -> Value {
        let call_node = || {
            let status = run_cluster(self, "status --json", 0).parse_json();
            let node = status["nodes"].as_array()?.iter().find(is_selected)?;
            let mut stream = send_request(node["http_address"].as_str()?, procedure, body);
            stream.set_read_timeout(Some(ATTEMPT_TIMEOUT)).unwrap();
            let mut response = String::new();
            stream.read_to_string(&mut response).ok()?;
            let (_, body) = response
                .strip_prefix("HTTP/1.1 200")?
                .split_once("\r\n\r\n")?;
            serde_json::from_str(body).ok()
        };
        let mut result = None;
        wait_until(procedure, || {
            result = call_node();
            result.is_some()
        });
        result.unwrap()
    }

    fn call_manager(&self, procedure: &str) -> Value {
        self.call_until_answered(|node| node["is_leader"] == true, procedure, &json!({}))
    }

    fn list_instances(&self) -> Vec<Value> {
        let report = run_cluster(self, "instances --json", 0).parse_json();
        report["instances"].as_array().unwrap().clone()
    }

    /// Runs the node `name` with the executable of the first build, until it exits.
    fn run_first_build(&self, name: &str) -> String {
        let kind = name.split_once('-').unwrap().0;
        let mut command = Command::new(self.directory.join("first").join(kind));
        command.args(["--node", name, "--data-dir", "data"]);
        run_command(command.current_dir(&self.directory), 1).stderr
    }
}

#[test]
fn marked_edits_roll_out_back_and_forward_while_nodes_are_down() {
    let project = Project::create_replicated_pairs("stripes");
    fs::write(
        project.directory.join("src/lib.rs"),
        include_str!("../fixtures/stripes.rs"),
    )
    .unwrap();
    fs::write(project.directory.join(TOPOLOGY_PATH), TOPOLOGY).unwrap();
    run_cluster(&project, "up --topology topologies/local.toml", 0);
    run_command(
        Command::new("cp")
            .args(["-r", "data/bin", "first"])
            .current_dir(&project.directory),
        0,
    );
    let mut last_version = 0;
    let mut verify_write = || {
        let version =
            project.call_until_answered(|node| node["kind"] == "writer", "write", &json!({}));
        let previous_version = std::mem::replace(&mut last_version, version.as_u64().unwrap());
        assert!(last_version > previous_version);
        last_version
    };
    let first_version = verify_write();

    // A repair of the first version waits for the spare through the whole upgrade.
    let spare = project
        .call_manager("find_spare")
        .as_str()
        .unwrap()
        .to_owned();
    run_cluster(&project, &format!("kill {spare} {ABSENT_REPLICA}"), 0);
    let _connection = send_request(
        &project.get_address("worker-0"),
        "repair",
        &json!({ "slot": 0 }),
    );
    let verify_waiting_repair = || {
        let location = project.find_location("-> worker.is_stored");
        let mut instances = Vec::new();
        wait_until("the repair to wait for the spare", || {
            instances = project.list_instances();
            instances.len() == 1 && instances[0]["peers"] == json!([spare])
        });
        let instance = &instances[0];
        assert_eq!(instance["procedure"], "StripeRepair::repair");
        assert_eq!(instance["version"]["protocol"], 1);
        assert_eq!(instance["waits_for"], "a message from `spare`");
        assert!(
            instance["location"].as_str().unwrap().ends_with(&location),
            "{instance}"
        );
        instance["id"].clone()
    };
    let repair_id = verify_waiting_repair();
    let repair_time = std::time::Instant::now();

    project.write_edited_stripes("");
    let error = run_cluster(&project, INIT, 2).stderr;
    for (text, subject) in [
        ("pub reason:", "the field `RepairPlan.reason`"),
        ("durable reasons:", "the field `Manager.reasons`"),
        (
            "-> spare.version",
            "`worker.(plan.layout.committed_version) -> spare.version`",
        ),
    ] {
        let location = project.find_location(text);
        assert_contains(
            &error,
            &format!("{location}: {subject} is new; put `#[since(2)]` before it"),
        );
    }
    assert!(!error.contains("eprintln"), "{error}");

    project.write_edited_stripes("#[since(2)]");
    project.declare_compatibility(TOPOLOGY_PATH);
    for arguments in [
        INIT,
        "restart",
        "rollback",
        "restart",
        INIT,
        "restart worker-0",
    ] {
        run_cluster(&project, arguments, 0);
        verify_write();
    }
    assert_contains(
        &run_cluster(&project, "finalize", 2).stderr,
        "run a build without version 2",
    );
    run_cluster(&project, "restart", 0);
    assert_contains(
        &run_cluster(&project, "status", 0).stdout,
        "the cluster runs version 1; 8 of 8",
    );
    assert_contains(
        &run_cluster(&project, "finalize", 0).stdout,
        "Finalized version 2 on 8 nodes",
    );
    verify_write();
    assert_eq!(project.call_manager("list_reasons"), json!([]));
    assert_eq!(verify_waiting_repair(), repair_id);
    // The age includes the worker's earlier processes, and is exact to a second on each.
    let minimum_age = repair_time.elapsed().as_secs().saturating_sub(2);
    let age = project.list_instances()[0]["age_seconds"].as_u64().unwrap();
    assert!(age >= minimum_age, "{age} < {minimum_age}");
    assert_contains(
        &run_cluster(&project, "rollback", 2).stderr,
        "cannot be rolled back",
    );

    // The first start hears of the finalization from a peer, and the second reads its record.
    for name in [&spare, ABSENT_REPLICA, &spare] {
        assert_contains(
            &project.run_first_build(name),
            "the cluster has finalized version 2",
        );
    }
    verify_write();

    project.write_edited_stripes("");
    assert_contains(
        &run_cluster(&project, INIT, 2).stderr,
        "instances of version 1 still need `StripeRepair::repair`",
    );
    run_cluster(&project, &format!("start {spare} {ABSENT_REPLICA}"), 0);
    wait_until("the end of the first repair", || {
        project.list_instances().is_empty()
    });
    assert_eq!(
        project.call_node(&spare, "list_versions", &json!({})),
        json!([first_version])
    );
    // The writes have superseded that repair.
    assert_eq!(project.call_manager("list_reasons"), json!([]));
    assert_eq!(
        project.call_node("worker-0", "repair", &json!({ "slot": 1 })),
        true
    );

    // The marks are no longer needed.
    let manifest = fs::read_to_string(project.directory.join("Cargo.toml")).unwrap();
    let declaration = manifest
        .lines()
        .find(|line| line.starts_with("compatible-builds"))
        .unwrap();
    project.replace_text(
        "Cargo.toml",
        &format!("[package.metadata.pavane]\n{declaration}\n"),
        "",
    );
    project.declare_compatibility(TOPOLOGY_PATH);
    for arguments in [INIT, "restart"] {
        run_cluster(&project, arguments, 0);
    }
    verify_write();
    assert_eq!(project.call_manager("list_reasons"), json!(["slot 1"]));
}
