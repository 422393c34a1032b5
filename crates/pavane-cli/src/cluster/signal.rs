//! Stops, kills, pauses and resumes nodes.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use pavane_runtime::client::{ClientConfig, NodeStatus, query_status};
use pavane_runtime::config::NodeEntry;
use rustix::process::Signal;

use super::Cluster;
use super::process::{Lookup, Process, discard_scan, is_locked};
use crate::output::{format_count, print_line};

/// A signal takes effect only after a pending disk operation ends.
const SIGNAL_TIMEOUT: Duration = Duration::from_secs(60);
/// The time that a node gets after draining, before it is killed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);
const REWRITE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Short, because the first process of a container may never reap orphans.
const REAP_TIMEOUT: Duration = Duration::from_millis(100);
/// A process that starts or exits holds its locks for a moment without being visible in `/proc`.
const HIDDEN_PROCESS_TIMEOUT: Duration = Duration::from_secs(3);
/// The beginning of `NodeError::UnreplacedDamage`, with which a node exits.
const UNREPLACED_DAMAGE_TEXT: &str = "stopped with damaged records";

pub type RunningNode<'a> = (&'a NodeEntry, Process);

/// Repeats `attempt`, which returns `None` while a process that cannot be signalled holds a lock of `node`.
fn wait_for_lock<T>(node: &NodeEntry, attempt: impl Fn() -> Result<Option<T>>) -> Result<T> {
    let deadline = Instant::now() + HIDDEN_PROCESS_TIMEOUT;
    loop {
        if let Some(value) = attempt()? {
            return Ok(value);
        }
        ensure!(
            Instant::now() < deadline,
            "node `{}` is running in a process that this command cannot signal, such as one of another container or of a \
             service manager; run the command where that node was started, or stop the node there",
            node.name
        );
        std::thread::sleep(Duration::from_millis(20));
        discard_scan();
    }
}

/// Returns the process that `pavane cluster` has started for `node`. Fails if one runs out of reach.
pub fn find_process(cluster: &Cluster, node: &NodeEntry) -> Result<Option<Process>> {
    wait_for_lock(node, || {
        Ok(match cluster.look_up_process(node)? {
            Lookup::Found(process) => Some(Some(process)),
            Lookup::Absent => Some(None),
            Lookup::Hidden => None,
        })
    })
}

/// Verifies that no process, however it was started, uses the directory of one of `nodes`. None can
/// until the result is dropped.
pub fn lock_node_directories<'a>(
    cluster: &Cluster,
    nodes: impl IntoIterator<Item = &'a NodeEntry>,
) -> Result<Vec<File>> {
    let mut locks = Vec::new();
    for node in nodes {
        let path = cluster.directory.get_node_directory(&node.name);
        let create_message = || format!("cannot lock {}", path.display());
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            result => result.with_context(create_message)?,
        };
        wait_for_lock(node, || {
            Ok((!is_locked(&file).with_context(create_message)?).then_some(()))
        })?;
        locks.push(file);
    }
    Ok(locks)
}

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
    let processes = Vec::from_iter(running.iter().map(|(_, process)| process));
    for holder in Process::list_memory_holders(&processes)? {
        ensure!(
            holder.wait_for_exit(deadline)?,
            "`pavane-memory`, process {}, has not exited {} s after its node",
            holder.get_pid(),
            SIGNAL_TIMEOUT.as_secs()
        );
    }
    let deadline = Instant::now() + REAP_TIMEOUT;
    running
        .iter()
        .for_each(|(_, process)| process.wait_for_removal(deadline));
    Ok(())
}

/// Returns the `rewrite_progress` of `node`, or `None` if it does not answer.
fn query_rewrite_progress(cluster: &Cluster, node: &NodeEntry) -> Option<u64> {
    let config = ClientConfig::for_cluster(&cluster.directory, &cluster.manifest).ok()?;
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build().ok()?;
    let result = runtime.block_on(query_status(&config, &node.address));
    // A name may take longer to resolve than the timeout.
    runtime.shutdown_background();
    result.ok()?.rewrite_progress
}

