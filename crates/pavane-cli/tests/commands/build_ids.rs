//! The id of a build, and the deployment of one with another id.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Child, Command, Stdio};

use serde_json::json;

use crate::running_builds::run_cluster;
use crate::{
    Project, assert_contains, create_command, get_target_directory, run_command, send_request,
};

const UP: &str = "up --topology topology.toml";
const INIT: &str = "init --topology topology.toml";

const DECISION_SOURCE: &str = "
use pavane::prelude::*;

const COMMIT_CODE: u8 = 1;

choreography! {
    protocol Decisions;
    role Server { is_open: bool, durable outcome: Cell<Option<bool>> }
    node server { Server }

    durable procedure finish(code: u8) at server: Server {
        wait server.(self.is_open);
        sleep server.(Duration::from_millis(500));
        server.{ self.outcome.set(Some(code == COMMIT_CODE)); }
    }

    durable procedure audit() at server: Server { sleep server.(Duration::from_millis(500)); }
    on timer start_audit at server: Server every (Duration::from_millis(50)) when (self.is_open) { spawn audit() at server; }

    on request commit() at server: Server { spawn finish(COMMIT_CODE) at server; }
    on request open() at server: Server { server.{ self.is_open = true; } }
    on request get_outcome() -> Option<bool> at server: Server { return server.(*self.outcome); }
}

pub fn list_scenarios() -> Vec<pavane::checker::Scenario> {
    Vec::new()
}
";

/// A node that runs as under a service manager, until it is dropped.
struct Service(Child);

impl Drop for Service {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn start_service(project: &Project, kind: &str, name: &str) -> Service {
    let mut command = Command::new(project.directory.join("data/bin").join(kind));
    command
        .args(["--data-dir", "data", "--node", name])
        .current_dir(&project.directory);
    let mut service = Service(command.stderr(Stdio::null()).spawn().unwrap());
    while project.get_node(name)["state"] != "serving" {
        assert_eq!(service.0.try_wait().unwrap(), None);
    }
    service
}

fn write_file(project: &Project, path: &str, text: &str) {
    let path = project.directory.join(path);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, text).unwrap();
}

fn create_project(name: &str, source: &str, topology: &str) -> Project {
    let project = Project::create(name);
    write_file(&project, "src/lib.rs", source);
    write_file(&project, "topology.toml", topology);
    project
}

fn get_build_id(project: &Project, variables: &[(&str, &str)]) -> String {
    let mut command = create_command(&project.directory, "build --json");
    let output = run_command(command.envs(variables.iter().copied()), 0);
    output.parse_json()["build_id"].as_str().unwrap().to_owned()
}

#[test]
fn edit_of_a_function_joins_a_cluster_only_after_a_declaration() {
    let source = include_str!("../fixtures/view_change.rs");
    let topology = "group = [{ kind = 'replica', count = 3 }]\nparameters = { view_timeout = '3600s', quorum_timeout = '3s' }";
    let project = create_project("edited-primary", source, topology);
    let append_value = || project.call_node("replica-0", "append", &json!({ "value": 1 }));
    run_cluster(&project, UP, 0);
    let old_id = project.get_node("replica-0")["build_id"].clone();
    assert_eq!(append_value(), 0);

    project.replace_text("src/lib.rs", "(view as usize %", "((view + 1) as usize %");
    assert_contains(
        &run_cluster(&project, INIT, 2).stderr,
        "not declared compatible",
    );

    // Without its peers' refusal, this second primary would acknowledge index 0 too.
    run_cluster(&project, "kill replica-1", 0);
    project.run_pavane("build --output-dir data/bin", 0);
    assert_contains(
        &run_cluster(&project, "start replica-1", 2).stderr,
        "not declared compatible",
    );
    let service = start_service(&project, "replica", "replica-1");
    let stream = send_request(
        &project.get_address("replica-1"),
        "append",
        &json!({ "value": 2 }),
    );
    assert_contains(
        &std::io::read_to_string(stream).unwrap(),
        "no quorum acknowledged",
    );
    assert_contains(
        &run_cluster(&project, "status", 0).stdout,
        "not declared compatible",
    );
    drop(service);

    write_file(&project, "src/lib.rs", &format!("{source}// A comment.\n"));
    project.declare_compatibility("topology.toml");
    for arguments in [INIT, "start replica-1", "kill replica-2"] {
        run_cluster(&project, arguments, 0);
    }
    assert_eq!(project.get_node("replica-0")["build_id"], old_id);
    assert_ne!(project.get_node("replica-1")["build_id"], old_id);
    // The primary may still delay its next connection to the peer that it has refused.
    let is_acknowledged = |_| {
        let stream = send_request(
            &project.get_address("replica-0"),
            "append",
            &json!({ "value": 3 }),
        );
        std::io::read_to_string(stream)
            .unwrap()
            .starts_with("HTTP/1.1 200")
    };
    assert!((0..10).any(is_acknowledged));

    // The declaration does not cover a further edit.
    project.replace_text("src/lib.rs", "(view as usize %", "((view + 1) as usize %");
    assert_contains(
        &run_cluster(&project, INIT, 2).stderr,
        "not declared compatible",
    );
}

