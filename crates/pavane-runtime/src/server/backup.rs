//! Answers the requests of `pavane cluster backup`.
//!
//! A request for a group's entries runs a procedure of its log. A node's own records are held by
//! starting no write, since an output waits for the records before it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use pavane_core::{BackupProcedure, Refusal, RefusalKind, Slots, decode, encode};

use super::Server;
use crate::backup::{
    BackupRequest, HeldData, ImageChunk, RECORD_CHUNK_BYTES, Source, receive_slice,
};
use crate::network::ConnectionId;
use crate::wire::{Packet, encode_packet};

/// Distinguishes the tokens of these requests from those of clients.
pub(super) const FIRST_TOKEN: u64 = 1 << 63;
const MAX_HOLD_TIMEOUT: Duration = Duration::from_secs(2);
/// The time after a backup's last request at which records are deleted again.
const PIN_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Backups {
    /// The connection and the request id of each running procedure.
    pending: Slots<(ConnectionId, u64)>,
    /// The id and the deadline of the hold on the records.
    hold: Option<(u64, Duration)>,
    /// By backup id, the first offset that it has yet to read, and its deadline.
    pins: BTreeMap<u64, (u64, Duration)>,
}

enum Reply {
    Result(Vec<u8>),
    /// The log answers, given these encoded parameters.
    Procedure(BackupProcedure, Vec<u8>),
}

impl Backups {
    pub fn get_hold_deadline(&self) -> Option<Duration> {
        self.hold.map(|(_, deadline)| deadline)
    }
}

impl Server {
    /// Applies the timeouts of backups, and returns whether the node must start no write.
    pub(super) fn update_record_hold(&mut self) -> bool {
        let Backups { hold, pins, .. } = &mut self.backups;
        hold.take_if(|(_, deadline)| *deadline <= self.now || self.stop_time.is_some());
        pins.retain(|_, (_, deadline)| *deadline > self.now);
        self.storage.pinned_offset = pins.values().map(|(offset, _)| *offset).min();
        hold.is_some()
    }

    pub(super) fn handle_backup_request(
        &mut self,
        connection: ConnectionId,
        id: u64,
        payload: &[u8],
    ) {
        let token = FIRST_TOKEN + self.backups.pending.insert((connection, id)) as u64;
        let is_trusted = (self.connections.find_connection(connection)).is_some_and(|connection| {
            connection.has_new_request = true;
            connection.channel.is_trusted_as_node()
        });
        let reply = match decode(payload) {
            _ if !is_trusted => Err("a backup needs a node certificate".to_owned()),
            Ok(request) => self.run_backup_request(request),
            Err(error) => Err(format!("malformed backup request: {error}")),
        };
        let result = match reply {
            Ok(Reply::Result(result)) => Ok(result.into()),
            Ok(Reply::Procedure(procedure, payload)) => {
                match self.node.get_status().find_backup_request(procedure) {
                    Ok(index) => return self.node.handle_request(token, index, &payload),
                    Err(error) => Err(error.to_string()),
                }
            }
            Err(message) => Err(message),
        };
        let result = result.map_err(|message| Refusal::new(RefusalKind::Unavailable, message));
        self.send_backup_response(token, result);
    }

    pub(super) fn send_backup_response(&mut self, token: u64, result: Result<Bytes, Refusal>) {
        let (connection, id) = self.backups.pending.remove((token - FIRST_TOKEN) as usize);
        let (packet, payload) = match result {
            Ok(payload) => (Packet::Response { id }, payload),
            Err(refusal) => (Packet::Refusal { id, refusal }, Bytes::new()),
        };
        if let Some(channel) = self.connections.prepare_output(connection) {
            encode_packet(channel.get_output(), &packet, &payload);
        }
    }

    /// The backup of a node that has lost its data, or whose role refuses it, would hide that.
    fn verify_backup_source(&self, node_count: usize) -> Result<(), String> {
        // Stored data refers to nodes by index.
        if self.membership.get_node_count() > node_count {
            return Err("nodes were added during the backup".to_owned());
        }
        self.get_problem()
            .map_or(Ok(()), |problem| Err(problem.to_owned()))
    }

