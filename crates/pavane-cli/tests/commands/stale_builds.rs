//! A verdict belongs to the contents of the sources, whatever their modification times.

use std::os::unix::fs::PermissionsExt;
use std::time::SystemTime;

use crate::*;

const SOURCE: &str = r#"
use pavane::{checker::prelude::*, prelude::*};

const VALUES: [&str; 6] = [
    "valid",
    include_str!("../included.txt"),
    env!("TESTED_VALUE"),
    env!("SCRIPT_VALUE"),
    env!("WATCHED_VALUE"),
    stale_patch::VALUE,
];

choreography! {
    protocol Values;
    role Server {}
    node server { Server }
    on request run() at server: Server {
        assert server.(VALUES == ["valid"; 6]);
    }
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![Scenario::new("values").add_nodes(nodes::server(), 1).add_request("server", run::Request {})]
}
"#;

const BUILD_SCRIPT: &str = r#"
fn main() {
    println!("cargo::rerun-if-changed=watched.txt");
    println!("cargo::rustc-env=SCRIPT_VALUE={}", "valid");
    println!("cargo::rustc-env=WATCHED_VALUE={}", std::fs::read_to_string("watched.txt").unwrap());
}
"#;

const PATCH_TABLES: &str = "[patch.crates-io]
stale-patch.path = '../stale-patch'
[dependencies]
stale-patch = '0.1'";

/// The inputs that have the value `valid`, with their contents.
const FILES: [(&str, &str); 5] = [
    (
        "../stale-patch/src/lib.rs",
        "pub const VALUE: &str = \"valid\";",
    ),
    ("src/lib.rs", SOURCE),
    ("included.txt", "valid"),
    ("build.rs", BUILD_SCRIPT),
    ("watched.txt", "valid"),
];

/// Writes a file that is older than any build, as `mv` or `tar` does.
fn write_old_file(project: &Project, name: &str, text: &str) {
    let path = project.directory.join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, text).unwrap();
    let time = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(1_000_000_000);
    fs::File::open(path).unwrap().set_modified(time).unwrap();
}

#[track_caller]
fn run_check(project: &Project, arguments: &str, value: &str, expected_exit_code: i32) {
    let mut command = create_command(
        &project.directory,
        &format!("check --threads 2 {arguments}"),
    );
    run_command(command.env("TESTED_VALUE", value), expected_exit_code);
}

#[test]
fn a_pass_is_not_reused_after_any_input_has_changed() {
    let project = Project::create("stale-builds");
    project.replace_text("Cargo.toml", "[dependencies]", PATCH_TABLES);
    let manifest = "package = { name = 'stale-patch', version = '0.1.0', edition = '2024' }";
    write_old_file(&project, "../stale-patch/Cargo.toml", manifest);
    for (name, text) in FILES {
        write_old_file(&project, name, text);
    }
    let corrupt_text = |text: &str| text.replacen("valid", "wrong", 1);

    // A faulty library has no record, as if Cargo itself had compiled it.
    let (patch_name, patch_text) = FILES[0];
    write_old_file(&project, patch_name, &corrupt_text(patch_text));
    run_check(&project, "", "valid", 1);
    for entry in fs::read_dir(get_target_directory().join("release/deps")).unwrap() {
        let entry = entry.unwrap();
        let name = entry.file_name().into_string().unwrap();
        if name.starts_with("libstale_patch-") && name.ends_with(".inputs") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    write_old_file(&project, patch_name, patch_text);

    run_check(&project, "--results results", "valid", 0);
    run_check(&project, "--results results --merge", "wrong", 3);
    for (name, text) in FILES {
        write_old_file(&project, name, &corrupt_text(text));
        run_check(&project, "", "valid", 1);
        run_check(&project, "--results results --merge", "valid", 3);
        write_old_file(&project, name, text);
    }
    run_check(&project, "--results results --merge", "valid", 0);
}

/// It changes a file of its package in each run.
const LOGGING_SCRIPT: &str = r#"
use std::io::Write;

fn main() {
    println!("cargo::rerun-if-changed=service.log");
    for name in ["SCRIPT_VALUE", "WATCHED_VALUE"] {
        println!("cargo::rustc-env={name}=valid");
    }
    let mut log = std::fs::File::options().append(true).open("service.log").unwrap();
    log.write_all(b"line").unwrap();
    log.set_modified(std::time::UNIX_EPOCH).unwrap();
}
"#;

/// After rustc has compiled the protocol's library, it replaces an included file, once.
const REPLACING_WRAPPER: &str = r#"#!/bin/sh
"$@" || exit
case " $* " in *" --crate-name changing_inputs "*)
    cd "$CARGO_MANIFEST_DIR" && [ -e replacement.txt ] && mv replacement.txt included.txt;;
esac
exit 0
"#;

#[test]
fn an_input_that_changes_during_a_build_neither_blocks_it_nor_counts_as_compiled() {
    let project = Project::create("changing-inputs");
    for (name, text) in [
        (
            "src/lib.rs",
            &*SOURCE.replace("stale_patch::VALUE", "\"valid\""),
        ),
        ("included.txt", "valid"),
        ("replacement.txt", "wrong"),
        ("build.rs", BUILD_SCRIPT),
        ("watched.txt", "valid"),
        ("service.log", ""),
        ("../wrapper", REPLACING_WRAPPER),
    ] {
        write_old_file(&project, name, text);
    }
    let wrapper_path = project.directory.join("../wrapper");
    fs::set_permissions(&wrapper_path, fs::Permissions::from_mode(0o755)).unwrap();
    let mut command = create_command(&project.directory, "check --threads 2");
    command
        .env("TESTED_VALUE", "valid")
        .env("RUSTC_WRAPPER", wrapper_path);
    command.output().unwrap();
    assert!(!project.directory.join("replacement.txt").exists());
    run_check(&project, "", "valid", 1);

    write_old_file(&project, "included.txt", "valid");
    write_old_file(&project, "build.rs", LOGGING_SCRIPT);
    for _ in 0..2 {
        run_check(&project, "", "valid", 0);
    }
}