#[test]
fn instances_are_drained_before_another_build_starts() {
    let topology = "group = [{ kind = 'server' }]\nruntime = { drain_timeout = '1ms' }";
    let project = create_project("drained", DECISION_SOURCE, topology);
    let call_server = |procedure| project.call_node("server-0", procedure, &json!({}));
    run_cluster(&project, UP, 0);
    call_server("commit");
    project.replace_text("src/lib.rs", "u8 = 1", "u8 = 0");
    assert_contains(
        &run_cluster(&project, INIT, 2).stderr,
        "`Decisions::finish`",
    );
    assert_contains(
        &run_cluster(&project, "down --drain --timeout 0", 2).stderr,
        "no node was stopped",
    );
    call_server("open");
    for arguments in ["down --drain", UP] {
        run_cluster(&project, arguments, 0);
    }
    assert_eq!(call_server("get_outcome"), true);

    // The only node needs no declaration while it has no instance.
    for arguments in ["rollback", "restart"] {
        run_cluster(&project, arguments, 0);
    }
    call_server("commit");
    run_cluster(&project, "down", 0);
    assert_contains(
        &run_cluster(&project, UP, 2).stderr,
        "cannot resume a stored instance",
    );
}

#[test]
fn drain_fails_if_a_stopped_node_has_a_durable_instance() {
    let topology = "group = [{ kind = 'server' }]";
    let project = create_project("undrained", DECISION_SOURCE, topology);
    run_cluster(&project, UP, 0);
    // The instance is stored before the response, and waits for `open`, which is never called.
    project.call_node("server-0", "commit", &json!({}));
    run_cluster(&project, "kill server-0", 0);
    let mut command = create_command(&project.directory, "cluster down --drain --data-dir data");
    assert!(
        !command.output().unwrap().status.success(),
        "`down --drain` succeeded although server-0 has a durable instance"
    );
}

#[test]
fn restart_fails_for_a_node_of_a_service_manager() {
    let project = Project::create("service-manager");
    for arguments in ["up --topology topologies/local.toml", "kill backup-1"] {
        run_cluster(&project, arguments, 0);
    }
    let _service = start_service(&project, "backup", "backup-1");
    for arguments in ["restart", "restart backup-1"] {
        assert_contains(
            &run_cluster(&project, arguments, 2).stderr,
            "another program runs: backup-1;",
        );
    }
}

/// Waits until `server-0` has recorded that it serves with the installed build.
fn wait_for_service_record(project: &Project) {
    let directory = pavane_runtime::config::ClusterDirectory::new(project.directory.join("data"));
    while !directory.has_served("server-0", &directory.get_root().join("bin/server")) {
        assert_eq!(project.get_node("server-0")["state"], "serving");
    }
}

#[test]
fn rollback_of_a_stopped_cluster_keeps_a_build_that_opens_its_data() {
    let project = create_project(
        "stopped-rollback",
        DECISION_SOURCE,
        "group = [{ kind = 'server' }]",
    );
    for field in ["is_open: bool, durable count: Cell<u8>,", ""] {
        run_cluster(&project, UP, 0);
        wait_for_service_record(&project);
        run_cluster(&project, "down", 0);
        if !field.is_empty() {
            project.replace_text("src/lib.rs", "is_open: bool,", field);
        }
    }
    assert_contains(
        &run_cluster(&project, "rollback", 2).stderr,
        "`Server.count`",
    );
}

