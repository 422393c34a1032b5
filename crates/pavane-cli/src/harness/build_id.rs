//! Identifies a build by its inputs, as Cargo and rustc report them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cargo_metadata::{Artifact, BuildScript, DependencyKind, Metadata, Package, PackageId};
use pavane_runtime::{BuildIdentity, BuildRecord};

use super::build_inputs::{
    BuildInput, compute_relative_path, describe_features, describe_file, describe_text,
    describe_variable, describe_version,
};
use super::macro_inputs::MacroInput;
use super::{Artifacts, Harness};
use crate::files::{list_source_files, normalize_path, read_bytes, read_text};

/// The key of `[package.metadata.pavane]` that lists the pairs of compatible builds.
const DECLARATION_KEY: &str = "compatible-builds";

/// The build script of a harness. Only a build script learns the flags from every source of configuration.
pub(super) const BUILD_SCRIPT_SOURCE: &str = r#"fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-env=PAVANE_RUSTFLAGS={}", std::env::var("CARGO_ENCODED_RUSTFLAGS").unwrap_or_default());
}
"#;

/// The files and variables that rustc has read for one crate.
#[derive(Debug, Default, PartialEq)]
pub(super) struct DependencyInfo {
    pub paths: Vec<PathBuf>,
    variables: Vec<(String, Option<String>)>,
    pub macro_inputs: Vec<MacroInput>,
}

impl DependencyInfo {
    /// Parses the output of `--emit=dep-info`, which has an empty rule for each file.
    fn parse_text(text: &str) -> Self {
        let unescape_value = |value: &str| {
            let parts = value.split(r"\\");
            Vec::from_iter(parts.map(|part| part.replace(r"\n", "\n").replace(r"\r", "\r")))
                .join(r"\")
        };
        let mut info = Self::default();
        for line in text.lines() {
            if let Some(variable) = line.strip_prefix("# env-dep:") {
                let (name, value) = variable.split_once('=').unzip();
                (info.variables).push((
                    name.unwrap_or(variable).to_owned(),
                    value.map(unescape_value),
                ));
            } else if let Some(input) = MacroInput::parse_line(line) {
                info.macro_inputs.push(input);
            } else if let Some(path) = line.strip_suffix(':') {
                info.paths.push(path.replace(r"\ ", " ").into());
            }
        }
        info
    }

    /// Loads the list of a `library` or a build script of `artifacts`, with absolute paths.
    pub fn load_for_library(library: &Artifact, artifacts: &Artifacts) -> Result<Self> {
        let path =
            (library.filenames.first()).context("cargo reported a library without a file")?;
        let stem = path.file_stem().unwrap_or_default();
        let name = match path
            .parent()
            .and_then(|parent| parent.as_str().rsplit_once('-'))
        {
            // Cargo reports a link to the script, whose directory has the hash.
            Some((_, hash)) if library.target.is_custom_build() => {
                format!("{}-{hash}.d", library.target.name.replace('-', "_"))
            }
            _ => format!("{}.d", stem.strip_prefix("lib").unwrap_or(stem)),
        };
        let mut info = Self::parse_text(&read_text(path.with_file_name(name).as_ref())?);
        // Cargo runs rustc in the workspace's root for the local packages below it.
        let mut directory = library.manifest_path.as_std_path().with_file_name("");
        if library.package_id.repr.starts_with("path+")
            && directory.starts_with(&artifacts.workspace_root)
        {
            directory.clone_from(&artifacts.workspace_root);
        }
        info.paths = Vec::from_iter(info.paths.iter().map(|path| directory.join(path)));
        Ok(info)
    }
}

/// Lists the dependencies of the harness at any depth, each with whether Pavane depends on it too.
///
/// It omits build dependencies, whose effect is the output of a build script, and the registry packages
/// that only Pavane uses, which depend on the target.
fn list_packages(metadata: &Metadata) -> Result<Vec<(&Package, bool)>> {
    let resolve = (metadata.resolve.as_ref()).context("cargo resolved no dependencies")?;
    let nodes = BTreeMap::from_iter(resolve.nodes.iter().map(|node| (&node.id, node)));
    let list_dependencies = |id: &PackageId| {
        let edges = nodes[id].deps.iter();
        let linked = edges.filter(|edge| {
            edge.dep_kinds
                .iter()
                .any(|info| info.kind == DependencyKind::Normal)
        });
        linked.map(|edge| &edge.pkg)
    };
    let list_reachable = |start, excluded: Option<&PackageId>| {
        let (mut reachable, mut pending) = (BTreeSet::new(), vec![start]);
        while let Some(id) = pending.pop() {
            if Some(id) != excluded && reachable.insert(id) {
                pending.extend(list_dependencies(id));
            }
        }
        reachable
    };
    let root = (resolve.root.as_ref()).context("cargo reported no root package")?;
    let pavane = (list_dependencies(root).find(|&id| metadata[id].name == "pavane"))
        .context("the dependency `pavane` is another package")?;
    let (pavane_ids, user_ids) = (
        list_reachable(pavane, None),
        list_reachable(root, Some(pavane)),
    );
    let is_own = |id: &&PackageId| metadata[*id].name.split('-').next() == Some("pavane");
    let ids = BTreeSet::from_iter(pavane_ids.iter().copied().filter(is_own).chain(user_ids));
    let ids = ids.into_iter().filter(|&id| id != root);
    Ok(ids
        .map(|id| (&metadata[id], pavane_ids.contains(id)))
        .collect())
}

/// Collects the inputs of one package.
struct PackageInputs<'a> {
    package: &'a Package,
    directory: PathBuf,
    scripts: Vec<&'a BuildScript>,
    /// The directories that differ between two checkouts.
    local_prefixes: Vec<String>,
    inputs: BTreeSet<BuildInput>,
}

