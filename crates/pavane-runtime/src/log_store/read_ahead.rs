//! Reads the log ahead of a rebuild or of a follower's catch-up, so that the event loop does not wait for the disk.

use std::sync::mpsc;

use bytes::Bytes;
use pavane_wal::Reader;

const EXTENT_BYTES: u64 = 1 << 20;
/// Reading ahead begins once so many bytes were read in order.
const MIN_SEQUENTIAL_BYTES: u64 = 4 * EXTENT_BYTES;

/// Consecutive extents of the log. Its thread ends at an error, near the end of the log, or with the receiver.
struct ExtentStream {
    /// The offset of `extent`.
    offset: u64,
    extent: Bytes,
    receiver: mpsc::Receiver<Bytes>,
}

impl ExtentStream {
    fn spawn(reader: Reader, offset: u64) -> Option<Self> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let send_extents = move || {
            let offsets = (offset..).step_by(EXTENT_BYTES as usize);
            (offsets.map_while(|offset| reader.read_range(offset, EXTENT_BYTES as usize).ok()))
                .try_for_each(|extent| sender.send(extent))
        };
        let builder = std::thread::Builder::new().name("wal-read-ahead".to_owned());
        builder.spawn(send_extents).ok()?;
        Some(Self {
            offset,
            extent: Bytes::new(),
            receiver,
        })
    }

    /// The result is a copy, since a short slice would keep its whole extent.
    fn read_range(&mut self, offset: u64, length: usize) -> Option<Bytes> {
        let mut output = Vec::with_capacity(length);
        while output.len() < length {
            let start = (offset + output.len() as u64).checked_sub(self.offset)? as usize;
            if start < self.extent.len() {
                let end = self.extent.len().min(start + length - output.len());
                output.extend_from_slice(&self.extent[start..end]);
            } else {
                self.offset += self.extent.len() as u64;
                self.extent = self.receiver.recv().ok()?;
            }
        }
        Some(output.into())
    }
}

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// The offsets that the latest reads have covered in order, with short gaps.
    sequential_range: std::ops::Range<u64>,
    stream: Option<ExtentStream>,
}

impl ReadAhead {
    /// Returns `None` if the caller must read these bytes itself.
    pub fn read_range(&mut self, reader: &Reader, offset: u64, length: usize) -> Option<Bytes> {
        let range = &mut self.sequential_range;
        if !(range.end..range.end + EXTENT_BYTES).contains(&offset) {
            (range.start, self.stream) = (offset, None);
        }
        range.end = offset + length as u64;
        if self.stream.is_none()
            && offset >= range.start + MIN_SEQUENTIAL_BYTES
            && range.end + MIN_SEQUENTIAL_BYTES <= reader.get_offsets().end
        {
            self.stream = ExtentStream::spawn(reader.clone(), offset);
        }
        let bytes = self.stream.as_mut()?.read_range(offset, length);
        if bytes.is_none() {
            (range.start, self.stream) = (offset, None);
        }
        bytes
    }
}

#[cfg(test)]
mod tests {
    use pavane_wal::{Directory, Options};

    use super::*;

    #[test]
    fn sequential_reads_get_their_bytes_and_leave_no_buffer() {
        let directory = tempfile::tempdir().unwrap();
        let identity = pavane_wal::Identity {
            cluster: "cluster".into(),
            node: "node".into(),
        };
        let mut recovery = Directory::lock(directory.path(), identity)
            .unwrap()
            .recover(Options::default())
            .unwrap();
        assert!(recovery.read_record().unwrap().is_none());
        let mut writer = recovery.finish().unwrap();
        let record = Vec::from_iter((0..3u32 << 20).flat_map(u32::to_le_bytes));
        writer.append_record(0, &record, &[]).unwrap();

        let (reader, mut read_ahead) = (writer.create_reader(), ReadAhead::default());
        for (length, gap) in [(70_001, 13), (1_500_000, 0)] {
            let mut served_bytes = 0;
            for offset in (0..record.len() - length).step_by(length + gap) {
                if let Some(bytes) = read_ahead.read_range(&reader, offset as u64, length) {
                    assert!(bytes == record[offset..][..length], "offset {offset}");
                    served_bytes += length;
                }
            }
            assert!(served_bytes > record.len() / 3, "{served_bytes}");
            assert_eq!(
                read_ahead.read_range(&reader, record.len() as u64 - 1, 1),
                None
            );
            assert!(read_ahead.stream.is_none());
        }
    }
}
