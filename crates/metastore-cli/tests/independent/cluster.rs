//! Runs a cluster through `pavane cluster`, with `disk_shim.c` loaded into every node.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

use serde::Deserialize;
use tempfile::TempDir;

use crate::executables::{PAVANE_PATH, PROFILE};
use crate::http::{Connection, load_tls_config};
use crate::nemesis::DiskFault;
use crate::settings::{Settings, get_test_directory};

/// Requires success, and returns the standard output.
#[track_caller]
pub fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success(),
        "{:?} ended with {}\n{stdout}\n{}",
        command.get_program(),
        output.status,
        String::from_utf8_lossy(&output.stderr)
    );
    stdout.into_owned()
}

/// Returns a command that builds the store's nodes in the workspace of its current directory.
pub fn create_build_command(output_directory: &Path) -> Command {
    let mut command = Command::new(&*PAVANE_PATH);
    command
        .args(["build", "-p", "metastore", "--profile", PROFILE])
        .arg("--output-dir")
        .arg(output_directory);
    command
}

/// A node in `pavane cluster status`.
#[derive(Clone, Deserialize)]
pub struct Node {
    pub name: String,
    pub kind: String,
    pub group: Option<String>,
    pub is_leader: Option<bool>,
    pub state: String,
    pub problem: Option<String>,
    pub http_address: SocketAddr,
    pub data_directory: PathBuf,
    pub broken_links: Vec<BrokenLink>,
}

/// A peer that does not answer a node directly.
#[derive(Clone, Deserialize)]
pub struct BrokenLink {
    pub peer: String,
    pub relay: Option<String>,
}

/// A running cluster. Dropping it kills the nodes, and deletes their data unless the thread panics.
pub struct Cluster {
    directory: TempDir,
    /// The `pavane` of the release that the nodes run.
    pavane_path: Mutex<PathBuf>,
    /// The nodes as they were before their first start.
    pub nodes: Vec<Node>,
    /// The address of each node in the latest status. A move changes it.
    addresses: Mutex<BTreeMap<String, SocketAddr>>,
    /// Whether the recording clients alone can fill a gateway's `request_limit`.
    pub has_low_request_limit: bool,
}

impl Cluster {
    /// Creates the directory, with the shim.
    fn create(settings: &Settings) -> Self {
        // The shim compares the resolved paths of open files with this one.
        let parent_directory = fs::canonicalize(&settings.output_directory).unwrap();
        let cluster = Self {
            directory: tempfile::tempdir_in(parent_directory).unwrap(),
            pavane_path: Mutex::default(),
            nodes: Vec::new(),
            addresses: Mutex::default(),
            has_low_request_limit: false,
        };
        run_command(
            Command::new("cc")
                .args(["-shared", "-fPIC", "-O1", "-pthread", "-o"])
                .arg(cluster.get_directory().join("disk_shim.so"))
                .arg(get_test_directory().join("disk_shim.c")),
        );
        cluster
    }

    pub fn start(settings: &Settings) -> Self {
        let mut cluster = Self::create(settings);
        let directory = cluster.get_directory().to_owned();
        let topology = fs::read_to_string(&settings.topology_path)
            .unwrap_or_else(|error| panic!("cannot read {:?}: {error}", settings.topology_path));
        let mut topology: toml::Table = topology.parse().unwrap();
        let request_limit = topology
            .get("parameters")
            .and_then(|table| table.get("request_limit")?.as_integer());
        cluster.has_low_request_limit = request_limit.is_some_and(|limit| limit < 4096);
        let runtime = topology
            .entry("runtime")
            .or_insert(toml::Table::new().into());
        (runtime.as_table_mut().unwrap()).insert("allow_fault_injection".into(), true.into());
        fs::write(directory.join("topology.toml"), topology.to_string()).unwrap();
        match &settings.previous_release_directory {
            Some(checkout) => cluster.install_release(
                checkout.join("target/release/pavane"),
                Some(&checkout.join("target/pavane/metastore/bin")),
            ),
            None => cluster.install_current_release(settings),
        }
        cluster.start_nodes()
    }

