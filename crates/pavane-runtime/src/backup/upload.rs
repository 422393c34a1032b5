//! Sends an image from the directory of a restore to a node that awaits its permit.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use super::connection::READ_TIMEOUT;
use super::image::verify_frames;
use super::{BackupConnection, BackupRequest, IMAGE_NAME, find_image};
use crate::config::ClusterId;
use crate::control::ControlClient;

/// A slice must arrive within [`READ_TIMEOUT`], so its length follows the rate of the link.
const MIN_SLICE_BYTES: u64 = 4 << 10;
const MAX_SLICE_BYTES: u64 = 1 << 20;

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
    send_slices(&file, BackupConnection::connect(client, address).await?).await
}

async fn send_slices(file: &File, mut connection: BackupConnection) -> io::Result<()> {
    let (length, mut slice_bytes) = (file.metadata()?.len(), MIN_SLICE_BYTES);
    let (mut offset, mut bytes) = (0, Vec::new());
    loop {
        let start_time = tokio::time::Instant::now();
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
        slice_bytes = match start_time.elapsed() < READ_TIMEOUT / 5 {
            true => MAX_SLICE_BYTES.min(slice_bytes * 2),
            false => MIN_SLICE_BYTES.max(slice_bytes / 2),
        };
        bytes = vec![0; (length - offset).min(slice_bytes) as usize];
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
    if find_image(node_directory, cluster_id)?.is_some() {
        return Ok(length);
    }
    let path = node_directory.join(format!("{IMAGE_NAME}.{cluster_id}"));
    let mut file = File::options()
        .read(true)
        .append(true)
        .create(true)
        .mode(0o600)
        .open(&path)?;
    if file.metadata()?.len() == offset {
        // After a failed sync the kernel may drop the slice, although a read still returns it.
        if let Err(error) = file.write_all(bytes).and_then(|()| file.sync_data()) {
            file.set_len(offset)?;
            return Err(error);
        }
    }
    let next_offset = file.metadata()?.len();
    if next_offset == length {
        // A power loss during a sync can leave the new length with zeros in place of the slice.
        let valid_length = verify_frames(&file)?;
        if valid_length < length {
            file.set_len(valid_length)?;
            return Err(io::Error::other(format!(
                "{IMAGE_NAME} fails its checksum at byte {valid_length}. If it does so again, repeat `pavane cluster restore`"
            )));
        }
        fs::rename(path, node_directory.join(IMAGE_NAME))?;
        File::open(node_directory)?.sync_all()?;
    }
    Ok(next_offset)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::ImageChunk;

    #[tokio::test(start_paused = true)]
    async fn image_crosses_a_slow_link() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};

        use crate::wire::{Packet, decode_packet, encode_packet};

        const IMAGE_BYTES: u64 = 3 << 20;
        let (client, mut server) = tokio::io::duplex(4 << 20);
        let receiver = tokio::spawn(async move {
            let (mut input, mut stored_bytes) = (Vec::new(), 0);
            // It reads 5 kB a second.
            while stored_bytes < IMAGE_BYTES {
                (&mut server).take(500).read_buf(&mut input).await.unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                let Some((Packet::Backup { id }, payload)) =
                    decode_packet(&mut &input[..], 2 << 20).unwrap()
                else {
                    continue;
                };
                if let BackupRequest::Upload { bytes, .. } = pavane_core::decode(payload).unwrap() {
                    stored_bytes += bytes.len() as u64;
                }
                input.clear();
                let mut output = Vec::new();
                encode_packet(
                    &mut output,
                    &Packet::Response { id },
                    &pavane_core::encode(&stored_bytes),
                );
                server.write_all(&output).await.unwrap();
            }
        });
        let file = tempfile::tempfile().unwrap();
        file.set_len(IMAGE_BYTES).unwrap();
        send_slices(&file, BackupConnection::new(Box::new(client)))
            .await
            .unwrap();
        receiver.await.unwrap();
    }

    #[test]
    fn slice_that_a_power_loss_has_zeroed_is_sent_again() {
        let (directory, mut image) = (tempfile::tempdir().unwrap(), Vec::new());
        let chunks = [1, 2].map(|byte| ImageChunk::Entries(vec![byte; 100]));
        for chunk in chunks.into_iter().chain([ImageChunk::Trailer(1)]) {
            chunk.write_frame(&mut image).unwrap();
        }
        let length = image.len() as u64;
        let send_slice = |offset: u64, bytes: &[u8]| {
            receive_slice(directory.path(), ClusterId(1), offset, bytes, length)
        };
        send_slice(0, &image[..150]).unwrap();
        send_slice(150, &[0; 50]).unwrap();
        assert!(send_slice(200, &image[200..]).is_err());
        let offset = send_slice(0, &[]).unwrap();
        assert!((1..=150).contains(&offset));
        assert_eq!(
            send_slice(offset, &image[offset as usize..]).unwrap(),
            length
        );
        assert_eq!(fs::read(directory.path().join(IMAGE_NAME)).unwrap(), image);
    }
}
