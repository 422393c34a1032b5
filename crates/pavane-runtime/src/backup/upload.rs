//! Sends an image from the directory of a restore to a node that awaits its permit.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use super::{BackupConnection, BackupRequest, IMAGE_NAME, has_image};
use crate::config::ClusterId;
use crate::control::ControlClient;

const SLICE_BYTES: u64 = 1 << 20;

/// Sends the image in `node_directory`, if there is one, to the node at `address`. It continues where an earlier
/// or concurrent call has got to.
pub(crate) async fn send_image(
    client: &ControlClient,
    node_directory: &Path,
    address: &str,
) -> io::Result<()> {
    let file = match File::open(node_directory.join(IMAGE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let (length, mut connection) = (
        file.metadata()?.len(),
        BackupConnection::connect(client, address).await?,
    );
    let (mut offset, mut bytes) = (0, Vec::new());
    loop {
        offset = connection
            .send_request(BackupRequest::Upload {
                offset,
                bytes,
                length,
            })
            .await?;
        if offset >= length {
            return Ok(());
        }
        bytes = vec![0; (length - offset).min(SLICE_BYTES) as usize];
        file.read_exact_at(&mut bytes, offset)?;
    }
}

/// Stores the `bytes` at `offset` of an image of `length` bytes, if they are the next. Returns the offset to send next.
pub(crate) fn receive_slice(
    node_directory: &Path,
    cluster_id: ClusterId,
    offset: u64,
    bytes: &[u8],
    length: u64,
) -> io::Result<u64> {
    if has_image(node_directory, cluster_id) {
        return Ok(length);
    }
    let path = node_directory.join(format!("{IMAGE_NAME}.{cluster_id}"));
    let mut file = File::options()
        .append(true)
        .create(true)
        .mode(0o600)
        .open(&path)?;
    if file.metadata()?.len() == offset {
        file.write_all(bytes)?;
        file.sync_data()?;
    }
    let next_offset = file.metadata()?.len();
    if next_offset == length {
        fs::rename(path, node_directory.join(IMAGE_NAME))?;
        File::open(node_directory)?.sync_all()?;
    }
    Ok(next_offset)
}
