//! The node's reads of its write-ahead log, and the free space beside it.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::path::PathBuf;
use std::task::Poll;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{io, thread};

use bytes::Bytes;
use pavane_core::Disk;
use pavane_wal::{Error, Reader};

use super::scrubber::Scrubber;

/// The least size of a background read.
const READ_AHEAD_BYTES: usize = 512 << 10;
/// The free space that counts for no node, up to a quarter of the file system.
/// It covers the writes between two measurements.
const RESERVED_BYTES: u64 = 1 << 30;
const FREE_SPACE_INTERVAL: Duration = Duration::from_millis(250);

/// Bytes of the log, after their offset.
type Extent = (u64, Bytes);

struct BackgroundRead {
    requested_range: Range<u64>,
    thread: JoinHandle<Result<Extent, Error>>,
}

pub(crate) struct LogDisk {
    reader: Reader,
    path: PathBuf,
    /// The nodes with a log on this host, which are presumed to share the file system.
    sharing_count: u64,
    scrubber: Scrubber,
    free_space: Cell<Option<(Instant, Option<u64>)>>,
    /// The result of the last background read.
    extent: RefCell<Extent>,
    background_read: RefCell<Option<BackgroundRead>>,
}

impl LogDisk {
    /// `damaged_ranges` are the offsets that recovery could not read.
    pub fn new(
        reader: Reader,
        path: PathBuf,
        sharing_count: usize,
        damaged_ranges: Vec<Range<u64>>,
    ) -> io::Result<Self> {
        let sharing_count = sharing_count.max(1) as u64;
        Ok(Self {
            scrubber: Scrubber::spawn(reader.clone(), sharing_count, damaged_ranges)?,
            reader,
            path,
            sharing_count,
            free_space: Cell::default(),
            extent: RefCell::default(),
            background_read: RefCell::default(),
        })
    }

    fn report_failure(&self, range: Range<u64>, error: Error) -> io::Error {
        self.scrubber.report_damage(range);
        io::Error::other(error)
    }
}

fn read_extent(reader: &Reader, offset: u64, length: usize) -> Result<Extent, Error> {
    let bytes = match reader.read_range(offset, length.max(READ_AHEAD_BYTES)) {
        Err(Error::OutOfRange { end_offset, .. }) => {
            let stored_bytes = (end_offset.saturating_sub(offset) as usize).min(READ_AHEAD_BYTES);
            reader.read_range(offset, length.max(stored_bytes))
        }
        result => result,
    };
    // The damage may lie in the part that was read ahead.
    Ok((
        offset,
        bytes.or_else(|_| reader.read_range(offset, length))?,
    ))
}

impl Disk for LogDisk {
    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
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
        let requested_range = offset..offset + length as u64;
        let (mut extent, mut handle) =
            (self.extent.borrow_mut(), self.background_read.borrow_mut());
        if let Some(finished) = handle.take_if(|read| read.thread.is_finished()) {
            match finished.thread.join() {
                Ok(Ok(result)) => *extent = result,
                Ok(Err(error)) if finished.requested_range == requested_range => {
                    return Poll::Ready(Err(self.report_failure(requested_range, error)));
                }
                // That range may have been deleted since.
                Ok(Err(_)) => {}
                Err(_) => return Poll::Ready(self.read(offset, length)),
            }
        }
        if let Some(start) = offset.checked_sub(extent.0).map(|start| start as usize)
            && start + length <= extent.1.len()
        {
            return Poll::Ready(Ok(extent.1.slice(start..start + length)));
        }
        if handle.is_none() {
            let (reader, builder) = (self.reader.clone(), thread::Builder::new());
            let read = move || read_extent(&reader, offset, length);
            match builder.name("wal-reader".to_owned()).spawn(read) {
                Ok(thread) => {
                    *handle = Some(BackgroundRead {
                        requested_range,
                        thread,
                    })
                }
                Err(_) => return Poll::Ready(self.read(offset, length)),
            }
        }
        Poll::Pending
    }

    fn get_free_bytes(&self) -> Option<u64> {
        if let Some((time, byte_count)) = self.free_space.get()
            && time.elapsed() < FREE_SPACE_INTERVAL
        {
            return byte_count;
        }
        let byte_count = rustix::fs::statvfs(&self.path)
            .ok()
            .filter(|status| status.f_blocks > 0)
            .map(|status| {
                let reserved_bytes = RESERVED_BYTES.min(status.f_blocks * status.f_frsize / 4);
                (status.f_bavail * status.f_frsize).saturating_sub(reserved_bytes)
                    / self.sharing_count
            });
        self.free_space.set(Some((Instant::now(), byte_count)));
        byte_count
    }
}
