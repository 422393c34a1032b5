//! Maps logical offsets to blocks, with 16 bytes of memory for each batch.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::block::{BatchHeader, SECTOR_BYTES};
use crate::manifest::LogStart;
use crate::{Error, Result};

struct BatchEntry {
    offset: u64,
    first_sector_index: u32,
    payload_bytes: u32,
}

/// A segment with at least one synced batch.
struct SegmentEntry {
    sequence: u64,
    offset: u64,
    end_sector_index: u32,
    /// The disk space of the segments that have preceded it in the index.
    preceding_bytes: u64,
    /// Lacks the batches that recovery skipped, which precede all others.
    batches: Vec<BatchEntry>,
}

impl SegmentEntry {
    /// Returns `preceding_bytes` plus the disk space of the batches before `offset`. Skipped ones count without padding.
    fn count_bytes_before(&self, offset: u64) -> u64 {
        let index = self.batches.partition_point(|batch| batch.offset < offset);
        let sector_index = match self.batches.get(index) {
            Some(batch) if index == 0 && offset < batch.offset => 0,
            Some(batch) => batch.first_sector_index,
            None => self.end_sector_index,
        };
        self.preceding_bytes
            + (u64::from(sector_index) * SECTOR_BYTES as u64).max(offset - self.offset)
    }
}

/// The position of a synced batch.
pub(crate) struct BatchLocation {
    pub sequence: u64,
    /// The end of the batches of the segment that recovery skipped.
    pub skipped_end_offset: u64,
    /// The batch, without its record count, and the end of the synced sectors of the segment.
    /// `None` if recovery skipped the batch.
    pub batch: Option<(BatchHeader, u32)>,
}

pub(crate) struct Index {
    segments: VecDeque<SegmentEntry>,
    pub retained_offset: u64,
    pub end_offset: u64,
    /// The sequence number of the segment that receives appends, and the end of its metadata file.
    pub active_metadata: Option<(u64, Arc<AtomicU64>)>,
}

impl Index {
    pub fn new(start: LogStart) -> Self {
        Self {
            segments: VecDeque::new(),
            retained_offset: start.retained_offset,
            end_offset: start.segment_offset,
            active_metadata: None,
        }
    }

    pub fn get_last_sequence(&self) -> Option<u64> {
        self.segments.back().map(|segment| segment.sequence)
    }

    /// Returns the sequence number of the last segment, and the end sector of its last batch.
    pub fn get_last_segment_end(&self) -> Option<(u64, u32)> {
        (self.segments.back()).map(|segment| (segment.sequence, segment.end_sector_index))
    }

    /// Notes that the segment `sequence` starts at `offset`, unless it is already the last one.
    pub fn add_segment(&mut self, sequence: u64, offset: u64) {
        if self.get_last_sequence() != Some(sequence) {
            let last = self.segments.back();
            let preceding_bytes = last.map_or(0, |last| last.count_bytes_before(offset));
            self.segments.push_back(SegmentEntry {
                preceding_bytes,
                sequence,
                offset,
                end_sector_index: 0,
                batches: Vec::new(),
            });
        }
    }

    pub fn add_batch(&mut self, sequence: u64, header: BatchHeader, end_sector_index: u32) {
        let BatchHeader {
            offset,
            payload_bytes,
            first_sector_index,
            ..
        } = header;
        self.add_segment(sequence, offset);
        let segment = self.segments.back_mut().expect("a segment was just added");
        segment.batches.push(BatchEntry {
            offset,
            first_sector_index,
            payload_bytes,
        });
        segment.end_sector_index = end_sector_index;
        self.end_offset = offset + u64::from(payload_bytes);
    }

    /// Returns the new start of the log if whole segments became unnecessary.
    pub fn delete_prefix(&mut self, offset: u64) -> Option<LogStart> {
        self.retained_offset = offset.min(self.end_offset).max(self.retained_offset);
        let deleted_count = self
            .find_segment(self.retained_offset)
            .filter(|&index| index > 0)?;
        self.segments.drain(..deleted_count);
        Some(LogStart {
            sequence: self.segments[0].sequence,
            segment_offset: self.segments[0].offset,
            retained_offset: self.retained_offset,
        })
    }

    /// Returns the approximate disk space of the retained batches from `offset` on.
    pub fn count_padded_bytes(&self, offset: u64) -> u64 {
        let [start, end] = [offset, self.end_offset].map(|offset| {
            let offset = offset.max(self.retained_offset).min(self.end_offset);
            (self.find_segment(offset))
                .map_or(0, |index| self.segments[index].count_bytes_before(offset))
        });
        end.saturating_sub(start)
    }

    fn find_segment(&self, offset: u64) -> Option<usize> {
        self.segments
            .partition_point(|segment| segment.offset <= offset)
            .checked_sub(1)
    }

    /// Returns the sequence number of the first segment with a batch that begins in `offsets`, and the offset and
    /// first sector of each such batch in it. It omits the batches that recovery skipped.
    pub fn list_segment_batches(&self, offsets: Range<u64>) -> Option<(u64, Vec<(u64, u32)>)> {
        let offsets = offsets.start.max(self.retained_offset)..offsets.end;
        let mut segments = (self.segments.iter()).skip(self.find_segment(offsets.start)?);
        segments.find_map(|segment| {
            let batches = (segment.batches.iter()).filter(|batch| offsets.contains(&batch.offset));
            let batches =
                Vec::from_iter(batches.map(|batch| (batch.offset, batch.first_sector_index)));
            (!batches.is_empty()).then_some((segment.sequence, batches))
        })
    }

    /// Verifies that a range is synced and retained.
    pub fn verify_range(&self, offset: u64, length: usize) -> Result<()> {
        let (start_offset, end_offset) = (self.retained_offset, self.end_offset);
        if offset < start_offset || offset.saturating_add(length as u64) > end_offset {
            return Err(Error::OutOfRange {
                offset,
                length,
                start_offset,
                end_offset,
            });
        }
        Ok(())
    }

    /// Returns the batch that holds the byte at `offset`.
    pub fn find_batch(&self, offset: u64) -> Result<BatchLocation> {
        self.verify_range(offset, 1)?;
        let segment_index = self.find_segment(offset).expect("the offset is retained");
        let segment = &self.segments[segment_index];
        let end_offset =
            (self.segments.get(segment_index + 1)).map_or(self.end_offset, |next| next.offset);
        let batches = &segment.batches;
        let index = batches.partition_point(|batch| batch.offset <= offset);
        let header = batches[..index].last().map(|batch| BatchHeader {
            offset: batch.offset,
            payload_bytes: batch.payload_bytes,
            record_count: 0,
            first_sector_index: batch.first_sector_index,
        });
        Ok(BatchLocation {
            sequence: segment.sequence,
            skipped_end_offset: batches.first().map_or(end_offset, |batch| batch.offset),
            batch: header.zip(Some(segment.end_sector_index)),
        })
    }
}

/// The index as the writer and the readers share it. It is never locked during I/O.
#[derive(Clone)]
pub(crate) struct SharedIndex(Arc<Mutex<Index>>);

impl SharedIndex {
    pub fn new(index: Index) -> Self {
        Self(Arc::new(Mutex::new(index)))
    }

    pub fn lock(&self) -> MutexGuard<'_, Index> {
        self.0
            .lock()
            .expect("no thread panics while it holds the index")
    }
}
