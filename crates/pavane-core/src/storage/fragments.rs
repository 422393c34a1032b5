//! Splits a record that is too long for one entry or one write, and joins it again.
//!
//! The record takes effect with its last fragment. Any other entry discards the earlier ones, whose
//! writer has then stopped.

use super::Section;
use crate::encode_into;
use borsh::BorshDeserialize;
use bytes::Bytes;
use std::{collections::VecDeque, io};

const FRAGMENT_BYTES: usize = 4 << 20;

/// Returns the entries that together hold `record`.
pub(crate) fn split_record(record: &[u8]) -> VecDeque<Bytes> {
    let offsets = (0..).step_by(FRAGMENT_BYTES);
    let create_entry = |(bytes, offset): (&[u8], usize)| {
        let mut entry = vec![record[0]];
        encode_into(&(Section::Fragment, offset, record.len()), &mut entry);
        entry.extend_from_slice(bytes);
        entry.into()
    };
    let fragments = record.chunks(FRAGMENT_BYTES).zip(offsets);
    fragments.map(create_entry).collect()
}

/// The start of a record whose last fragment is still to come.
#[derive(Debug, Default)]
pub(crate) struct PartialRecord {
    /// The position of the first fragment.
    pub position: u64,
    pub bytes: Vec<u8>,
}

/// The result of [`PartialRecord::add_fragment`].
pub(super) enum Progress {
    /// The fragments before this one are no longer in the log.
    MissingStart,
    Incomplete,
    Complete,
}

impl PartialRecord {
    /// Adds the next entry of a log. Returns the record that takes effect with it, if any.
    pub fn add_entry(&mut self, entry: &Bytes) -> io::Result<Option<Bytes>> {
        let (mut partial, mut contents) =
            (std::mem::take(self), entry.get(1..).unwrap_or_default());
        let Ok(Section::Fragment) = Section::deserialize(&mut contents) else {
            return Ok(Some(entry.clone()));
        };
        match partial.add_fragment(contents, 0)? {
            Progress::MissingStart => {}
            Progress::Incomplete => *self = partial,
            Progress::Complete => return Ok(Some(partial.bytes.into())),
        }
        Ok(None)
    }

    /// Adds the contents of a [`Section::Fragment`], which is stored at `position`.
    pub(super) fn add_fragment(&mut self, mut input: &[u8], position: u64) -> io::Result<Progress> {
        let (offset, length) = <(usize, usize)>::deserialize(&mut input)?;
        if offset == 0 {
            (self.position, self.bytes) = (position, Vec::new());
        } else if offset != self.bytes.len() {
            return Ok(Progress::MissingStart);
        }
        self.bytes.extend_from_slice(input);
        Ok(match self.bytes.len() < length {
            true => Progress::Incomplete,
            false => Progress::Complete,
        })
    }
}
