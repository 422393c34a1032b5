//! Local code that is not deterministic, overflows or never returns.

use serde_json::json;

use crate::*;

const HELPER_SOURCE: &str = "
use std::sync::atomic::{AtomicBool, Ordering};

static FLAG: AtomicBool = AtomicBool::new(false);

pub fn set_flag() -> u64 {
    FLAG.swap(true, Ordering::Relaxed).into()
}

pub fn decrement_count(count: u64) -> u64 {
    count - 1
}
";

const HIDDEN_STATE_SOURCE: &str = r#"
#[derive(pavane::borsh::BorshSerialize)]
#[borsh(crate = "pavane::borsh")]
pub struct Prices(pub Vec<u64>, #[borsh(skip)] pub Option<u64>);

impl std::fmt::Debug for Prices {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}
"#;

fn create_project(name: &str) -> Project {
    let project = Project::create(name);
    fs::create_dir_all(project.directory.join("helper/src")).unwrap();
    for (path, text) in [
        ("src/lib.rs", include_str!("../fixtures/verdicts.rs")),
        ("helper/src/lib.rs", HELPER_SOURCE),
        (
            "helper/Cargo.toml",
            "package = { name = 'verdicts-helper', edition = '2024' }",
        ),
    ] {
        fs::write(project.directory.join(path), text).unwrap();
    }
    project.replace_text(
        "Cargo.toml",
        "[dependencies]",
        "[dependencies]\nverdicts-helper.path = 'helper'",
    );
    project
}

#[test]
fn local_code_is_deterministic_checked_for_overflow_and_limited() {
    let project = create_project("verdicts");
    let report = project
        .run_pavane("check --json --threads 2", 1)
        .parse_json();
    let scenarios = report["scenarios"].as_array().unwrap();
    assert_eq!(scenarios.len(), 16);
    for scenario in scenarios {
        let (_, expected) = scenario["name"].as_str().unwrap().split_once('.').unwrap();
        let verdict = scenario["violation"]
            .get("kind")
            .unwrap_or(&scenario["result"]);
        assert_eq!(verdict, expected, "{scenario:#}");
    }
    for (name, expected) in [
        ("wall-clock", "reads a clock"),
        ("dependency", "the static `verdicts_helper::FLAG`"),
    ] {
        let scenario = scenarios
            .iter()
            .find(|scenario| scenario["name"] == format!("{name}.nondeterminism"));
        let mut command = create_command(&project.directory, "replay");
        command.arg(scenario.unwrap()["trace_path"].as_str().unwrap());
        assert_contains(&run_command(&mut command, 1).stdout, expected);
    }

    for (flags, exit_code, expected) in [
        ("--step-timeout 0.5 --memory 4G", 1, "non-termination"),
        ("--time-limit 0.5 --memory 4G", 3, "the time limit"),
        ("--memory 200M --step-timeout 600", 3, "the memory limit"),
    ] {
        let arguments = format!("check --threads 2 --scenario recursion {flags}");
        assert_contains(&project.run_pavane(&arguments, exit_code).stdout, expected);
    }

    for (expression, expected) in [
        ("&count as *const u64 as u64 % 8", "reads a memory address"),
        (
            "std::thread::current().name().is_some().into()",
            "reads the identity of its thread",
        ),
        ("std::env::vars().count() as u64", "reads the environment"),
        ("vec![count].capacity() as u64", "reads the capacity"),
        (
            "std::collections::HashSet::<_, std::hash::BuildHasherDefault<std::hash::DefaultHasher>>
                ::from_iter([0, count]).into_iter().next().unwrap()",
            "iterates over a `HashMap` or `HashSet`",
        ),
    ] {
        let source = HELPER_SOURCE.replace("count - 1", expression);
        fs::write(project.directory.join("helper/src/lib.rs"), source).unwrap();
        let expected = format!("`decrement_count` in crate `verdicts_helper` {expected}");
        assert_contains(&project.run_pavane("check", 2).stderr, &expected);
    }
    let source = HELPER_SOURCE.replace("count - 1", "std::process::exit(count as i32)");
    fs::write(project.directory.join("helper/src/lib.rs"), source).unwrap();
    assert_contains(
        &project.run_pavane("check --threads 2", 2).stderr,
        "called `process::exit`",
    );
    let source = HELPER_SOURCE.replace("count - 1", "struct Counter(Box<std::sync::atomic::AtomicU64>);
         static COUNTER: std::sync::LazyLock<Counter> = std::sync::LazyLock::new(|| Counter(Box::default()));
         COUNTER.0.fetch_add(count, Ordering::Relaxed)");
    fs::write(project.directory.join("helper/src/lib.rs"), source).unwrap();
    assert_contains(
        &project.run_pavane("check", 2).stderr,
        "COUNTER` in crate `verdicts_helper` is mutable state",
    );

    fs::write(project.directory.join("helper/src/lib.rs"), HELPER_SOURCE).unwrap();
    project.replace_text(
        "src/lib.rs",
        "thread_local! {",
        &format!("{HIDDEN_STATE_SOURCE} thread_local! {{"),
    );
    assert_contains(
        &project.run_pavane("check", 2).stderr,
        "a hand-written `Debug`",
    );
}

#[test]
fn a_node_does_not_answer_with_a_wrapped_integer() {
    let project = Project::create("wrapping");
    project.replace_text(
        "src/lib.rs",
        "*self.last_version + 1",
        "*self.last_version - 1",
    );
    assert_contains(
        &project.run_pavane("check", 1).stdout,
        "attempt to subtract with overflow",
    );
    project.run_pavane(
        "cluster up --topology topologies/local.toml --data-dir data",
        0,
    );
    let mut stream = send_request(
        &project.get_address("primary-0"),
        "write",
        &json!({"value": 1}),
    );
    let mut response = String::new();
    // The node may reset the connection as it exits.
    _ = stream.read_to_string(&mut response);
    assert!(!response.contains("HTTP/1.1 200"), "{response}");
}

/// The closure sees the order of the members without exposing them.
#[test]
fn a_closure_that_numbers_members_through_a_cell_is_rejected() {
    let project = Project::create("member-order");
    let source = include_str!("../fixtures/member_order.rs");
    fs::write(project.directory.join("src/lib.rs"), source).unwrap();
    let error = project.run_pavane("check --threads 2", 2).stderr;
    assert_contains(&error, "asymmetry: `<pavane_core::member_map::Member");
    assert_contains(&error, "core::cell::Cell<");

    project.replace_text(
        "src/lib.rs",
        "|_| counter.replace(counter.get() + 1)",
        "{ let index = counter.take(); move |member| index + u32::from(member == peer) }",
    );
    project.run_pavane("check --threads 2", 0);
}

const NODE_INDEX_SOURCE: &str = r#"
use pavane::{checker::prelude::*, prelude::*};

choreography! {
    protocol Jobs;
    role Worker[] {}
    node worker { Worker }
    on request run_job() at worker: Worker {
        let job: usize = worker.(context.choose(4_000));
        yield worker;
        assert worker.(!(is_inner(context.get_member()) && job == 3210));
    }
    // The generated code of a scatter visits the members by id.
    procedure scatter() at worker: Worker {
        let others: [Worker] = worker.(context.list_members::<Worker>());
        worker.(|member| member) -> others._: Member;
    }
}

fn is_inner(member: Member) -> bool {
    matches!(member.get_node_index(), Some(1 | 2))
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![Scenario::new("jobs").add_nodes(nodes::worker(), 4).add_request("worker", run_job::Request {})]
}
"#;

#[test]
fn a_crate_that_reads_the_index_of_a_node_is_checked_without_symmetry() {
    let project = Project::create("node-index");
    fs::write(project.directory.join("src/lib.rs"), NODE_INDEX_SOURCE).unwrap();
    project.run_pavane("check --threads 1", 1);

    project.replace_text("src/lib.rs", "Some(1 | 2)", "None");
    let get_warnings = || {
        let report = project
            .run_pavane("check --json --threads 2", 0)
            .parse_json();
        report["scenarios"][0]["warnings"].to_string()
    };
    let warning = "`is_inner` in crate `node_index` calls `Member::get_node_index`";
    assert_contains(&get_warnings(), warning);
    let tables = "[package.metadata.pavane]\nsymmetric-functions = ['is_inner']\n[dependencies]";
    project.replace_text("Cargo.toml", "[dependencies]", tables);
    assert!(!get_warnings().contains("in crate"));
}
