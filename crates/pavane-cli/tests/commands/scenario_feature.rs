//! A protocol whose nodes are built without its scenarios and without the checker.

use crate::*;

const ATTRIBUTE: &str = "#[cfg(feature = \"scenarios\")]";

fn create_project(name: &str) -> Project {
    let project = Project::create(name);
    project.replace_text(
        "Cargo.toml",
        "pavane = { ",
        "pavane = { default-features = false, ",
    );
    project.replace_text(
        "Cargo.toml",
        "[dependencies]",
        "[package.metadata.pavane]\nscenario-feature = 'scenarios'\n\
         [features]\ndefault = ['scenarios', 'other']\nother = []\nscenarios = ['pavane/checker']\n[dependencies]",
    );
    for item in ["mod scenarios;", "pub use scenarios::"] {
        project.replace_text("src/lib.rs", item, &format!("{ATTRIBUTE}\n{item}"));
    }
    let assertion = "const _: () = assert!(cfg!(feature = \"other\"));\nchoreography! {";
    project.replace_text("src/lib.rs", "choreography! {", assertion);
    project
}

#[test]
fn nodes_omit_the_scenarios_and_a_host_may_have_them() {
    let project = create_project("omitted-scenarios");
    project.run_pavane("check", 0);
    let run_build = |arguments| project.run_pavane(arguments, 0).parse_json();
    let build_id = run_build("build --json")["build_id"].clone();

    assert_eq!(
        run_build("build --json --incremental")["build_id"],
        build_id
    );

    // The host enables the protocol's default features.
    project.replace_text(
        "Cargo.toml",
        "[features]",
        "[workspace]\nmembers = ['host']\n[features]",
    );
    let directory = project.directory.join("host");
    fs::create_dir_all(directory.join("src")).unwrap();
    let manifest = "package = { name = 'scenario-host', edition = '2024' }\ndependencies.omitted-scenarios.path = '..'";
    fs::write(directory.join("Cargo.toml"), manifest).unwrap();
    let source = "fn main() { omitted_scenarios::list_scenarios(); }";
    fs::write(directory.join("src/main.rs"), source).unwrap();
    assert_eq!(
        run_build("build --json --host scenario-host")["build_id"],
        build_id
    );

    fs::write(
        project.directory.join("src/scenarios.rs"),
        "compile_error!(\"compiled\");",
    )
    .unwrap();
    assert_eq!(run_build("build --json")["build_id"], build_id);
    assert_contains(&project.run_pavane("check", 2).stderr, "error: compiled");
}

#[test]
fn feature_that_could_change_a_role_is_refused() {
    let project = create_project("changed-roles");
    project.replace_text(
        "src/lib.rs",
        "cfg!(feature = \"other\")",
        "cfg!(feature = \"scenarios\")",
    );
    assert_contains(
        &project.run_pavane("check", 2).stderr,
        "only on `mod` and `use` items",
    );
    project.replace_text(
        "Cargo.toml",
        "['pavane/checker']",
        "['pavane/checker', 'other']",
    );
    assert_contains(&project.run_pavane("build", 2).stderr, "enables `other`");
    project.replace_text(
        "Cargo.toml",
        "feature = 'scenarios'",
        "feature = 'scenario'",
    );
    assert_contains(
        &project.run_pavane("check", 2).stderr,
        "not a key of [features]",
    );
}
