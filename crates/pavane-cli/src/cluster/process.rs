//! The operating-system process of a node.
//!
//! A node has its locked pid file as standard input, so the lock lasts exactly as long as the
//! process. A pid file that is stale or copied has no lock, and its pid is never signalled.

use std::collections::HashMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, getpgid, pidfd_open, pidfd_send_signal};

/// Starts `command` in a process group of its own, with its output appended to `log_file`.
pub fn spawn_process(command: &mut Command, pid_path: &Path, log_file: File) -> io::Result<Child> {
    let directory = pid_path.parent().expect("a pid file is in a directory");
    let mut pid_file = tempfile::NamedTempFile::new_in(directory)?;
    let locked_file = File::open(pid_file.path())?;
    locked_file.lock()?;
    command
        .stdin(locked_file)
        .stdout(log_file.try_clone()?)
        .stderr(log_file)
        .process_group(0);
    pavane_runtime::disable_huge_pages();
    let spawned = command.spawn();
    // Closes this process's copy of the locked file.
    command.stdin(std::process::Stdio::null());
    let mut child = spawned?;
    let recorded =
        writeln!(pid_file, "{}", child.id()).and_then(|()| Ok(pid_file.persist(pid_path)?));
    if let Err(error) = recorded {
        // No command could stop a process without a pid file.
        child.kill()?;
        child.wait()?;
        return Err(error);
    }
    Ok(child)
}

/// The device and inode of a cluster's directory, and the name of a pid file.
type NodeKey = (u64, u64, String);

fn create_node_key(root: &Path, pid_path: &Path) -> Option<NodeKey> {
    let name = pid_path.file_name()?.to_str()?;
    let name = name.trim_end_matches(" (deleted)").strip_suffix(".pid")?;
    let metadata = fs::metadata(root).ok()?;
    Some((metadata.dev(), metadata.ino(), name.to_owned()))
}

/// A node's working directory is that of its cluster.
fn read_node_key(pid: Pid) -> Option<NodeKey> {
    let directory = Path::new("/proc").join(pid.as_raw_pid().to_string());
    create_node_key(
        &directory.join("cwd"),
        &fs::read_link(directory.join("fd/0")).ok()?,
    )
}

/// The nodes that ran at the first lookup. One scan serves all nodes of a command.
static NODE_PIDS: LazyLock<HashMap<NodeKey, Pid>> = LazyLock::new(|| {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries
        .filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
        .filter_map(|pid| Some((read_node_key(pid)?, pid)))
        // A child of a node inherits its key, but does not lead its process group.
        .filter(|&(_, pid)| getpgid(Some(pid)) == Ok(pid))
        .collect()
});

/// A running process. The handle refers to it even after its pid is reused.
pub struct Process {
    pid: Pid,
    handle: OwnedFd,
}

impl Process {
    /// Returns the process that holds the pid file at `pid_path`, if one does.
    pub fn find(pid_path: &Path) -> Result<Option<Self>> {
        let find_process = || -> Result<Option<Self>> {
            let mut file = match File::open(pid_path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            if !is_locked(&file)? {
                return Ok(None);
            }
            let mut text = String::new();
            file.read_to_string(&mut text)?;
            let pid =
                Pid::from_raw(text.trim().parse::<u32>()?.try_into()?).context("the pid is 0")?;
            let handle = match pidfd_open(pid, PidfdFlags::empty()) {
                Err(Errno::SRCH) => return Ok(None),
                result => result?,
            };
            // The process still runs after the handle was opened, so the pid was not reused before.
            Ok(is_locked(&file)?.then_some(Self { pid, handle }))
        };
        find_process().with_context(|| format!("cannot find the process of {}", pid_path.display()))
    }

    /// Returns the node of the cluster at `root` whose pid file was at `pid_path`, before it was
    /// deleted, moved or replaced.
    pub fn find_without_pid_file(root: &Path, pid_path: &Path) -> Option<Self> {
        let key = create_node_key(root, pid_path)?;
        let pid = *NODE_PIDS.get(&key)?;
        let handle = pidfd_open(pid, PidfdFlags::empty()).ok()?;
        (read_node_key(pid)? == key).then_some(Self { pid, handle })
    }

    pub fn get_pid(&self) -> u32 {
        self.pid.as_raw_pid().unsigned_abs()
    }

    /// Sends `signal`. A process that has exited in the meantime is not an error.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.handle, signal) {
            Err(Errno::SRCH) => Ok(()),
            result => result.with_context(|| format!("cannot signal process {}", self.get_pid())),
        }
    }

    /// Returns whether the process exited before `deadline`.
    pub fn wait_for_exit(&self, deadline: Instant) -> Result<bool> {
        loop {
            let timeout = Timespec::try_from(deadline.saturating_duration_since(Instant::now()))?;
            match poll(
                &mut [PollFd::new(&self.handle, PollFlags::IN)],
                Some(&timeout),
            ) {
                Err(Errno::INTR) => {}
                result => return Ok(result? > 0),
            }
        }
    }

    /// Waits until an exited process has left the process table, or until `deadline`, since
    /// `kill -0` succeeds until its parent reaps it.
    pub fn wait_for_removal(&self, deadline: Instant) {
        while Path::new(&format!("/proc/{}", self.get_pid())).exists() && Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Returns whether every thread is stopped by a signal.
    pub fn is_paused(&self) -> bool {
        let Ok(mut threads) = fs::read_dir(format!("/proc/{}/task", self.get_pid())) else {
            return false;
        };
        threads.all(|thread| {
            let status = thread.and_then(|thread| fs::read_to_string(thread.path().join("status")));
            status.is_ok_and(|status| status.contains("\nState:\tT"))
        })
    }
}

fn is_locked(file: &File) -> io::Result<bool> {
    match file.try_lock_shared() {
        Ok(()) => Ok(false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_is_found_only_through_its_own_pid_file_and_only_while_it_runs() {
        let directory = tempfile::tempdir().unwrap();
        let (pid_path, copy_path) = (
            directory.path().join("a.pid"),
            directory.path().join("b.pid"),
        );
        assert!(Process::find(&pid_path).unwrap().is_none());
        let log_file = File::create(directory.path().join("log")).unwrap();
        let mut child =
            spawn_process(Command::new("sleep").arg("600"), &pid_path, log_file).unwrap();

        let process = Process::find(&pid_path).unwrap().unwrap();
        assert_eq!(process.get_pid(), child.id());
        assert!(!process.wait_for_exit(Instant::now()).unwrap());
        // A pid that was reused looks the same: a live process that does not hold the lock.
        fs::copy(&pid_path, &copy_path).unwrap();
        assert!(Process::find(&copy_path).unwrap().is_none());

        process.send_signal(Signal::KILL).unwrap();
        assert!(
            process
                .wait_for_exit(Instant::now() + Duration::from_secs(60))
                .unwrap()
        );
        assert!(Process::find(&pid_path).unwrap().is_none());
        child.wait().unwrap();
        process.send_signal(Signal::KILL).unwrap();
    }
}
