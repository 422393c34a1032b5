//! Compiles a Promela model into a verifier.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{Job, Specification};

/// The hash table has 2^28 slots, about four times the states of ten resource managers.
const LARGEST_TABLE_BITS: usize = 28;

fn run_tool(command: &mut Command) -> Result<()> {
    let output = command
        .output()
        .with_context(|| format!("cannot run {command:?}; it needs the packages spin and gcc"))?;
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed: {text}");
    Ok(())
}

/// Returns the command that runs the verifier. Its compilation is not timed.
pub fn build_verifier(job: &Job, thread_count: usize, directory: &Path) -> Result<Command> {
    std::fs::create_dir_all(directory)?;
    let (model, table_bits) = match job.specification {
        Specification::TwoPhase => (
            include_str!("../models/two_phase.pml"),
            job.member_count * 26 / 10 + 2,
        ),
        Specification::Paxos => (
            include_str!("../models/paxos.pml"),
            job.member_count * job.ballot_count * 8 / 5 + 6,
        ),
    };
    std::fs::write(directory.join("model.pml"), model)?;
    run_tool(
        Command::new("spin")
            .args([
                &format!("-DN={}", job.member_count),
                &format!("-DB={}", job.ballot_count),
                "-a",
                "model.pml",
            ])
            .current_dir(directory),
    )?;
    let mut compiler = Command::new("gcc");
    compiler.args([
        "-O2",
        "-w",
        "-DSAFETY",
        "-DNOFAIR",
        "-DNOBOUNDCHECK",
        "-DMEMLIM=16384",
        "-o",
        "pan",
        "pan.c",
    ]);
    compiler.args((thread_count > 1).then_some("-DBFS_PAR"));
    compiler.args((!job.uses_reductions).then_some("-DNOREDUCE"));
    run_tool(compiler.current_dir(directory))?;
    let mut verifier = Command::new(directory.join("pan"));
    verifier.args([
        "-n",
        &format!("-w{}", table_bits.clamp(16, LARGEST_TABLE_BITS)),
    ]);
    verifier.args((thread_count > 1).then(|| format!("-u{}", thread_count)));
    verifier.current_dir(directory);
    Ok(verifier)
}

/// Reads the number of states from the output of a verifier that found no error.
pub fn parse_state_count(output: &str) -> Option<u64> {
    let is_complete = output.contains("errors: 0") && !output.contains("Search not completed");
    let line = output
        .lines()
        .rfind(|line| line.contains("states, stored"))
        .filter(|_| is_complete)?;
    Some(line.split_whitespace().next()?.parse::<f64>().ok()? as u64)
}
