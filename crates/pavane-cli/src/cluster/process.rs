//! The operating-system process of a node.
//!
//! A node has its locked pid file as standard input, so the lock lasts exactly as long as the
//! process. The lock is visible in all PID namespaces, but the pid is valid in only one. So a process
//! counts as a node only if `/proc` shows that standard input.

use std::collections::HashMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::process::{Pid, PidfdFlags, Signal, getpgid, pidfd_open, pidfd_send_signal, setsid};

/// Keeps the descriptors that this process has inherited, such as a lock of `flock`, from its
/// children. Call it before any thread starts.
#[allow(unsafe_code, reason = "an inherited descriptor has no owner")]
pub fn hide_inherited_descriptors() -> io::Result<()> {
    for entry in fs::read_dir("/proc/self/fd")? {
        if let Ok(number @ 3..) = entry?.file_name().to_string_lossy().parse() {
            // SAFETY: the descriptor is open, and no other thread exists that could close it.
            fcntl_setfd(unsafe { BorrowedFd::borrow_raw(number) }, FdFlags::CLOEXEC)?;
        }
    }
    Ok(())
}

/// In the session of this process, its exit would send SIGHUP and SIGCONT to a paused child.
#[allow(unsafe_code, reason = "`CommandExt::setsid` is unstable")]
fn use_new_session(command: &mut Command) {
    // SAFETY: `setsid` is async-signal-safe, and the closure allocates nothing.
    unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) };
}

/// Starts `command` in a session of its own, with its output appended to `log_file`.
pub fn spawn_process(command: &mut Command, pid_path: &Path, log_file: File) -> io::Result<Child> {
    let directory = pid_path.parent().expect("a pid file is in a directory");
    let pid_file = tempfile::NamedTempFile::new_in(directory)?;
    let locked_file = File::open(pid_file.path())?;
    locked_file.lock()?;
    // The file has its name before the process exists, so an interrupted command hides no process.
    let mut pid_file = pid_file.persist(pid_path)?;
    command
        .stdin(locked_file)
        .stdout(log_file.try_clone()?)
        .stderr(log_file);
    use_new_session(command);
    pavane_runtime::disable_huge_pages();
    let spawned = command.spawn();
    // Closes this process's copy of the locked file.
    command.stdin(std::process::Stdio::null());
    let child = spawned?;
    pid_file.write_all(format!("{}\n", child.id()).as_bytes())?;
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
fn read_node_key(proc_path: &Path) -> Option<NodeKey> {
    create_node_key(
        &proc_path.join("cwd"),
        &fs::read_link(proc_path.join("fd/0")).ok()?,
    )
}

/// The nodes that ran at the last scan of `/proc`. One scan serves all nodes of a command.
static NODE_PIDS: Mutex<Option<HashMap<NodeKey, Pid>>> = Mutex::new(None);

fn scan_processes() -> HashMap<NodeKey, Pid> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries
        .filter_map(|entry| {
            let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
            Some((read_node_key(&entry.path())?, pid))
        })
        // A child of a node inherits its key, but does not lead its process group.
        .filter(|&(_, pid)| getpgid(Some(pid)) == Ok(pid))
        .collect()
}

/// Lets later lookups find the nodes of other PID namespaces that have started since the last scan.
pub fn discard_scan() {
    *NODE_PIDS.lock().expect("a scan does not panic") = None;
}

/// A running process. The handle refers to it even after its pid is reused.
pub struct Process {
    pid: Pid,
    handle: OwnedFd,
    /// Its directory in `/proc`, which may be that of an outer PID namespace.
    proc_path: PathBuf,
}

/// What a pid file shows about its node.
pub enum Lookup {
    Found(Process),
    /// No process holds the file.
    Absent,
    /// A process holds it that this one cannot inspect. It may also be starting or exiting.
    Hidden,
}

impl Process {
    /// Returns the process with `pid`, if `is_expected` holds for its directory in `/proc`.
    fn open(pid: Pid, is_expected: impl Fn(&Path) -> bool) -> io::Result<Option<Self>> {
        let handle = match pidfd_open(pid, PidfdFlags::empty()) {
            // The latter two are the errors for the id of a thread.
            Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => return Ok(None),
            result => result?,
        };
        let text = fs::read_to_string(format!("/proc/self/fdinfo/{}", handle.as_raw_fd()))?;
        let number = text.lines().find_map(|line| line.strip_prefix("Pid:"));
        let process = Self {
            pid,
            handle,
            proc_path: Path::new("/proc").join(number.unwrap_or_default().trim()),
        };
        // The process still runs after the test, so its pid was not reused before.
        let is_verified =
            is_expected(&process.proc_path) && !process.wait_for_exit(Instant::now())?;
        Ok(is_verified.then_some(process))
    }

    /// Returns the process whose pid is in `file`, if that file is its standard input.
    fn find_by_pid(mut file: &File) -> io::Result<Option<Self>> {
        let mut text = String::new();
        file.read_to_string(&mut text)?;
        let pid = text.trim().parse().ok().filter(|&number| number > 0);
        let Some(pid) = pid.and_then(Pid::from_raw) else {
            return Ok(None);
        };
        let expected = file.metadata()?;
        Self::open(pid, |proc_path| {
            fs::metadata(proc_path.join("fd/0"))
                .is_ok_and(|input| (input.dev(), input.ino()) == (expected.dev(), expected.ino()))
        })
    }