/// What a node has logged since the command began to stop it.
struct StopLog {
    /// It is `None` if the log has been deleted.
    file: Option<File>,
    bytes: Vec<u8>,
}

impl StopLog {
    fn open(cluster: &Cluster, node: &NodeEntry) -> Self {
        let file = File::open(cluster.get_log_path(node));
        Self {
            file: (file.and_then(|mut file| file.seek(SeekFrom::End(0)).map(|_| file))).ok(),
            bytes: Vec::new(),
        }
    }

    /// Returns the first line that contains `text`.
    fn find_line(&mut self, text: &str) -> Option<String> {
        _ = self.file.as_ref()?.read_to_end(&mut self.bytes);
        let lines = String::from_utf8_lossy(&self.bytes);
        (lines.lines().find(|line| line.contains(text))).map(str::to_owned)
    }
}

/// Waits while the stopping `node` replaces damaged records. Returns whether `process` has exited, and fails if the
/// rewrite makes no progress for `timeout`. Such a node is never killed, since only its memory may have their data.
fn wait_for_rewrite(
    cluster: &Cluster,
    (node, process): &RunningNode,
    log: &mut StopLog,
    timeout: Duration,
) -> Result<bool> {
    let progress = query_rewrite_progress(cluster, node);
    if progress.is_none() && log.find_line(NodeStatus::REWRITE_NOTICE).is_none() {
        return Ok(process.wait_for_exit(Instant::now())?);
    }
    eprintln!("node `{}` {}", node.name, NodeStatus::REWRITE_NOTICE);
    let (mut written_bytes, mut deadline) = (progress.unwrap_or(0), Instant::now() + timeout);
    while !process.wait_for_exit(Instant::now() + REWRITE_POLL_INTERVAL)? {
        match query_rewrite_progress(cluster, node) {
            Some(byte_count) if byte_count >= written_bytes + NodeStatus::MIN_REWRITE_PROGRESS => {
                (written_bytes, deadline) = (byte_count, Instant::now() + timeout);
            }
            _ => ensure!(
                Instant::now() < deadline || process.wait_for_exit(Instant::now())?,
                "node `{0}` is left running: it has made no progress for {1} s in replacing damaged records, whose data only \
                 its memory may have. Repair its disk and repeat this command, or discard that data with `pavane cluster kill {0}`",
                node.name,
                timeout.as_secs()
            ),
        }
    }
    Ok(true)
}

/// Waits for the exit of a node that has outlasted its `drain_timeout` since `start_time`, or announces its kill.
fn wait_for_late_node(
    cluster: &Cluster,
    running_node: &RunningNode,
    log: &mut StopLog,
    start_time: Instant,
    timeout: Duration,
) -> Result<()> {
    if !wait_for_rewrite(cluster, running_node, log, timeout)? {
        eprintln!(
            "warning: node `{}` has not exited {} s after SIGTERM, so it is killed",
            running_node.0.name,
            start_time.elapsed().as_secs()
        );
    }
    Ok(())
}

/// Lets those of `nodes` that run drain and exit, and returns their number. It fails if one is left running after
/// `timeout` without progress in a rewrite, or has exited with damage to its only copy.
pub fn stop_nodes<'a>(
    cluster: &Cluster,
    nodes: impl IntoIterator<Item = &'a NodeEntry>,
    timeout: Duration,
) -> Result<usize> {
    let running = list_running_nodes(cluster, nodes)?;
    let mut logs = Vec::from_iter(running.iter().map(|(node, _)| StopLog::open(cluster, node)));
    signal_all(&running, Signal::TERM)?;
    signal_all(&running, Signal::CONT)?;
    let start_time = Instant::now();
    // Each late node gets a thread, so that the timeouts of hung nodes overlap.
    let results = std::thread::scope(|scope| -> Result<Vec<Result<()>>> {
        let mut threads = Vec::new();
        for (running_node @ (node, process), log) in running.iter().zip(&mut logs) {
            let drain_timeout = cluster.manifest.get_settings(&node.kind).drain_timeout;
            let is_late = !process.wait_for_exit(start_time + drain_timeout + EXIT_TIMEOUT)?;
            let wait = move || wait_for_late_node(cluster, running_node, log, start_time, timeout);
            threads.push(is_late.then(|| scope.spawn(wait)));
        }
        let results = threads.into_iter().map(|thread| {
            thread.map_or(Ok(()), |thread| {
                thread.join().expect("waiting for a node does not panic")
            })
        });
        Ok(results.collect())
    })?;
    let (mut stopped, mut errors) = (Vec::new(), Vec::new());
    for ((running_node, result), log) in running.into_iter().zip(results).zip(&mut logs) {
        let name = &running_node.0.name;
        let damage =
            (log.find_line(NodeStatus::REWRITE_NOTICE)).and(log.find_line(UNREPLACED_DAMAGE_TEXT));
        errors.extend(damage.map(|line| format!("node `{name}` has lost data: {line}")));
        match result {
            Ok(()) => stopped.push(running_node),
            Err(error) => errors.push(format!("{error:#}")),
        }
    }
    kill_all(&stopped)?;
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(stopped.len())
}

