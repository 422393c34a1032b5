//! The batch, the records of one write: their bytes, then a table of their lengths.

use bytes::Bytes;

use crate::block::{
    BLOCK_BYTES, BLOCK_SECTOR_COUNT, BODY_BYTES, BatchHeader, Sector, get_body_range, seal_block,
};

/// The length of the longest record, 2 GiB.
pub const MAX_RECORD_BYTES: usize = 2 << 30;
/// The length of the longest batch of several records.
const MAX_SHARED_BATCH_BYTES: usize = 256 << 20;
const LENGTH_BYTES: usize = 4;
/// Bounds the memory of recovery, which holds one batch at a time.
pub(crate) const MAX_BATCH_BYTES: usize = MAX_RECORD_BYTES + LENGTH_BYTES;

impl BatchHeader {
    pub fn get_end_offset(&self) -> u64 {
        self.offset.saturating_add(self.payload_bytes.into())
    }

    /// Returns the first sector of the batch's block at `block_index`.
    pub fn get_sector_index(&self, block_index: usize) -> u32 {
        (self.first_sector_index).saturating_add(block_index as u32 * BLOCK_SECTOR_COUNT)
    }

    pub fn get_last_block_sector_index(&self) -> u32 {
        self.get_sector_index(self.get_encoded_bytes().saturating_sub(1) / BODY_BYTES)
    }

    pub fn get_encoded_bytes(&self) -> usize {
        self.payload_bytes as usize + self.record_count as usize * LENGTH_BYTES
    }
}

/// Returns the header of the longest prefix of `records` that fits one batch, without a position.
pub(crate) fn plan_batch(offset: u64, records: &[impl AsRef<[u8]>]) -> BatchHeader {
    let mut header = BatchHeader {
        offset,
        ..BatchHeader::default()
    };
    for record in records {
        let length = record.as_ref().len();
        if header.record_count > 0
            && header.get_encoded_bytes() + length + LENGTH_BYTES > MAX_SHARED_BATCH_BYTES
        {
            break;
        }
        header.payload_bytes += length as u32;
        header.record_count += 1;
    }
    header
}

/// Encodes the records that `header` describes as sealed blocks that fill `sectors`.
pub(crate) fn encode_batch(
    sectors: &mut [Sector],
    salt: u64,
    header: BatchHeader,
    records: &[impl AsRef<[u8]>],
) {
    let output = sectors.as_flattened_mut();
    let body_start = get_body_range(1).start;
    let (mut position, mut output_end) = (0, 0);
    let mut append_bytes = |mut bytes: &[u8]| {
        while !bytes.is_empty() {
            let start = position / BODY_BYTES * BLOCK_BYTES + body_start + position % BODY_BYTES;
            let length = bytes.len().min(BODY_BYTES - position % BODY_BYTES);
            output_end = start + length;
            output[start..output_end].copy_from_slice(&bytes[..length]);
            bytes = &bytes[length..];
            position += length;
        }
    };
    for record in records {
        append_bytes(record.as_ref());
    }
    for record in records {
        append_bytes(&(record.as_ref().len() as u32).to_le_bytes());
    }
    output[output_end..].fill(0);
    let indices = (header.first_sector_index..).step_by(BLOCK_SECTOR_COUNT as usize);
    for (block, sector_index) in sectors.chunks_mut(BLOCK_SECTOR_COUNT as usize).zip(indices) {
        seal_block(block, salt, sector_index, header);
    }
}

/// Iterates over the offsets and records of a batch.
#[derive(Clone, Default)]
pub(crate) struct Records {
    offset: u64,
    payload: Bytes,
    length_table: Bytes,
}

impl Records {
    /// Splits the concatenated block bodies. Returns `None` if the lengths are inconsistent.
    pub fn decode_batch(header: BatchHeader, mut bodies: Bytes) -> Option<Self> {
        if header.record_count == 0 || bodies.len() < header.get_encoded_bytes() {
            return None;
        }
        bodies.truncate(header.get_encoded_bytes());
        let payload = bodies.split_to(header.payload_bytes as usize);
        let mut remaining_bytes = header.payload_bytes;
        for &length in bodies.as_chunks().0 {
            let length = std::num::NonZeroU32::new(u32::from_le_bytes(length))?;
            remaining_bytes = remaining_bytes.checked_sub(length.get())?;
        }
        header.offset.checked_add(header.payload_bytes.into())?;
        (remaining_bytes == 0).then_some(Self {
            offset: header.offset,
            payload,
            length_table: bodies,
        })
    }
}

impl Iterator for Records {
    type Item = (u64, Bytes);

    fn next(&mut self) -> Option<Self::Item> {
        let length = bytes::Buf::try_get_u32_le(&mut self.length_table).ok()?;
        let offset = self.offset;
        self.offset += u64::from(length);
        Some((offset, self.payload.split_to(length as usize)))
    }
}
