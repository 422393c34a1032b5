//! Runs the checker executable of one protocol crate.

use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use signal_hook::consts::SIGTERM;
use tempfile::TempDir;

use super::early_search::EarlySearch;
use super::flags::Flags;
use crate::files::{copy_executable, create_directory, read_bytes, update_file};
use crate::harness::{Overlay, build_checker};
use crate::workspace::ProtocolPackage;

const EXECUTABLE_NAME: &str = "pavane-check";

/// The result of a check. Of several results, the greatest is reported.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Passed,
    Incomplete,
    Error,
    Violation,
}

impl Verdict {
    pub fn get_exit_code(self) -> u8 {
        match self {
            Self::Passed => 0,
            Self::Violation => 1,
            Self::Error => crate::ERROR_EXIT_CODE,
            Self::Incomplete => 3,
        }
    }

    fn from_status(status: ExitStatus) -> Self {
        if let Some(signal) = status.signal() {
            eprintln!(
                "error: the checker was ended by signal {signal}; signal 9 usually means that memory ran out"
            );
            return Self::Incomplete;
        }
        let has_exit_code = |verdict: &Self| Some(verdict.get_exit_code().into()) == status.code();
        [Self::Passed, Self::Violation, Self::Incomplete]
            .into_iter()
            .find(has_exit_code)
            .unwrap_or(Self::Error)
    }
}

/// Runs a checker. If that saves checkpoints, it gets a SIGTERM for this process, which then ends after it.
fn run_child(command: &mut Command) -> Result<Output> {
    static IS_IDLE: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

    let has_checkpoint = command
        .get_args()
        .any(|argument| argument.as_encoded_bytes().starts_with(b"--checkpoint="));
    let child = command.spawn().context("cannot run the checker")?;
    if !has_checkpoint {
        return Ok(child.wait_with_output()?);
    }
    // A handler cannot be removed, so this one restores the default between two checkers.
    IS_IDLE.store(false, Ordering::SeqCst);
    signal_hook::flag::register_conditional_default(SIGTERM, IS_IDLE.clone())?;
    let (mut signals, pid) = (
        signal_hook::iterator::Signals::new([SIGTERM])?,
        Pid::from_child(&child),
    );
    let handle = signals.handle();
    let forwarder = std::thread::spawn(move || {
        signals
            .forever()
            .next()
            .map(|_| kill_process(pid, Signal::TERM))
    });
    let output = child.wait_with_output();
    IS_IDLE.store(true, Ordering::SeqCst);
    handle.close();
    if forwarder.join().is_ok_and(|result| result.is_some()) {
        std::process::exit(Verdict::Incomplete.get_exit_code().into());
    }
    Ok(output?)
}

/// A built checker.
pub struct Checker<'a> {
    package: &'a ProtocolPackage,
    path: PathBuf,
    /// Holds an executable that no other invocation may replace.
    private_directory: Option<TempDir>,
    source_hash: Option<String>,
}

impl<'a> Checker<'a> {
    pub fn build(package: &'a ProtocolPackage, overlay: &Overlay) -> Result<Self> {
        Self::build_executable(package, overlay, !overlay.is_empty(), false)
    }

    /// Builds a checker that runs later, when another invocation may have built other code.
    /// `needs_source_hash` enables [`Self::get_source_hash`].
    pub fn build_private(package: &'a ProtocolPackage, needs_source_hash: bool) -> Result<Self> {
        let checker = Self::build_executable(package, &Overlay::new(), true, needs_source_hash)?;
        let directory = package.get_output_directory().join(&package.profile);
        copy_executable(&checker.path, &directory.join(EXECUTABLE_NAME))?;
        Ok(checker)
    }

    /// Builds the checker and runs `check`. The search starts before the inspection of the call graph.
    pub fn build_and_check(package: &'a ProtocolPackage, flags: &Flags) -> Result<Verdict> {
        let mut search = None;
        let checker = Self::create_directory(package, false)?;
        let build = build_checker(package, &Overlay::new(), &checker.path, false, |path| {
            // These write files, which the inspection could not withhold.
            if !["checkpoint", "coverage"]
                .iter()
                .any(|name| flags.has_flag(name))
            {
                let early_checker = Self::create_directory(package, true)?;
                copy_executable(path, &early_checker.path)?;
                search = Some((
                    EarlySearch::start(early_checker.create_command("check", flags))?,
                    early_checker,
                ));
            }
            Ok(())
        })?;
        match search.take().filter(|_| build.is_early_executable_final) {
            Some((search, _checker)) => Ok(Verdict::from_status(search.release_output()?)),
            None => checker.replace_process("check", flags),
        }
    }

