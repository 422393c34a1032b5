//! Compares builds, and keeps the installed one in `bin/` and the one before it in `bin.previous/`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use pavane_runtime::config::Manifest;
use pavane_runtime::control::{BuildDescription, StorageConflict};

use super::survey::Survey;
use super::{Cluster, summarize_items};
use crate::files::{copy_executable, lock_directory, read_bytes, update_file};
use crate::legacy_build::verify_legacy_upgrade;
use crate::output::print_line;

/// The file beside the executables that holds their hashes once a rollout of them has completed.
const DEPLOYED_MARKER: &str = ".deployed";

/// The executables in one directory.
pub struct Build {
    directory: PathBuf,
    kinds: BTreeSet<String>,
    /// By kind. An executable for another platform has none.
    pub descriptions: BTreeMap<String, BuildDescription>,
}

/// Returns whether a node of `kind` refuses data with `conflict`, under the parameters of `manifest`.
pub fn is_refused(conflict: &StorageConflict, manifest: &Manifest, kind: &str) -> bool {
    !conflict.is_unknown
        || !manifest
            .get_parameters(kind)
            .get_or("Node", "drop_unknown_fields", false)
}

impl Build {
    pub fn inspect(directory: &Path, kinds: BTreeSet<String>) -> Self {
        let describe_kind = |kind: &String| {
            let mut command = Command::new(directory.join(kind));
            let output = command
                .arg("--describe-build")
                .stdin(Stdio::null())
                .output()
                .ok()?;
            Some((kind.clone(), serde_json::from_slice(&output.stdout).ok()?))
        };
        Self {
            directory: directory.to_owned(),
            descriptions: kinds.iter().filter_map(describe_kind).collect(),
            kinds,
        }
    }

    fn list_hashes(&self) -> String {
        self.descriptions
            .values()
            .map(|description| description.compute_hash() + "\n")
            .collect()
    }

    /// Returns whether all local nodes have run this build. Other executables that were copied over
    /// it do not match the marker.
    pub fn is_deployed(&self) -> bool {
        fs::read_to_string(self.directory.join(DEPLOYED_MARKER))
            .is_ok_and(|text| text == self.list_hashes())
    }

    pub fn mark_deployed(&self) -> Result<()> {
        update_file(&self.directory.join(DEPLOYED_MARKER), self.list_hashes()).map(drop)
    }

    /// Lists the fields that `running` has stored and this build cannot open.
    fn list_storage_conflicts(&self, running: &BuildDescription) -> Result<Vec<StorageConflict>> {
        let own = self.descriptions.get(&running.kind);
        if own.is_none_or(|own| own.storage == running.storage) {
            return Ok(Vec::new());
        }
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, serde_json::to_vec(&running.storage)?)?;
        let mut command = Command::new(self.directory.join(&running.kind));
        let output = command.arg("--check-storage").arg(file.path()).output()?;
        serde_json::from_slice(&output.stdout).with_context(|| format!("{command:?} failed"))
    }

    /// Fails unless nodes of this build, with the parameters of `cluster`, can replace the running ones
    /// one at a time.
    pub fn verify_compatibility(&self, cluster: &Cluster, survey: &Survey) -> Result<()> {
        let installed = cluster.inspect_build();
        for kind in self.descriptions.keys() {
            let old_path = installed.directory.join(kind);
            if old_path.exists() && !installed.descriptions.contains_key(kind) {
                verify_legacy_upgrade(&old_path, &self.directory.join(kind))?;
            }
        }
        for (running, _) in &survey.builds {
            let mut conflicts = self.list_storage_conflicts(running)?;
            conflicts.retain(|conflict| is_refused(conflict, &cluster.manifest, &running.kind));
            ensure!(
                conflicts.is_empty(),
                "the build in {} cannot open the data of the running nodes, so nothing was changed:\n  {}",
                self.directory.display(),
                summarize_items(conflicts.iter().map(ToString::to_string), "\n  ")
            );
        }
        let mut reasons = BTreeSet::new();
        for (running, _) in &survey.builds {
            let own = self.descriptions.get(&running.kind).into_iter();
            let names = own.flat_map(|own| running.list_removed_procedures(own));
            reasons.extend(names.map(|name| format!("durable procedure `{name}` is removed")));
        }
        // A cluster that is mixed already needs restarts to become uniform.
        if survey.incompatibilities.is_empty() {
            reasons.extend(survey.list_incompatibilities(cluster, self.descriptions.values())?);
            if (survey.reports.iter()).any(|report| report.has_other_wire_version()) {
                reasons.insert("the wire version differs".to_owned());
            }
        }
        ensure!(
            reasons.is_empty(),
            "the build in {} is incompatible with the running nodes, so nothing was changed:\n  {}\n\
             To deploy it, stop the clients and let durable instances end, run `pavane cluster down` on every machine, \
             and then install it and run `pavane cluster up`. `pavane cluster rollback` reinstalls the previous build",
            self.directory.display(),
            summarize_items(reasons.into_iter(), "\n  ")
        );
        Ok(())
    }

    /// Copies this build to `bin/`, and returns whether it differed. The caller locks the directory.
    pub fn install(&self, cluster: &Cluster) -> Result<bool> {
        let [current, previous, staged] =
            ["bin", "bin.previous", "bin.new"].map(|name| cluster.directory.get_root().join(name));
        let mut is_changed = false;
        for kind in &self.kinds {
            is_changed |=
                fs::read(current.join(kind)).ok() != Some(read_bytes(&self.directory.join(kind))?);
        }
        if !is_changed {
            return Ok(false);
        }
        for kind in &self.kinds {
            copy_executable(&self.directory.join(kind), &staged.join(kind))?;
        }
        // A build whose rollout never completed does not displace one that has served.
        let has_served = |directory: &Path| directory.join(DEPLOYED_MARKER).exists();
        let keeps_previous = has_served(&previous) && !has_served(&current);
        let replace_directory = || {
            if current.exists() {
                let discarded = if keeps_previous { &current } else { &previous };
                if discarded.exists() {
                    fs::remove_dir_all(discarded)?;
                }
                if !keeps_previous {
                    fs::rename(&current, &previous)?;
                }
            }
            fs::rename(&staged, &current)
        };
        replace_directory().with_context(|| format!("cannot replace {}", current.display()))?;
        Ok(true)
    }
}

/// Installs the previous build.
pub fn roll_back_build(mut cluster: Cluster) -> Result<()> {
    let root = cluster.directory.get_root().to_owned();
    let _lock = lock_directory(&root)?;
    let previous = Build::inspect(&root.join("bin.previous"), cluster.list_kinds());
    ensure!(
        previous.directory.exists(),
        "{} has no previous build",
        root.display()
    );
    ensure!(
        !previous.descriptions.is_empty() || cluster.inspect_build().descriptions.is_empty(),
        "the build in {} is from an earlier release of Pavane, which cannot read this directory",
        previous.directory.display()
    );
    let survey = Survey::run(&mut cluster)?;
    previous.verify_compatibility(&cluster, &survey)?;
    previous.install(&cluster)?;
    print_line(
        "Installed the previous build; roll it out with `pavane cluster restart`, or `up` if the nodes are stopped",
    )
}
