//! The node's reads of its write-ahead log, and the free space beside it.

use std::cell::{Cell, RefCell};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pavane_core::{Disk, DiskSpace};
use pavane_wal::{Error, Reader};

use super::background_reader::BackgroundReader;
use super::read_ahead::ReadAhead;
use super::scrubber::Scrubber;

/// The free space that counts for no node, up to a quarter of the file system.
/// It covers the writes between two measurements.
const RESERVED_BYTES: u64 = 1 << 30;
const FREE_SPACE_INTERVAL: Duration = Duration::from_millis(250);
/// The interval shrinks with the space, so that a disk that takes this many bytes a second cannot fill within it.
const MAX_BYTES_PER_SECOND: u64 = 4 << 30;

pub(crate) struct LogDisk {
    reader: Reader,
    path: PathBuf,
    /// The nodes with a log on this host that may share the file system.
    sharing_count: u64,
    scrubber: Scrubber,
    read_ahead: RefCell<ReadAhead>,
    free_space: Cell<Option<(Instant, Option<DiskSpace>)>>,
    background_reader: RefCell<BackgroundReader>,
}

impl LogDisk {
    /// `damaged_ranges` are the offsets that recovery could not read.
    pub fn new(
        reader: Reader,
        path: PathBuf,
        sharing_count: usize,
        has_metadata: bool,
        damaged_ranges: Vec<Range<u64>>,
    ) -> io::Result<Self> {
        let sharing_count = sharing_count.max(1) as u64;
        Ok(Self {
            scrubber: Scrubber::spawn(reader.clone(), sharing_count, has_metadata, damaged_ranges)?,
            background_reader: RefCell::new(BackgroundReader::new(reader.clone())),
            read_ahead: RefCell::default(),
            reader,
            path,
            sharing_count,
            free_space: Cell::default(),
        })
    }

    fn measure_space(&self) -> Option<DiskSpace> {
        if let Some((expiry, space)) = self.free_space.get()
            && Instant::now() < expiry
        {
            return space;
        }
        let status = rustix::fs::statvfs(&self.path).ok();
        let (mut interval, mut space) = (FREE_SPACE_INTERVAL, None);
        if let Some(status) = status.filter(|status| status.f_blocks > 0) {
            let reserved_bytes = RESERVED_BYTES.min(status.f_blocks * status.f_frsize / 4);
            let available_bytes = status.f_bavail * status.f_frsize;
            interval = interval.min(Duration::from_millis(
                available_bytes / (MAX_BYTES_PER_SECOND / 1000),
            ));
            space = Some(DiskSpace {
                free_bytes: available_bytes.saturating_sub(reserved_bytes) / self.sharing_count,
                available_bytes: available_bytes / self.sharing_count,
            });
        }
        self.free_space
            .set(Some((Instant::now() + interval, space)));
        space
    }

    fn report_failure(&self, range: Range<u64>, error: Error) -> io::Error {
        self.scrubber.report_damage(range);
        io::Error::other(error)
    }
}

impl Disk for LogDisk {
    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        if let Some(bytes) = (self.read_ahead.borrow_mut()).read_range(&self.reader, offset, length)
        {
            return Ok(bytes);
        }
        (self.reader.read_range(offset, length))
            .map_err(|error| self.report_failure(offset..offset + length as u64, error))
    }

    fn has_damage(&self) -> bool {
        self.scrubber.has_damage()
    }

    fn take_damaged_ranges(&self) -> Vec<Range<u64>> {
        self.scrubber.take_damaged_ranges()
    }

    fn record_unhandled_damage(&self) {
        super::unhandled_damage::mark_log(&self.path);
    }

    fn poll_read(&self, offset: u64, length: usize) -> Poll<io::Result<Bytes>> {
        (self
            .background_reader
            .borrow_mut()
            .poll_read(offset, length))
        .map_err(|error| self.report_failure(offset..offset + length as u64, error))
    }

    fn get_free_bytes(&self) -> Option<u64> {
        Some(self.measure_space()?.free_bytes)
    }

    fn get_available_bytes(&self) -> Option<u64> {
        Some(self.measure_space()?.available_bytes)
    }

    fn get_unshared_bytes(&self) -> Option<u64> {
        Some(self.get_available_bytes()? * self.sharing_count)
    }

    fn count_padded_bytes(&self, offset: u64) -> Option<u64> {
        Some(self.reader.count_padded_bytes(offset))
    }

    fn get_min_record_bytes(&self) -> usize {
        pavane_wal::MIN_APPEND_BYTES
    }

    fn get_damage_end_offset(&self) -> u64 {
        self.scrubber.get_damage_end_offset()
    }
}