pub fn stop_cluster(cluster: &Cluster, timeout: Duration) -> Result<()> {
    let node_count = stop_nodes(cluster, &cluster.manifest.nodes, timeout)?;
    print_line(format_args!("Stopped {}", format_count(node_count, "node")))?;
    let _locks = lock_node_directories(cluster, &cluster.manifest.nodes)?;
    // The next start is a recovery, which compares the histories of all groups.
    let nodes = cluster.manifest.nodes.iter();
    let results = Vec::from_iter(
        (nodes.filter(|node| owns_restart_proof(cluster, node))).map(|node| {
            (cluster.directory).erase_own_restart_proof(cluster.manifest.cluster_id, &node.name)
        }),
    );
    Ok(results.into_iter().collect::<Result<(), _>>()?)
}

/// All directories of a cluster on one host share the path of a node's restart proof. Returns false if `node`
/// has never run from this one, or has moved to another one on this host.
fn owns_restart_proof(cluster: &Cluster, node: &NodeEntry) -> bool {
    let Cluster {
        directory,
        manifest,
    } = cluster;
    let generation = directory
        .load_last_generation(&node.name, manifest.cluster_id)
        .unwrap_or(None);
    let has_left = generation.is_some_and(|generation| generation < node.min_data_generation);
    (generation.is_some() || cluster.get_pid_path(node).exists()) && !(has_left && node.is_local())
}

/// Lists those of `nodes` that run, and verifies that the others are stopped.
fn list_named_processes<'a>(
    cluster: &Cluster,
    nodes: &[&'a NodeEntry],
) -> Result<Vec<RunningNode<'a>>> {
    let mut running = Vec::new();
    for &node in nodes {
        match cluster.find_process(node)? {
            Some(process) => running.push((node, process)),
            None => drop(lock_node_directories(cluster, [node])?),
        }
    }
    Ok(running)
}

/// A node that is already stopped is not an error, so that the command can be repeated.
pub fn kill_nodes(cluster: &Cluster, nodes: &[&NodeEntry]) -> Result<()> {
    let running = list_named_processes(cluster, nodes)?;
    kill_all(&running)?;
    print_line(format_args!(
        "Killed {}",
        format_count(running.len(), "node")
    ))
}

/// Applies `action` to those of `nodes` that are neither stopped nor paused, and prints their names.
fn apply_to_active_nodes(
    cluster: &Cluster,
    nodes: &[&NodeEntry],
    action: impl FnOnce(&[RunningNode]) -> Result<()>,
) -> Result<()> {
    let mut active = list_named_processes(cluster, nodes)?;
    active.retain(|(_, process)| !process.is_paused());
    action(&active)?;
    (active.iter()).try_for_each(|(node, _)| print_line(format_args!("{}", node.name)))
}

pub fn kill_active_nodes(cluster: &Cluster, nodes: &[&NodeEntry]) -> Result<()> {
    apply_to_active_nodes(cluster, nodes, kill_all)
}

