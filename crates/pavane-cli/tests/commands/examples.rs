//! Each crate in `examples/` starts from its topology and answers a request.

use serde_json::json;

use crate::*;

/// The package, the node, the procedure, its parameters and the expected response.
type Case = (&'static str, &'static str, &'static str, Value, Value);

#[rustfmt::skip]
fn list_cases() -> Vec<Case> {
    let title = "Types and Programming Languages";
    vec![
        ("abd-register", "proxy-0", "write", json!({ "value": 7 }), json!(null)),
        ("abd-register", "proxy-1", "read", json!({}), json!(7)),
        ("authentication", "agent-0", "log_in", json!({ "user": "operator", "password": "example" }), json!(1)),
        ("authentication", "service-0", "identify", json!({ "token": 1 }), json!("operator")),
        ("bookseller", "buyer-0", "buy", json!({ "title": title, "contribution": 50 }), json!({ "Ordered": { "delivery_days": 3 } })),
        ("bookseller", "buyer-1", "buy", json!({ "title": title, "contribution": 49 }), json!("Declined")),
        ("chain-replication", "link-2", "write", json!({ "value": "first" }), json!(1)),
        ("chain-replication", "link-1", "read", json!({}), json!("first")),
        // The priority of a process is its index with the 16 bits reversed.
        ("chang-roberts", "process-0", "elect", json!({}), json!(3u16.reverse_bits())),
        ("mergesort", "worker-0", "sort", json!({ "items": [5, -1, 3, 9, 3] }), json!([-1, 3, 3, 5, 9])),
        ("paxos", "proposer-0", "propose", json!({ "value": 4 }), json!(4)),
        ("paxos", "proposer-1", "propose", json!({ "value": 5 }), json!(4)),
        ("primary-backup", "primary-0", "put", json!({ "key": "k", "value": "v" }), json!(1)),
        ("primary-backup", "primary-0", "get", json!({ "key": "k" }), json!("v")),
        ("saga", "agency-0", "book_trip", json!({ "traveler": "first" }), json!(true)),
        ("saga", "agency-0", "book_trip", json!({ "traveler": "second" }), json!(false)),
        ("textbook-two-phase-commit", "coordinator-0", "commit", json!({ "transaction": 1 }), json!(true)),
        ("weighted-voting", "proxy-0", "write", json!({ "value": 7 }), json!(null)),
        ("weighted-voting", "proxy-0", "read", json!({}), json!(7)),
    ]
}

#[test]
fn every_example_answers_requests() {
    let examples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples");
    let cases = list_cases();
    for entry in fs::read_dir(examples).unwrap() {
        let source = entry.unwrap().path();
        let name = source.file_name().unwrap().to_str().unwrap();
        let parent = tempfile::tempdir().unwrap();
        let project = Project {
            // The stored traces replay on that package.
            package_name: (name != "textbook-two-phase-commit").then(|| name.to_owned()),
            directory: parent.path().into(),
            parent,
        };
        let mut command = create_command(&project.directory, "cluster up --data-dir data");
        command
            .arg("--manifest-path")
            .arg(source.join("Cargo.toml"));
        command
            .arg("--topology")
            .arg(source.join("topologies/local.toml"));
        run_command(&mut command, 0);

        let own_cases = Vec::from_iter(cases.iter().filter(|case| case.0 == name));
        assert!(!own_cases.is_empty(), "the example `{name}` has no case");
        for (_, node, procedure, body, expected) in own_cases {
            // Paxos answers null when a round times out, as it may on a slow machine.
            let is_final = |response: &Value| name != "paxos" || !response.is_null();
            let mut responses = (0..100).map(|_| project.call_node(node, procedure, body));
            assert_eq!(
                responses.find(is_final).as_ref(),
                Some(expected),
                "{name}: {procedure}"
            );
        }
    }
}

#[test]
fn traces_of_earlier_versions_reproduce_their_violations() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    for (version, expected) in [
        ("0.1.0", "right: Some(2)"),
        ("0.2.0", "right: Some(1)"),
        ("0.3.0", "right: Some(2)"),
        ("0.4.0", "right: Some(1)"),
        ("0.5.0", "right: Some(1)"),
        ("0.6.0", "right: Some(1)"),
    ] {
        let arguments = format!("replay --no-html tests/fixtures/trace-{version}.json");
        let output = run_command(&mut create_command(directory, &arguments), 1);
        assert_contains(&output.stdout, expected);
    }
}