impl PackageInputs<'_> {
    fn remove_local_prefixes(&self, text: &str) -> String {
        (self.local_prefixes.iter()).fold(text.to_owned(), |text, prefix| {
            text.replace(prefix, "$DIRECTORY")
        })
    }

    fn add_file(&mut self, path: &Path) -> Result<()> {
        let (name, path) = (self.package.name.as_str(), self.directory.join(path));
        let mut scripts = self.scripts.iter();
        if let Some(suffix) = scripts.find_map(|script| path.strip_prefix(&script.out_dir).ok()) {
            let contents = String::from_utf8(read_bytes(&path)?).map_or_else(
                |error| error.into_bytes(),
                |text| self.remove_local_prefixes(&text).into(),
            );
            (self.inputs).insert(describe_file(
                name,
                &Path::new("$OUT_DIR").join(suffix),
                &contents,
            ));
        } else if self.package.source.is_none() || !path.starts_with(&self.directory) {
            let contents = read_bytes(&path)?;
            let relative_path =
                compute_relative_path(&path.canonicalize()?, &self.directory.canonicalize()?);
            self.inputs
                .insert(describe_file(name, &relative_path, &contents));
        }
        Ok(())
    }

    /// An absent path adds nothing, since a macro may test each ancestor of the checkout.
    fn add_macro_input(&mut self, input: &MacroInput) -> Result<()> {
        let Some(value) = input.read_value()? else {
            return Ok(());
        };
        let path = normalize_path(&input.path);
        let mut scripts = self.scripts.iter();
        let path = match scripts.find_map(|script| path.strip_prefix(&script.out_dir).ok()) {
            Some(suffix) => Path::new("$OUT_DIR").join(suffix),
            None => compute_relative_path(&path, &self.directory),
        };
        let name = format!("path {} of {}", path.display(), self.package.name);
        self.inputs.insert(describe_text(name, &value));
        Ok(())
    }

    fn add_library(&mut self, info: DependencyInfo) -> Result<()> {
        (info.macro_inputs.iter()).try_for_each(|input| self.add_macro_input(input))?;
        info.paths.iter().try_for_each(|path| self.add_file(path))?;
        for (mut name, value) in info.variables {
            let portable_value = value
                .as_deref()
                .map(|text| self.remove_local_prefixes(text));
            if portable_value != value {
                name += " without directories";
            }
            (self.inputs).insert(describe_variable(
                &self.package.name,
                &name,
                portable_value.as_deref(),
            ));
        }
        Ok(())
    }

    /// Adds the outputs that rustc does not report: `cfg` options and native libraries.
    fn add_script(&mut self, script: &BuildScript) -> Result<()> {
        let options = BTreeSet::from_iter(script.cfgs.iter().map(String::as_str));
        let name = format!("cfg options of {}", self.package.name);
        self.inputs
            .insert(describe_text(name, &Vec::from_iter(options).join("\n")));
        if !script.linked_libs.is_empty() {
            for path in list_source_files(script.out_dir.as_ref())? {
                if path
                    .extension()
                    .is_some_and(|extension| extension == "a" || extension == "so")
                {
                    self.add_file(&path)?;
                }
            }
        }
        Ok(())
    }
}

