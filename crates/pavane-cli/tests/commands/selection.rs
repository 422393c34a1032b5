//! The flags that select the checks of one change.

use crate::*;

#[test]
fn patched_file_selects_mutations_and_max_duration_omits_scenarios() {
    let project = Project::create("selected-checks");
    let count_mutations = |file: &str| {
        let output = project.run_pavane(
            &format!("check --mutations --json --patched-file {file}"),
            0,
        );
        output.parse_json()["mutations"].as_array().unwrap().len()
    };
    let mutations = fs::read_to_string(project.directory.join("mutations.toml")).unwrap();
    let expected_count = mutations.matches("file = \"src/lib.rs\"").count();
    assert!(expected_count > 0);
    assert_eq!(count_mutations("./src/lib.rs"), expected_count);
    assert_eq!(count_mutations("src/scenarios.rs"), 0);
    let error = project
        .run_pavane("check --mutations --patched-file src/lb.rs", 2)
        .stderr;
    assert_contains(&error, "src/lb.rs is not a file");

    let list_scenarios = |seconds: u64| {
        project
            .run_pavane(
                &format!("check --list --results results --max-duration {seconds}"),
                0,
            )
            .stdout
    };
    let names = list_scenarios(0);
    let (first_name, other_names) = names.split_once('\n').unwrap();
    fs::write(
        project.directory.join("durations.toml"),
        format!("{first_name} = 10"),
    )
    .unwrap();
    assert_eq!(list_scenarios(10), names);
    assert_eq!(list_scenarios(9), other_names);
}
