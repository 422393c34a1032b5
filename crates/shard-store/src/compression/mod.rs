//! The compression of one batch of changes. Every replica receives them, and writes them to its disk.
//!
//! Values are copied, and each other field is coded relative to the previous one of its kind. [`Codec`] has
//! the one description of the records, which drives both directions. See journal/bytes-on-disk.md.

mod bits;
mod legacy;
mod packer;
mod unpacker;

use crate::parts::{VERSION_FLAG, WRITTEN_KEY_FLAG};
use crate::record::{COMMIT_TAG, DECISION_TAG, LINK_FLAG, PREPARE_TAG, Record, read_bytes};
use borsh::BorshDeserialize;
use std::{io, ops::Range};

pub use legacy::expand_legacy_changes;
pub use packer::pack_changes;
pub use unpacker::unpack_changes;

const CONTENT_HASH_BYTES: u64 = 6;
const WORD_BYTES: u64 = 8;
/// A longer prefix would let a few bits expand without bound.
const MAX_SHARED_BYTES: usize = 0xFF;
const SHORT_TEXT_BYTES: usize = 32;
/// The distinct boot nonces and coordinators of a batch that later records can refer to.
const MAX_WORD_COUNT: usize = 63;

/// The records whose fields follow their tag. Each other one is copied whole.
#[derive(Clone, Copy)]
enum RecordKind {
    /// The batch has no further record.
    End,
    Other,
    Prepare,
    Decision,
    Commit,
}

#[derive(Clone, Copy)]
enum Integer {
    Index,
    Position,
    OutcomeIndex,
    RequestId,
    Version,
    Cut,
    CommitFlags,
    DecisionFlags,
    PartFlags,
    AttemptNumber,
    PartVersion,
    WriteCount,
    WriteIndexBytes,
    ConditionCount,
    ConditionFlags,
    ConditionVersion,
    ClientIdLength,
    KeyLength,
    ValueLength,
}

#[derive(Clone, Copy)]
enum Text {
    ClientId,
    Key,
    BootNonce,
    Coordinator,
}

const INTEGER_COUNT: usize = Integer::ValueLength as usize + 1;
const TEXT_COUNT: usize = Text::Coordinator as usize + 1;

impl Integer {
    /// Returns the likeliest value after `previous`. It is part of the stored format.
    #[inline(always)]
    fn predict_value(self, previous: u64) -> u64 {
        match self {
            Self::Index | Self::Position | Self::OutcomeIndex | Self::Version => {
                previous.wrapping_add(1)
            }
            _ => previous,
        }
    }
}

/// Converts fields between the encoding of `record.rs` and a compressed one, in one direction.
trait Codec {
    /// Converts the tag of the next record, or all of one of [`RecordKind::Other`].
    fn convert_tag(&mut self) -> io::Result<RecordKind>;
    fn convert_integer(&mut self, kind: Integer) -> io::Result<u64>;
    fn convert_text(&mut self, kind: Text, length: u64) -> io::Result<()>;
    /// Converts a text of [`WORD_BYTES`], of which a batch has few distinct ones.
    fn convert_word(&mut self, kind: Text) -> io::Result<()>;
    fn copy_bytes(&mut self, length: u64) -> io::Result<()>;
    /// Converts a payload around [`Self::convert_writes`]. The compressed form omits its length, and that
    /// of a part has the length of its write indices.
    fn convert_payload(&mut self, is_part: bool) -> io::Result<()>;

    fn convert_changes(&mut self) -> io::Result<()> {
        loop {
            match self.convert_tag()? {
                RecordKind::End => return Ok(()),
                RecordKind::Other => {}
                RecordKind::Prepare => self.convert_part()?,
                RecordKind::Decision => {
                    self.convert_header(Integer::DecisionFlags, Integer::Position)?;
                    self.convert_id()?;
                    self.convert_integer(Integer::Version)?;
                }
                RecordKind::Commit => {
                    self.convert_header(Integer::CommitFlags, Integer::Index)?;
                    self.convert_payload(false)?;
                }
            }
        }
    }

    #[inline(always)]
    fn convert_header(&mut self, flags: Integer, location: Integer) -> io::Result<()> {
        let flags = self.convert_integer(flags)? as u8;
        self.convert_integer(location)?;
        if flags & LINK_FLAG != 0 {
            self.convert_integer(Integer::OutcomeIndex)?;
            self.copy_bytes(CONTENT_HASH_BYTES)?;
        }
        Ok(())
    }

    fn convert_id(&mut self) -> io::Result<()> {
        self.convert_word(Text::BootNonce)?;
        self.copy_bytes(WORD_BYTES)?;
        self.convert_integer(Integer::AttemptNumber).map(drop)
    }