    /// Starts a cluster with the topology of `original`, and the data of the backup at `path`.
    pub fn restore(settings: &Settings, original: &Self, path: &Path) -> Self {
        let cluster = Self::create(settings);
        *cluster.pavane_path.lock().unwrap() = settings.get_pavane_path();
        let mut command = cluster.create_command("restore");
        command.arg(path).arg("--topology");
        run_command(command.arg(original.get_directory().join("topology.toml")));
        cluster.start_nodes()
    }

    fn start_nodes(mut self) -> Self {
        self.nodes = self.query_status(&[]);
        for node in &self.nodes {
            self.set_disk_fault(node, DiskFault::None);
        }
        self.apply_action("up", []);
        self
    }

    pub fn install_current_release(&self, settings: &Settings) {
        let executable_directory = settings.executable_directory.as_deref();
        self.install_release(settings.get_pavane_path(), executable_directory);
    }

    /// Runs `init`. Without `executable_directory`, that builds the workspace's nodes.
    fn install_release(&self, pavane_path: PathBuf, executable_directory: Option<&Path>) {
        *self.pavane_path.lock().unwrap() = pavane_path;
        let mut command = self.create_command("init");
        command.arg("--topology");
        command.arg(self.get_directory().join("topology.toml"));
        match executable_directory {
            Some(executable_directory) => command.arg("--executables").arg(executable_directory),
            None => command.args(["-p", "metastore", "--profile", PROFILE]),
        };
        run_command(&mut command);
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn keep_directory(&mut self) {
        self.directory.disable_cleanup(true);
    }

    pub fn has_tls(&self) -> bool {
        self.get_directory().join("tls").exists()
    }

    pub fn create_connection(&self, node: &Node) -> Connection {
        let address = self.addresses.lock().unwrap()[&node.name];
        let load_config = || load_tls_config(&self.get_directory().join("tls"));
        Connection::new(address, self.has_tls().then(load_config))
    }

    pub fn list_gateways(&self) -> Vec<&Node> {
        Vec::from_iter(self.nodes.iter().filter(|node| node.kind == "gateway"))
    }

    pub fn count_shards(&self) -> usize {
        let groups = self.nodes.chunk_by(|left, right| left.group == right.group);
        groups.filter(|nodes| nodes[0].kind == "shard").count()
    }

    pub fn create_command(&self, action: &str) -> Command {
        let mut command = Command::new(&*self.pavane_path.lock().unwrap());
        command
            .args(["cluster", action, "--data-dir"])
            .arg(self.get_directory());
        command
    }

    /// Runs `pavane cluster ACTION NODE...`.
    #[track_caller]
    pub fn apply_action<'a>(&self, action: &str, nodes: impl IntoIterator<Item = &'a Node>) {
        run_command(&mut self.create_action(action, nodes));
    }

    /// Returns `pavane cluster ACTION NODE...`. The nodes that it starts load the shim.
    pub fn create_action<'a>(
        &self,
        action: &str,
        nodes: impl IntoIterator<Item = &'a Node>,
    ) -> Command {
        let mut command = self.create_command(action);
        command
            .args(nodes.into_iter().map(|node| &node.name))
            .env("LD_PRELOAD", self.get_directory().join("disk_shim.so"))
            .env("DISK_SHIM_ROOT", self.get_directory());
        command
    }

    #[track_caller]
    pub fn query_status(&self, arguments: &[&str]) -> Vec<Node> {
        let output = run_command(self.create_command("status").arg("--json").args(arguments));
        let mut status: serde_json::Value = serde_json::from_str(&output).unwrap();
        let nodes: Vec<Node> = serde_json::from_value(status["nodes"].take()).unwrap();
        let addresses = nodes
            .iter()
            .map(|node| (node.name.clone(), node.http_address));
        self.addresses.lock().unwrap().extend(addresses);
        nodes
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.keep_directory();
            eprintln!("the nodes' logs are in {:?}", self.get_directory());
        }
        let names = self.nodes.iter().map(|node| &node.name);
        _ = self.create_command("kill").args(names).output();
    }
}
