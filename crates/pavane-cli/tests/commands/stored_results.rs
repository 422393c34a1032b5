//! When a checkpoint or the results of mutants apply to a later run.

use crate::*;

const SOURCE: &str = r#"
use pavane::{checker::prelude::*, prelude::*};

choreography! {
    protocol Doubling;
    role Server {}
    node server { Server }
    on request run(value: u8) at server: Server {
        server.{ assert_eq!(double_value(value), 2 * value); }
    }
}

fn double_value(value: u8) -> u8 {
    value + value
}

pub fn list_scenarios() -> Vec<Scenario> {
    let value = include_str!("value.txt").parse().unwrap();
    let names = std::collections::HashSet::<char>::from_iter('a'..='z');
    let scenario = Scenario::new(String::from_iter(names)).add_nodes(nodes::server(), 1);
    vec![scenario.add_request("server", run::Request { value })]
}
"#;

#[test]
fn stored_results_depend_on_every_input_of_the_scenarios() {
    let project = Project::create("stored-results");
    let write_file =
        |name, text| fs::write(project.directory.join("src").join(name), text).unwrap();
    write_file("lib.rs", SOURCE);
    write_file("value.txt", "3");

    let list = project.run_pavane("mutants --list --json", 0).parse_json();
    let mut mutants = list["mutants"].as_array().unwrap().iter();
    let mutant =
        mutants.find(|mutant| mutant["change"] == "replace `+` with `-` in `value + value`");
    let id = mutant.unwrap()["id"].as_str().unwrap();
    let command = format!("mutants --threads 2 --resume --mutant {id}");
    project.run_pavane(&command, 0);
    write_file("value.txt", "0");
    project.run_pavane(&command, 1);

    // The order of a hash table in `list_scenarios` is the same in each run, so a checkpoint is valid.
    let get_name = || {
        let output = project.run_pavane("check --json --threads 2 --checkpoint checkpoints", 0);
        output.parse_json()["scenarios"][0]["name"].clone()
    };
    assert_eq!(get_name(), get_name());

    let expression = r#"std::fs::read_to_string("src/value.txt").unwrap()"#;
    project.replace_text("src/lib.rs", r#"include_str!("value.txt")"#, expression);
    project.run_pavane(&command, 1);
    write_file("value.txt", "3");
    assert_contains(
        &project.run_pavane(&command, 0).stderr,
        "--resume keeps no result",
    );
}
