//! Real nodes open, migrate or refuse the data of a build with other types.

use serde_json::json;

use crate::cluster::create_project;
use crate::resumption::wait_until;
use crate::*;

const UP: &str = "cluster up --topology topologies/local.toml --data-dir data";

#[test]
fn a_changed_durable_struct_opens_correctly_or_is_refused() {
    let project = create_project("stored-types");
    let redeploy = |old_text, new_text, expected_exit_code| {
        project.run_pavane("cluster down --data-dir data", 0);
        project.replace_text("src/lib.rs", old_text, new_text);
        project.run_pavane(UP, expected_exit_code)
    };
    // The read also needs more than the default stack, and less than the checker's.
    project.replace_text(
        "src/lib.rs",
        "return primary.(*self.committed);",
        "primary.{ std::hint::black_box(&mut [0_u8; 32 << 20]); } return primary.(*self.committed);",
    );
    let read_register = || project.call_node("primary-0", "read", &json!({}));
    project.run_pavane(UP, 0);
    project.call_node("primary-0", "write", &json!({ "value": 7 }));

    redeploy(
        "version: u64,\n    pub value: u64,",
        "value: u64,\n    pub version: u64,",
        0,
    );
    assert_eq!(read_register(), json!({ "version": 1, "value": 7 }));

    project.replace_text(
        "src/lib.rs",
        "{ version, value }",
        "{ version, value, weight: 1 }",
    );
    let output = redeploy("pub value: u64,", "pub weight: u8, pub value: u64,", 2);
    assert_contains(
        &output.stderr,
        "the stored data lacks field `weight` of `Versioned`",
    );

    redeploy("pub weight", "#[pavane(added = 3)] pub weight", 0);
    assert_eq!(
        read_register(),
        json!({ "version": 1, "value": 7, "weight": 3 })
    );
}

#[test]
fn data_without_a_schema_needs_a_confirmation() {
    let project = Project::create("missing-executables");
    project.run_pavane(
        "cluster init --topology topologies/local.toml --data-dir data",
        0,
    );
    // Versions 0.1.0 and 0.2.0 wrote this version.
    let path = project.directory.join("data/cluster.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["version"] = 1.into();
    fs::write(path, manifest.to_string()).unwrap();

    let expected = "with `--unedited`";
    assert_contains(&project.run_pavane(UP, 2).stderr, expected);
    let mut node = Command::new(project.directory.join("data/bin/primary"));
    node.args(["--node", "primary-0", "--data-dir"])
        .arg(project.directory.join("data"));
    assert_contains(
        &run_command(&mut node, 1).stderr,
        "first run `pavane cluster init`",
    );
    project.run_pavane(&format!("{UP} --unedited"), 0);
}

pub const REPLICAS: [&str; 3] = ["shard-0-0", "shard-0-1", "shard-0-2"];

impl Project {
    pub fn create_replicated_pairs(name: &str) -> Self {
        let project = Self::create(name);
        let log_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../protocols/replicated-log");
        let dependency = format!(
            "[dependencies]\nreplicated-log = {{ path = {:?} }}",
            log_path.canonicalize().unwrap()
        );
        project.replace_text("Cargo.toml", "[dependencies]", &dependency);
        fs::write(
            project.directory.join("src/lib.rs"),
            include_str!("../fixtures/replicated_pairs.rs"),
        )
        .unwrap();
        fs::write(
            project.directory.join("topologies/local.toml"),
            "[[group]]\nkind = 'shard'\nreplicas = 3\n",
        )
        .unwrap();
        project
    }

    pub fn find_leader(&self) -> &'static str {
        let mut leader = None;
        wait_until("a leader", || {
            leader = REPLICAS
                .into_iter()
                .find(|name| self.get_node(name)["is_leader"] == true);
            leader.is_some()
        });
        leader.unwrap()
    }

    /// Retries the idempotent `procedure` across changes of the leader.
    pub fn call_leader(&self, procedure: &str, body: &Value) -> Value {
        let mut response = String::new();
        wait_until(procedure, || {
            response.clear();
            let mut stream = send_request(&self.get_address(self.find_leader()), procedure, body);
            stream.read_to_string(&mut response).is_ok() && response.starts_with("HTTP/1.1 200")
        });
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
    }
}

