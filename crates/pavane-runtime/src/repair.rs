//! Decides when a replica replaces a damaged log with a copy from its group.
//!
//! Setting a log aside makes its disk a lost one, and a group stops if a majority has lost disks. A replica
//! that can still start therefore keeps its log until a majority of the group, without it, has complete ones.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use crate::config::{ClusterDirectory, Manifest, NodeEntry};
use crate::control::{ControlClient, ControlRequest};

/// With this environment variable, a replica verifies its whole log before it starts.
const VERIFY_LOG_VARIABLE: &str = "PAVANE_VERIFY_LOG";
/// The number of processes in succession that have found damage, and executed the program again.
const RESTART_COUNT_VARIABLE: &str = "PAVANE_DAMAGE_RESTART_COUNT";
/// After this many, the replica evidently cannot work with its log, and no longer keeps it.
const MAX_RESTART_COUNT: u32 = 20;
/// A rank of this multiple of the group's size delays an election by that multiple of `election_jitter`. The
/// delay must exceed the interval at which the others repeat a recovery, or a restarted replica always wins.
const DEFERRED_RANK_FACTOR: u32 = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time for which a replica with an unreadable log waits for others that start with it.
const PEER_START_TIMEOUT: Duration = Duration::from_secs(10);

/// The replica group of `node`.
struct Group {
    directory: ClusterDirectory,
    manifest: Manifest,
    node: NodeEntry,
}

impl Group {
    fn list_replicas(&self) -> impl Iterator<Item = &NodeEntry> {
        (self.manifest.nodes.iter()).filter(|other| other.is_same_group(&self.node))
    }

    /// Returns whether the other replicas that answer with a complete log are a majority of the whole group.
    /// A starting replica does not answer, so two never count on each other.
    fn has_complete_majority(&mut self) -> bool {
        self.directory.merge_recorded_placements(&mut self.manifest);
        let client = ControlClient::new(&self.directory, &self.manifest);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        let (Ok(client), Ok(runtime)) = (client, runtime) else {
            return false;
        };
        let is_complete = |peer: &&NodeEntry| {
            let response =
                runtime.block_on(client.send_request(&peer.address, &ControlRequest::Describe));
            response.is_ok_and(|description| !description.has_incomplete_log)
        };
        let peers = self
            .list_replicas()
            .filter(|other| other.name != self.node.name);
        let replica_count = self.list_replicas().count();
        // Both replicas of a group of two have every commit.
        peers.filter(is_complete).count() >= (replica_count / 2 + 1).min(replica_count - 1)
    }
}

/// What a replica whose group can supply all its data does about a damaged log.
pub(crate) struct Repair {
    group: Group,
    owns_process: bool,
    /// Whether recovery verifies the whole log, instead of starting at its checkpoint.
    pub verifies_log: bool,
    /// The [`RESTART_COUNT_VARIABLE`] of a process that keeps a damaged log, or 0.
    restart_count: u32,
}

impl Repair {
    /// It queries the other replicas if the previous process has found damage.
    pub fn plan(
        directory: &ClusterDirectory,
        manifest: &Manifest,
        node: &NodeEntry,
        owns_process: bool,
    ) -> Self {
        let mut group = Group {
            directory: directory.clone(),
            manifest: manifest.clone(),
            node: node.clone(),
        };
        let restart_count =
            env::var(RESTART_COUNT_VARIABLE).map_or(0, |text| text.parse().unwrap_or(0));
        if owns_process && restart_count > 0 {
            restore_process_name();
        }
        let verifies_log = !owns_process
            || env::var_os(VERIFY_LOG_VARIABLE).is_some()
            || restart_count > MAX_RESTART_COUNT
            || restart_count > 0 && group.has_complete_majority();
        Self {
            group,
            owns_process,
            verifies_log,
            restart_count: if verifies_log { 0 } else { restart_count },
        }
    }

    /// Returns whether the replica starts on a log that is known to be damaged.
    fn is_deferred(&self) -> bool {
        self.restart_count > 0
    }

    /// Returns a rank after all others for a replica that keeps a damaged log, since a leader reads old
    /// entries for other replicas and for clients.
    pub fn get_rank(&self) -> Option<u32> {
        self.is_deferred()
            .then(|| DEFERRED_RANK_FACTOR * self.group.list_replicas().count() as u32)
    }

    /// Returns the argument of [`restart_process`] for damage that a later read finds, unless the node is embedded.
    pub fn get_next_restart_count(&self) -> Option<u32> {
        self.owns_process.then_some(self.restart_count + 1)
    }

    /// Records that recovery has verified the whole log, or has set it aside.
    pub fn record_verification(&mut self) {
        self.restart_count = 0;
    }

    /// Returns whether the group can do without this replica's log, after a wait for its start.
    pub fn wait_for_complete_majority(&mut self) -> bool {
        let deadline = Instant::now() + PEER_START_TIMEOUT;
        while !self.group.has_complete_majority() {
            if Instant::now() > deadline {
                return false;
            }
            thread::sleep(POLL_INTERVAL);
        }
        true
    }

    /// If the repair [is deferred](Self::is_deferred), restarts the process once the group allows it.
    pub fn schedule_restart(mut self) -> io::Result<()> {
        if !self.is_deferred() {
            return Ok(());
        }
        tracing::error!(node = %self.group.node.name, "the log is damaged, and is kept until a majority of other replicas have complete logs");
        let restart_later = move || {
            while !self.group.has_complete_majority() {
                thread::sleep(POLL_INTERVAL);
            }
            restart_process(self.restart_count);
        };
        thread::Builder::new()
            .name("repair".to_owned())
            .spawn(restart_later)
            .map(drop)
    }
}

/// Names the process after its executable again, since [`restart_process`] leaves it called `exe`.
fn restore_process_name() {
    let path = PathBuf::from(env::args_os().next().unwrap_or_default());
    _ = fs::write(
        "/proc/self/comm",
        path.file_name().unwrap_or_default().as_encoded_bytes(),
    );
}

/// Replaces the process with one that plans a repair. To the node, that is a crash and a start. It
/// returns only after a failure, which it logs.
pub(crate) fn restart_process(restart_count: u32) {
    let mut arguments = env::args_os();
    // Unlike its path, this link stays valid after the installation of other builds.
    let error = Command::new("/proc/self/exe")
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments)
        .env_remove(VERIFY_LOG_VARIABLE)
        .env(RESTART_COUNT_VARIABLE, restart_count.to_string())
        .exec();
    tracing::error!(%error, "cannot restart; start the node with {VERIFY_LOG_VARIABLE}=1 to replace its corrupt files");
}
