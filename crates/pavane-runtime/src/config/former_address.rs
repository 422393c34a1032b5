//! Stops a process that starts on the directory which `init --data-moved` left on the old host.
//!
//! Nothing in that directory shows the move, so the node on the new host must announce it.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::disk_history::get_unix_time_ms;
use super::markers::{load_marker, save_marker};
use super::{ClusterDirectory, ConfigError, Manifest, NodeEntry};
use crate::control::{ControlClient, ControlRequest};
use crate::tls::Certificates;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);
const LATE_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);
const CERTIFICATES_VERSION: u32 = 1;

/// The address that a node had before its data was moved to another host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerAddress {
    /// `host:port`.
    pub address: String,
    /// The Unix time after which the node announces the move there less often.
    pub expiry_time_ms: u64,
}

impl FormerAddress {
    const LIFETIME_MS: u64 = 30 * 24 * 60 * 60 * 1000;

    /// Records that a node leaves `address` now.
    pub(super) fn new(address: String) -> Self {
        Self {
            address,
            expiry_time_ms: get_unix_time_ms() + Self::LIFETIME_MS,
        }
    }

    fn get_interval(&self) -> Duration {
        match get_unix_time_ms() > self.expiry_time_ms {
            true => LATE_ANNOUNCEMENT_INTERVAL,
            false => ANNOUNCEMENT_INTERVAL,
        }
    }
}

/// The file `former-certificates.json` in a node's directory. A former host accepts no later authority.
#[derive(Default, Serialize, Deserialize)]
struct FormerCertificates {
    /// The node's files at its first start after each move, with the generation of that move.
    moves: Vec<(u64, Certificates)>,
}

/// Sends the placement to a node's former addresses periodically, until it is dropped. A process that
/// receives it records it, exits, and refuses to start there again.
pub(super) struct Announcer {
    path: PathBuf,
    unsaved_certificates: Option<FormerCertificates>,
    _stop_sender: oneshot::Sender<()>,
}

impl Announcer {
    /// Returns `None` if `node` has no former address.
    pub fn spawn(
        directory: &ClusterDirectory,
        node: &NodeEntry,
        manifest: &Manifest,
    ) -> Result<Option<Self>, ConfigError> {
        let mut former_addresses = node.former_addresses.clone();
        former_addresses.retain(|former| former.address != node.address);
        if former_addresses.is_empty() {
            return Ok(None);
        }
        let path = (directory.get_node_directory(&node.name)).join("former-certificates.json");
        let mut stored: FormerCertificates = load_marker(&path).ok().flatten().unwrap_or_default();
        let mut is_unsaved = false;
        let mut clients = vec![ControlClient::new(directory, manifest)?];
        if manifest.tls {
            let current = Certificates::load(&directory.get_tls_directory())?.select_node_files();
            let others = stored.moves.iter().filter(|(_, files)| *files != current);
            clients.extend(Vec::from_iter(
                others.filter_map(|(_, files)| clients[0].with_certificates(files).ok()),
            ));
            is_unsaved = (stored.moves.iter())
                .all(|(generation, _)| *generation != node.data_move_generation);
            stored.moves.push((node.data_move_generation, current));
        }

        let create_error = |error| ConfigError::from_io(directory.get_root(), error);
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().build().map_err(create_error)?;
        let request = ControlRequest::UpdatePlacement {
            placement: manifest.get_placement(),
            base: None,
        };
        for former in former_addresses {
            for client in &clients {
                let (former, client, request) = (former.clone(), client.clone(), request.clone());
                runtime.spawn(async move {
                    loop {
                        // Usually no process listens there.
                        _ = client.send_request(&former.address, &request).await;
                        tokio::time::sleep(former.get_interval()).await;
                    }
                });
            }
        }
        let (stop_sender, stop_receiver) = oneshot::channel();
        std::thread::Builder::new()
            .name("announcer".to_owned())
            .spawn(move || runtime.block_on(stop_receiver))
            .map_err(create_error)?;
        Ok(Some(Self {
            path,
            unsaved_certificates: is_unsaved.then_some(stored),
            _stop_sender: stop_sender,
        }))
    }

    /// Stores the certificates of the last move. The caller has locked the node's directory.
    pub fn save_certificates(&mut self) -> Result<(), ConfigError> {
        (self.unsaved_certificates.take()).map_or(Ok(()), |certificates| {
            save_marker(&self.path, CERTIFICATES_VERSION, certificates)
        })
    }
}
