//! Runs one node of a minimal protocol as a process.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use pavane::prelude::*;
use pavane_runtime::bootstrap::deliver_permits;
use pavane_runtime::client::{Client, ClientConfig};
use pavane_runtime::config::{
    ClusterDirectory, Manifest, NodeEntry, PermitScope, erase_restart_proof,
};
use tempfile::TempDir;

use crate::disk::Disk;

pub const KIND_VARIABLE: &str = "PAVANE_TEST_NODE_KIND";
/// Only a failing test reaches it.
const START_TIMEOUT: Duration = Duration::from_secs(60);

choreography! {
    protocol Restored;

    /// On a `replica`, it stands in for a replicated log.
    role Log[] {
        durable bytes: Cell<Vec<u8>>,
        has_lost_disk: bool,
        operator_time_ms: u64,
    }
    role Service[] { durable count: Cell<u64> }

    node plain { Log }
    #[optional]
    node replica { Log, replicated Service }

    on start inspect_disk at log: Log {
        log.{
            let recovery = context.get_recovery();
            (self.has_lost_disk, self.operator_time_ms) = (recovery.has_lost_disk, recovery.operator_time_ms);
        }
    }

    /// Returns the stored bytes, whether the disk is lost, and the time of the restore or acceptance.
    on request read_state() -> (Vec<u8>, bool, u64) at log: Log {
        return log.((self.bytes.to_vec(), self.has_lost_disk, self.operator_time_ms));
    }

    on request append_byte(byte: u8) -> bool at log: Log {
        log.{ self.bytes.set([&self.bytes[..], &[byte]].concat()); }
        return log.(true);
    }

    on request import_backup_entries(chunk: Vec<u8>) at log: Log {
        log.{ self.bytes.set([&self.bytes[..], &chunk].concat()); }
    }
}

/// The data directory and the process of the first node of `manifest`.
pub struct Machine {
    pub directory: ClusterDirectory,
    pub manifest: Manifest,
    pub disk: Disk,
    child: Option<Child>,
    log_directory: TempDir,
}

impl Machine {
    pub fn create(manifest: &Manifest, disk: Disk) -> Self {
        let directory = ClusterDirectory::new(disk.get_path().join("data"));
        directory.install_manifest(manifest).unwrap();
        Self {
            directory,
            manifest: manifest.clone(),
            disk,
            child: None,
            log_directory: tempfile::tempdir().unwrap(),
        }
    }

    pub fn get_node(&self) -> &NodeEntry {
        &self.manifest.nodes[0]
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.log_directory.path().join("log")).unwrap()
    }

    /// Returns a client of the new process, or `None` if that exits.
    pub async fn start_node(&mut self, environment: &[(&str, &Path)]) -> Option<Client> {
        let node = self.get_node().clone();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .env(KIND_VARIABLE, &node.kind)
            .envs(environment.iter().copied())
            .args(["--node", &node.name, "--data-dir"])
            .arg(self.directory.get_root())
            .stdin(Stdio::null())
            .stderr(File::create(self.log_directory.path().join("log")).unwrap());
        self.child = Some(command.spawn().unwrap());
        self.wait_for_client().await
    }

    /// Waits a moment for the process, and returns `None` if it has exited.
    async fn poll_process(&mut self, deadline: Instant) -> Option<()> {
        assert!(Instant::now() < deadline, "no start: {}", self.read_log());
        tokio::time::sleep(Duration::from_millis(1)).await;
        let status = self.child.as_mut()?.try_wait().unwrap();
        let exit_code = status.and_then(|status| status.code());
        assert_ne!(exit_code, Some(101), "a panic: {}", self.read_log());
        status.is_none().then_some(())
    }

    async fn wait_for_client(&mut self) -> Option<Client> {
        let deadline = Instant::now() + START_TIMEOUT;
        let config = ClientConfig::for_cluster(&self.directory, &self.manifest).unwrap();
        loop {
            self.poll_process(deadline).await?;
            if self.read_log().contains("listening")
                && let Ok(client) = Client::connect(&config, &self.get_node().address).await
            {
                return Some(client);
            }
        }
    }

    /// Starts the node, and then does what `pavane cluster bootstrap` does if a permit is left.
    pub async fn start_with_bootstrap(&mut self) -> Option<Client> {
        self.start_node(&[]).await?;
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            let pending = deliver_permits(&self.directory, &self.manifest, PermitScope::AnyBoot);
            if pending.await.unwrap().is_empty() {
                return self.wait_for_client().await;
            }
            self.poll_process(deadline).await?;
        }
    }

    pub fn kill_node(&mut self) {
        if let Some(mut child) = self.child.take() {
            _ = child.kill();
            _ = child.wait();
        }
    }

    pub fn erase_restart_proof(&self) {
        erase_restart_proof(self.manifest.cluster_id, &self.get_node().name).unwrap();
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.kill_node();
        self.erase_restart_proof();
    }
}
