//! `pavane check` on a crate that uses Pavane's log and other libraries, and under limits of the system.

use crate::*;

const REPLICATED_SOURCE: &str = r#"
use pavane::{checker::prelude::*, prelude::*};

choreography! {
    protocol Counting;
    use protocol replicated_log::ReplicatedLog;
    use role replicated_log::Leader;
    use role replicated_log::Replica;

    role Counter { durable count: Cell<u64> }
    node counter { Leader, Replica, replicated Counter }
    node front { Front }
    role Front {}

    on request increment() -> u64 at counter: Counter {
        counter.{ *self.count += 1; }
        return counter.(*self.count);
    }

    on request ping() at front: Front {}
}

pub fn list_scenarios() -> Vec<Scenario> {
    let counter = Scenario::new("increment").add_nodes(nodes::counter(), 1).run_unreplicated("counter");
    let front = Scenario::new("ping").add_nodes(nodes::front(), 1);
    vec![counter.add_request("counter", increment::Request {}), front.add_request("front", ping::Request {})]
}
"#;

const LIBRARY_SOURCE: &str = "
use pavane::prelude::*;

choreography! {
    protocol Jobs;
    role Worker[] {}
    on request run_job(offset: u32) -> u32 at worker: Worker {
        let job: usize = worker.(context.choose(4_000));
        yield worker;
        assert worker.(!(is_inner(context.get_member()) && job == 3210));
        return worker.(offset);
    }
}

fn is_inner(_member: Member) -> bool { false }
";

const LIBRARY_USER_SOURCE: &str = r#"
use pavane::{checker::prelude::*, prelude::*};

choreography! {
    protocol Pool;
    use protocol jobs::Jobs;
    use role jobs::Worker;
    node worker { Worker }
}

pub fn list_scenarios() -> Vec<Scenario> {
    let request = jobs::run_job::Request { offset: 1 };
    vec![Scenario::new("jobs").add_nodes(nodes::worker(), 4).add_request("worker", request)]
}
"#;

fn get_checkout() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .ancestors()
        .nth(2)
        .unwrap()
}

/// Returns a project with the protocol `jobs` from a vendored git source, which also depends on `itoa`, as `serde_json` does.
fn create_library_user(name: &str, library_source: &str) -> Project {
    let project = Project::create(name);
    let manifest = "package = { name = 'jobs', version = '1.0.0', edition = '2024' }\n\
                    dependencies = { pavane = '*', itoa = '1' }";
    let configuration = format!(
        "patch.crates-io.pavane.path = {:?}\n[source]\nvendor.directory = 'vendor'\n\
         library = {{ git = 'file:///jobs', replace-with = 'vendor' }}",
        get_checkout().join("crates/pavane")
    );
    // Cargo reuses the build of a git source with the same revision.
    let revision = xxhash_rust::xxh3::xxh3_128(library_source.as_bytes());
    let lock_entry = format!(
        "\n[[package]]\nname = 'jobs'\nversion = '1.0.0'\nsource = 'git+file:///jobs#{revision:040x}'\n"
    );
    project.run_pavane("project", 0);
    let lock_file = fs::read_to_string(project.directory.join("Cargo.lock")).unwrap() + &lock_entry;
    crate::table_order::write_files(
        &project,
        &[
            ("vendor/jobs/Cargo.toml", manifest),
            ("vendor/jobs/.cargo-checksum.json", r#"{"files":{}}"#),
            ("vendor/jobs/src/lib.rs", library_source),
            (".cargo/config.toml", &configuration),
            ("Cargo.lock", &lock_file),
            ("src/lib.rs", LIBRARY_USER_SOURCE),
        ],
    );
    project.replace_text(
        "Cargo.toml",
        "[dependencies]",
        "[dependencies]\njobs.git = 'file:///jobs'",
    );
    project
}

#[test]
fn a_protocol_from_git_and_a_dependency_of_pavane_leave_a_check_complete() {
    let project = create_library_user("git-protocol", LIBRARY_SOURCE);
    assert_contains(
        &project.run_pavane("check --threads 2", 0).stdout,
        "passed, complete",
    );

    let call = "pub fn list_scenarios() -> Vec<Scenario> { itoa::Buffer::new().format(1_u64);";
    project.replace_text(
        "src/lib.rs",
        "pub fn list_scenarios() -> Vec<Scenario> {",
        call,
    );
    project.replace_text("Cargo.toml", "[dependencies]", "[dependencies]\nitoa = '1'");
    assert_contains(
        &project.run_pavane("check --threads 2", 3).stdout,
        "of the package `itoa`",
    );
}

#[test]
fn a_library_that_reads_the_index_of_a_node_is_checked_without_symmetry() {
    let source = LIBRARY_SOURCE.replace(
        "{ false }",
        "{ matches!(_member.get_node_index(), Some(1 | 2)) }",
    );
    let project = create_library_user("git-node-index", &source);
    let output = project.run_pavane("check --threads 1", 1).stdout;
    assert_contains(
        &output,
        "`jobs::is_inner` in crate `jobs` calls `Member::get_node_index`",
    );
}

#[test]
fn the_required_coverage_omits_the_log_of_another_workspace() {
    let project = Project::create("log-coverage");
    fs::write(project.directory.join("src/lib.rs"), REPLICATED_SOURCE).unwrap();
    let path = get_checkout().join("protocols/replicated-log");
    project.replace_text(
        "Cargo.toml",
        "[dependencies]",
        &format!("[dependencies]\nreplicated-log.path = {path:?}"),
    );
    let arguments = "check --threads 2 --json --results results --require-coverage";
    let report = project.run_pavane(arguments, 0).parse_json();
    let coverage = report["scenarios"][0]["coverage"].to_string();
    assert!(!coverage.contains("replicated-log"), "{coverage}");

    let report = project
        .run_pavane(&format!("{arguments} --scenario ping"), 1)
        .parse_json();
    let sites = report["unreached"].to_string();
    assert!(
        sites.contains("increment") && !sites.contains("replicated-log"),
        "{sites}"
    );
}

#[test]
fn a_limit_of_the_address_space_lowers_the_number_of_threads_or_is_an_error() {
    let project = Project::create("address-space");
    project.run_pavane("check --list", 0);
    // The limit would also apply to cargo and rustc.
    let path = get_target_directory().join("pavane/address-space/release/pavane-check");
    let run_checker = |limit_kib: u64, exit_code| {
        let script = format!("ulimit -v {limit_kib} && exec \"$0\" check --threads 32 --memory 1G");
        let mut command = Command::new("sh");
        command
            .current_dir(&project.directory)
            .args(["-c", &script])
            .arg(&path);
        run_command(&mut command, exit_code)
    };
    assert_contains(&run_checker(6 << 20, 0).stdout, "passed");
    assert_contains(&run_checker(400 << 10, 2).stderr, "lower `--threads`");
}
