//! Requires that the check detects each bug of `mutations.toml`, applied to a copy of the workspace.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde::Deserialize;

use crate::cluster::{create_build_command, run_command};
use crate::driver::run_check;
use crate::settings::{
    Schedule, Settings, get_test_directory, get_workspace_directory, read_variable,
};

const SEED_COUNT: u64 = 3;

#[derive(Deserialize)]
struct MutationFile {
    mutation: Vec<Mutation>,
}

#[derive(Deserialize)]
struct Mutation {
    name: String,
    package: Option<String>,
    schedule: Option<Schedule>,
    /// For a bug that only ends the service, a part of the message with which the run must fail.
    symptom: Option<String>,
    #[serde(flatten)]
    patch: Option<Patch>,
    #[serde(default)]
    patches: Vec<Patch>,
}

#[derive(Deserialize)]
struct Patch {
    file: PathBuf,
    find: String,
    replace: String,
}

fn load_mutations(directory: &Path) -> Vec<Mutation> {
    let text = fs::read_to_string(directory.join("mutations.toml")).unwrap();
    toml::from_str::<MutationFile>(&text).unwrap().mutation
}

impl Mutation {
    /// Returns the patches, with paths that are relative to the workspace.
    fn resolve_patches(self) -> Vec<Patch> {
        let Some(package) = &self.package else {
            return Vec::from_iter(self.patch.into_iter().chain(self.patches));
        };
        let package_directory = Path::new("protocols").join(package);
        let mutations = load_mutations(&get_workspace_directory().join(&package_directory));
        let mutation = mutations.into_iter().find(|other| other.name == self.name);
        let mutation = mutation.unwrap_or_else(|| panic!("{package} lacks `{}`", self.name));
        let mut patches = mutation.resolve_patches();
        for patch in &mut patches {
            patch.file = package_directory.join(&patch.file);
        }
        patches
    }
}

impl Patch {
    /// Returns the patched text of the file in the workspace at `directory`.
    fn patch_text(&self, directory: &Path) -> String {
        let text = fs::read_to_string(directory.join(&self.file)).unwrap();
        assert!(
            text.contains(&self.find),
            "{:?} lacks {:?}; update tests/independent/mutations.toml",
            self.file,
            self.find
        );
        text.replacen(&self.find, &self.replace, 1)
    }
}

/// Writes only the files that differ, so that cargo rebuilds only their dependents.
fn copy_workspace(destination: &Path) {
    let source = get_workspace_directory();
    let mut command = Command::new("git");
    command.args(["ls-files", "--cached", "--others", "--exclude-standard"]);
    for path in run_command(command.current_dir(source)).lines() {
        let copy_path = destination.join(path);
        if let Ok(bytes) = fs::read(source.join(path))
            && fs::read(&copy_path).ok().as_ref() != Some(&bytes)
        {
            fs::create_dir_all(copy_path.parent().unwrap()).unwrap();
            fs::write(copy_path, bytes).unwrap();
        }
    }
}

#[test]
fn every_mutation_matches_the_source() {
    for mutation in load_mutations(get_test_directory()) {
        let patches = mutation.resolve_patches();
        assert!(!patches.is_empty());
        for patch in patches {
            patch.patch_text(get_workspace_directory());
        }
    }
}

#[test]
#[ignore = "builds the store once for each mutation, and runs the check three times on each"]
fn every_mutation_is_detected() {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("mutations");
    let workspace_copy = directory.join("workspace");
    let mutations = load_mutations(get_test_directory());
    let names = Vec::from_iter(mutations.iter().map(|mutation| mutation.name.clone()));
    let selection = read_variable("PAVANE_FAULT_MUTATION").unwrap_or(names.join(","));
    for name in selection.split(',') {
        assert!(
            names.iter().any(|other| other == name),
            "no mutation is named {name:?}"
        );
    }
    let mut settings = Settings::read_environment();
    let seeds = settings.seed..settings.seed + SEED_COUNT;
    let mut summary = Vec::new();
    let mut miss_count = 0;
    for mutation in mutations {
        let name = mutation.name.clone();
        if !selection.split(',').any(|other| other == name) {
            continue;
        }
        let (schedule, symptom) = (
            mutation.schedule.unwrap_or(settings.schedule),
            mutation.symptom.clone(),
        );
        copy_workspace(&workspace_copy);
        for patch in mutation.resolve_patches() {
            let text = patch.patch_text(&workspace_copy);
            fs::write(workspace_copy.join(patch.file), text).unwrap();
        }
        let executable_directory = directory.join("bin");
        run_command(
            create_build_command(&executable_directory)
                .current_dir(&workspace_copy)
                .env("CARGO_TARGET_DIR", directory.join("target")),
        );
        settings.executable_directory = Some(executable_directory);
        let run_seed = |seed| {
            run_check(&Settings {
                seed,
                ..settings.clone().with_schedule(schedule)
            })
        };
        let results = std::thread::scope(|scope| {
            let runs = Vec::from_iter(
                seeds
                    .clone()
                    .map(|seed| scope.spawn(move || run_seed(seed))),
            );
            Vec::from_iter(runs.into_iter().map(|run| run.join().unwrap()))
        });
        for (seed, result) in seeds.clone().zip(results) {
            // A run that only stops making progress counts as a detection only with the `symptom`.
            let verdict = match result {
                Err(failure) if !failure.violations.is_empty() => {
                    fs::remove_dir_all(failure.directory).unwrap();
                    format!("detected\n    {}", failure.violations.join("\n    "))
                }
                Err(failure)
                    if (symptom.iter())
                        .any(|symptom| failure.panic_messages.concat().contains(symptom)) =>
                {
                    fs::remove_dir_all(failure.directory).unwrap();
                    format!("detected\n    {}", failure.panic_messages.join("\n    "))
                }
                result => {
                    miss_count += 1;
                    format!("NOT DETECTED: {result:?}")
                }
            };
            summary.push(format!("{name}, seed {seed}: {verdict}"));
            println!("{}", summary.last().unwrap());
        }
    }
    println!("\nSummary:\n{}", summary.join("\n"));
    assert_eq!(miss_count, 0, "some runs did not detect their mutation");
}
