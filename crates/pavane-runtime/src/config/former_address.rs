//! Stops a process that starts on the directory which `init --data-moved` left on the old host.
//!
//! Nothing in that directory shows the move, so the node on the new host must announce it.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::disk_history::get_unix_time_ms;
use crate::control::{ControlClient, ControlRequest};
use crate::placement::Placement;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);

/// The address that a node had before its data was moved to another host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerAddress {
    /// `host:port`.
    pub address: String,
    /// The Unix time until which the node announces the move there.
    pub expiry_time_ms: u64,
}

impl FormerAddress {
    const LIFETIME_MS: u64 = 30 * 24 * 60 * 60 * 1000;

    /// Records that a node leaves `address` now.
    pub fn new(address: String) -> Self {
        Self {
            address,
            expiry_time_ms: get_unix_time_ms() + Self::LIFETIME_MS,
        }
    }

    fn is_expired(&self) -> bool {
        get_unix_time_ms() > self.expiry_time_ms
    }
}

/// Sends `placement` to `former` periodically, until that expires or the result is dropped. A process
/// that receives it records it, exits, and refuses to start there again.
pub(super) fn spawn_announcer(
    client: ControlClient,
    former: FormerAddress,
    placement: Placement,
) -> io::Result<mpsc::Sender<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let (stop_sender, stop_receiver) = mpsc::channel();
    let request = ControlRequest::UpdatePlacement {
        placement,
        base: None,
    };
    let announce_placement = move || {
        while !former.is_expired() {
            // Usually no process listens there.
            _ = runtime.block_on(client.send_request(&former.address, &request));
            if stop_receiver.recv_timeout(ANNOUNCEMENT_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                return;
            }
        }
    };
    std::thread::Builder::new()
        .name("announcer".to_owned())
        .spawn(announce_placement)?;
    Ok(stop_sender)
}
