//! Appending: one write and one sync for each batch.

use std::ops::Range;
use std::sync::Arc;

use crate::batch::{encode_batch, plan_batch};
use crate::block::{
    BLOCK_SECTOR_COUNT, BODY_BYTES, BatchHeader, SECTOR_BYTES, SectorBuffer, compute_sector_count,
};
use crate::directory::LockedDirectory;
use crate::index::{Index, SharedIndex};
use crate::maintenance::{Command, Maintenance};
use crate::manifest::Manifest;
use crate::metadata::BatchMetadata;
use crate::segment::{FIRST_DATA_SECTOR, Segment};
use crate::{Allocation, Error, MAX_RECORD_BYTES, Options, Reader, Result};

const MAX_RETAINED_BUFFER_BYTES: usize = 4 << 20;
/// Above this mean batch size, zeros cost more than the metadata update that they save
/// (`journal/write-ahead-log.md`).
const MAX_PREWRITE_BATCH_BYTES: usize = BODY_BYTES;
/// Logs that grow in step prewrite at the same time, and their zeros delay every sync on the disk.
const MAX_PREWRITE_SECTOR_COUNT: u32 = 4096;
/// Keeps block indices far from overflow.
const MAX_SEGMENT_BYTES: u64 = 1 << 40;

fn convert_to_sector_count(segment_bytes: u64) -> u32 {
    ((segment_bytes.min(MAX_SEGMENT_BYTES) / SECTOR_BYTES as u64) as u32)
        .max(FIRST_DATA_SECTOR + 1)
        .next_multiple_of(BLOCK_SECTOR_COUNT)
}

/// The segment that receives appends.
struct ActiveSegment {
    segment: Segment,
    next_sector_index: u32,
    last_header: BatchHeader,
    batch_count: usize,
    encoded_bytes: usize,
    /// Whether the next batch must begin a segment.
    is_closed: bool,
    is_successor_requested: bool,
    successor: Option<Segment>,
}

impl ActiveSegment {
    fn new(segment: Segment) -> Self {
        Self {
            segment,
            next_sector_index: FIRST_DATA_SECTOR,
            last_header: BatchHeader::default(),
            batch_count: 0,
            encoded_bytes: 0,
            is_closed: false,
            is_successor_requested: false,
            successor: None,
        }
    }

    fn request_successor(&mut self, maintenance: &Maintenance, options: &Options) {
        if !std::mem::replace(&mut self.is_successor_requested, true) {
            let max_sector_count = convert_to_sector_count(options.max_segment_bytes);
            let sector_count = self
                .segment
                .sector_count
                .saturating_mul(2)
                .min(max_sector_count);
            let mean_batch_bytes = self.encoded_bytes / self.batch_count;
            maintenance.send_command(create_request(options, sector_count, mean_batch_bytes));
        }
    }

    /// Switches to the successor if a batch of `sector_count` sectors does not fit. While the
    /// successor is not ready the file grows instead, by a bounded amount: slower than a
    /// prewritten file, but faster than waiting.
    fn reserve_sectors(
        &mut self,
        sector_count: u32,
        maintenance: &Maintenance,
        options: &Options,
    ) -> Result<()> {
        let excess_sector_count =
            (self.next_sector_index + sector_count).saturating_sub(self.segment.sector_count);
        let is_full = (self.is_closed || excess_sector_count > 0) && self.batch_count > 0;
        if is_full {
            self.request_successor(maintenance, options);
        }
        let should_wait = is_full
            && self.successor.is_none()
            && (self.is_closed
                || excess_sector_count > convert_to_sector_count(options.max_segment_bytes));
        if let Some(successor) = maintenance.take_segment(should_wait)? {
            self.successor = Some(successor);
        }
        if let Some(successor) = self.successor.take_if(|_| is_full) {
            *self = Self::new(successor);
        }
        Ok(())
    }
}

fn create_request(options: &Options, sector_count: u32, mean_batch_bytes: usize) -> Command {
    let prewrite = match options.allocation {
        Allocation::Adaptive => mean_batch_bytes <= MAX_PREWRITE_BATCH_BYTES,
        Allocation::Prewrite => true,
        Allocation::Reserve => false,
    };
    let max_sector_count = if prewrite && options.allocation == Allocation::Adaptive {
        MAX_PREWRITE_SECTOR_COUNT
    } else {
        sector_count
    };
    Command::PrepareSegment {
        sector_count: sector_count.min(max_sector_count),
        prewrite,
    }
}

