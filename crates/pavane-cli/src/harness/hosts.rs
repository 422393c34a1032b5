//! Builds the user's own programs that run nodes, and records in each the build that it contains.
//!
//! Cargo unifies the features of a program's dependencies, so equal sources do not imply equal code. Only the
//! messages of the program's own build show its inputs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use cargo_metadata::{Artifact, Metadata};
use pavane_runtime::BuildRecord;

use super::scenario_feature::{CHECKER_FEATURE, SCENARIO_FEATURE};
use super::{Artifacts, Harness};
use crate::files::{read_bytes, update_executable};

impl Harness<'_> {
    fn compile_host(&self, host_package: &str) -> Result<Artifacts> {
        let mut command = self.create_workspace_command(&self.package.workspace_root);
        command.args(["--package", host_package, "--bins"]);
        self.run_build_command(command, &self.package.workspace_root, "")
    }

    /// Lists the features of the harness that enable the checker and the scenarios, if `artifacts` have those.
    fn list_enabled_features(&self, artifacts: &Artifacts) -> Vec<&'static str> {
        let has_feature = |is_selected: &dyn Fn(&Artifact) -> bool, feature: &str| {
            (artifacts.libraries.iter()).any(|(library, _)| {
                is_selected(library) && library.features.iter().any(|name| name == feature)
            })
        };
        let manifest_path = self.package.directory.join("Cargo.toml");
        let has_checker = has_feature(&|library| library.target.name == "pavane", CHECKER_FEATURE);
        let has_scenarios = (self.scenario_feature.as_ref()).is_some_and(|name| {
            has_feature(&|library| library.manifest_path == manifest_path, name)
        });
        let features = [
            has_checker.then_some(CHECKER_FEATURE),
            has_scenarios.then_some(SCENARIO_FEATURE),
        ];
        features.into_iter().flatten().collect()
    }

    /// Builds the executables of `host_package`, and returns the paths of copies that have `record`, by name.
    /// Fails unless they link the protocol with the same inputs as `node_artifacts`.
    pub(super) fn build_host(
        &self,
        host_package: &str,
        metadata: &Metadata,
        node_artifacts: &Artifacts,
        record: &BuildRecord,
    ) -> Result<BTreeMap<String, PathBuf>> {
        let artifacts = self.compile_host(host_package)?;
        // Both builds read the same configuration and environment.
        let inputs = (self.identify_build(metadata, &artifacts, node_artifacts)?).inputs;
        // The checker and the scenarios change no role code, so a host may have them.
        let features = self.list_enabled_features(&artifacts);
        let expected_inputs = match features == self.list_enabled_features(node_artifacts) {
            true => record.inputs.clone(),
            false => {
                let [expected, current] = [&features[..], &[]].map(|features| {
                    self.identify_build(
                        metadata,
                        &self.build_description(features)?,
                        node_artifacts,
                    )
                });
                ensure!(
                    current? == *record,
                    "an input of package `{}` changed during the build; run the command again",
                    self.package.name
                );
                expected?.inputs
            }
        };
        let different_inputs = inputs.symmetric_difference(&expected_inputs);
        let different_names = BTreeSet::from_iter(different_inputs.map(|(name, _)| name.as_str()));
        ensure!(
            different_names.is_empty(),
            "package `{host_package}` compiles the protocol with other inputs than its nodes: {}. Enable each feature that it adds to a dependency in the Cargo.toml of `{}` too",
            Vec::from_iter(different_names).join(", "),
            self.package.name
        );
        let mut paths = BTreeMap::new();
        for (name, built_path) in artifacts.executables {
            let path = self
                .package
                .get_output_directory()
                .join("hosts")
                .join(&name);
            let mut contents = read_bytes(&built_path)?;
            record.append_to_executable(&mut contents);
            update_executable(&path, contents)?;
            paths.insert(name, path);
        }
        ensure!(
            !paths.is_empty(),
            "package `{host_package}` has no executable"
        );
        Ok(paths)
    }
}