pub fn pause_active_nodes(cluster: &Cluster, nodes: &[&NodeEntry]) -> Result<()> {
    apply_to_active_nodes(cluster, nodes, |active| pause_all(active.iter()))
}

/// Returns the running ones among the nodes in `names`, or among all nodes if it is empty. `names` may
/// be the listing of `nodes/`, which includes stopped nodes and those that have moved away.
fn select_running_nodes(cluster: &Cluster, mut names: Vec<String>) -> Result<Vec<RunningNode<'_>>> {
    names.sort();
    names.dedup();
    let has_directory = |name: &String| cluster.directory.get_node_directory(name).exists();
    cluster.find_local_nodes(
        names
            .iter()
            .filter(|name| !has_directory(name))
            .cloned()
            .collect(),
    )?;
    let nodes = match names.is_empty() {
        true => cluster.manifest.nodes.iter().collect(),
        false => cluster.find_nodes(&names)?,
    };
    let running = list_named_processes(cluster, &nodes)?;
    names.retain(|name| running.iter().all(|(node, _)| node.name != *name));
    if running.is_empty() {
        let name = names.first().context("no node runs on this host")?;
        bail!("node `{name}` is not running; start it with `pavane cluster start`");
    }
    for name in names {
        eprintln!("warning: node `{name}` is not running here");
    }
    Ok(running)
}

fn pause_all<'a>(running: impl Iterator<Item = &'a RunningNode<'a>> + Clone) -> Result<()> {
    (running.clone()).try_for_each(|(_, process)| process.send_signal(Signal::STOP))?;
    let deadline = Instant::now() + SIGNAL_TIMEOUT;
    for (node, process) in running {
        while !process.is_paused() {
            let has_exited = process.wait_for_exit(Instant::now() + Duration::from_millis(1))?;
            ensure!(
                !has_exited && Instant::now() < deadline,
                "node `{}` did not pause after SIGSTOP",
                node.name
            );
        }
    }
    Ok(())
}

fn print_node_count(verb: &str, node_count: usize) -> Result<()> {
    print_line(format_args!("{verb} {}", format_count(node_count, "node")))
}

pub fn pause_nodes(cluster: &Cluster, names: Vec<String>) -> Result<()> {
    let running = select_running_nodes(cluster, names)?;
    pause_all(running.iter())?;
    print_node_count("Paused", running.len())
}

pub fn resume_nodes(cluster: &Cluster, names: Vec<String>) -> Result<()> {
    let running = select_running_nodes(cluster, names)?;
    signal_all(&running, Signal::CONT)?;
    print_node_count("Resumed", running.len())
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use pavane_runtime::config::{Manifest, Topology};

    use super::super::process::spawn_process;
    use super::*;

    #[test]
    fn stop_waits_for_the_process_that_frees_the_memory_of_a_node() {
        let root = tempfile::tempdir().unwrap();
        // The holder outlives its node by half a second.
        let script = r#"
            printf '#!/bin/sh\ntouch started; cat; sleep 0.5; touch freed' > pavane-memory
            chmod +x pavane-memory; mkfifo pipe
            ./pavane-memory < pipe &
            exec sleep 600 3> pipe"#;
        let (pid_path, mut command) = (root.path().join("a-0.pid"), Command::new("sh"));
        command.args(["-c", script]).current_dir(&root);
        let log_file = File::create(root.path().join("log")).unwrap();
        let mut child = spawn_process(&mut command, &pid_path, log_file).unwrap();
        let deadline = Instant::now() + SIGNAL_TIMEOUT;
        while !root.path().join("started").exists() {
            assert!(Instant::now() < deadline, "the holder has not started");
            std::thread::sleep(Duration::from_millis(1));
        }
        let Lookup::Found(process) = Process::find(root.path(), &pid_path).unwrap() else {
            panic!("the node does not run");
        };
        let topology = Topology::parse("group = [{ kind = 'a' }]", "test.toml".as_ref());
        let manifest = Manifest::resolve_topology(&topology.unwrap(), None).unwrap();
        kill_all(&[(&manifest.nodes[0], process)]).unwrap();
        assert!(root.path().join("freed").exists());
        child.wait().unwrap();
    }
}