    /// Returns the node of the cluster at `root` whose pid file is at `pid_path`, or was before it was
    /// deleted, moved or replaced.
    fn find_by_scan(root: &Path, pid_path: &Path) -> io::Result<Option<Self>> {
        let Some(key) = create_node_key(root, pid_path) else {
            return Ok(None);
        };
        let mut pids = NODE_PIDS.lock().expect("a scan does not panic");
        match pids.get_or_insert_with(scan_processes).get(&key) {
            Some(&pid) => Self::open(pid, |path| read_node_key(path).as_ref() == Some(&key)),
            None => Ok(None),
        }
    }

    /// Looks for the node of the cluster at `root` that was started with `pid_path`.
    pub fn find(root: &Path, pid_path: &Path) -> Result<Lookup> {
        let find_process = || -> io::Result<Lookup> {
            let file = match File::open(pid_path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                result => Some(result?),
            };
            if let Some(file) = &file
                && is_locked(file)?
                && let Some(process) = Self::find_by_pid(file)?
            {
                return Ok(Lookup::Found(process));
            }
            Ok(match (Self::find_by_scan(root, pid_path)?, &file) {
                (Some(process), _) => Lookup::Found(process),
                (None, Some(file)) if is_locked(file)? => Lookup::Hidden,
                (None, _) => Lookup::Absent,
            })
        };
        find_process().with_context(|| format!("cannot find the process of {}", pid_path.display()))
    }

    /// Returns the environment variable `name` with which the process has started.
    pub fn read_variable(&self, name: &str) -> Option<String> {
        let bytes = fs::read(self.proc_path.join("environ")).ok()?;
        let text = String::from_utf8_lossy(&bytes);
        (text.split('\0'))
            .find_map(|entry| Some(entry.strip_prefix(name)?.strip_prefix('=')?.to_owned()))
    }

    /// Lists the `pavane-memory` processes of the exited `nodes`. Each uses the data directory until it has freed its
    /// node's memory, and is in the process group that its node has led.
    pub fn list_memory_holders(nodes: &[&Self]) -> io::Result<Vec<Self>> {
        let is_holder = |proc_path: &Path| {
            let text = fs::read_to_string(proc_path.join("stat")).unwrap_or_default();
            // The state and the parent precede the process group.
            let fields = text
                .split_once(" (pavane-memory) ")
                .map(|(_, fields)| fields);
            (fields.and_then(|fields| fields.split(' ').nth(2)))
                .is_some_and(|group| nodes.iter().any(|node| node.proc_path.ends_with(group)))
        };
        let mut holders = Vec::new();
        for entry in fs::read_dir("/proc")? {
            let entry = entry?;
            let number = entry.file_name().to_string_lossy().parse().ok();
            if let Some(pid) = number.and_then(Pid::from_raw)
                && is_holder(&entry.path())
            {
                holders.extend(Self::open(pid, is_holder)?);
            }
        }
        Ok(holders)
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
    pub fn wait_for_exit(&self, deadline: Instant) -> io::Result<bool> {
        loop {
            let timeout = Timespec::try_from(deadline.saturating_duration_since(Instant::now()))
                .map_err(io::Error::other)?;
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
        while self.proc_path.exists() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Returns whether every thread is stopped by a signal.
    pub fn is_paused(&self) -> bool {
        let Ok(mut threads) = fs::read_dir(self.proc_path.join("task")) else {
            return false;
        };
        threads.all(|thread| {
            let status = thread.and_then(|thread| fs::read_to_string(thread.path().join("status")));
            status.is_ok_and(|status| status.contains("\nState:\tT"))
        })
    }
}

/// If the result is `false`, `file` now has a shared lock.
pub fn is_locked(file: &File) -> io::Result<bool> {
    match file.try_lock_shared() {
        Ok(()) => Ok(false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The child of a concurrent test can hold the lock between its `fork` and its `exec`.
    fn find_process(pid_path: &Path) -> Option<Process> {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            match Process::find(pid_path.parent().unwrap(), pid_path).unwrap() {
                Lookup::Found(process) => return Some(process),
                Lookup::Absent => return None,
                Lookup::Hidden => assert!(Instant::now() < deadline, "{pid_path:?} is locked"),
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn process_is_found_only_through_its_own_pid_file_and_only_while_it_runs() {
        let directory = tempfile::tempdir().unwrap();
        let (pid_path, copy_path) = (
            directory.path().join("a.pid"),
            directory.path().join("b.pid"),
        );
        assert!(find_process(&pid_path).is_none());
        let log_file = File::create(directory.path().join("log")).unwrap();
        let mut child =
            spawn_process(Command::new("sleep").arg("600"), &pid_path, log_file).unwrap();

        let process = find_process(&pid_path).unwrap();
        assert_eq!(process.get_pid(), child.id());
        assert!(!process.wait_for_exit(Instant::now()).unwrap());
        // A pid that was reused looks the same: a live process that does not hold the lock.
        fs::copy(&pid_path, &copy_path).unwrap();
        assert!(find_process(&copy_path).is_none());

        process.send_signal(Signal::KILL).unwrap();
        assert!(
            process
                .wait_for_exit(Instant::now() + Duration::from_secs(60))
                .unwrap()
        );
        assert!(find_process(&pid_path).is_none());
        child.wait().unwrap();
        process.send_signal(Signal::KILL).unwrap();
    }
}
