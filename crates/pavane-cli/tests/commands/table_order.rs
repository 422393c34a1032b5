//! A hash table with a fixed seed serves for lookups, and each use of its order is rejected.

use crate::*;

const SOURCE: &str = r#"
use pavane::{checker::prelude::*, prelude::*};

type Ids = std::collections::HashSet<u32, std::hash::BuildHasherDefault<std::hash::DefaultHasher>>;

#[derive(Debug, Default, pavane::borsh::BorshSerialize, pavane::borsh::BorshDeserialize)]
#[borsh(crate = "pavane::borsh")]
pub struct Pool<T>(T);

impl<T> Pool<T> {
    pub fn find_id<'a>(&'a self) -> Option<&'a u32> where &'a T: IntoIterator<Item = &'a u32> {
        (&self.0).into_iter().next()
    }
}

choreography! {
    protocol Pools;
    role Server { pool: Pool<Ids> }
    node server { Server }
    on request run() -> bool at server: Server {
        let ids: Ids = server.(Ids::from_iter([1, 2]));
        yield server;
        server.{ self.pool.0 = ids; }
        return server.(EXPRESSION);
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![Scenario::new("run").add_nodes(nodes::server(), 1).add_request("server", run::Request {})]
}
"#;

const LIBRARY_SOURCE: &str = "
#[derive(Debug, Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Ids(std::collections::HashSet<u32, std::hash::BuildHasherDefault<std::hash::DefaultHasher>>);

impl Ids {
    pub fn from_iter(ids: [u32; 2]) -> Self { Self(ids.into_iter().collect()) }
    pub fn has_id(&self, id: u32) -> bool { self.0.contains(&id) }
    pub fn find_id(&self) -> Option<&u32> { self.0.iter().next() }
}

pub fn is_full(ids: &Vec<u32>) -> bool { ids.len() == ids.capacity() }
";

pub fn write_files(project: &Project, files: &[(&str, &str)]) {
    for (path, text) in files {
        let path = project.directory.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
}

fn assert_verdicts(project: &Project, source: &str, lookup: &str, iterations: &[&str]) {
    let check_expression = |expression, exit_code| {
        let source = source.replace("EXPRESSION", expression);
        fs::write(project.directory.join("src/lib.rs"), source).unwrap();
        let output = project.run_pavane("check --threads 2", exit_code);
        // The search runs beside the inspection, which must withhold or discard its report.
        assert_eq!(output.stdout.contains("1 passed"), exit_code == 0);
        assert_eq!(output.stdout.is_empty(), exit_code != 0);
        output.stderr
    };
    check_expression(lookup, 0);
    for expression in iterations {
        assert_contains(
            &check_expression(expression, 2),
            "iterates over a `HashMap` or `HashSet`",
        );
    }
}

#[test]
fn the_order_is_rejected_behind_a_generic_type_and_in_a_debug_text() {
    let iterations = [
        "self.pool.find_id() == Some(&1)",
        r#"format!("{:?}", self.pool).contains("1, 2")"#,
    ];
    assert_verdicts(
        &Project::create("local-table"),
        SOURCE,
        "self.pool.0.contains(&1)",
        &iterations,
    );
}

#[test]
fn the_order_is_rejected_inside_a_crate_that_is_not_local() {
    let project = Project::create("external-table");
    // Cargo treats a vendored git source like any other that is not a path.
    let manifest = "package = { name = 'id-set', version = '1.0.0', edition = '2024' }\n\
                    dependencies.borsh = { version = '1', features = ['derive'] }";
    let configuration = "[source]\nvendor.directory = 'vendor'\n\
                         library = { git = 'file:///id-set', replace-with = 'vendor' }";
    let lock_entry = "\n[[package]]\nname = 'id-set'\nversion = '1.0.0'\n\
                      source = 'git+file:///id-set#0000000000000000000000000000000000000000'\n";
    project.run_pavane("project", 0);
    let lock_file = fs::read_to_string(project.directory.join("Cargo.lock")).unwrap() + lock_entry;
    write_files(
        &project,
        &[
            ("vendor/id-set/Cargo.toml", manifest),
            ("vendor/id-set/.cargo-checksum.json", r#"{"files":{}}"#),
            ("vendor/id-set/src/lib.rs", LIBRARY_SOURCE),
            (".cargo/config.toml", configuration),
            ("Cargo.lock", &lock_file),
        ],
    );
    project.replace_text(
        "Cargo.toml",
        "[dependencies]",
        "[dependencies]\nid-set.git = 'file:///id-set'",
    );
    let source = SOURCE.replace("type Ids =", "use id_set::Ids; //");
    // The type has no schema, so no frame can hold it.
    let source = source.replace("yield server;", "");
    assert_verdicts(
        &project,
        &source,
        "self.pool.0.has_id(1)",
        &["self.pool.0.find_id() == Some(&1)"],
    );
    let source = source.replace("EXPRESSION", "id_set::is_full(&vec![1])");
    fs::write(project.directory.join("src/lib.rs"), source).unwrap();
    let report = project.run_pavane("check --threads 2", 3).stdout;
    assert!(!report.contains("1 passed"), "{report}");
    assert_contains(
        &report,
        "`id_set::is_full` of the package `id-set`, which reads the capacity",
    );
    project.replace_text(
        "Cargo.toml",
        "[dependencies]",
        "[package.metadata.pavane]\ndeterministic-crates = ['id-set']\n[dependencies]",
    );
    project.run_pavane("check --threads 2", 0);
}

#[test]
fn a_namesake_of_a_dependency_is_inspected_without_incremental_builds() {
    let project = Project::create("namesake-table");
    let manifest = "package = { name = 'similar', version = '1.0.0', edition = '2024' }\n\
                    dependencies.borsh = { version = '1', features = ['derive'] }";
    let lines = LIBRARY_SOURCE
        .lines()
        .filter(|line| !line.contains("fn find_id") && !line.contains("fn is_full"));
    let library_source = String::from_iter(lines);
    write_files(
        &project,
        &[
            ("similar/Cargo.toml", manifest),
            ("similar/src/lib.rs", &library_source),
            (".cargo/config.toml", "build.incremental = false"),
        ],
    );
    project.replace_text(
        "Cargo.toml",
        "[dependencies]",
        "[dependencies]\nsimilar.path = 'similar'",
    );
    let source = SOURCE
        .replace("type Ids =", "use similar::Ids; //")
        .replace("yield server;", "");
    assert_verdicts(&project, &source, "self.pool.0.has_id(1)", &[]);
    write_files(&project, &[("similar/src/lib.rs", LIBRARY_SOURCE)]);
    assert_contains(
        &project.run_pavane("check --threads 2", 2).stderr,
        "`is_full` in crate `similar` reads the capacity",
    );
}
