//! The results that `pavane check --mutations` and `pavane mutants` report.

use crate::*;

const SOURCE: &str = r#"
use pavane::{checker::prelude::*, prelude::*};

choreography! {
    protocol Starts;
    role Server { durable start_count: Cell<u64>, durable is_open: Cell<bool>, tick_count: u64 }
    node server { Server }
    on start count_start at server: Server {
        server.{ self.start_count.set(*self.start_count + 1); }
    }
    on timer count_ticks at server: Server every (Duration::from_secs(1)) {
        server.{ self.tick_count += 1; }
    }
    on request open_server() at server: Server { server.{ self.is_open.set(true); } }
    on request await_server() at server: Server { wait server.(*self.is_open); }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let create_scenario = |name| {
        Scenario::new(name).limit_other_starts(0).add_nodes(nodes::server(), 1).allow_restarts("server", 1, &[Disk::Intact])
    };
    let expect_starts = |name, count| {
        create_scenario(name).expect_node("the count is reached", move |node| {
            node.get_role::<Server>().is_some_and(|server| *server.start_count == count)
        })
    };
    let wait = create_scenario("wait")
        .add_setup(Setup::request("server", open_server::Request {}))
        .add_request("server", await_server::Request {});
    let failing = create_scenario("failing").add_node_invariant("it never holds", |_| false);
    vec![failing, expect_starts("one", 1), expect_starts("two", 2), expect_starts("three", 3), wait]
}
"#;

#[test]
fn only_a_violation_that_the_mutation_causes_catches_it() {
    let project = Project::create("mutation-results");
    fs::write(project.directory.join("src/lib.rs"), SOURCE).unwrap();
    for (scenario, field, fails_expectation, exit_code, expected) in [
        ("two", "start_count", true, 0, "caught"),
        ("two", "start_count", false, 1, "survived"),
        ("one", "start_count", true, 1, "survived"),
        // No run has three starts, with or without the mutation.
        ("three", "start_count", true, 2, "error"),
        ("failing", "start_count", false, 2, "error"),
        // The ticks leave the wait undecided.
        ("wait", "is_open", false, 3, "incomplete"),
        ("wait", "is_open", true, 3, "incomplete"),
    ] {
        let mutation = format!(
            "[[mutation]]\nname = 'volatile'\nscenario = '{scenario}'\n\
             volatile_field = 'Server.{field}'\nfails_expectation = {fails_expectation}"
        );
        fs::write(project.directory.join("mutations.toml"), &mutation).unwrap();
        let output = project.run_pavane("check --mutations --json --threads 2", exit_code);
        assert_eq!(
            output.parse_json()["mutations"][0]["result"],
            expected,
            "{mutation}"
        );
    }
}

const JOIN_SOURCE: &str = r#"
use pavane::{checker::prelude::*, prelude::*};

#[pavane::data]
pub struct Maximum(u8);

impl Join for Maximum {
    fn join(self, other: Self) -> Self { Self(self.0.max(other.0)) }
}

choreography! {
    protocol Joins;
    role Server {}
    role Worker[] {}
    node server { Server }
    node worker { Worker }
    on request poll_workers() at server: Server {
        let workers: [Worker] = server.(context.list_members::<Worker>());
        server.(()) -> workers._: ();
        workers.(Maximum(context.choose(2) as u8)) -> server._: join Maximum until all;
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let scenario = Scenario::new("join").add_nodes(nodes::server(), 1).add_nodes(nodes::worker(), 2);
    vec![scenario.add_request("server", poll_workers::Request {})]
}
"#;

#[test]
fn a_mutation_that_invalidates_a_join_does_not_survive() {
    let project = Project::create("mutated-join");
    fs::write(project.directory.join("src/lib.rs"), JOIN_SOURCE).unwrap();
    // A subtraction is not commutative, and that violation has no trace.
    for (method, expected) in [("saturating_sub", "not_reproduced"), ("min", "survived")] {
        let mutation = format!(
            "[[mutation]]\nname = 'method'\nscenario = 'join'\n\
             file = 'src/lib.rs'\nfind = '.max('\nreplace = '.{method}('"
        );
        fs::write(project.directory.join("mutations.toml"), mutation).unwrap();
        let output = project.run_pavane("check --mutations --json --threads 2", 1);
        let report = output.parse_json();
        assert_eq!(report["mutations"][0]["result"], expected, "{method}");
    }
}

/// The checker exits without a report if `first` alone is reset. The scenario `worker` has neither field.
const EXIT_SOURCE: &str = r#"
use pavane::{checker::prelude::*, prelude::*};

choreography! {
    protocol Exits;
    role Server { durable first: Cell<bool>, durable second: Cell<bool> }
    role Worker {}
    node server { Server }
    node worker { Worker }
    on request set_fields() at server: Server { server.{ self.first.set(true); self.second.set(true); } }
    on request ping_worker() at worker: Worker { worker.{} }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let server = Scenario::new("server")
        .add_nodes(nodes::server(), 1)
        .add_request("server", set_fields::Request {})
        .allow_restarts("server", 1, &[Disk::Intact])
        .add_node_invariant("`second` implies `first`", |node| {
            let server = node.get_role::<Server>().unwrap();
            *server.first || !*server.second || std::process::exit(9)
        });
    let worker = Scenario::new("worker").add_nodes(nodes::worker(), 1);
    vec![server, worker.add_request("worker", ping_worker::Request {})]
}
"#;

#[test]
fn a_volatile_field_reports_each_error_of_the_checker_except_its_absence() {
    let project = Project::create("volatile-field-errors");
    for entry in fs::read_dir(project.directory.join("src")).unwrap() {
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    fs::write(project.directory.join("src/lib.rs"), EXIT_SOURCE).unwrap();
    let find_mutant = |report: &Value, field: &str| {
        let change = format!("make `{field}` volatile");
        let mut mutants = report["mutants"].as_array().unwrap().iter();
        let mutant = mutants.find(|mutant| mutant["change"] == change);
        mutant.expect(&change).clone()
    };
    let list = project.run_pavane("mutants --list --json", 0).parse_json();
    let flags = ["first", "second"].map(|field| {
        let mutant = find_mutant(&list, field);
        format!(" --mutant {}", mutant["id"].as_str().unwrap())
    });
    let command = format!("mutants --json --threads 2{}", flags.concat());
    let report = project.run_pavane(&command, 1).parse_json();
    let first = find_mutant(&report, "first");
    assert_eq!(first["result"], "error");
    assert_contains(first["message"].as_str().unwrap(), "`process::exit`");
    assert_eq!(find_mutant(&report, "second")["result"], "survived");
}
