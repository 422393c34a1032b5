//! `pavane project`, `pavane check` and `pavane replay`.

use crate::*;

fn get_trace_path(report: &Output) -> String {
    report.parse_json()["scenarios"][0]["trace_path"]
        .as_str()
        .unwrap()
        .to_owned()
}

impl Project {
    fn replay_trace(&self, trace_path: &str, expected_exit_code: i32) -> Output {
        run_command(
            create_command(&self.directory, "replay").arg(trace_path),
            expected_exit_code,
        )
    }
}

#[test]
fn new_crate_projects_and_passes_from_any_directory() {
    let project = Project::create("passing");
    let report = project
        .run_pavane("check --json --threads 2", 0)
        .parse_json();
    assert_eq!(report["scenarios"][0]["name"], "two-writes");
    assert_eq!(report["scenarios"][0]["result"], "passed");
    // The two clients count as nodes.
    assert_eq!(report["scenarios"][0]["node_count"], 3);
    run_command(
        &mut create_command(&project.directory.join("src"), "check --threads 2"),
        0,
    );
    run_command(
        &mut create_command(
            project.parent.path(),
            "check --threads 2 --manifest-path passing/Cargo.toml -p passing",
        ),
        0,
    );
    assert_contains(
        &project.run_pavane("check -p other", 2).stderr,
        "its protocol crates: passing",
    );
    assert_contains(
        &project.run_pavane("check --scenario other", 2).stderr,
        "two-writes",
    );

    let projection = project.run_pavane("project", 0).stdout;
    assert_contains(&projection, "assign_version");
    let backup_projection = project.run_pavane("project --role Backup", 0).stdout;
    assert_contains(&backup_projection, "self.stored");
    assert!(
        !backup_projection.contains("assign_version"),
        "{backup_projection}"
    );
    assert_eq!(
        project.run_pavane("project --json", 0).parse_json()["protocols"][0]["protocol"],
        "Register"
    );
    assert_contains(
        &project.run_pavane("project --mermaid", 0).stdout,
        "sequenceDiagram",
    );
    assert_contains(
        &project.run_pavane("project --role Other", 2).stderr,
        "Backup, Primary",
    );
}

#[test]
fn bug_gives_a_trace_that_is_the_same_in_another_directory() {
    let outputs = [(); 2].map(|()| {
        let project = Project::create("failing");
        project.replace_text("src/lib.rs", "until all or", "until count(1) or");
        let trace_path = get_trace_path(&project.run_pavane("check --json --threads 1", 1));
        let replay = project.replay_trace(&trace_path, 1).stdout;
        assert_contains(&replay, "no backup is behind the committed version");
        assert_contains(&replay, "src/lib.rs:");

        project.replace_text("src/lib.rs", "count(1)", "count(missing_variable)");
        assert_contains(&project.run_pavane("check", 2).stderr, "--> src/lib.rs:");
        (fs::read_to_string(trace_path).unwrap(), replay)
    });
    assert_eq!(outputs[0], outputs[1]);
}

#[test]
fn mutations_are_caught_and_leave_the_original_intact() {
    let project = Project::create("mutated");
    let trace_path = std::thread::scope(|scope| {
        scope.spawn(|| project.run_pavane("check --threads 2", 0));
        scope.spawn(|| project.run_pavane("check --threads 2 --mutation volatile-backup", 1));
        get_trace_path(
            &project.run_pavane("check --threads 2 --mutation one-acknowledgement --json", 1),
        )
    });
    assert_contains(
        &project.replay_trace(&trace_path, 1).stdout,
        "no backup is behind",
    );
    project.run_pavane("check --threads 2", 0);
    assert_contains(
        &project
            .run_pavane("check --threads 2 --mutations --suite quick", 0)
            .stdout,
        "2 of 2 mutations caught",
    );

    project.replace_text("mutations.toml", "count(1)", "count(2)");
    let report = project
        .run_pavane("check --threads 2 --mutations --json --partition 1/2", 1)
        .parse_json();
    assert_eq!(report["mutations"].as_array().unwrap().len(), 1);
    assert_eq!(report["mutations"][0]["result"], "survived");
    assert_generated_mutants_are_classified(&project);
}