/// Describes which package uses which, and under what name. The inputs distinguish two versions of one.
fn describe_graph(
    metadata: &Metadata,
    inputs_by_package: &BTreeMap<&PackageId, BTreeSet<BuildInput>>,
) -> BuildInput {
    let hashes = BTreeMap::from_iter(inputs_by_package.iter().map(|(&id, inputs)| {
        // Two local versions of a package may differ only in their dependencies.
        let has_namesake = (inputs_by_package.keys())
            .any(|&other| other != id && metadata[other].name == metadata[id].name);
        let version = has_namesake.then(|| metadata[id].version.to_string());
        (id, BuildIdentity::compute_id(&(inputs, version)))
    }));
    let nodes = metadata.resolve.iter().flat_map(|resolve| &resolve.nodes);
    let edges = nodes.flat_map(|node| node.deps.iter().map(|edge| (&node.id, edge)));
    let lines = edges.filter_map(|(id, edge)| {
        Some(format!(
            "{} {} {}\n",
            hashes.get(id)?,
            edge.name,
            hashes.get(&edge.pkg)?
        ))
    });
    describe_text(
        "dependency graph".to_owned(),
        &String::from_iter(BTreeSet::from_iter(lines)),
    )
}

/// Lists the `--cfg` options in the flags that [`BUILD_SCRIPT_SOURCE`] has reported.
fn list_global_options(scripts: &[BuildScript]) -> BTreeSet<String> {
    let variables = scripts.iter().flat_map(|script| &script.env);
    let mut options = BTreeSet::new();
    for (_, flags) in variables.filter(|(name, _)| name == "PAVANE_RUSTFLAGS") {
        let flags = flags.replace("--cfg\x1f", "--cfg=");
        options.extend(
            flags
                .split('\x1f')
                .filter_map(|flag| Some(flag.strip_prefix("--cfg=")?.to_owned())),
        );
    }
    options
}

/// Reads the pairs of [`DECLARATION_KEY`] from the `metadata` table of a package.
fn parse_declared_pairs(metadata: &serde_json::Value) -> Result<Vec<[String; 2]>> {
    let misspelled_key = DECLARATION_KEY.replace('-', "_");
    ensure!(
        metadata["pavane"].get(&misspelled_key).is_none(),
        "the key is `{misspelled_key}`; write it with a hyphen"
    );
    let value = &metadata["pavane"][DECLARATION_KEY];
    let pairs: Option<Vec<[String; 2]>> =
        serde_json::from_value(value.clone())
            .ok()
            .with_context(|| {
                format!(
                    "expected a list of pairs, as in [[\"OLD_ID\", \"NEW_ID\"]], but found {value}"
                )
            })?;
    for id in pairs.iter().flatten().flatten() {
        let is_hash = id.len() == 32
            && id
                .bytes()
                .all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
        ensure!(
            is_hash || id == BuildIdentity::UNKNOWN_ID,
            "{id:?} is neither \"unknown\" nor the 32 lowercase hexadecimal digits that `pavane build` prints"
        );
    }
    Ok(pairs.unwrap_or_default())
}

