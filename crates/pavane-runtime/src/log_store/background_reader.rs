//! Reads of the write-ahead log that the event loop polls.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use pavane_wal::{Error, Reader};

/// The least size of a read.
const READ_AHEAD_BYTES: usize = 512 << 10;
/// The cached bytes apart from the latest extent. Consecutive requests of a role overlap, as do the spans of
/// the store's global log.
const CACHE_BYTES: usize = 2 << 20;

/// Bytes of the log.
struct Extent {
    offset: u64,
    bytes: Bytes,
}

impl Extent {
    /// Returns the bytes from `offset` on, if there are any.
    fn get_suffix(&self, offset: u64) -> Option<Bytes> {
        let start = offset.checked_sub(self.offset)? as usize;
        (start < self.bytes.len()).then(|| self.bytes.slice(start..))
    }
}

struct PendingRead {
    requested_range: Range<u64>,
    thread: JoinHandle<Result<Extent, Error>>,
}

pub(super) struct BackgroundReader {
    /// Each read continues in the blocks that the previous one has buffered.
    reader: Arc<Reader>,
    /// The latest first.
    extents: VecDeque<Extent>,
    pending_read: Option<PendingRead>,
}

/// Reads `range` and some bytes after it. `prefix` is a shorter part from its start.
fn read_extent(reader: &Reader, range: Range<u64>, prefix: Bytes) -> Result<Extent, Error> {
    let start = range.start + prefix.len() as u64;
    let read_until = |end: u64| reader.read_range(start, (end - start) as usize);
    let read_ahead_end = (start + READ_AHEAD_BYTES as u64).min(reader.get_offsets().end);
    // The damage may lie in the part that is read ahead.
    let rest = read_until(read_ahead_end.max(range.end)).or_else(|_| read_until(range.end))?;
    Ok(Extent {
        offset: range.start,
        bytes: if prefix.is_empty() {
            rest
        } else {
            [prefix, rest].concat().into()
        },
    })
}

impl BackgroundReader {
    pub fn new(reader: Reader) -> Self {
        Self {
            reader: Arc::new(reader),
            extents: VecDeque::new(),
            pending_read: None,
        }
    }

    /// See [`pavane_core::Disk::poll_read`].
    pub fn poll_read(&mut self, offset: u64, length: usize) -> Poll<Result<Bytes, Error>> {
        let requested_range = offset..offset + length as u64;
        if let Some(finished) = self.pending_read.take_if(|read| read.thread.is_finished()) {
            match (finished.thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            {
                Ok(extent) => self.add_extent(extent),
                Err(error) if finished.requested_range == requested_range => {
                    return Poll::Ready(Err(error));
                }
                // That range may have been deleted since.
                Err(_) => {}
            }
        }
        let suffixes = self
            .extents
            .iter()
            .filter_map(|extent| extent.get_suffix(offset));
        let prefix = suffixes.max_by_key(Bytes::len).unwrap_or_default();
        if prefix.len() >= length {
            return Poll::Ready(Ok(prefix.slice(..length)));
        }
        if self.pending_read.is_none() {
            let (reader, range) = (self.reader.clone(), requested_range.clone());
            let builder = thread::Builder::new().name("wal-reader".to_owned());
            let Ok(thread) = builder.spawn(move || read_extent(&reader, range, prefix)) else {
                return Poll::Ready(self.reader.read_range(offset, length));
            };
            self.pending_read = Some(PendingRead {
                requested_range,
                thread,
            });
        }
        Poll::Pending
    }

    fn add_extent(&mut self, extent: Extent) {
        let mut byte_count = 0;
        self.extents.retain(|cached| {
            byte_count += cached.bytes.len();
            byte_count <= CACHE_BYTES
        });
        self.extents.push_front(extent);
    }
}

#[cfg(test)]
mod tests {
    use pavane_wal::{Directory, Identity, Options};

    use super::*;

    /// Returns the bytes, and whether they needed a read.
    fn wait_for_read(
        reader: &mut BackgroundReader,
        range: Range<usize>,
    ) -> (Result<Bytes, Error>, bool) {
        let mut was_pending = false;
        loop {
            match reader.poll_read(range.start as u64, range.len()) {
                Poll::Ready(result) => return (result, was_pending),
                Poll::Pending => was_pending = true,
            }
            thread::yield_now();
        }
    }

    #[test]
    fn overlapping_requests_read_each_byte_once() {
        const ENTRY_BYTES: usize = 200_000;
        let temporary = tempfile::tempdir().unwrap();
        let identity = Identity {
            cluster: "a".into(),
            node: "b".into(),
        };
        let directory = Directory::lock(temporary.path(), identity).unwrap();
        let mut writer = directory
            .recover(Options::default())
            .unwrap()
            .finish()
            .unwrap();
        let log = Vec::from_iter((0..20 * ENTRY_BYTES).map(|index| (index % 251) as u8));
        writer.append(0, &[&log]).unwrap();

        let (mut reader, mut read_count) = (BackgroundReader::new(writer.create_reader()), 0);
        for index in (0..18).flat_map(|first| first..first + 3) {
            let range = index * ENTRY_BYTES..(index + 1) * ENTRY_BYTES;
            let (result, was_pending) = wait_for_read(&mut reader, range.clone());
            assert!(result.unwrap() == log[range]);
            read_count += usize::from(was_pending);
        }
        assert_eq!(read_count, log.len().div_ceil(READ_AHEAD_BYTES));
        assert!(wait_for_read(&mut reader, 0..1).1, "the cache is bounded");
        let result = wait_for_read(&mut reader, log.len() - 1..log.len() + 1).0;
        assert!(matches!(result, Err(Error::OutOfRange { .. })));
    }
}