fn assert_generated_mutants_are_classified(project: &Project) {
    // On a slow machine the decoupled engine would join. It delivers an answered message again, to test
    // that this has no effect, which turns the boundary mutant from `unreached` into `survived`.
    project.replace_text(
        "src/scenarios.rs",
        ".limit_timeouts(1)",
        ".limit_timeouts(1).set_engine(Engine::Stateful)",
    );
    // No scenario calls these. The mutant of the first `+` does not compile, and the deletion of
    // `+ 1` compiles only by itself, because it changes the type of the expression.
    let unused_code =
        "pub fn add_suffix(text: String, suffix: &str) -> Option<String> { Some(text + suffix) }
        pub fn sum_lengths(lengths: &[u64]) -> u64 { lengths.iter().map(|length| length + 1).sum() }";
    project.replace_text(
        "src/lib.rs",
        "impl Primary {",
        &format!("{unused_code}\nimpl Primary {{"),
    );
    let read_source = || fs::read(project.directory.join("src/lib.rs")).unwrap();
    let original_source = read_source();
    let boundary_change = "replace `>` with `>=` in `update.version > cell.version`";
    let expected_results = [
        ("make `stored` volatile", "caught"),
        ("lower the quorum `all` to `any`", "caught"),
        ("make `!acknowledgements.is_met()` false", "caught"),
        ("make `committed` volatile", "survived"),
        (boundary_change, "unreached"),
        ("return `None`", "unreached"),
        ("replace `+` with `-` in `text + suffix`", "unviable"),
        ("delete `+ 1` in `length + 1`", "survived"),
    ];
    let get_field = |report: &Value, change: &str, field: &str| {
        let mut mutants = report["mutants"].as_array().unwrap().iter();
        let mutant = mutants
            .find(|mutant| mutant["change"] == change)
            .expect(change);
        mutant[field].as_str().unwrap().to_owned()
    };
    let list = project.run_pavane("mutants --list --json", 0).parse_json();
    let flags =
        expected_results.map(|(change, _)| format!(" --mutant {}", get_field(&list, change, "id")));
    let command = format!("mutants --threads 2{}", flags.concat());
    let report = project
        .run_pavane(&format!("{command} --json"), 1)
        .parse_json();
    for (change, expected) in expected_results {
        assert_eq!(get_field(&report, change, "result"), expected, "{change}");
    }
    assert_eq!(read_source(), original_source);

    let resumed = project.run_pavane(&format!("{command} --resume"), 1);
    assert_eq!(resumed.stderr, "");
    assert_contains(&resumed.stdout, "+    if update.version >= cell.version {");
    let explanation = "[[survivor]]\nfile = 'src/lib.rs'\nreason = 'Reviewed.'";
    fs::write(project.directory.join("survivors.toml"), explanation).unwrap();
    assert_contains(
        &project.run_pavane(&format!("{command} --resume"), 0).stdout,
        "3 of 7 mutants caught, 4 explained, 0 unexplained",
    );
}