    fn run_backup_request(&mut self, request: BackupRequest) -> Result<Reply, String> {
        use BackupRequest::{Confirm, Export, ExportSuspensions, Hold, Pin, Probe, Renew, Upload};

        if let Probe { node_count, .. } | Hold { node_count, .. } = request {
            self.verify_backup_source(node_count)?;
        }
        let path = (self.deployment.directory).get_node_directory(&self.entry.name);
        Ok(match request {
            Probe { .. } => Reply::Result(Vec::new()),
            Pin { backup_id } => Reply::Procedure(BackupProcedure::Pin, encode(&backup_id)),
            Renew {
                source: Source::Entries,
                backup_id,
                is_released,
            } => Reply::Procedure(BackupProcedure::Renew, encode(&(backup_id, is_released))),
            Renew {
                source: Source::Records,
                backup_id,
                is_released,
            } => {
                if let Some((_, deadline)) = self.backups.pins.get_mut(&backup_id) {
                    *deadline = self.now
                        + if is_released {
                            Duration::ZERO
                        } else {
                            PIN_TIMEOUT
                        };
                }
                Reply::Result(Vec::new())
            }
            Hold {
                source,
                hold_id,
                timeout_ms,
                ..
            } => match source {
                Source::Entries => {
                    Reply::Procedure(BackupProcedure::Hold, encode(&(hold_id, timeout_ms)))
                }
                Source::Records => Reply::Result(encode(&self.hold_records(hold_id, timeout_ms)?)),
            },
            Confirm { source, hold_id } => match source {
                Source::Entries => Reply::Procedure(BackupProcedure::Confirm, encode(&hold_id)),
                Source::Records => {
                    let hold = self.backups.hold.take_if(|(id, _)| *id == hold_id);
                    Reply::Result(encode(&hold.is_some()))
                }
            },
            Export {
                backup_id,
                data,
                cursor,
            } => match data {
                HeldData::Entries(last) => {
                    Reply::Procedure(BackupProcedure::Export, encode(&(backup_id, last, cursor)))
                }
                HeldData::Records(offsets) => {
                    let offsets = cursor.unwrap_or(offsets.start)..offsets.end;
                    Reply::Result(encode(&self.export_records(backup_id, offsets)?))
                }
            },
            Upload { .. } if self.storage.get_status().permit_request.is_none() => {
                return Err("its directory awaits no permit".to_owned());
            }
            Upload {
                offset,
                bytes,
                length,
            } => {
                let result = receive_slice(&path, self.cluster_id, offset, &bytes, length);
                Reply::Result(encode(&result.map_err(|error| error.to_string())?))
            }
            ExportSuspensions => {
                let chunk =
                    ImageChunk::read_suspensions(&path).map_err(|error| error.to_string())?;
                Reply::Result(encode(&chunk))
            }
        })
    }

    /// The result includes the write in progress.
    fn hold_records(&mut self, hold_id: u64, timeout_ms: u64) -> Result<Range<u64>, String> {
        if !self.storage.get_status().is_active {
            return Err("it has lost its disk".to_owned());
        }
        if self.backups.hold.is_some() {
            return Err("another backup holds it".to_owned());
        }
        let timeout = Duration::from_millis(timeout_ms).min(MAX_HOLD_TIMEOUT);
        let start_offset = (self.node.get_status().get_retained_offset())
            .max(self.storage.reader.get_offsets().start);
        self.backups.hold = Some((hold_id, self.now + timeout));
        (self.backups.pins).insert(hold_id, (start_offset, self.now + PIN_TIMEOUT));
        Ok(start_offset..self.node.get_status().get_end_offset())
    }

    /// Returns no record while the first is being synced.
    fn export_records(
        &mut self,
        backup_id: u64,
        offsets: Range<u64>,
    ) -> Result<(u64, ImageChunk), String> {
        // A restarted node may have replaced the write that was in progress.
        let pin = (self.backups.pins.get_mut(&backup_id))
            .ok_or("it has restarted, or the backup was idle for too long")?;
        let reader = &self.storage.reader;
        let limit = (offsets.end.min(reader.get_offsets().end))
            .min(offsets.start.saturating_add(RECORD_CHUNK_BYTES));
        let (mut first_offset, mut cursor, mut records) =
            (offsets.start, offsets.start, Vec::new());
        while cursor < limit {
            let (offset, record) = reader
                .read_record(cursor)
                .map_err(|error| error.to_string())?;
            (first_offset, cursor) = (first_offset.min(offset), offset + record.len() as u64);
            records.push(record);
        }
        *pin = (cursor, self.now + PIN_TIMEOUT);
        if cursor == offsets.end {
            self.backups.pins.remove(&backup_id);
        }
        Ok((cursor, ImageChunk::Records(first_offset, records)))
    }
}
