//! Which results of `pavane check --mutations` count as caught.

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
        Scenario::new(name).add_nodes(nodes::server(), 1).allow_restarts("server", 1, &[Disk::Intact])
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
