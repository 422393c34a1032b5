//! Compiles and runs batches of programs in a generated package.

use anyhow::{Context, Result, ensure};
use pavane_conformance::Report;
use pavane_conformance::source::emit_batch;
use serde::de::DeserializeOwned;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;

/// The number of programs in one executable. A larger batch saves links, and costs rustc memory.
const BATCH_SIZE: usize = 25;

/// The generated package.
pub struct Package {
    directory: PathBuf,
    job_count: usize,
}

impl Package {
    pub fn create(directory: &Path, job_count: usize) -> Result<Self> {
        let own_directory = std::env::var_os("CARGO_MANIFEST_DIR");
        let own_directory =
            PathBuf::from(own_directory.unwrap_or(env!("CARGO_MANIFEST_DIR").into()));
        let manifest = format!(
            r#"
[package]
name = "batches"
edition = "2024"

[workspace]

[dependencies]
pavane = {{ path = {:?} }}
pavane-conformance = {{ path = {own_directory:?} }}

[profile.dev]
debug = false
debug-assertions = false
overflow-checks = false
incremental = false

[profile.dev.package.batches]
codegen-units = 1

[profile.dev.package."*"]
opt-level = 2
"#,
            own_directory.join("../pavane"),
        );
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        fs::write(directory.join("Cargo.toml"), manifest)?;
        fs::copy(
            own_directory.join("../../Cargo.lock"),
            directory.join("Cargo.lock"),
        )?;
        Ok(Self {
            directory: directory.into(),
            job_count,
        })
    }

    /// Returns the number of programs that [`Self::check_programs`] should get at once.
    pub fn get_round_size(&self) -> usize {
        6 * self.job_count * BATCH_SIZE
    }

    /// Compiles and checks `programs`, each a seed with its items. The next call overwrites the output.
    pub fn check_programs(&self, programs: &[(u64, String)]) -> Result<Vec<Report>> {
        let emit_executable = |batch: &[(u64, String)]| {
            emit_batch(batch) + "fn main() { pavane_conformance::print_reports(list_subjects()); }"
        };
        let mut reports = self.run_programs::<Report>(programs, emit_executable, None)?;
        reports.sort_by_key(|report| report.seed);
        Ok(reports)
    }

    /// Compiles batches of `programs`, runs each with `argument`, and returns their JSON values in any order.
    pub fn run_programs<R: DeserializeOwned + Send>(
        &self,
        programs: &[(u64, String)],
        emit_executable: fn(&[(u64, String)]) -> String,
        argument: Option<&str>,
    ) -> Result<Vec<R>> {
        let source_directory = self.directory.join("src/bin");
        if source_directory.exists() {
            fs::remove_dir_all(&source_directory)?;
        }
        fs::create_dir_all(&source_directory)?;
        let batches = programs.chunks(BATCH_SIZE);
        for (index, batch) in batches.clone().enumerate() {
            fs::write(
                source_directory.join(format!("batch_{index}.rs")),
                emit_executable(batch),
            )?;
        }
        let status = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()))
            .args([
                "build",
                "--quiet",
                "--target-dir",
                "target",
                "--jobs",
                &self.job_count.to_string(),
            ])
            .current_dir(&self.directory)
            .status()
            .context("cannot run cargo")?;
        ensure!(
            status.success(),
            "rustc refused a batch in {}",
            source_directory.display()
        );
        let indices = Mutex::new(0..batches.len());
        let take_index = || {
            indices
                .lock()
                .expect("no thread panics under this lock")
                .next()
        };
        let run_batches = || {
            std::iter::from_fn(take_index)
                .map(|index| self.run_batch::<R>(index, argument))
                .collect::<Result<Vec<_>>>()
        };
        std::thread::scope(|scope| {
            let workers = Vec::from_iter((0..self.job_count).map(|_| scope.spawn(run_batches)));
            let mut reports = Vec::new();
            for worker in workers {
                reports.extend(
                    worker
                        .join()
                        .expect("a worker does not panic")?
                        .into_iter()
                        .flatten(),
                );
            }
            Ok(reports)
        })
    }

    fn run_batch<R: DeserializeOwned>(
        &self,
        index: usize,
        argument: Option<&str>,
    ) -> Result<Vec<R>> {
        let path = self.directory.join(format!("target/debug/batch_{index}"));
        let output = Command::new(&path)
            .args(argument)
            .stderr(Stdio::inherit())
            .output()?;
        ensure!(
            output.status.success(),
            "{} ended with {}",
            path.display(),
            output.status
        );
        let reports = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        Ok(reports.collect::<Result<_, _>>()?)
    }
}
