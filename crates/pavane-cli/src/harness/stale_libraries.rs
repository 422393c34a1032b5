//! Finds the libraries and build scripts that Cargo considers fresh although an input has changed.
//!
//! Cargo compares modification times, so it misses a file that `mv`, `cp -p` or `tar` has put in place.
//! A verdict or the id of a build would then describe other code than the program has. So each build
//! records the inputs of what it has compiled, and an output without a matching record is stale.

use std::fs::{self, File};
use std::io::Write;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use cargo_metadata::{Artifact, BuildScript};
use pavane_runtime::BuildIdentity;

use super::Artifacts;
use super::build_id::DependencyInfo;
use super::macro_inputs::MacroInput;
use crate::files::{list_source_files, normalize_path, read_bytes, read_text, update_file};
use crate::workspace::ProtocolPackage;

/// Excludes other commands from a run of Cargo until its outputs have records. They would otherwise
/// find those outputs fresh, without a record.
pub(super) struct BuildLock(File);

impl BuildLock {
    /// Waits for the lock of the profile of `package`, which is what Cargo locks too.
    pub fn acquire_lock(package: &ProtocolPackage) -> Result<Self> {
        let path = (package.target_directory).join(format!("pavane/{}.lock", package.profile));
        let file = File::options().create(true).append(true).open(&path);
        let file = file.and_then(|file| file.lock().map(|()| file));
        (file.map(Self)).with_context(|| format!("cannot lock {}", path.display()))
    }

    /// Returns the modification time that a file in the target directory would get now.
    pub fn read_file_time(&self) -> Result<SystemTime> {
        let mut file = &self.0;
        file.set_len(0)?;
        file.write_all(b"\n")?;
        Ok(file.metadata()?.modified()?)
    }
}

/// The compilation of a library or a build script, or a run of a build script.
struct Unit<'a> {
    /// A file that Cargo writes anew each time.
    output_path: PathBuf,
    /// The file or directory whose name ends with Cargo's hash of the unit.
    hashed_path: &'a Path,
    /// The root of the crate that is compiled or run.
    root_path: &'a Path,
    input_hash: String,
    /// The files and directories whose change during the unit makes `input_hash` unreliable.
    input_paths: Vec<PathBuf>,
    is_fresh: bool,
}

impl<'a> Unit<'a> {
    fn describe_compilation(artifact: &'a Artifact, artifacts: &Artifacts) -> Result<Self> {
        let info = DependencyInfo::load_for_library(artifact, artifacts)?;
        let (paths, macro_inputs) = (info.paths, info.macro_inputs);
        let macro_values = macro_inputs.iter().map(MacroInput::read_value);
        let contents = paths.iter().map(|path| read_bytes(path));
        // Cargo repeats an invalidated run of a build script, but finds the library of that run fresh.
        let runs = (artifacts.build_scripts.iter()).filter(|run| {
            !artifact.target.is_custom_build() && run.package_id == artifact.package_id
        });
        let mut run_times = Vec::new();
        for run in runs {
            let output = fs::metadata(get_output_path(run))?;
            run_times.push((output.mtime(), output.mtime_nsec()));
        }
        run_times.sort_unstable();
        let output_path = artifact.filenames[0].as_std_path();
        let directory = artifact.manifest_path.as_std_path().with_file_name("");
        let mut input_paths = Vec::new();
        let macro_paths = macro_inputs.iter().filter(|input| input.has_change_time());
        let all_paths = paths.iter().chain(macro_paths.map(|input| &input.path));
        for path in all_paths.map(|path| normalize_path(path)) {
            if !(artifacts.build_scripts.iter()).any(|run| path.starts_with(&run.out_dir)) {
                // Renaming a directory changes no time of its files.
                let parents = (path.ancestors().skip(1))
                    .take_while(|parent| parent.starts_with(&directory) && *parent != directory);
                input_paths.extend(parents.map(Path::to_owned));
                input_paths.push(path);
            }
        }
        Ok(Self {
            input_paths,
            output_path: output_path.to_owned(),
            hashed_path: (output_path.parent())
                .filter(|_| artifact.target.is_custom_build())
                .unwrap_or(output_path),
            root_path: artifact.target.src_path.as_ref(),
            input_hash: BuildIdentity::compute_id(&(
                contents.collect::<Result<Vec<_>>>()?,
                macro_values.collect::<Result<Vec<_>>>()?,
                run_times,
            )),
            is_fresh: artifact.fresh,
        })
    }

    /// Describes the run of the compiled `script`. It is fresh if it precedes `start_time`.
    fn describe_run(
        run: &'a BuildScript,
        script: &'a Artifact,
        start_time: SystemTime,
    ) -> Result<Self> {
        let hashed_path = run.out_dir.as_std_path().parent();
        let hashed_path =
            hashed_path.context("cargo reported a build script without a directory")?;
        let output_path = get_output_path(run);
        let output = String::from_utf8_lossy(&read_bytes(&output_path)?).into_owned();
        let directory = script.manifest_path.as_std_path().with_file_name("");
        // A script may watch large directories. No tool preserves the change time of a file.
        let paths = list_watched_files(&output, &directory)?;
        let versions = Vec::from_iter(paths.iter().map(|path| {
            let file = fs::metadata(path).ok()?;
            Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
        }));
        Ok(Self {
            is_fresh: fs::metadata(&output_path)?.modified()? < start_time,
            output_path,
            hashed_path,
            root_path: script.target.src_path.as_ref(),
            input_hash: BuildIdentity::compute_id(&versions),
            input_paths: paths,
        })
    }

