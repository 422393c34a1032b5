//! Starts and operates clusters through the `pavane` and `metastore` commands.

use std::fs::{File, TryLockError};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Output};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use metastore_api::compute_shard_index;
use metastore_client::{Gateways, StoreClient};
use serde_json::Value;
use tempfile::TempDir;

use crate::executables::{METASTORE_PATH, PAVANE_PATH, PROFILE};

/// The shard count of `small.toml`.
pub const SHARD_COUNT: usize = 4;
/// Generous, since it only bounds a failing test.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// The nodes are built once, since even a build without changes locks out the other tests for seconds.
pub static EXECUTABLE_DIRECTORY: LazyLock<String> = LazyLock::new(|| {
    let directory = format!("{}/metastore-nodes-{PROFILE}", env!("CARGO_TARGET_TMPDIR"));
    let mut command = Command::new(&*PAVANE_PATH);
    command.args(["build", "-p", "metastore", "--profile", PROFILE]);
    expect_success(command.args(["--output-dir", &directory]).output().unwrap());
    directory
});

pub fn get_protocol_path(relative_path: &str) -> String {
    format!(
        "{}/../../protocols/metastore/{relative_path}",
        env!("CARGO_MANIFEST_DIR")
    )
}

pub fn load_topology(name: &str) -> toml::Table {
    let path = get_protocol_path(&format!("topologies/{name}.toml"));
    std::fs::read_to_string(path).unwrap().parse().unwrap()
}

/// Returns the standard output.
#[track_caller]
pub fn expect_success(output: Output) -> String {
    let (stdout, stderr) = (
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr),
    );
    assert!(
        output.status.success(),
        "{}\n{stdout}\n{stderr}",
        output.status
    );
    stdout.into_owned()
}

/// Returns one key that starts with `prefix` for each shard, in shard order.
pub fn list_keys_by_shard(prefix: &str) -> [String; SHARD_COUNT] {
    std::array::from_fn(|shard| {
        let mut keys = (0..).map(|number| format!("{prefix}{number}"));
        keys.find(|key| compute_shard_index(key.as_bytes(), SHARD_COUNT) == shard)
            .unwrap()
    })
}

/// A cluster has about 20 processes, which mostly wait, so one runs for each 4 cores, even across test processes.
fn acquire_cluster_lock() -> File {
    let lock_count = (std::thread::available_parallelism().unwrap().get() / 4).max(1);
    loop {
        for index in 0..lock_count {
            let directory = env!("CARGO_TARGET_TMPDIR");
            let file = File::create(format!("{directory}/metastore-cluster-{index}.lock")).unwrap();
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => {}
                result => return result.map(|()| file).unwrap(),
            }
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// A running cluster, which is stopped and deleted on drop.
pub struct Cluster {
    directory: TempDir,
    _lock: File,
}

impl Cluster {
    pub fn start(topology: &str) -> Self {
        Self::start_topology(load_topology(topology))
    }

    pub fn start_topology(topology: toml::Table) -> Self {
        let cluster = Self::create_empty();
        cluster.apply_topology(topology);
        cluster
    }

    /// Returns a cluster whose directory is empty.
    pub fn create_empty() -> Self {
        Self {
            _lock: acquire_cluster_lock(),
            directory: tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
        }
    }

    /// Like [`Self::create_empty`], for a cluster that runs beside this one.
    pub fn create_sibling(&self) -> Self {
        Self {
            _lock: self._lock.try_clone().unwrap(),
            directory: tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
        }
    }

    /// Runs `pavane cluster up` with `topology`, and with fault injection allowed.
    pub fn apply_topology(&self, mut topology: toml::Table) {
        let settings = topology
            .entry("runtime")
            .or_insert(toml::Table::new().into());
        settings
            .as_table_mut()
            .unwrap()
            .insert("allow_fault_injection".into(), true.into());
        let topology_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&topology_file, topology.to_string()).unwrap();
        self.run_pavane(&[
            "up",
            "--topology",
            topology_file.path().to_str().unwrap(),
            "--executables",
            &EXECUTABLE_DIRECTORY,
        ]);
    }

    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn create_pavane_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&*PAVANE_PATH);
        command
            .arg("cluster")
            .args(arguments)
            .arg("--data-dir")
            .arg(self.get_directory());
        command
    }

    /// Runs `pavane cluster` with `arguments`, and returns its output.
    #[track_caller]
    pub fn run_pavane(&self, arguments: &[&str]) -> String {
        expect_success(self.create_pavane_command(arguments).output().unwrap())
    }

    pub fn create_metastore_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(METASTORE_PATH);
        command
            .args(arguments)
            .arg("--data-dir")
            .arg(self.get_directory());
        command
    }

    pub fn create_client(&self) -> StoreClient {
        StoreClient::new(Gateways::load(self.get_directory()).unwrap()).with_timeout(TIMEOUT)
    }

    /// Returns the string `field` of the nodes in `pavane cluster status` that match `is_selected`.
    pub fn list_nodes(&self, field: &str, is_selected: impl Fn(&Value) -> bool) -> Vec<String> {
        let status: Value = serde_json::from_str(&self.run_pavane(&["status", "--json"])).unwrap();
        let nodes = status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|node| is_selected(node));
        nodes
            .map(|node| node[field].as_str().unwrap().to_owned())
            .collect()
    }

    /// Returns the gateways' addresses.
    pub fn list_gateways(&self) -> Vec<String> {
        self.list_nodes("http_address", |node| node["kind"] == "gateway")
    }

    /// Waits until every node serves, and returns the leader of `group`.
    pub fn wait_for_leader(&self, group: &str) -> String {
        let mut leaders = Vec::new();
        // No replica leads during a transfer, which may begin between the two queries.
        wait_until(|| {
            self.run_pavane(&["status", "--wait"]);
            leaders = self.list_nodes("name", |node| {
                node["group"] == group && node["is_leader"] == true
            });
            !leaders.is_empty()
        });
        leaders.pop().unwrap()
    }

    #[track_caller]
    pub fn apply_action(&self, action: &str, nodes: &[String]) {
        let arguments: Vec<_> = std::iter::once(action)
            .chain(nodes.iter().map(String::as_str))
            .collect();
        self.run_pavane(&arguments);
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!(
                "the cluster's logs are in {}",
                self.get_directory().display()
            );
        }
        _ = self.create_pavane_command(&["down"]).output();
    }
}

/// Sends the request whose first lines are `head`, and returns the whole response.
pub fn exchange_http(address: &str, head: &str, body: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let request = format!(
        "{head}\r\nHost: {address}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(request.as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

/// Sends `body` to `/v1/<procedure>`, and returns the status code and the JSON response.
pub fn post_json(address: &str, procedure: &str, body: impl ToString) -> (u16, Value) {
    let head = format!("POST /v1/{procedure} HTTP/1.1");
    let response = exchange_http(address, &head, &body.to_string());
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (
        head.split(' ').nth(1).unwrap().parse().unwrap(),
        serde_json::from_str(body).unwrap(),
    )
}

/// Returns the JSON response of a request that must succeed.
#[track_caller]
pub fn call_gateway(gateway: &str, procedure: &str, request: &Value) -> Value {
    let (status, response) = post_json(gateway, procedure, request);
    assert_eq!(status, 200, "{procedure} {request}: {response}");
    response
}

#[track_caller]
pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "the condition did not hold within {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}
