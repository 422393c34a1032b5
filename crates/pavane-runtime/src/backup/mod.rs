//! How `pavane cluster backup` reads a running cluster, and how a restored node gets that data.
//!
//! The command pins each [`Source`], holds all of them, confirms every hold, and then exports what each
//! had stored when its hold began. The result is an *image*: a sequence of encoded [`ImageChunk`]s.

mod connection;
mod image;
mod upload;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

pub use connection::BackupConnection;
pub use image::{IMAGE_NAME, ImageChunk, convert_node_directory};
pub(crate) use image::{IMPORT_NAME, RECORD_CHUNK_BYTES, find_image, import_image};
pub(crate) use upload::{receive_slice, send_image};

/// A kind of durable data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Source {
    /// The committed entries of a group's log.
    Entries,
    /// The write-ahead log of a node with unreplicated data.
    Records,
}

/// The data that a held [`Source`] had stored.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HeldData {
    /// The term and index of the last committed entry.
    Entries((u64, u64)),
    /// The offsets of the records.
    Records(Range<u64>),
}

impl HeldData {
    /// Returns the index or offset at which the data ends.
    pub fn get_end(&self) -> u64 {
        match self {
            Self::Entries((_, index)) => *index,
            Self::Records(offsets) => offsets.end,
        }
    }
}

/// The payload of a `Packet::Backup`. [`BackupConnection`] describes each request.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum BackupRequest {
    Probe {
        node_count: usize,
    },
    Pin {
        backup_id: u64,
    },
    Hold {
        source: Source,
        hold_id: u64,
        timeout_ms: u64,
        node_count: usize,
    },
    Confirm {
        source: Source,
        hold_id: u64,
    },
    Export {
        backup_id: u64,
        data: HeldData,
        cursor: Option<u64>,
    },
    ExportSuspensions,
    Upload {
        offset: u64,
        bytes: Vec<u8>,
        length: u64,
    },
    Renew {
        source: Source,
        backup_id: u64,
        is_released: bool,
    },
}