    /// Returns whether the output may come from other inputs. If Cargo has just written it, records them,
    /// unless one has changed in `period`: the output may then have either version, and is stale next time.
    fn is_stale(&self, period: &RangeInclusive<SystemTime>) -> Result<bool> {
        let output = fs::metadata(&self.output_path)?;
        let record = format!(
            "{} {} {}",
            output.mtime(),
            output.mtime_nsec(),
            self.input_hash
        );
        let record_path = self.output_path.with_extension("inputs");
        if self.is_fresh {
            return Ok(read_text(&record_path).ok() != Some(record));
        }
        let has_changed = |path: &PathBuf| {
            fs::metadata(path).is_ok_and(|file| {
                let time = Duration::new(file.ctime() as u64, file.ctime_nsec() as u32);
                period.contains(&(SystemTime::UNIX_EPOCH + time))
            })
        };
        if !self.input_paths.iter().any(has_changed) {
            update_file(&record_path, record)?;
        }
        Ok(false)
    }

    fn find_fingerprint_directory(&self) -> Option<PathBuf> {
        let (_, hash) = self.hashed_path.file_stem()?.to_str()?.rsplit_once('-')?;
        let parent = self.hashed_path.parent()?.with_file_name(".fingerprint");
        let mut paths = fs::read_dir(parent)
            .ok()?
            .flatten()
            .map(|entry| entry.path());
        paths.find(|path| path.to_string_lossy().ends_with(&format!("-{hash}")))
    }

    /// Makes Cargo repeat the unit. Deleting its output instead could break a concurrent run of Cargo.
    fn invalidate_output(&self) -> Result<()> {
        let Some(directory) = self.find_fingerprint_directory() else {
            // This works with any layout of the target directory, but invalidates every build of the crate.
            let file = File::open(self.root_path);
            return (file.and_then(|file| file.set_modified(SystemTime::now()))).with_context(|| {
                format!(
                    "Cargo may have missed a change of a source, and {} cannot be touched; run `cargo clean`",
                    self.root_path.display()
                )
            });
        };
        for entry in fs::read_dir(&directory)? {
            let path = entry?.path();
            // A concurrent run of Cargo reads this file after it has written it.
            if !path.ends_with("invoked.timestamp") {
                fs::remove_file(&path)
                    .with_context(|| format!("cannot delete {}", path.display()))?;
            }
        }
        Ok(())
    }
}

/// Returns the file in which Cargo keeps what `run` has printed.
fn get_output_path(run: &BuildScript) -> PathBuf {
    run.out_dir.with_file_name("output").into()
}

/// Lists the files whose change repeats a build script of the package in `directory`, which has printed `output`.
fn list_watched_files(output: &str, directory: &Path) -> Result<Vec<PathBuf>> {
    let instructions = output
        .lines()
        .filter_map(|line| (line.strip_prefix("cargo::")).or(line.strip_prefix("cargo:")));
    let conditions = Vec::from_iter(instructions.filter_map(|text| text.strip_prefix("rerun-if-")));
    let mut roots = Vec::from_iter((conditions.iter()).filter_map(|condition| {
        Some(directory.join(condition.strip_prefix("changed=")?.trim_end()))
    }));
    roots.extend(conditions.is_empty().then(|| directory.to_owned()));
    let mut paths = Vec::new();
    for root in roots {
        match root.is_dir() {
            true => paths.extend(list_source_files(&root)?),
            false => paths.push(root),
        }
    }
    paths.sort();
    Ok(paths)
}

/// Makes Cargo repeat each stale unit of the local packages in `artifacts`, and returns whether there was one.
/// The first run of Cargo for this build has started at `first_start_time`, and the last at `start_time`.
pub(super) fn invalidate_stale_libraries(
    artifacts: &Artifacts,
    lock: &BuildLock,
    first_start_time: SystemTime,
    start_time: SystemTime,
) -> Result<bool> {
    let is_local = |unit: &&Artifact| unit.package_id.repr.starts_with("path+");
    let mut units = Vec::new();
    for artifact in artifacts.units.iter().filter(is_local) {
        if !artifact.target.is_bin() {
            units.push(Unit::describe_compilation(artifact, artifacts)?);
        }
        let runs = (artifacts.build_scripts.iter()).filter(|run| {
            artifact.target.is_custom_build() && run.package_id == artifact.package_id
        });
        for run in runs {
            // A build runs a script once: a watched file, such as a log, may change all the time.
            let run_time = fs::metadata(get_output_path(run))?.modified()?;
            if !(first_start_time..start_time).contains(&run_time) {
                units.push(Unit::describe_run(run, artifact, start_time)?);
            }
        }
    }
    let (period, mut has_stale_unit) = (start_time..=lock.read_file_time()?, false);
    for unit in units {
        if unit.is_stale(&period)? {
            unit.invalidate_output()?;
            has_stale_unit = true;
        }
    }
    Ok(has_stale_unit)
}
