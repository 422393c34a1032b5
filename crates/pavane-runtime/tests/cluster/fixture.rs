//! Starts and observes the processes of a test cluster.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use pavane::{Refusal, RefusalKind};
use pavane_runtime::client::{Client, ClientConfig, ClientError, query_status};
use pavane_runtime::config::{ClusterDirectory, Manifest, Topology};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// Only a failing test reaches it.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(50);
pub const KIND_VARIABLE: &str = "PAVANE_TEST_NODE_KIND";
pub const FRONT: &str = "front-0";
pub const BACK: &str = "back-0";
pub const REPLICAS: [&str; 3] = ["replica-0-0", "replica-0-1", "replica-0-2"];
const GROUPS: &str = "[[group]]\nkind = 'front'\n[[group]]\nkind = 'back'\n[[group]]\nkind = 'replica'\nreplicas = 3";

pub struct Cluster {
    pub directory: ClusterDirectory,
    pub manifest: Manifest,
    pub config: ClientConfig,
    children: BTreeMap<String, Child>,
    temporary: tempfile::TempDir,
}

impl Cluster {
    /// Creates a cluster whose topology starts with `prefix`, and starts the nodes in `names`.
    pub async fn start(prefix: &str, names: &[&str]) -> Self {
        let temporary = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary.path());
        let topology =
            Topology::parse(&format!("{prefix}\n{GROUPS}"), Path::new("test.toml")).unwrap();
        let manifest = directory.apply_topology(&topology).unwrap();
        let config = ClientConfig {
            connect_timeout: TEST_TIMEOUT,
            ..ClientConfig::for_cluster(&directory, &manifest).unwrap()
        };
        let mut cluster = Self {
            directory,
            manifest,
            config,
            children: BTreeMap::new(),
            temporary,
        };
        for name in names {
            cluster.start_node(name).await;
        }
        cluster
    }

    pub fn get_address(&self, name: &str) -> &str {
        &self.manifest.nodes[self.manifest.find_node(name).unwrap()].address
    }

    fn get_log_path(&self, name: &str) -> PathBuf {
        self.temporary.path().join(format!("{name}.log"))
    }

    pub fn read_log(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_log_path(name)).unwrap()
    }

    pub fn get_pid(&self, name: &str) -> Pid {
        Pid::from_child(&self.children[name])
    }

    fn create_command(&self, name: &str) -> Command {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .env(KIND_VARIABLE, name.split('-').next().unwrap())
            .stdin(Stdio::null());
        command
            .arg("--data-dir")
            .arg(self.directory.get_root())
            .args(["--node", name]);
        command
    }

    pub fn spawn_node(&mut self, name: &str) {
        let log = File::create(self.get_log_path(name)).unwrap();
        let child = self.create_command(name).stderr(log).spawn().unwrap();
        assert!(self.children.insert(name.to_owned(), child).is_none());
    }

    pub async fn start_node(&mut self, name: &str) {
        self.spawn_node(name);
        wait_until(async || {
            let exit = self.children.get_mut(name).unwrap().try_wait().unwrap();
            assert!(exit.is_none(), "{name} exited: {}", self.read_log(name));
            self.read_log(name).contains("listening")
                && query_status(&self.config, self.get_address(name))
                    .await
                    .is_ok()
        })
        .await;
    }

    /// Starts a node that is expected to refuse, and returns its standard error.
    pub fn expect_refusal_to_start(&self, name: &str) -> String {
        let output = self.create_command(name).output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        String::from_utf8(output.stderr).unwrap()
    }

    pub fn send_signal(&self, name: &str, signal: Signal) {
        kill_process(self.get_pid(name), signal).unwrap();
    }

    /// Returns once every thread of the node has stopped.
    pub fn pause_node(&self, name: &str) {
        self.send_signal(name, Signal::STOP);
        waitpid(Some(self.get_pid(name)), WaitOptions::UNTRACED).unwrap();
    }

    /// Returns the exit code, or `None` if a signal ended the node.
    pub async fn wait_for_exit(&mut self, name: &str) -> Option<i32> {
        wait_until(async || {
            self.children
                .get_mut(name)
                .unwrap()
                .try_wait()
                .unwrap()
                .is_some()
        })
        .await;
        self.children.remove(name).unwrap().wait().unwrap().code()
    }

    pub async fn kill_node(&mut self, name: &str) {
        self.send_signal(name, Signal::KILL);
        self.wait_for_exit(name).await;
    }

    pub async fn connect_client(&self, name: &str) -> Client {
        Client::connect(&self.config, self.get_address(name))
            .await
            .unwrap()
    }

    /// Sends `input`, ends the output, and returns everything that the node answers.
    pub async fn exchange_bytes(&self, name: &str, input: &[u8]) -> String {
        let mut stream = TcpStream::connect(self.get_address(name)).await.unwrap();
        stream.write_all(input).await.unwrap();
        stream.shutdown().await.unwrap();
        let mut output = Vec::new();
        stream.read_to_end(&mut output).await.unwrap();
        String::from_utf8_lossy(&output).into_owned()
    }

    pub async fn read_metric(&self, name: &str, metric: &str) -> f64 {
        let text = self
            .exchange_bytes(name, b"GET /metrics HTTP/1.1\r\n\r\n")
            .await;
        text.lines()
            .find_map(|line| line.strip_prefix(metric)?.strip_prefix(' ')?.parse().ok())
            .unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in self.children.values_mut() {
            _ = child.kill();
            _ = child.wait();
        }
    }
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    while !condition().await {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(
        text.contains(expected),
        "{text:?} does not contain {expected:?}"
    );
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(
    result: Result<T, ClientError>,
    expected_kind: RefusalKind,
    expected_text: &str,
) {
    let Err(ClientError::Refused(Refusal { kind, message })) = result else {
        panic!("expected a refusal, got {result:?}");
    };
    assert_eq!(kind, expected_kind, "{message}");
    assert_contains(&message, expected_text);
}

pub fn create_put(key: &str, value: &str) -> crate::protocol::put::Request {
    crate::protocol::put::Request {
        key: key.to_owned(),
        value: value.to_owned(),
    }
}

pub async fn get_value(client: &Client, key: &str) -> Option<String> {
    client
        .call(&crate::protocol::get::Request {
            key: key.to_owned(),
        })
        .await
        .unwrap()
}

/// A process that another test is forking holds the directory's lock until it executes, so this retries.
pub async fn start_embedded_node(
    describe_system: fn() -> pavane::System,
    create_kind: fn() -> pavane::NodeKind,
    directory: &pavane_runtime::config::ClusterDirectory,
    name: &str,
) -> pavane_runtime::EmbeddedNode {
    loop {
        match pavane_runtime::EmbeddedNode::start(describe_system(), create_kind(), directory, name)
            .await
        {
            Ok(node) => return node,
            Err(error) => assert_contains(&error.to_string(), "in use"),
        }
    }
}