#[test]
fn rollback_installs_the_build_that_a_service_manager_has_run() {
    let topology = "group = [{ kind = 'server' }]\nmachine = [{ name = 'a', host = '127.0.0.1' }]";
    let project = create_project("managed-rollback", DECISION_SOURCE, topology);
    let path = project.directory.join("data/bin/server");
    run_cluster(&project, INIT, 0);
    let service = start_service(&project, "server", "server-0");
    wait_for_service_record(&project);
    drop(service);
    let expected = fs::read(&path).unwrap();
    fs::create_dir(project.directory.join("next")).unwrap();
    for suffix in [b"1", b"2"] {
        let next_path = project.directory.join("next/server");
        fs::write(&next_path, [&expected[..], suffix].concat()).unwrap();
        fs::set_permissions(next_path, fs::metadata(&path).unwrap().permissions()).unwrap();
        run_cluster(&project, "init --executables next", 0);
    }
    run_cluster(&project, "rollback", 0);
    assert!(fs::read(&path).unwrap() == expected, "the build never ran");
}

/// Creates a project with a dependency that its code does not name, and that has a build script.
fn create_dependent_project() -> Project {
    let project = create_project("inputs", DECISION_SOURCE, "");
    project.replace_text(
        "Cargo.toml",
        "[dependencies]",
        "[dependencies]\ncodes = { path = 'codes' }",
    );
    let script = r#"fn main() {
        let directory = std::env::var("OUT_DIR").unwrap();
        std::fs::write(format!("{directory}/limit.rs"), format!("pub const LIMIT: u8 = 1; // {directory}")).unwrap();
    }"#;
    let library = r#"include!(concat!(env!("OUT_DIR"), "/limit.rs"));
        pub const MODE: Option<&str> = option_env!("CODE_MODE");
        pub const TABLE: &str = include_str!("../table.txt");"#;
    for (path, text) in [
        (
            "codes/Cargo.toml",
            "package = { name = 'codes', edition = '2024' }\nfeatures = { strict = [] }\n[dependencies]\n",
        ),
        ("codes/build.rs", script),
        ("codes/src/lib.rs", library),
        ("codes/table.txt", "first"),
    ] {
        write_file(&project, path, text);
    }
    project
}

/// Creates a project whose procedural macro expands to `expression`, a string that may use the macro's `directory`.
fn create_macro_project(name: &str, expression: &str) -> Project {
    let source = DECISION_SOURCE.replace("u8 = 1", "u8 = codes::read_code!()");
    let project = create_project(name, &source, "");
    let dependencies = "[dependencies]\ncodes = { path = 'codes' }";
    project.replace_text("Cargo.toml", "[dependencies]", dependencies);
    let manifest = "package = { name = 'codes', edition = '2024' }\nlib = { proc-macro = true }";
    write_file(&project, "codes/Cargo.toml", manifest);
    let library = format!(
        r#"#[proc_macro]
        pub fn read_code(_: proc_macro::TokenStream) -> proc_macro::TokenStream {{
            let directory = std::path::Path::new(env!("CARGO_MANIFEST_DIR"));
            {expression}.parse().unwrap()
        }}"#
    );
    write_file(&project, "codes/src/lib.rs", &library);
    project
}

#[test]
fn id_depends_on_a_file_that_a_procedural_macro_reads() {
    let expression = r#"std::fs::read_to_string(directory.join("code.txt")).unwrap()"#;
    let project = create_macro_project("macro-input", expression);
    let [old_id, new_id, restored_id] = ["1", "0", "1"].map(|code| {
        write_file(&project, "codes/code.txt", code);
        get_build_id(&project, &[])
    });
    assert_ne!(old_id, new_id, "the id omits the file");
    assert_eq!(old_id, restored_id);
}

/// The expansion is the sum of five reads, and the macro also writes a scratch file.
const READING_EXPRESSION: &str = r#"let path = |name| directory.join("data").join(name);
    let open = |name| std::fs::File::options().read(true).write(true).open(path(name));
    std::fs::write(path("output/scratch.txt"), std::process::id().to_string()).unwrap();
    std::fs::read(path("output/scratch.txt")).unwrap();
    (path("listed").read_dir().unwrap().count()
        + std::io::read_to_string(open("writable.txt").unwrap()).unwrap().len()
        + std::fs::read(path("optional.txt")).map_or(0, |bytes| bytes.len())
        + usize::from(path("flag").exists())
        + std::env::var("CODE_TEXT").map_or(0, |text| text.len())).to_string()"#;

fn create_reading_project(name: &str) -> Project {
    let project = create_macro_project(name, READING_EXPRESSION);
    for name in ["listed/first", "writable.txt", "output/scratch.txt"] {
        write_file(&project, &format!("codes/data/{name}"), "1");
    }
    project
}

