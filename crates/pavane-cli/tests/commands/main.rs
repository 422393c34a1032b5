//! Runs the `pavane` command as a user would, on crates that `pavane new` creates outside the checkout.

mod backups;
mod build_ids;
mod check;
mod checkpoints;
mod cluster;
mod examples;
mod libraries;
mod mutation_results;
mod resumption;
mod rolling_releases;
mod rolling_upgrades;
mod running_builds;
mod scenario_feature;
mod selection;
mod stale_builds;
mod stored_results;
mod stored_types;
mod suite_results;
mod suspension;
mod table_order;
mod tutorial;
mod unreplicated_nodes;
mod verdicts;
mod workspace;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

const PAVANE_PATH: &str = env!("CARGO_BIN_EXE_pavane");

struct Output {
    stdout: String,
    stderr: String,
}

impl Output {
    fn parse_json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap()
    }
}

#[track_caller]
fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

#[track_caller]
fn run_command(command: &mut Command, expected_exit_code: i32) -> Output {
    let output = command.output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(
        output.status.code(),
        Some(expected_exit_code),
        "{command:?}\n{stdout}\n{stderr}"
    );
    Output { stdout, stderr }
}

/// Returns the target directory of the current test. Cargo runs one build at a time in a directory,
/// and builds the dependencies again in each, so there is one for each 16 cores.
fn get_target_directory() -> PathBuf {
    let thread = std::thread::current();
    // The groups have similar build times. The threads that a test of `check` spawns have no name.
    let group_index = match thread.name().and_then(|name| name.split_once("::")) {
        None | Some(("check", _)) => 0,
        Some(("examples", _)) => 1,
        Some(("tutorial" | "verdicts", _)) => 2,
        Some(_) => 3,
    };
    let directory_count = (std::thread::available_parallelism().unwrap().get() / 16).max(1);
    let name = format!("commands-{}", group_index % directory_count);
    Path::new(env!("CARGO_TARGET_TMPDIR")).join(name)
}

/// Tests share unoptimized builds of the dependencies.
fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PAVANE_PATH);
    command
        .current_dir(directory)
        .args(arguments.split_whitespace());
    command.env("CARGO_TARGET_DIR", get_target_directory());
    command.env("CARGO_PROFILE_RELEASE_OPT_LEVEL", "0");
    command
}

fn format_post(path: &str, body: &Value) -> String {
    let body = body.to_string();
    let headers = format!(
        "Host: localhost\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: {}",
        body.len()
    );
    format!("POST {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}")
}

fn send_request(address: &str, procedure: &str, body: &Value) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    let request = format_post(&format!("/v1/{procedure}"), body);
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

fn read_response(mut stream: TcpStream) -> Value {
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert_contains(&response, "HTTP/1.1 200");
    serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
}

/// A crate from `pavane new`. Each test uses a name of its own.
struct Project {
    /// The package whose executables are deleted with the project. It is `None` if another project uses them too.
    package_name: Option<String>,
    directory: PathBuf,
    parent: TempDir,
}

impl Project {
    fn create(name: &str) -> Self {
        let parent = tempfile::Builder::new()
            .prefix("pavane's test ")
            .tempdir()
            .unwrap();
        run_command(
            &mut create_command(parent.path(), &format!("new {name}")),
            0,
        );
        Self {
            package_name: Some(name.to_owned()),
            directory: parent.path().join(name),
            parent,
        }
    }

    #[track_caller]
    fn run_pavane(&self, arguments: &str, expected_exit_code: i32) -> Output {
        run_command(
            &mut create_command(&self.directory, arguments),
            expected_exit_code,
        )
    }

    fn get_node(&self, name: &str) -> Value {
        let status = self
            .run_pavane("cluster status --json --data-dir data", 0)
            .parse_json();
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        nodes.find(|node| node["name"] == name).unwrap().clone()
    }

    fn get_address(&self, node: &str) -> String {
        self.get_node(node)["http_address"].as_str().unwrap().into()
    }

    fn call_node(&self, node: &str, procedure: &str, body: &Value) -> Value {
        read_response(send_request(&self.get_address(node), procedure, body))
    }

    /// Adds the declaration for whose lack `cluster init --topology topology_path` refuses the edited crate.
    fn declare_compatibility(&self, topology_path: &str) {
        let arguments = format!("cluster init --topology {topology_path} --data-dir data");
        let error = self.run_pavane(&arguments, 2).stderr;
        let mut quotations = error.split('`');
        let line = quotations
            .find(|text| text.starts_with("compatible-builds"))
            .expect(&error);
        let tables = format!("[package.metadata.pavane]\n{line}\n[dependencies]");
        self.replace_text("Cargo.toml", "[dependencies]", &tables);
    }

    fn replace_text(&self, file: &str, old_text: &str, new_text: &str) {
        let text = fs::read_to_string(self.directory.join(file)).unwrap();
        assert_contains(&text, old_text);
        fs::write(self.directory.join(file), text.replace(old_text, new_text)).unwrap();
    }
}

impl Drop for Project {
    fn drop(&mut self) {
        // Fails harmlessly if the test started no cluster.
        let _ = create_command(&self.directory, "cluster down --data-dir data").output();
        if let Some(package_name) = &self.package_name {
            remove_executables(package_name);
        }
    }
}

/// Deletes the executables of a package from the shared target directory. Each takes about 30 MB.
fn remove_executables(package_name: &str) {
    let target_directory = get_target_directory();
    let _ = fs::remove_dir_all(target_directory.join("pavane").join(package_name));
    let prefix = format!("pavane_harness_{}_", package_name.replace('-', "_"));
    let directories =
        ["release", "release/deps"].map(|name| fs::read_dir(target_directory.join(name)));
    for entry in directories.into_iter().flatten().flatten().flatten() {
        let file_name = entry.file_name().to_string_lossy().replace('-', "_");
        // The name of another package may begin with `package_name`.
        let is_own = file_name.strip_prefix(&prefix).is_some_and(|program| {
            ["check", "describe", "node_"]
                .iter()
                .any(|kind| program.starts_with(kind))
        });
        if is_own {
            let _ = fs::remove_file(entry.path());
        }
    }
}

#[test]
fn usage_errors_exit_with_2_and_say_what_to_do() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected) in [
        ("check", "--manifest-path"),
        ("check --suit quick", "--suite"),
        ("replay missing.json", "cannot read missing.json"),
        ("new 1st", "invalid character `1`"),
        (
            "cluster status --data-dir data",
            "no cluster is stored here",
        ),
        ("cluster up --data-dir data", "pass --topology FILE"),
    ] {
        assert_contains(
            &run_command(&mut create_command(directory.path(), arguments), 2).stderr,
            expected,
        );
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn completions_include_the_flags_of_the_checker() {
    let script = run_command(&mut create_command(Path::new("."), "completions bash"), 0).stdout;
    assert_contains(&script, "--suite");
    assert_contains(&script, "--data-dir");
}