#[test]
fn replicas_read_the_entries_of_other_builds_and_suspend_an_instance_together() {
    let project = Project::create_replicated_pairs("replicated-pairs");
    let run_cluster =
        |arguments: &str| project.run_pavane(&format!("cluster {arguments} --data-dir data"), 0);
    let list_pairs = || project.call_leader("list_pairs", &json!({}));
    project.run_pavane(UP, 0);
    project.call_leader("put", &json!({ "key": 1 }));

    // One replica gets the new build, and pauses move the leadership to it and back.
    project.replace_text(
        "src/lib.rs",
        "first: u32,\n    pub second: u32,",
        "second: u32,\n    pub first: u32,",
    );
    project.declare_compatibility("topologies/local.toml");
    run_cluster("init --topology topologies/local.toml");
    run_cluster(&format!("restart {}", REPLICAS[0]));
    for (key, is_new_build) in [(2, true), (3, false)] {
        wait_until("a leader with the other build", || {
            run_cluster("status --wait");
            let leader = project.find_leader();
            let is_expected = (leader == REPLICAS[0]) == is_new_build;
            if !is_expected {
                run_cluster(&format!("pause {leader}"));
                project.find_leader();
                run_cluster(&format!("resume {leader}"));
            }
            is_expected
        });
        project.call_leader("put", &json!({ "key": key }));
        let expected = (1..=key).map(|first| json!({ "first": first, "second": 0 }));
        assert_eq!(list_pairs(), Value::from_iter(expected));
    }

    // An old leader would refuse an added field, or discard it.
    let added_field = "durable last_id: Cell<u64>, durable pairs";
    let assert_field_refused = || {
        project.replace_text("src/lib.rs", "durable pairs", added_field);
        let output = project.run_pavane(
            "cluster init --topology topologies/local.toml --data-dir data",
            2,
        );
        assert_contains(
            &output.stderr,
            "cannot read the new type of `Shard.last_id`",
        );
    };
    assert_field_refused();
    run_cluster("down");
    project.replace_text("src/lib.rs", added_field, "durable pairs");
    let parameters = "[parameters]\ndrop_unknown_fields = true\n[[group]]";
    project.replace_text("topologies/local.toml", "[[group]]", parameters);
    project.run_pavane(UP, 0);
    assert_field_refused();
    project.replace_text("topologies/local.toml", parameters, "[[group]]");

    run_cluster("down");
    project.replace_text(
        "src/lib.rs",
        "pub first",
        "#[pavane(added = 9)] pub third: u8, pub first",
    );
    project.run_pavane(UP, 0);
    let expected =
        Value::from_iter((1..=3).map(|first| json!({ "first": first, "second": 0, "third": 9 })));
    assert_eq!(list_pairs(), expected);

    // The leader may exit before it has responded.
    let _connection = send_request(
        &project.get_address(project.find_leader()),
        "remove_later",
        &json!({ "key": 4 }),
    );
    let mut id = Value::Null;
    wait_until("a leader that has suspended the instance", || {
        for name in REPLICAS {
            let node = project.get_node(name);
            if node["state"] == "stopped" {
                run_cluster(&format!("start {name}"));
            } else if node["is_leader"] == true {
                id = node["suspended_instances"][0]["id"].clone();
            }
        }
        id.is_string()
    });
    project.call_leader("put", &json!({ "key": 4 }));
    run_cluster(&format!("resolve {} retry", id.as_str().unwrap()));
    wait_until("the removal", || list_pairs() == expected);
}