#[test]
fn id_depends_on_the_other_reads_of_a_procedural_macro() {
    let project = create_reading_project("macro-reads");
    let original_id = get_build_id(&project, &[]);
    let mut ids = BTreeSet::from([original_id.clone()]);
    let variable_id = get_build_id(&project, &[("CODE_TEXT", "a\\\n")]);
    assert!(ids.insert(variable_id), "the id omits the variable");
    assert_eq!(get_build_id(&project, &[("UNREAD", "1")]), original_id);
    for name in ["listed/second", "writable.txt", "optional.txt", "flag"] {
        write_file(&project, &format!("codes/data/{name}"), "22");
        let id = get_build_id(&project, &[]);
        assert!(ids.insert(id), "the id omits {name}");
    }
    let checkout = create_reading_project("macro-reads");
    assert_eq!(get_build_id(&checkout, &[]), original_id);
}

/// The id must describe the compiled code, so a new entry has to repeat the expansion.
#[test]
fn new_entry_of_a_directory_that_a_procedural_macro_lists_repeats_the_compilation() {
    let expression =
        r#"assert!(directory.join("data").read_dir().unwrap().count() == 1, "second entry"); "1""#;
    let project = create_macro_project("macro-directory", expression);
    write_file(&project, "codes/data/first", "");
    get_build_id(&project, &[]);
    write_file(&project, "codes/data/second", "");
    assert_contains(&project.run_pavane("build", 2).stderr, "second entry");
}

#[test]
fn id_depends_on_a_file_that_a_procedural_macro_reads_and_overwrites() {
    let expression = r#"let code = std::fs::read_to_string(directory.join("data/code.txt")).unwrap();
        std::fs::write(directory.join("data/code.txt"), "2").unwrap();
        code"#;
    let [old_id, new_id] = ["0", "1"].map(|code| {
        let project = create_macro_project("macro-overwrite", expression);
        write_file(&project, "codes/data/code.txt", code);
        get_build_id(&project, &[])
    });
    assert_ne!(old_id, new_id, "the id omits the file");
}

#[test]
fn id_depends_on_the_output_of_a_procedural_macros_child_process() {
    let expression = r#"let output = std::process::Command::new("cat").arg(directory.join("code.txt")).output();
        String::from_utf8(output.unwrap().stdout).unwrap()"#;
    let [old_id, new_id, restored_id] = ["0", "1", "0"].map(|code| {
        let project = create_macro_project("macro-child", expression);
        write_file(&project, "codes/code.txt", code);
        get_build_id(&project, &[])
    });
    assert_ne!(old_id, new_id, "the id omits the child's output");
    assert_eq!(old_id, restored_id);
}

#[test]
#[should_panic(expected = "the id omits the variables")]
fn id_depends_on_the_variables_that_a_procedural_macro_lists() {
    let expression = r#"std::env::vars().find(|pair| pair.0 == "CODE_TEXT").unwrap().1"#;
    let [old_id, new_id] = ["0", "1"].map(|code| {
        get_build_id(
            &create_macro_project("macro-variables", expression),
            &[("CODE_TEXT", code)],
        )
    });
    assert_ne!(old_id, new_id, "the id omits the variables");
}

#[test]
fn id_depends_on_each_input_and_on_nothing_else() {
    let project = create_dependent_project();
    let original_id = get_build_id(&project, &[]);

    let checkout = create_dependent_project();
    write_file(&checkout, "src/main.rs", "fn main() {}");
    checkout.replace_text(
        "Cargo.toml",
        "[dependencies]",
        "[profile.release.package.codes]\nopt-level = 1\n[dependencies]",
    );
    assert_eq!(get_build_id(&checkout, &[("UNREAD", "1")]), original_id);

    // Cargo does not notice an older file.
    write_file(&checkout, "saved.rs", DECISION_SOURCE);
    checkout.replace_text("src/lib.rs", "node server", "node renamed");
    assert_ne!(get_build_id(&checkout, &[]), original_id);
    let get_path = |name| checkout.directory.join(name);
    fs::rename(get_path("saved.rs"), get_path("src/lib.rs")).unwrap();
    let build = checkout.run_pavane("build --json", 0).parse_json();
    assert_eq!(build["build_id"], original_id);
    assert_eq!(build["executables"][0]["kind"], "server");

    let mut ids = BTreeSet::from([original_id]);
    assert!(ids.insert(get_build_id(&project, &[("CODE_MODE", "")])));
    for (path, old_text, new_text) in [
        (
            "Cargo.toml",
            "path = 'codes'",
            "path = 'codes', features = ['strict']",
        ),
        (
            "codes/Cargo.toml",
            "[dependencies]",
            "[dependencies]\nitoa = '1'",
        ),
        ("Cargo.toml", "[dependencies]", "[dependencies]\nitoa = '1'"),
        ("codes/build.rs", "u8 = 1", "u8 = 2"),
        (
            "codes/build.rs",
            "fn main() {",
            "fn main() { println!(\"cargo::rustc-cfg=has_limit\");",
        ),
        ("codes/table.txt", "first", "second"),
    ] {
        project.replace_text(path, old_text, new_text);
        assert!(ids.insert(get_build_id(&project, &[])), "{new_text}");
    }
}

