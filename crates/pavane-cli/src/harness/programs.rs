//! The executables of a harness: the description, the checker and one for each node kind.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::determinism::check_determinism;
use super::hidden_state::check_hidden_state;
use super::table_order::{check_table_order, has_custom_table};
use super::{Artifacts, CALL_GRAPH_UNIT_COUNT, Harness, INSPECTED_UNIT_COUNT, Overlay};
use crate::files::{copy_executable, read_text};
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

    /// Builds the user's crates without optimization, and returns their LLVM IR. The checker's
    /// `profile_argument` lets that build share all other crates with it.
    fn emit_llvm_modules(&self, profile_argument: &str) -> Result<Vec<String>> {
        let (mut arguments, mut crate_names) = (vec![profile_argument.to_owned()], Vec::new());
        for is_local in [true, false] {
            crate_names.extend(self.user_crates.list_crate_names(is_local));
            for name in self.user_crates.list_packages(is_local) {
                let prefix = format!("--config=profile.{}.package.{name}", self.package.profile);
                arguments.push(format!("{prefix}.opt-level=0"));
                arguments.push(format!("{prefix}.debug=false"));
                arguments.push(format!("{prefix}.codegen-units={CALL_GRAPH_UNIT_COUNT}"));
            }
        }
        let artifacts = self.build_program("empty", "fn main() {}".to_owned(), &arguments)?;
        let modules = read_emitted_files(&artifacts, &crate_names, "ll")?;
        Ok(modules.into_iter().map(|(_, text)| text).collect())
    }

    fn describe_system(&self) -> Result<(Description, Artifacts)> {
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
        Ok((
            serde_json::from_slice(&output.stdout).with_context(create_message)?,
            artifacts,
        ))
    }
}

/// Returns the name of each library among `crate_names`, and its file of rustc with `extension`.
fn read_emitted_files<'a>(
    artifacts: &'a Artifacts,
    crate_names: &[String],
    extension: &str,
) -> Result<Vec<(&'a str, String)>> {
    let libraries = artifacts.libraries.iter();
    libraries
        .filter(|(name, _)| crate_names.contains(name))
        .map(|(name, path)| {
            let stem = path.file_stem().unwrap_or_default().to_string_lossy();
            let file_name = format!("{}.{extension}", stem.strip_prefix("lib").unwrap_or(&stem));
            Ok((name.as_str(), read_text(&path.with_file_name(file_name))?))
        })
        .collect()
}

/// Builds the protocol crate and returns what it declares.
pub fn describe_system(package: &ProtocolPackage) -> Result<Description> {
    Ok(Harness::generate(package, &Overlay::new())?
        .describe_system()?
        .0)
}

/// Builds one executable for each node kind, and returns their paths in `output_directory` and the build's id.
pub fn build_nodes(
    package: &ProtocolPackage,
    output_directory: &Path,
) -> Result<(BTreeMap<String, PathBuf>, String)> {
    let harness = Harness::generate(package, &Overlay::new())?;
    let (Description { kinds, .. }, artifacts) = harness.describe_system()?;
    let metadata = harness.load_metadata()?;
    let record = harness.identify_build(&metadata, &artifacts)?;
    let record_json = serde_json::to_string(&record)?;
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
             pavane::runtime::run_recorded_main(protocol::describe_system(), protocol::nodes::r#{kind}(), {record_json:?})"
        );
        (format!("node-{kind}"), format_main(&call) + ALLOCATOR)
    };
    let artifacts = harness.build_programs(
        &kinds.iter().map(create_source).collect(),
        &Harness::list_node_arguments(),
    )?;
    ensure!(
        harness.identify_build(&metadata, &artifacts)? == record,
        "an input of package `{}` changed during the build; run the command again",
        package.name
    );
    let built_paths = artifacts.executables;
    let mut paths = BTreeMap::new();
    for kind in kinds {
        let path = output_directory.join(&kind);
        copy_executable(&built_paths[&format!("node-{kind}")], &path)?;
        if let Some(time) = compared_crates.find_source_time()? {
            std::fs::File::open(&path)?.set_modified(time)?;
        }
        paths.insert(kind, path);
    }
    Ok((paths, record.identity.id))
}

/// Builds the checker for the protocol with `overlay` applied, and copies it to `output_path`.
pub fn build_checker(
    package: &ProtocolPackage,
    overlay: &Overlay,
    output_path: &Path,
) -> Result<()> {
    let harness = Harness::generate(package, overlay)?;
    let profile = &package.profile;
    // The checker reports a panic as a violation, so it needs unwinding.
    let unwind_argument = format!("--config=profile.{profile}.panic='unwind'");
    let mut cargo_arguments = vec![
        unwind_argument.clone(),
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
    let mut may_have_table = harness.has_external_encodings()?;
    for (crate_name, mir) in read_emitted_files(&artifacts, &local_crates, "mir")? {
        check_determinism(crate_name, &mir)?;
        may_have_table |= has_custom_table(&mir);
    }
    if may_have_table {
        check_table_order(&harness.emit_llvm_modules(&unwind_argument)?, &local_crates)?;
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
