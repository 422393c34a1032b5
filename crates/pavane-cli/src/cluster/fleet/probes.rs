//! The agent's tests of whether its machine can run a node.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::Result;
use pavane_runtime::client::{ClientConfig, ClientError, query_status};

use super::client::ControllerClient;
use crate::cluster::Cluster;
use crate::files::save_file;

/// Writes and syncs a file in `root`. It fails or hangs if the disk is full, read-only or broken.
pub fn probe_disk(root: &Path) -> Result<()> {
    save_file(
        &root.join("agent.probe"),
        b"written by `pavane agent` to test this disk\n",
        0o600,
    )
}

/// Connects to the node of another machine that `probe_index` selects, and returns whether the two refuse each
/// other's certificates, or `None` if that node does not answer.
pub fn probe_certificates(
    cluster: &Cluster,
    machine: &str,
    client: &ControllerClient,
    probe_index: usize,
) -> Result<Option<bool>> {
    let nodes = &cluster.manifest.nodes;
    let others = (cluster.manifest.list_current_nodes())
        .filter(|node| node.machine.as_deref() != Some(machine));
    let node = others.cycle().nth(probe_index % nodes.len());
    let Some(node) = node.filter(|_| cluster.manifest.tls) else {
        return Ok(None);
    };
    let config = ClientConfig::for_cluster(&cluster.directory, &cluster.manifest)?;
    Ok(
        match client.block_on(query_status(&config, &node.address)) {
            Ok(_) => Some(false),
            // tokio-rustls reports every TLS error with this kind.
            Err(ClientError::Connect { error, .. }) if error.kind() == ErrorKind::InvalidData => {
                Some(true)
            }
            Err(_) => None,
        },
    )
}