/// Creates a workspace whose member `service` embeds a node, and prints its build id.
fn create_embedding_project() -> Project {
    let project = create_project(
        "embedded-id",
        DECISION_SOURCE,
        "group = [{ kind = 'server' }]",
    );
    let host_source = r#"fn main() -> Result<(), Box<dyn std::error::Error>> {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let directory = pavane::runtime::config::ClusterDirectory::new("data");
            let (system, kind) = (embedded_id::describe_system(), embedded_id::nodes::server());
            let node = pavane::runtime::EmbeddedNode::start(system, kind, &directory, "server-0").await;
            let node = node.inspect_err(|error| eprintln!("{error}"))?;
            print!("{}", node.connect_client().await?.get_status().await?.build_id);
            Ok(node.stop().await?)
        })
    }"#;
    let manifest = fs::read_to_string(project.directory.join("Cargo.toml")).unwrap();
    let pavane_entry = manifest
        .lines()
        .find(|line| line.starts_with("pavane "))
        .unwrap();
    let host_manifest = format!(
        "package = {{ name = 'service', edition = '2024' }}\n[dependencies]\n{pavane_entry}\n\
         tokio = '1'\nembedded-id = {{ path = '..' }}\ncodes = {{ path = '../codes' }}"
    );
    let manifest = manifest.replace("[workspace]", "").replace(
        "[dependencies]",
        "[workspace]\nmembers = ['service']\n[dependencies]\ncodes = { path = 'codes' }",
    );
    for (path, text) in [
        ("Cargo.toml", manifest.as_str()),
        ("service/Cargo.toml", &host_manifest),
        ("service/src/main.rs", host_source),
        (
            "codes/Cargo.toml",
            "package = { name = 'codes', edition = '2024' }\nfeatures = { strict = [] }",
        ),
        ("codes/src/lib.rs", ""),
    ] {
        write_file(&project, path, text);
    }
    project
}

#[test]
fn embedded_node_has_the_installed_id_only_with_all_its_inputs() {
    let project = create_embedding_project();
    run_cluster(&project, INIT, 0);
    let run_host = |path: &std::path::Path, exit_code| {
        run_command(
            Command::new(path).current_dir(&project.directory),
            exit_code,
        )
    };
    let run_recorded_host = |exit_code| {
        let build = project
            .run_pavane("build --host service --json", 0)
            .parse_json();
        run_host(
            build["hosts"]["service"].as_str().unwrap().as_ref(),
            exit_code,
        )
    };
    let installed_id = get_build_id(&project, &[]);
    assert_eq!(run_recorded_host(0).stdout, installed_id);
    // So `rollback` can return to this build.
    let directory = pavane_runtime::config::ClusterDirectory::new(project.directory.join("data"));
    assert!(directory.has_served("server-0", &directory.get_root().join("bin/server")));

    // Cargo's own output has no record, so nothing shows its features, `--cfg` options or generated code.
    let plain_path = get_target_directory().join("release/service");
    let refusal = run_host(&plain_path, 1).stderr;
    let declaration = refusal
        .split('`')
        .find(|text| text.starts_with("compatible-builds"));
    let section = format!(
        "[package.metadata.pavane]\n{}\n[workspace]",
        declaration.unwrap()
    );
    project.replace_text("Cargo.toml", "[workspace]", &section);
    run_cluster(&project, INIT, 0);
    assert_ne!(run_host(&plain_path, 0).stdout, installed_id);

    project.replace_text("src/lib.rs", "u8 = 1", "u8 = 0");
    assert_contains(&run_recorded_host(1).stderr, "not declared compatible");

    project.replace_text(
        "service/Cargo.toml",
        "'../codes'",
        "'../codes', features = ['strict']",
    );
    assert_contains(
        &project.run_pavane("build --host service", 2).stderr,
        "features of codes",
    );
}