/// Appends to the log. The calls block, so an event loop makes them from another thread.
pub struct Writer {
    options: Options,
    index: SharedIndex,
    reader: Reader,
    buffer: SectorBuffer,
    /// `None` until the first append, so that a node that never writes has no segment.
    active: Option<ActiveSegment>,
    maintenance: Maintenance,
    checkpoint_offset: u64,
    failure: Option<String>,
    /// Holds the lock even if the maintenance thread exits after a failure.
    _directory: Arc<LockedDirectory>,
}

impl Writer {
    pub(crate) fn new(
        directory: Arc<LockedDirectory>,
        manifest: Manifest,
        index: Index,
        options: Options,
    ) -> Result<Self> {
        let index = SharedIndex::new(index);
        Ok(Self {
            options,
            reader: Reader::new(directory.path.clone(), manifest.log_id, index.clone()),
            index,
            buffer: SectorBuffer::default(),
            active: None,
            checkpoint_offset: manifest.checkpoint.start,
            maintenance: Maintenance::spawn(directory.clone(), manifest, options)?,
            failure: None,
            _directory: directory,
        })
    }

    /// Returns the offset at which the next record starts. Everything before it is synced.
    pub fn get_end_offset(&self) -> u64 {
        self.index.lock().end_offset
    }

    /// Returns a handle that reads synced ranges from any thread.
    pub fn create_reader(&self) -> Reader {
        self.reader.clone()
    }

    /// Returns the failure of the background thread, which finds deleted files while nothing is appended.
    pub fn poll_failure(&mut self) -> Result<()> {
        if let Some(cause) = self.failure.clone() {
            return Err(Error::Poisoned { cause });
        }
        (self.maintenance.poll_failure())
            .inspect_err(|error| self.failure = Some(error.to_string()))
    }

    /// Appends `records` at `offset`, which must be the end of the log, and returns the new end
    /// offset once they are durable.
    ///
    /// This takes one write and one sync for up to 256 MiB. After a crash, recovery returns a
    /// prefix of `records`, each whole. After a failed write or sync, every later call fails: the
    /// kernel may have dropped the data, so a retry that succeeds would prove nothing.
    pub fn append(&mut self, offset: u64, mut records: &[impl AsRef<[u8]>]) -> Result<u64> {
        self.poll_failure()?;
        let end_offset = self.get_end_offset();
        if offset != end_offset {
            return Err(Error::WrongOffset { offset, end_offset });
        }
        let mut lengths = records.iter().map(|record| record.as_ref().len());
        if let Some(length) = lengths.find(|length| !(1..=MAX_RECORD_BYTES).contains(length)) {
            return Err(Error::InvalidRecordLength { length });
        }
        while !records.is_empty() {
            let record_count = self.append_batch(records).inspect_err(|error| {
                self.failure = Some(error.to_string());
            })?;
            records = &records[record_count..];
        }
        Ok(self.get_end_offset())
    }

    /// Like [`Self::append`] for one record. With [`Options::copies_metadata`], it also copies the bytes
    /// outside `payload_ranges`, which are disjoint, ascending offsets within the record.
    pub fn append_record(
        &mut self,
        offset: u64,
        record: &[u8],
        payload_ranges: &[Range<u64>],
    ) -> Result<u64> {
        let end_offset = self.append(offset, &[record])?;
        let active = self.active.as_mut().expect("a batch was appended");
        if let Some(metadata) = &mut active.segment.metadata {
            let batch = BatchMetadata::new(
                active.last_header,
                active.next_sector_index,
                record,
                payload_ranges,
            );
            (metadata.append_batch(batch))
                .inspect_err(|error| self.failure = Some(error.to_string()))?;
            let sequence = active.segment.sequence;
            self.schedule_metadata_sync(sequence);
        }
        Ok(end_offset)
    }

    /// Makes the background thread sync the metadata files from that of segment `sequence` on.
    pub(crate) fn schedule_metadata_sync(&self, sequence: u64) {
        if self.options.copies_metadata {
            self.maintenance.schedule_metadata_sync(sequence);
        }
    }