#[test]
fn workspace_root_checks_every_protocol_crate() {
    let directory = tempfile::tempdir().unwrap();
    let manifest =
        "[workspace]\nresolver = '3'\npackage.edition = '2024'\n[profile.release]\nopt-level = 0\n";
    fs::write(directory.path().join("Cargo.toml"), manifest).unwrap();
    let run_pavane = |arguments, expected_exit_code| {
        run_command(
            &mut create_command(directory.path(), arguments),
            expected_exit_code,
        )
    };
    run_pavane("new protocols/first", 0);
    run_pavane("new protocols/second", 0);
    let report = run_pavane("check --json --threads 2", 0).parse_json();
    assert_eq!(report["scenarios"][0]["package"], "first");
    assert_eq!(report["scenarios"][1]["package"], "second");
    run_pavane(
        "check -p second --threads 2 --mutation one-acknowledgement",
        1,
    );

    // While the first checker runs, it replaces the shared executable of the second, as a build would.
    let shared_path = get_target_directory().join("pavane/second/release/pavane-check");
    let header = "pub fn list_scenarios() -> Vec<Scenario> {";
    let statement = format!("std::fs::copy(\"/bin/false\", {shared_path:?}).unwrap();");
    let source_path = directory.path().join("protocols/first/src/scenarios.rs");
    let source = fs::read_to_string(&source_path).unwrap();
    assert_contains(&source, header);
    fs::write(
        source_path,
        source.replace(header, &format!("{header}{statement}")),
    )
    .unwrap();
    assert_contains(&run_pavane("check --threads 2", 0).stdout, "second: passed");
    assert_contains(
        &run_pavane("check -p first --checkpoint checkpoints", 2).stderr,
        "`list_scenarios` uses a file",
    );
    assert_contains(
        &run_pavane("build", 2).stderr,
        "select one protocol crate with -p: first, second",
    );
}

#[test]
fn conformance_compares_the_instances_of_a_new_crate() {
    let project = Project::create("conformance");
    let report = project
        .run_pavane("check --conformance --schedules 20 --json", 0)
        .parse_json();
    let scenario = &report["scenarios"][0];
    assert_eq!(scenario["violation"], Value::Null);
    assert_eq!(scenario["schedule_count"], 20);
    assert!(scenario["instance_count"].as_u64().unwrap() >= 20);

    // An early timeout keeps `a` on the path of `b`. An old disk makes a durable frame repeat steps.
    let source = r#"
        use pavane::{checker::prelude::*, prelude::*};
        choreography! {
            protocol Verdicts;
            role Peer {}
            node peer { Peer }
            on request run() at a: Peer {
                let b: Peer = a.(a);
                if b.(context.choose(2) == 0) { emit b.(0); emit a.(1); return; }
                b.(1) -> a._: u32 timeout (Duration::from_secs(1)) else { emit a.(1); }
            }
            durable on request repeat() at a: Peer { yield a; emit a.(2); yield a; emit a.(3); yield a; }
        }
        pub fn list_scenarios() -> Vec<Scenario> {
            let create = |name| Scenario::new(name).add_nodes(nodes::peer(), 1).allow_deadlock();
            vec![
                create("timeout").add_request("peer", run::Request {}).limit_timeouts(1),
                create("old-disk").add_request("peer", repeat::Request {}).allow_restarts("peer", 1, &[Disk::Old]),
            ]
        }"#;
    fs::write(project.directory.join("src/lib.rs"), source).unwrap();
    let report = project
        .run_pavane("check --conformance --json", 3)
        .parse_json();
    assert_eq!(report["scenarios"][0]["instance_count"], 200);
    assert_eq!(report["scenarios"][0]["undecided_count"], 0);
    assert_ne!(report["scenarios"][1]["undecided_count"], 0);
}

#[test]
fn type_errors_point_at_the_lines_of_the_choreography() {
    let project = Project::create("mistyped");
    let source = r#"pavane::choreography! {
        protocol Mistyped;
        role Peer[] { count: u32 }
        on request run() -> bool at a: Peer {
            let b: Peer = a.(context.get_member());
            a.("text") -> b.x: u32;
            b.{ self.missing += x; }
            return a.(self.count);
        }
    }"#;
    fs::write(project.directory.join("src/lib.rs"), source).unwrap();
    let stderr = project.run_pavane("project", 2).stderr;
    for location in ["src/lib.rs:6:16", "src/lib.rs:7:22", "src/lib.rs:8:23"] {
        assert_contains(&stderr, location);
    }
    assert_contains(&stderr, "3 previous errors");
}
