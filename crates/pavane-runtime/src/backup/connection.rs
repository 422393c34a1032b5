//! The command's end of a connection that carries backup requests.

use std::io;
use std::time::Duration;

use borsh::BorshDeserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{BackupRequest, HeldData, ImageChunk, Source};
use crate::client::{ClientConfig, Stream};
use crate::control::ControlClient;
use crate::wire::{Packet, WireError, decode_packet, encode_packet_with};

/// The longest time in which no byte of a response arrives.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = pavane_wal::MAX_RECORD_BYTES + super::RECORD_CHUNK_BYTES as usize;

/// A connection to one node. A request may be cancelled; its response is then skipped.
/// A refusal is an error of the kind `Other`.
pub struct BackupConnection {
    stream: Box<dyn Stream>,
    input: Vec<u8>,
    request_id: u64,
}

impl BackupConnection {
    /// Connects to the node at `address` with the certificate of `client`.
    pub async fn connect(client: &ControlClient, address: &str) -> io::Result<Self> {
        let config = ClientConfig {
            cluster_id: Some(client.cluster_id),
            ..client.config.clone()
        };
        let stream = config.connect_stream(address).await;
        stream.map(Self::new).map_err(io::Error::other)
    }

    pub(super) fn new(stream: Box<dyn Stream>) -> Self {
        Self {
            stream,
            input: Vec::new(),
            request_id: 0,
        }
    }

    pub(super) async fn send_request<T: BorshDeserialize>(
        &mut self,
        request: BackupRequest,
    ) -> io::Result<T> {
        self.request_id += 1;
        let (mut output, id) = (Vec::new(), self.request_id);
        encode_packet_with(&mut output, &Packet::Backup { id }, |output| {
            pavane_core::encode_into(&request, output)
        });
        self.stream.write_all(&output).await?;
        self.stream.flush().await?;
        loop {
            let mut rest = &self.input[..];
            let result =
                match decode_packet(&mut rest, MAX_RESPONSE_BYTES).map_err(io::Error::other)? {
                    Some((Packet::Response { id }, payload)) => {
                        (id == self.request_id).then(|| pavane_core::decode(payload))
                    }
                    Some((Packet::Refusal { id, refusal }, _)) => (id == self.request_id)
                        .then(|| Err(io::Error::other(refusal.message.to_string()))),
                    Some((Packet::Rejection(reason), _)) => return Err(io::Error::other(reason)),
                    Some(_) => return Err(io::Error::other(WireError::Unexpected)),
                    None => {
                        let read = self.stream.read_buf(&mut self.input);
                        if tokio::time::timeout(READ_TIMEOUT, read).await?? == 0 {
                            return Err(io::ErrorKind::ConnectionReset.into());
                        }
                        continue;
                    }
                };
            self.input.drain(..self.input.len() - rest.len());
            if let Some(result) = result {
                return result;
            }
        }
    }

    /// Fails if the node does not serve, or knows more than `node_count` nodes. So does [`Self::hold_source`].
    pub async fn probe_node(&mut self, node_count: usize) -> io::Result<()> {
        self.send_request(BackupRequest::Probe { node_count }).await
    }

    /// Suspends the compaction of a replica's log, until the backup has read it or has been idle for 30 s.
    pub async fn pin_entries(&mut self, backup_id: u64) -> io::Result<()> {
        self.send_request(BackupRequest::Pin { backup_id }).await
    }

    /// Extends the pin of `backup_id` on `source` by 30 s, or ends it if it `is_released`. It never creates one.
    pub async fn renew_pin(
        &mut self,
        source: Source,
        backup_id: u64,
        is_released: bool,
    ) -> io::Result<()> {
        self.send_request(BackupRequest::Renew {
            source,
            backup_id,
            is_released,
        })
        .await
    }

    /// Keeps every output that depends on later data from leaving `source`, for at most `timeout`. Held records are
    /// pinned under `hold_id`.
    pub async fn hold_source(
        &mut self,
        source: Source,
        hold_id: u64,
        timeout: Duration,
        node_count: usize,
    ) -> io::Result<HeldData> {
        let timeout_ms = timeout.as_millis() as u64;
        let request = BackupRequest::Hold {
            source,
            hold_id,
            timeout_ms,
            node_count,
        };
        match source {
            Source::Entries => self.send_request(request).await.map(HeldData::Entries),
            Source::Records => self.send_request(request).await.map(HeldData::Records),
        }
    }

    /// Ends a hold, and fails unless it has lasted until this request.
    pub async fn confirm_hold(&mut self, source: Source, hold_id: u64) -> io::Result<()> {
        match self
            .send_request(BackupRequest::Confirm { source, hold_id })
            .await?
        {
            true => Ok(()),
            false => Err(io::Error::other(
                "its hold timed out, or no majority confirmed it",
            )),
        }
    }

    /// Returns the cursor after the next chunk of `data`, and that chunk. The last cursor is [`HeldData::get_end`].
    pub async fn export_chunk(
        &mut self,
        backup_id: u64,
        data: &HeldData,
        cursor: Option<u64>,
    ) -> io::Result<(u64, ImageChunk)> {
        let request = BackupRequest::Export {
            backup_id,
            data: data.clone(),
            cursor,
        };
        match data {
            HeldData::Entries(_) => {
                let (cursor, chunk) = self.send_request(request).await?;
                Ok((cursor, ImageChunk::Entries(chunk)))
            }
            HeldData::Records(_) => self.send_request(request).await,
        }
    }

    /// Returns the node's suspended instances, if it has any.
    pub async fn export_suspensions(&mut self) -> io::Result<Option<ImageChunk>> {
        self.send_request(BackupRequest::ExportSuspensions).await
    }
}