    fn convert_part(&mut self) -> io::Result<()> {
        self.convert_id()?;
        self.convert_word(Text::Coordinator)?;
        self.convert_integer(Integer::PartFlags)?;
        self.copy_bytes(CONTENT_HASH_BYTES)?;
        self.convert_integer(Integer::Cut)?;
        self.convert_integer(Integer::Cut)?;
        let condition_count = self.convert_integer(Integer::ConditionCount)?;
        self.convert_payload(true)?;
        for _ in 0..condition_count {
            let flags = self.convert_integer(Integer::ConditionFlags)? as u8;
            if flags & WRITTEN_KEY_FLAG == 0 {
                self.convert_string(Text::Key, Integer::KeyLength)?;
            }
            if flags & VERSION_FLAG != 0 {
                self.convert_integer(Integer::ConditionVersion)?;
            }
        }
        Ok(())
    }

    /// Converts a payload up to its write indices.
    #[inline(always)]
    fn convert_writes(&mut self, is_part: bool) -> io::Result<()> {
        self.convert_string(Text::ClientId, Integer::ClientIdLength)?;
        self.convert_integer(Integer::RequestId)?;
        match is_part {
            true => self.convert_integer(Integer::PartVersion)?,
            false => self.convert_integer(Integer::Version)?,
        };
        for _ in 0..self.convert_integer(Integer::WriteCount)? {
            self.convert_string(Text::Key, Integer::KeyLength)?;
            let length = self
                .convert_integer(Integer::ValueLength)?
                .saturating_sub(1);
            self.copy_bytes(length)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn convert_string(&mut self, kind: Text, length_kind: Integer) -> io::Result<()> {
        let length = self.convert_integer(length_kind)?;
        self.convert_text(kind, length)
    }
}

/// Splits the Borsh encoding of a [`Record`] off `input`.
#[inline(always)]
fn read_tag<'a>(input: &mut &'a [u8]) -> io::Result<(RecordKind, &'a [u8])> {
    let mut rest = *input;
    let kind = match rest {
        [] => return Ok((RecordKind::End, rest)),
        [COMMIT_TAG, ..] => RecordKind::Commit,
        [PREPARE_TAG, ..] => RecordKind::Prepare,
        [DECISION_TAG, ..] => RecordKind::Decision,
        _ => match Record::deserialize(&mut rest)? {
            Record::Compressed | Record::Packed => {
                return Err(io::Error::other("the changes are compressed twice"));
            }
            _ => RecordKind::Other,
        },
    };
    Ok((
        kind,
        read_bytes((input.len() - rest.len()).max(1) as u64, input)?,
    ))
}

#[cold]
fn create_prefix_error(shared_length: u64) -> io::Error {
    io::Error::other(format!(
        "a shared prefix of {shared_length} bytes is too long"
    ))
}

/// The expanded changes so far.
struct Expansion {
    bytes: Vec<u8>,
    /// The range of the previous text of each kind.
    text_ranges: [Range<usize>; TEXT_COUNT],
}

impl Expansion {
    fn new(input_bytes: usize) -> Self {
        Self {
            bytes: Vec::with_capacity((input_bytes + input_bytes / 3).next_power_of_two()),
            text_ranges: Default::default(),
        }
    }

    /// Begins a text of `length` with the first `shared_length` bytes of the previous one.
    #[inline(always)]
    fn copy_prefix(&mut self, kind: Text, shared_length: u64, length: u64) -> io::Result<()> {
        let (previous, start) = (self.text_ranges[kind as usize].clone(), self.bytes.len());
        if shared_length > length.min(previous.len().min(MAX_SHARED_BYTES) as u64) {
            return Err(create_prefix_error(shared_length));
        }
        // A copy of a constant length needs no call.
        match self.bytes[previous.start..].first_chunk::<SHORT_TEXT_BYTES>() {
            Some(&text) if shared_length as usize <= SHORT_TEXT_BYTES => {
                self.bytes.extend_from_slice(&text);
                self.bytes.truncate(start + shared_length as usize);
            }
            _ => (self.bytes)
                .extend_from_within(previous.start..previous.start + shared_length as usize),
        }
        self.text_ranges[kind as usize] = start..start.saturating_add(length as usize);
        Ok(())
    }

    /// Reserves the length of a payload, and returns the argument of [`Self::end_payload`].
    #[inline(always)]
    fn begin_payload(&mut self) -> usize {
        self.bytes.extend_from_slice(&[0; 4]);
        self.bytes.len()
    }

    #[inline(always)]
    fn end_payload(&mut self, start: usize) {
        let length = (self.bytes.len() - start) as u32;
        self.bytes[start - 4..start].copy_from_slice(&length.to_le_bytes());
    }
}
