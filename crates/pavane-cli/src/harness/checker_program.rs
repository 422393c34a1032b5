//! The checker executable of a harness, and the order of its inspections.

use std::path::Path;

use anyhow::{Result, ensure};

use super::inspection::Findings;
use super::programs::format_main;
use super::scenario_feature::SCENARIO_FEATURE;
use super::{Artifacts, Harness, INSPECTED_UNIT_COUNT, MUTANT_SELECTION_PATH, Overlay};
use crate::files::copy_executable;
use crate::workspace::ProtocolPackage;

const INSTRUMENTATION: &str = "
pavane::checker::instrument_executable!(pavane::runtime::Allocator);
";

/// The output of [`build_checker`].
pub struct CheckerBuild {
    /// A hash of the inputs that depends on no path and no toolchain.
    pub source_hash: Option<String>,
    /// Whether the executable that was passed to `start_search` equals the final one.
    pub is_early_executable_final: bool,
}

impl Harness<'_> {
    fn format_checker_source(&self, findings: &Findings) -> String {
        let [local_crates, external_crates] =
            [true, false].map(|is_local| self.user_crates.list_crate_names(is_local));
        let mut call = format!(
            "pavane::checker::instrumentation::watch_statics(&{local_crates:?}, &{external_crates:?});\n    \
             pavane::checker::instrumentation::report_uninspected_code(&{:?});\n    \
             let scenarios = pavane::checker::instrumentation::watch_scenarios(protocol::list_scenarios); // A protocol crate exports this function.\n    \
             pavane::checker::run_main({:?}, protocol::describe_system(), scenarios)",
            findings.uninspected_code, self.package.name
        );
        if self.package.has_generated_mutants {
            call = format!("{MUTANT_SELECTION_PATH}::run_with_mutant(|| {{ {call} }})");
        }
        if let Some(access) = &findings.id_access {
            call = format!(
                "pavane::checker::instrumentation::report_id_access({access:?});\n    {call}"
            );
        }
        format_main(&call) + INSTRUMENTATION
    }

    fn compile_checker(&self, findings: &Findings) -> Result<Artifacts> {
        let profile = &self.package.profile;
        let mut arguments = vec![
            format!("--features={SCENARIO_FEATURE}"),
            // It finds statics in its own symbol table.
            format!(
                "--config=profile.{profile}.package.{}.strip='none'",
                self.name
            ),
        ];
        for id in self.user_crates.list_packages(true) {
            // An edit then optimizes only the code that it changed (journal/harness-crate.md).
            arguments.push(id.format_setting(profile, "incremental=true"));
            arguments
                .push(id.format_setting(profile, &format!("codegen-units={INSPECTED_UNIT_COUNT}")));
        }
        self.build_program("check", self.format_checker_source(findings), &arguments)
    }
}

/// Builds the checker for the protocol with `overlay` applied, and copies it to `output_path`.
///
/// If the protocol needs the inspection of its call graph, which takes as long as the build, `start_search` first
/// gets the path of an executable whose results count only with [`CheckerBuild::is_early_executable_final`].
pub fn build_checker(
    package: &ProtocolPackage,
    overlay: &Overlay,
    output_path: &Path,
    needs_source_hash: bool,
    start_search: impl FnOnce(&Path) -> Result<()>,
) -> Result<CheckerBuild> {
    let harness = Harness::generate(package, overlay)?;
    let mut findings = Findings::default();
    let mut artifacts = harness.compile_checker(&findings)?;
    let metadata = needs_source_hash
        .then(|| harness.load_metadata())
        .transpose()?;
    let hash_sources = |artifacts: &Artifacts| {
        let hash = (metadata.as_ref()).map(|metadata| harness.hash_sources(metadata, artifacts));
        hash.transpose()
    };
    let source_hash = hash_sources(&artifacts)?;
    // A file may have changed after rustc has read it, or after it was hashed.
    let recompile_checker = |findings: &Findings| {
        let artifacts = harness.compile_checker(findings)?;
        ensure!(
            hash_sources(&artifacts)? == source_hash,
            "an input of package `{}` changed during the build; run the command again",
            package.name
        );
        Ok(artifacts)
    };
    if needs_source_hash {
        artifacts = recompile_checker(&findings)?;
    }
    // The inspections guard a pass. A declared mutation must give a violation, which its replay confirms.
    if overlay.is_empty() || package.has_generated_mutants {
        findings = harness
            .inspect_protocol(&artifacts, || start_search(&artifacts.executables["check"]))?;
    }
    let is_early_executable_final = findings == Findings::default();
    if !is_early_executable_final {
        artifacts = recompile_checker(&findings)?;
    }
    copy_executable(&artifacts.executables["check"], output_path)?;
    Ok(CheckerBuild {
        source_hash,
        is_early_executable_final,
    })
}
