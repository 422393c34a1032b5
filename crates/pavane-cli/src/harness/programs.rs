//! The executables of a harness: the description, the checker and one for each node kind.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::determinism::check_determinism;
use super::hidden_state::check_hidden_state;
use super::{Artifacts, Harness, INSPECTED_UNIT_COUNT, Overlay};
use crate::files::copy_executable;
use crate::legacy_build::CRATE_LIST_PREFIX;
use crate::project::Projection;
use crate::workspace::ProtocolPackage;

/// Prints a [`Description`]. It links no role code, so it needs no list of node kinds.
pub(super) const DESCRIBE_SOURCE: &str = r##"fn main() {
    let system = protocol::describe_system(); // A protocol crate has a `choreography!` with a `node` item at its root.
    if let Err(error) = system.validate_names() {
        eprintln!("error: {error}");
        std::process::exit(1);
    }
    let kinds: Vec<_> = system.kinds.iter().map(|kind| format!(r#""{}""#, kind.name)).collect();
    let projections: Vec<_> = system.list_protocols().iter().map(|info| info.projection_json).collect();
    println!(r#"{{"kinds":[{}],"projections":[{}]}}"#, kinds.join(","), projections.join(","));
}
"##;

/// What a protocol crate declares.
#[derive(Debug, Deserialize)]
pub struct Description {
    /// The names of the `node` items.
    pub kinds: Vec<String>,
    /// The projection of the crate's protocol, then of those that it uses.
    pub projections: Vec<Projection>,
}

impl Harness<'_> {
    fn build_program(
        &self,
        name: &str,
        source: String,
        cargo_arguments: &[String],
    ) -> Result<Artifacts> {
        self.build_programs(
            &BTreeMap::from([(name.to_owned(), source)]),
            cargo_arguments,
        )
    }

    /// Returns the arguments of cargo for executables that never call the checker, which a workspace may
    /// optimize for its tests. Other profiles share the checker's build with `pavane check`.
    fn list_node_arguments() -> [String; 1] {
        ["--config=profile.dev.package.pavane-checker.opt-level=0".to_owned()]
    }

    fn describe_system(&self) -> Result<Description> {
        let artifacts = self.build_program(
            "describe",
            DESCRIBE_SOURCE.to_owned(),
            &Self::list_node_arguments(),
        )?;
        let path = &artifacts.executables["describe"];
        let create_message =
            || format!("cannot read the description that {} prints", path.display());
        let output = Command::new(path)
            .stderr(Stdio::inherit())
            .output()
            .with_context(create_message)?;
        ensure!(output.status.success(), "the protocol is not valid");
        serde_json::from_slice(&output.stdout).with_context(create_message)
    }
}

/// Builds the protocol crate and returns what it declares.
pub fn describe_system(package: &ProtocolPackage) -> Result<Description> {
    Harness::generate(package, &Overlay::new())?.describe_system()
}

/// Builds one executable for each node kind, and returns their paths in `output_directory`.
pub fn build_nodes(
    package: &ProtocolPackage,
    output_directory: &Path,
) -> Result<BTreeMap<String, PathBuf>> {
    let harness = Harness::generate(package, &Overlay::new())?;
    let kinds = harness.describe_system()?.kinds;
    ensure!(
        !kinds.is_empty(),
        "the choreography of package `{}` has no `node` item",
        package.name
    );
    let compared_crates = harness.user_crates.select_compared_crates();
    let crate_list = compared_crates.list_crate_names(true).join(",");
    let create_source = |kind: &String| {
        let call = format!(
            "std::hint::black_box(\"{CRATE_LIST_PREFIX}{crate_list};\");\n    \
             pavane::runtime::run_main(protocol::describe_system(), protocol::nodes::r#{kind}())"
        );
        (format!("node-{kind}"), format_main(&call) + ALLOCATOR)
    };
    let built_paths = harness
        .build_programs(
            &kinds.iter().map(create_source).collect(),
            &Harness::list_node_arguments(),
        )?
        .executables;
    let mut paths = BTreeMap::new();
    for kind in kinds {
        let path = output_directory.join(&kind);
        copy_executable(&built_paths[&format!("node-{kind}")], &path)?;
        if let Some(time) = compared_crates.find_source_time()? {
            std::fs::File::open(&path)?.set_modified(time)?;
        }
        paths.insert(kind, path);
    }
    Ok(paths)
}

/// Builds the checker for the protocol with `overlay` applied, and copies it to `output_path`.
pub fn build_checker(
    package: &ProtocolPackage,
    overlay: &Overlay,
    output_path: &Path,
) -> Result<()> {
    let harness = Harness::generate(package, overlay)?;
    let profile = &package.profile;
    let mut cargo_arguments = vec![
        // The checker reports a panic as a violation, so it needs unwinding.
        format!("--config=profile.{profile}.panic='unwind'"),
        // It finds statics in its own symbol table.
        format!(
            "--config=profile.{profile}.package.{}.strip='none'",
            harness.name
        ),
    ];
    for name in harness.user_crates.list_packages(true) {
        let prefix = format!("--config=profile.{profile}.package.{name}");
        // An edit then optimizes only the code that it changed (journal/harness-crate.md).
        cargo_arguments.push(format!("{prefix}.incremental=true"));
        cargo_arguments.push(format!("{prefix}.codegen-units={INSPECTED_UNIT_COUNT}"));
    }
    let [local_crates, external_crates] =
        [true, false].map(|is_local| harness.user_crates.list_crate_names(is_local));
    let call = format!(
        "pavane::checker::instrumentation::watch_statics(&{local_crates:?}, &{external_crates:?});\n    \
         let scenarios = pavane::checker::instrumentation::watch_scenarios(protocol::list_scenarios); // A protocol crate exports this function.\n    \
         pavane::checker::run_main({:?}, protocol::describe_system(), scenarios)",
        package.name
    );
    let call = match package.has_generated_mutants {
        true => format!(
            "{}::run_with_mutant(|| {{ {call} }})",
            super::MUTANT_SELECTION_PATH
        ),
        false => call,
    };
    let artifacts = harness.build_program(
        "check",
        format_main(&call) + INSTRUMENTATION,
        &cargo_arguments,
    )?;
    for (crate_name, library_path) in &artifacts.libraries {
        let stem = library_path
            .file_stem()
            .unwrap_or_default()
            .to_string_lossy();
        let mir_path = library_path
            .with_file_name(format!("{}.mir", stem.strip_prefix("lib").unwrap_or(&stem)));
        if local_crates.contains(crate_name) {
            check_determinism(crate_name, &mir_path)?;
        }
    }
    for directory in harness.user_crates.list_directories() {
        check_hidden_state(directory)?;
    }
    copy_executable(&artifacts.executables["check"], output_path)?;
    Ok(())
}

const INSTRUMENTATION: &str = "
pavane::checker::instrument_executable!(pavane::runtime::Allocator);
";

const ALLOCATOR: &str = "
#[global_allocator]
static ALLOCATOR: pavane::runtime::Allocator = pavane::runtime::Allocator;
";

fn format_main(body: &str) -> String {
    format!("fn main() -> impl std::process::Termination {{\n    {body}\n}}\n")
}
