//! Stops, kills, pauses and resumes nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pavane_runtime::config::NodeEntry;
use rustix::process::Signal;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;

use super::Cluster;
use super::process::Process;
use crate::output::{format_count, print_line};

/// A signal takes effect only after a pending disk operation ends.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(60);
/// The time that a node gets after draining, before it is killed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);
/// Short, because the first process of a container may never reap orphans.
const REAP_TIMEOUT: Duration = Duration::from_millis(100);

type RunningNode<'a> = (&'a NodeEntry, Process);

pub fn list_running_nodes<'a>(
    cluster: &Cluster,
    nodes: impl IntoIterator<Item = &'a NodeEntry>,
) -> Result<Vec<RunningNode<'a>>> {
    let mut running = Vec::new();
    for node in nodes {
        running.extend(cluster.find_process(node)?.map(|process| (node, process)));
    }
    Ok(running)
}

fn signal_all(running: &[RunningNode], signal: Signal) -> Result<()> {
    running
        .iter()
        .try_for_each(|(_, process)| process.send_signal(signal))
}

fn kill_all(running: &[RunningNode]) -> Result<()> {
    signal_all(running, Signal::KILL)?;
    let deadline = Instant::now() + SIGNAL_TIMEOUT;
    for (node, process) in running {
        ensure!(
            process.wait_for_exit(deadline)?,
            "node `{}` has not exited {} s after SIGKILL",
            node.name,
            SIGNAL_TIMEOUT.as_secs()
        );
    }
    let deadline = Instant::now() + REAP_TIMEOUT;
    running
        .iter()
        .for_each(|(_, process)| process.wait_for_removal(deadline));
    Ok(())
}

/// Lets those of `nodes` that run drain and exit, and returns their number.
pub fn stop_nodes<'a>(
    cluster: &Cluster,
    nodes: impl IntoIterator<Item = &'a NodeEntry>,
) -> Result<usize> {
    let running = list_running_nodes(cluster, nodes)?;
    signal_all(&running, Signal::TERM)?;
    signal_all(&running, Signal::CONT)?;
    let start_time = Instant::now();
    for (node, process) in &running {
        let timeout = cluster.manifest.get_settings(&node.kind).drain_timeout + EXIT_TIMEOUT;
        if !process.wait_for_exit(start_time + timeout)? {
            eprintln!(
                "warning: node `{}` has not exited {} s after SIGTERM, so it is killed",
                node.name,
                timeout.as_secs()
            );
        }
    }
    kill_all(&running)?;
    Ok(running.len())
}

pub fn stop_cluster(cluster: &Cluster) -> Result<()> {
    let node_count = stop_nodes(cluster, &cluster.manifest.nodes)?;
    print_line(format_args!("Stopped {}", format_count(node_count, "node")))
}

/// A node that is already stopped is not an error, so that the command can be repeated.
pub fn kill_nodes(cluster: &Cluster, nodes: &[&NodeEntry]) -> Result<()> {
    let running = list_running_nodes(cluster, nodes.iter().copied())?;
    kill_all(&running)?;
    print_line(format_args!(
        "Killed {}",
        format_count(running.len(), "node")
    ))
}

fn require_running_nodes<'a>(
    cluster: &Cluster,
    nodes: &[&'a NodeEntry],
) -> Result<Vec<RunningNode<'a>>> {
    let find_running = |&node: &&'a NodeEntry| {
        let process = cluster.find_process(node)?;
        Ok((
            node,
            process.with_context(|| {
                format!(
                    "node `{}` is not running; start it with `pavane cluster start`",
                    node.name
                )
            })?,
        ))
    };
    nodes.iter().map(find_running).collect()
}

pub fn pause_nodes(cluster: &Cluster, nodes: &[&NodeEntry]) -> Result<()> {
    let running = require_running_nodes(cluster, nodes)?;
    signal_all(&running, Signal::STOP)?;
    let deadline = Instant::now() + SIGNAL_TIMEOUT;
    for (node, process) in &running {
        while !process.is_paused() {
            let has_exited = process.wait_for_exit(Instant::now() + Duration::from_millis(1))?;
            ensure!(
                !has_exited && Instant::now() < deadline,
                "node `{}` did not pause after SIGSTOP",
                node.name
            );
        }
    }
    print_line(format_args!(
        "Paused {}",
        format_count(running.len(), "node")
    ))
}

pub fn resume_nodes(cluster: &Cluster, nodes: &[&NodeEntry]) -> Result<()> {
    resume_all(&require_running_nodes(cluster, nodes)?)
}

fn resume_all(running: &[RunningNode]) -> Result<()> {
    signal_all(running, Signal::CONT)?;
    print_line(format_args!(
        "Resumed {}",
        format_count(running.len(), "node")
    ))
}

/// Runs `action` while `nodes` are paused. A signal ends this process only after they are resumed.
pub fn run_while_paused(
    cluster: &Cluster,
    nodes: &[&NodeEntry],
    action: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let [is_resumed, is_interrupted] = [false; 2].map(AtomicBool::new).map(Arc::new);
    // SIGHUP has no effect from here on, since `nohup` may have started the command.
    flag::register(SIGHUP, Arc::default())?;
    for signal in [SIGINT, SIGTERM] {
        flag::register(signal, is_interrupted.clone())?;
        flag::register_conditional_default(signal, is_resumed.clone())?;
    }
    let result = pause_nodes(cluster, nodes).and_then(|()| action());
    // A node that has exited meanwhile must not keep the others paused.
    let resumed =
        list_running_nodes(cluster, nodes.iter().copied()).and_then(|running| resume_all(&running));
    is_resumed.store(true, Ordering::SeqCst);
    ensure!(
        !is_interrupted.load(Ordering::SeqCst),
        "interrupted by a signal"
    );
    result.and(resumed)
}
