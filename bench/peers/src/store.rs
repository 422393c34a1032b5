//! Pavane's metadata store: a cluster through `pavane cluster`, and its `commit` request.

use std::net::ToSocketAddrs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BytesMut};
use metastore::{CommitResponse, Write, commit};
use metastore_cli::Gateways;
use pavane::runtime::client::codec;

use crate::driver::Codec;
use crate::process::{Cluster, run_command};

/// Stops the cluster in its directory on drop.
struct ClusterGuard(PathBuf);

impl ClusterGuard {
    /// Returns `pavane cluster <subcommand>`, built from this checkout.
    fn create_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(env!("CARGO"));
        // Build scripts watch the package variables of `cargo run`, and would rebuild their dependents.
        let variables = std::env::vars_os().filter(|(name, _)| {
            let name = name.to_string_lossy();
            !name.starts_with("CARGO_PKG_") && !name.starts_with("CARGO_MANIFEST_")
        });
        command.env_clear().envs(variables);
        command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
        command
            .args([
                "run",
                "--quiet",
                "--release",
                "--package",
                "pavane-cli",
                "--",
                "cluster",
                subcommand,
                "--data-dir",
            ])
            .arg(&self.0);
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

/// The processes include the sequencer's replicas and the gateways.
pub fn start_cluster(topology_path: &Path, data_directory: &Path) -> Result<Cluster> {
    let guard = ClusterGuard(data_directory.to_owned());
    run_command(
        guard
            .create_command("up")
            .args(["-p", "metastore", "--topology"])
            .arg(std::path::absolute(topology_path)?),
    )?;
    let status: serde_json::Value =
        serde_json::from_str(&run_command(guard.create_command("status").arg("--json"))?)?;
    let nodes = status["nodes"]
        .as_array()
        .context("the status lists no nodes")?;
    let process_ids = nodes
        .iter()
        .map(|node| Some(node["pid"].as_u64()? as u32))
        .collect::<Option<_>>()
        .context("a node is not running")?;
    let mut addresses = Vec::new();
    for address in Gateways::load(data_directory)?.addresses {
        addresses.extend(address.to_socket_addrs()?.next());
    }
    Ok(Cluster {
        addresses,
        process_ids,
        create_codec,
        _guard: Box::new(guard),
    })
}

/// One client, whose request is reused for each put.
struct CommitCodec(commit::Request);

fn create_codec(output: &mut Vec<u8>) -> Box<dyn Codec> {
    codec::encode_hello(output, None);
    let client_id = format!("{:016x}", rand::random::<u64>()).into();
    Box::new(CommitCodec(commit::Request {
        client_id,
        request_id: 0,
        conditions: Vec::new(),
        writes: Vec::new(),
    }))
}

impl Codec for CommitCodec {
    fn encode_put(&mut self, key: &[u8], value: &[u8], _is_new: bool, output: &mut Vec<u8>) -> u64 {
        let request = &mut self.0;
        request.request_id += 1;
        request.writes.clear();
        request.writes.push(Write {
            key: key.into(),
            value: Some(value.into()),
        });
        codec::encode_request(output, request.request_id, request);
        request.request_id
    }

    fn decode_acknowledgement(
        &mut self,
        input: &mut BytesMut,
        _output: &mut Vec<u8>,
    ) -> Result<Option<u64>> {
        let mut remainder = &input[..];
        let mut acknowledged_id = None;
        if let Some(response) = codec::decode_response(&mut remainder)? {
            let result: CommitResponse = pavane::decode(response.result?)?;
            ensure!(
                result != CommitResponse::Conflict,
                "request {} has no condition, but conflicted",
                response.id
            );
            acknowledged_id = Some(response.id);
        }
        input.advance(input.len() - remainder.len());
        Ok(acknowledged_id)
    }
}