impl Harness<'_> {
    pub(super) fn load_metadata(&self) -> Result<Metadata> {
        let output = self.query_cargo(&[
            "metadata",
            "--format-version=1",
            "--filter-platform=host-tuple",
        ])?;
        serde_json::from_slice(&output.stdout).with_context(|| {
            format!(
                "cannot read the metadata of package `{}`",
                self.package.name
            )
        })
    }

    /// Returns the record of the build that has produced `artifacts`, with the flags of `harness_artifacts`.
    pub(super) fn identify_build(
        &self,
        metadata: &Metadata,
        artifacts: &Artifacts,
        harness_artifacts: &Artifacts,
    ) -> Result<BuildRecord> {
        let options = Vec::from_iter(list_global_options(&harness_artifacts.build_scripts));
        let mut inputs =
            BTreeSet::from([describe_text("cfg options".to_owned(), &options.join("\n"))]);
        let (mut declared_pairs, mut inputs_by_package) = (Vec::new(), BTreeMap::new());
        for (package, is_used_by_pavane) in list_packages(metadata)? {
            let (name, directory) = (
                package.name.as_str(),
                crate::workspace::get_directory(package),
            );
            if package.source.is_none() && name == self.package.name {
                declared_pairs = parse_declared_pairs(&package.metadata).with_context(|| {
                    format!("{}: invalid `{DECLARATION_KEY}`", package.manifest_path)
                })?;
            }
            let scripts = Vec::from_iter(
                (artifacts.build_scripts.iter()).filter(|script| script.package_id == package.id),
            );
            let mut local_prefixes =
                Vec::from_iter(scripts.iter().map(|script| script.out_dir.to_string()));
            let directories = [
                directory,
                &self.package.target_directory,
                &self.package.workspace_root,
            ];
            local_prefixes.extend(directories.map(|path| path.display().to_string()));
            local_prefixes.sort_by_key(|prefix| std::cmp::Reverse(prefix.len()));
            let mut collector = PackageInputs {
                package,
                directory: directory.to_owned(),
                scripts: scripts.clone(),
                local_prefixes,
                inputs: BTreeSet::new(),
            };
            let units = artifacts
                .units
                .iter()
                .filter(|unit| unit.package_id == package.id);
            for library in
                units.filter(|unit| !unit.target.is_custom_build() && !unit.target.is_bin())
            {
                // A host may enable the checker or the scenarios by either name.
                let has_default_alias = name == "pavane"
                    || (self.scenario_feature.as_ref())
                        .is_some_and(|feature| package.features.contains_key(feature));
                let features = (library.features.iter())
                    .filter(|feature| !has_default_alias || *feature != "default");
                collector
                    .inputs
                    .insert(describe_features(name, features.cloned()));
                collector.inputs.insert(match &package.source {
                    Some(source) => {
                        describe_version(name, &package.version.to_string(), &source.repr)
                    }
                    None => describe_text(
                        format!("edition of {name}"),
                        library.target.edition.as_str(),
                    ),
                });
                // The build scripts of serde and the like only probe the toolchain.
                if package.source.is_none() || !is_used_by_pavane {
                    collector.add_library(DependencyInfo::load_for_library(library, artifacts)?)?;
                    scripts
                        .iter()
                        .try_for_each(|script| collector.add_script(script))?;
                }
            }
            inputs_by_package.insert(&package.id, collector.inputs);
        }
        inputs_by_package.retain(|_, inputs| !inputs.is_empty());
        inputs.insert(describe_graph(metadata, &inputs_by_package));
        inputs.extend(inputs_by_package.into_values().flatten());
        Ok(BuildRecord::new(inputs, &declared_pairs))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn dependency_info_has_unescaped_paths_and_values() {
        let text = "/t/a.d: /my\\ crate/lib.rs\n\n/my\\ crate/lib.rs:\n\n# env-dep:UNSET\n# env-dep:TEXT=a=\\n\\\\n:\n";
        let expected = DependencyInfo {
            paths: vec!["/my crate/lib.rs".into()],
            variables: vec![
                ("UNSET".into(), None),
                ("TEXT".into(), Some("a=\n\\n:".into())),
            ],
            macro_inputs: Vec::new(),
        };
        assert_eq!(DependencyInfo::parse_text(text), expected);
    }

    #[test]
    fn malformed_declaration_is_refused() {
        let id = "a".repeat(32);
        let parse_pairs =
            |value| parse_declared_pairs(&json!({ "pavane": { DECLARATION_KEY: value } }));
        assert_eq!(parse_pairs(json!([["unknown", id]])).unwrap().len(), 1);
        let misspelled = json!({ "pavane": { "compatible_builds": [["unknown", id]] } });
        assert!(parse_declared_pairs(&misspelled).is_err());
        for value in [
            json!([id, id]),
            json!([[id]]),
            json!([[id, id, id]]),
            json!([[id, "*"]]),
            json!(true),
        ] {
            assert!(parse_pairs(value).is_err());
        }
    }
}