    /// Returns a checker whose executable has yet to be built.
    fn create_directory(package: &'a ProtocolPackage, is_private: bool) -> Result<Self> {
        let output_directory = package.get_output_directory();
        create_directory(&output_directory)?;
        let private_directory = is_private
            .then(|| tempfile::tempdir_in(&output_directory))
            .transpose()?;
        let directory = private_directory
            .as_ref()
            .map_or(output_directory.join(&package.profile), |directory| {
                directory.path().to_owned()
            });
        Ok(Self {
            package,
            path: directory.join(EXECUTABLE_NAME),
            private_directory,
            source_hash: None,
        })
    }

    fn build_executable(
        package: &'a ProtocolPackage,
        overlay: &Overlay,
        is_private: bool,
        needs_source_hash: bool,
    ) -> Result<Self> {
        let mut checker = Self::create_directory(package, is_private)?;
        checker.source_hash =
            build_checker(package, overlay, &checker.path, needs_source_hash, |_| {
                Ok(())
            })?
            .source_hash;
        // The HTML pages show the patched text, under the path that `file!()` gives.
        for (source_path, text) in overlay {
            let relative_path = source_path
                .strip_prefix(&package.workspace_root)
                .or_else(|_| source_path.strip_prefix("/"))?;
            update_file(
                &checker.path.with_file_name("sources").join(relative_path),
                text,
            )?;
        }
        Ok(checker)
    }

    /// Returns a hash of the inputs of the checker and of its mutations, which is equal on all machines.
    pub fn get_source_hash(&self) -> &str {
        (self.source_hash.as_deref()).expect("the checker was built with `needs_source_hash`")
    }

    pub fn read_executable(&self) -> Result<Vec<u8>> {
        read_bytes(&self.path)
    }

    pub fn create_command(&self, subcommand: &str, flags: &Flags) -> Command {
        let mut command = Command::new(&self.path);
        command
            .arg(subcommand)
            .args(flags.format_arguments())
            .stderr(Stdio::inherit());
        let patched_sources = self
            .private_directory
            .iter()
            .map(|directory| directory.path().join("sources"));
        let source_directories = patched_sources.chain([self.package.workspace_root.clone()]);
        // A directory with a colon in its name cannot be listed; the checker then searches upwards.
        if let Ok(source_path) = std::env::join_paths(source_directories) {
            command.env(pavane_arguments::SOURCE_PATH_VARIABLE, source_path);
        }
        if std::env::var_os("PAVANE_TRACE_DIRECTORY").is_none() {
            command.env(
                "PAVANE_TRACE_DIRECTORY",
                self.package.get_output_directory().join("traces"),
            );
        }
        command
    }

    /// Replaces this process, so that a signal for it reaches the checker. The executable of a
    /// mutation runs as a child instead, since it must be deleted afterwards.
    pub fn replace_process(self, subcommand: &str, flags: &Flags) -> Result<Verdict> {
        if self.private_directory.is_some() {
            return self.run_subcommand(subcommand, flags);
        }
        let error =
            std::os::unix::process::CommandExt::exec(&mut self.create_command(subcommand, flags));
        Err(error).context("cannot run the checker")
    }

    pub fn run_subcommand(&self, subcommand: &str, flags: &Flags) -> Result<Verdict> {
        let output = run_child(&mut self.create_command(subcommand, flags))?;
        Ok(Verdict::from_status(output.status))
    }

    pub fn capture_output(&self, subcommand: &str, flags: &Flags) -> Result<(Verdict, Vec<u8>)> {
        let output = run_child(
            self.create_command(subcommand, flags)
                .stdout(Stdio::piped()),
        )?;
        Ok((Verdict::from_status(output.status), output.stdout))
    }

    /// Lists the scenarios that `flags` select.
    pub fn list_scenarios(&self, flags: &Flags) -> Result<Vec<Value>> {
        let mut flags = flags.clone();
        flags.set_flag("list", None);
        let (verdict, scenarios) = self.collect_scenarios(&flags)?;
        anyhow::ensure!(verdict == Verdict::Passed, "cannot list the scenarios");
        Ok(scenarios)
    }

    /// Runs `check --json` and returns its `scenarios`; none if it printed no report.
    pub fn collect_scenarios(&self, flags: &Flags) -> Result<(Verdict, Vec<Value>)> {
        let mut flags = flags.clone();
        flags.set_flag("json", None);
        let (verdict, output) = self.capture_output("check", &flags)?;
        let report: Option<Value> = serde_json::from_slice(&output).ok();
        match report
            .as_ref()
            .and_then(|report| report.get("scenarios")?.as_array())
        {
            Some(scenarios) => Ok((verdict, scenarios.clone())),
            None if output.is_empty() && verdict != Verdict::Passed => Ok((verdict, Vec::new())),
            None => anyhow::bail!(
                "the checker's output is not a JSON report; protocol code must not print to standard output"
            ),
        }
    }
}
