//! Pavane's executables, and clusters of them.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use pavane::runtime::config::ClusterDirectory;
use serde::Deserialize;

use crate::driver::CodecFactory;
use crate::process::{Cluster, run_command};

const PACKAGE_DIRECTORY: &str = env!("CARGO_MANIFEST_DIR");

/// A directory with the `pavane` command, and one subdirectory of node executables for each system.
pub struct Programs(pub PathBuf);

/// Returns `cargo` in `directory`.
fn create_cargo_command(directory: &Path) -> Command {
    let mut command = Command::new(env!("CARGO"));
    // Build scripts watch the package variables of `cargo run`, and would rebuild their dependents.
    let variables = std::env::vars_os().filter(|(name, _)| {
        let name = name.to_string_lossy();
        !name.starts_with("CARGO_PKG_") && !name.starts_with("CARGO_MANIFEST_")
    });
    command.env_clear().envs(variables).current_dir(directory);
    command
}

/// Builds the executable `name`, and copies it to `destination`.
fn build_executable(
    directory: &Path,
    package: &str,
    name: &str,
    profile: &str,
    destination: &Path,
) -> Result<()> {
    let mut command = create_cargo_command(directory);
    command.args([
        "build",
        "--message-format=json-render-diagnostics",
        "--profile",
        profile,
    ]);
    let messages = run_command(command.args(["--package", package, "--bin", name]))?;
    let path = messages.lines().rev().find_map(|line| {
        let message: serde_json::Value = serde_json::from_str(line).ok()?;
        message["executable"].as_str().map(PathBuf::from)
    });
    std::fs::create_dir_all(
        destination
            .parent()
            .context("the destination has no parent")?,
    )?;
    std::fs::copy(
        path.with_context(|| format!("cargo did not report `{name}`"))?,
        destination,
    )?;
    Ok(())
}

#[derive(Deserialize)]
struct Status {
    nodes: Vec<NodeStatus>,
}

#[derive(Deserialize)]
struct NodeStatus {
    name: String,
    kind: String,
    is_leader: Option<bool>,
    pid: Option<u32>,
}

/// Stops the cluster in `data_directory` on drop.
struct ClusterGuard {
    executable: PathBuf,
    data_directory: PathBuf,
}

impl ClusterGuard {
    fn create_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.executable);
        command
            .args(["cluster", subcommand, "--data-dir"])
            .arg(&self.data_directory);
        command
    }
}

impl Drop for ClusterGuard {
    fn drop(&mut self) {
        if let Err(error) = run_command(&mut self.create_command("down")) {
            eprintln!("error: {error:#}");
        }
    }
}

impl Programs {
    /// Builds the `pavane` command and the nodes of `system_name` from this checkout.
    pub fn build_system(&self, system_name: &str, profile: &str) -> Result<()> {
        let (root, pavane) = (
            Path::new(PACKAGE_DIRECTORY).join("../.."),
            self.0.join("pavane"),
        );
        build_executable(&root, "pavane-cli", "pavane", "release", &pavane)?;
        let directory = self.0.join(system_name);
        if system_name != "metastore" {
            let package_directory = Path::new(PACKAGE_DIRECTORY);
            return build_executable(
                package_directory,
                "hand-written-log",
                system_name,
                profile,
                &directory.join("replica"),
            );
        }
        let mut command = create_cargo_command(&root);
        command.args([
            "run",
            "--quiet",
            "--release",
            "--package",
            "pavane-cli",
            "--",
            "build",
        ]);
        command.args(["-p", "metastore", "--profile", profile, "--output-dir"]);
        run_command(command.arg(directory)).map(drop)
    }

    /// Starts a cluster whose clients connect to its gateways or, if it has none, to its leader.
    pub fn start_cluster(
        &self,
        system_name: &str,
        topology_path: &Path,
        data_directory: &Path,
        create_codec: CodecFactory,
    ) -> Result<Cluster> {
        let guard = ClusterGuard {
            executable: self.0.join("pavane"),
            data_directory: data_directory.to_owned(),
        };
        let mut command = guard.create_command("up");
        command.arg("--executables").arg(self.0.join(system_name));
        run_command(command.arg("--topology").arg(topology_path))?;
        let Status { nodes } =
            serde_json::from_str(&run_command(guard.create_command("status").arg("--json"))?)?;
        let process_ids = nodes.iter().map(|node| node.pid).collect::<Option<_>>();

        let has_gateway = nodes.iter().any(|node| node.kind == "gateway");
        let is_target = |name: &str| {
            nodes.iter().any(|node| {
                node.name == name
                    && if has_gateway {
                        node.kind == "gateway"
                    } else {
                        node.is_leader == Some(true)
                    }
            })
        };
        let mut addresses: Vec<SocketAddr> = Vec::new();
        for node in ClusterDirectory::new(data_directory).load_manifest()?.nodes {
            if is_target(&node.name) {
                addresses.extend(node.address.to_socket_addrs()?.next());
            }
        }
        Ok(Cluster {
            addresses,
            process_ids: process_ids.context("a node is not running")?,
            create_codec,
            _guard: Box::new(guard),
        })
    }
}