    /// Writes and syncs the longest prefix of `records` that fits a batch, and returns its length.
    fn append_batch(&mut self, records: &[impl AsRef<[u8]>]) -> Result<usize> {
        let mut header = plan_batch(self.get_end_offset(), records);
        let records = &records[..header.record_count as usize];
        let sector_count = compute_sector_count(header.get_encoded_bytes());
        let active = match &mut self.active {
            Some(active) => active,
            None => {
                let initial_sector_count =
                    convert_to_sector_count(self.options.initial_segment_bytes);
                self.maintenance.send_command(create_request(
                    &self.options,
                    initial_sector_count,
                    header.get_encoded_bytes(),
                ));
                let segment = self
                    .maintenance
                    .take_segment(true)?
                    .expect("the call waits");
                self.active.insert(ActiveSegment::new(segment))
            }
        };
        active.reserve_sectors(sector_count, &self.maintenance, &self.options)?;

        header.first_sector_index = active.next_sector_index;
        let segment = &active.segment;
        let sectors = self.buffer.get_sectors(sector_count);
        encode_batch(sectors, segment.salt, header, records);
        segment.write_sectors(header.first_sector_index, sectors)?;
        segment.sync_data()?;
        segment.verify_linked()?;
        active.next_sector_index += sector_count;
        if let Some(metadata) = (segment.metadata.as_ref()).filter(|_| active.batch_count == 0) {
            self.index.lock().active_metadata =
                Some((segment.sequence, metadata.end_position.clone()));
        }
        (self.index.lock()).add_batch(segment.sequence, header, active.next_sector_index);

        active.encoded_bytes += header.get_encoded_bytes();
        active.last_header = header;
        active.batch_count += 1;
        if active.next_sector_index > active.segment.sector_count / 2 {
            active.request_successor(&self.maintenance, &self.options);
        }
        self.buffer.limit_capacity(MAX_RETAINED_BUFFER_BYTES);
        Ok(records.len())
    }

    /// Notes, without blocking, that the records from `offset` on restore the caller's state. Earlier
    /// ones stay readable. See [`Options::starts_at_checkpoint`].
    pub fn set_checkpoint(&mut self, offset: u64) {
        if offset.saturating_sub(self.checkpoint_offset) > self.options.max_segment_bytes / 4 {
            self.checkpoint_offset = offset;
            let index = self.index.lock();
            if self
                .options
                .is_worth_skipping(index.retained_offset..offset)
            {
                (self.maintenance).send_command(Command::SetCheckpoint(offset..index.end_offset));
            }
        }
    }

    /// Like [`Self::set_checkpoint`] for any `offset`, and blocks until it is stored. See [`Options::skips_damaged_prefix`].
    pub fn store_checkpoint(&mut self, offset: u64) -> Result<()> {
        self.checkpoint_offset = offset;
        (self.maintenance).send_command(Command::SetCheckpoint(offset..self.get_end_offset()));
        self.wait_for_deletions()
    }

    /// Makes the next append begin a segment, so that [`Self::delete_prefix`] can free all earlier records.
    pub fn close_segment(&mut self) {
        if let Some(active) = &mut self.active {
            active.is_closed = true;
        }
    }

    /// Returns the freed segments to the file system instead of recycling them, without blocking.
    pub fn delete_free_segments(&mut self) {
        self.maintenance.send_command(Command::DeleteFreeFiles);
    }

    /// Blocks until a recovery would skip the segments that [`Self::delete_prefix`] has freed.
    pub fn wait_for_deletions(&mut self) -> Result<()> {
        (self.maintenance.wait_for_commands())
            .inspect_err(|error| self.failure = Some(error.to_string()))
    }

    /// Deletes the records that end at or before `offset`, without blocking.
    ///
    /// Space is freed in whole segments, so a later recovery may start at the `offset` of an
    /// earlier call, or at 0. A failure is reported by a later [`append`](Self::append).
    pub fn delete_prefix(&mut self, offset: u64) {
        if let Some(start) = self.index.lock().delete_prefix(offset) {
            self.maintenance.send_command(Command::MoveStart(start));
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::{Directory, Identity};

    /// `/dev/full` fails writes with ENOSPC; `/dev/null` accepts writes and fails syncs.
    #[test]
    fn failed_write_or_sync_poisons_the_log() {
        for (device, expected_operation) in [("/dev/full", "write"), ("/dev/null", "sync")] {
            let temporary = tempfile::tempdir().unwrap();
            let identity = Identity {
                cluster: "a".into(),
                node: "b".into(),
            };
            let directory = Directory::lock(temporary.path(), identity).unwrap();
            let open_writer = || {
                directory
                    .recover(Options::default())
                    .unwrap()
                    .finish()
                    .unwrap()
            };
            let mut writer = open_writer();
            writer.append(0, &["synced"]).unwrap();

            let faulty_file = std::fs::File::options().write(true).open(device).unwrap();
            let file = std::mem::replace(
                &mut writer.active.as_mut().unwrap().segment.file,
                faulty_file,
            );
            let error = writer.append(6, &["failed"]).unwrap_err();
            assert!(
                matches!(error, Error::Io { operation, .. } if operation == expected_operation)
            );

            writer.active.as_mut().unwrap().segment.file = file;
            assert!(matches!(
                writer.append(6, &["failed"]),
                Err(Error::Poisoned { .. })
            ));
            assert!(matches!(
                writer.create_reader().read_range(6, 1),
                Err(Error::OutOfRange { .. })
            ));
            drop(writer);
            assert_eq!(open_writer().get_end_offset(), 6);
        }
    }
}
