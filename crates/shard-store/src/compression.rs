//! The compression of one batch of changes. Every replica writes them to its disk.
//!
//! Values are copied. An integer is stored as its difference from the previous one of its kind, and a
//! string without the prefix that it shares with the previous one. One description of the records
//! drives both directions. See journal/shard-cost.md.

use crate::key_index::count_shared_bytes;
use crate::parts::{VERSION_FLAG, WRITTEN_KEY_FLAG};
use crate::record::{LINK_FLAG, Record, read_bytes, read_integer, write_integer};
use borsh::BorshDeserialize;
use pavane::{encode_into, read_slice};
use std::{io, ops::Range};

const CONTENT_HASH_BYTES: u64 = 6;

#[derive(Clone, Copy)]
enum Integer {
    Index,
    Position,
    OutcomeIndex,
    RequestId,
    Version,
    Cut,
}

#[derive(Clone, Copy)]
enum Text {
    ClientId,
    Key,
    BootNonce,
    Coordinator,
}

struct Transcoder<'a, const IS_COMPRESSING: bool> {
    input: &'a [u8],
    output: &'a mut Vec<u8>,
    integers: [u64; 6],
    /// The previous texts while compressing.
    texts: [&'a [u8]; 4],
    /// Their ranges in `output` while expanding.
    ranges: [Range<usize>; 4],
}

/// Appends the compressed form of `changes`, which this build has encoded.
pub fn compress_changes(changes: &[u8], output: &mut Vec<u8>) {
    encode_into(&Record::Compressed, output);
    Transcoder::<true>::convert_changes(changes, output).expect("the store encoded the changes");
}

/// Reverses [`compress_changes`], after the tag.
pub fn expand_changes(input: &[u8]) -> io::Result<Vec<u8>> {
    let mut output = Vec::with_capacity((input.len() + input.len() / 4).next_power_of_two());
    Transcoder::<false>::convert_changes(input, &mut output)?;
    Ok(output)
}

impl<'a, const IS_COMPRESSING: bool> Transcoder<'a, IS_COMPRESSING> {
    fn convert_changes(input: &'a [u8], output: &'a mut Vec<u8>) -> io::Result<()> {
        let mut transcoder = Self {
            input,
            output,
            integers: Default::default(),
            texts: Default::default(),
            ranges: Default::default(),
        };
        while !transcoder.input.is_empty() {
            transcoder.convert_record()?;
        }
        Ok(())
    }

    fn convert_record(&mut self) -> io::Result<()> {
        let mut rest = self.input;
        let record = Record::deserialize(&mut rest)?;
        self.copy_bytes((self.input.len() - rest.len()) as u64)?;
        match record {
            Record::Commit => {
                self.convert_header(Integer::Index)?;
                self.convert_payload(false)
            }
            Record::Prepare => self.convert_part(),
            Record::Decision => {
                self.convert_header(Integer::Position)?;
                self.convert_id()?;
                self.convert_integer(Integer::Version)
            }
            Record::Compressed => Err(io::Error::other("the changes are compressed twice")),
            _ => Ok(()),
        }
    }

    fn convert_header(&mut self, location: Integer) -> io::Result<()> {
        let flags = self.copy_integer()? as u8;
        self.convert_integer(location)?;
        if flags & LINK_FLAG != 0 {
            self.convert_integer(Integer::OutcomeIndex)?;
            self.copy_bytes(CONTENT_HASH_BYTES)?;
        }
        Ok(())
    }

    fn convert_id(&mut self) -> io::Result<()> {
        self.convert_text(Text::BootNonce, 8)?;
        self.copy_bytes(8)?;
        self.copy_integer().map(drop)
    }

    fn convert_part(&mut self) -> io::Result<()> {
        self.convert_id()?;
        self.convert_text(Text::Coordinator, 8)?;
        self.copy_bytes(1 + CONTENT_HASH_BYTES)?;
        self.convert_integer(Integer::Cut)?;
        self.convert_integer(Integer::Cut)?;
        let condition_count = self.copy_integer()?;
        self.convert_payload(true)?;
        for _ in 0..condition_count {
            let flags = self.copy_integer()? as u8;
            if flags & WRITTEN_KEY_FLAG == 0 {
                self.convert_string(Text::Key)?;
            }
            if flags & VERSION_FLAG != 0 {
                self.copy_integer()?;
            }
        }
        Ok(())
    }

    /// The compressed form omits the payload's length. That of a part gives the length of its write indices.
    fn convert_payload(&mut self, is_part: bool) -> io::Result<()> {
        let (mut rest, start) = (self.input, self.output.len());
        if IS_COMPRESSING {
            self.input = read_slice(&mut rest)?;
        } else {
            self.output.extend_from_slice(&[0; 4]);
        }
        self.convert_string(Text::ClientId)?;
        self.convert_integer(Integer::RequestId)?;
        match is_part {
            true => _ = self.copy_integer()?,
            false => self.convert_integer(Integer::Version)?,
        }
        for _ in 0..self.copy_integer()? {
            self.convert_string(Text::Key)?;
            let length = self.copy_integer()?.saturating_sub(1);
            self.copy_bytes(length)?;
        }
        if IS_COMPRESSING {
            if is_part {
                write_integer(self.input.len() as u64, self.output);
                self.output.extend_from_slice(self.input);
            }
            self.input = rest;
        } else {
            if is_part {
                let length = read_integer(&mut self.input)?;
                self.copy_bytes(length)?;
            }
            let length = (self.output.len() - start - 4) as u32;
            self.output[start..][..4].copy_from_slice(&length.to_le_bytes());
        }
        Ok(())
    }

    #[inline(always)]
    fn copy_bytes(&mut self, length: u64) -> io::Result<()> {
        (self.output).extend_from_slice(read_bytes(length, &mut self.input)?);
        Ok(())
    }

    #[inline(always)]
    fn copy_integer(&mut self) -> io::Result<u64> {
        let value = read_integer(&mut self.input)?;
        write_integer(value, self.output);
        Ok(value)
    }

    /// A difference has the ZigZag encoding of Protocol Buffers.
    #[inline(always)]
    fn convert_integer(&mut self, kind: Integer) -> io::Result<()> {
        let (read, previous) = (
            read_integer(&mut self.input)?,
            &mut self.integers[kind as usize],
        );
        let written = if IS_COMPRESSING {
            let difference = read.wrapping_sub(std::mem::replace(previous, read)) as i64;
            ((difference << 1) ^ (difference >> 63)) as u64
        } else {
            *previous = previous.wrapping_add((read >> 1) ^ (read & 1).wrapping_neg());
            *previous
        };
        write_integer(written, self.output);
        Ok(())
    }

    #[inline(always)]
    fn convert_string(&mut self, kind: Text) -> io::Result<()> {
        let length = self.copy_integer()?;
        self.convert_text(kind, length)
    }

    #[inline(always)]
    fn convert_text(&mut self, kind: Text, length: u64) -> io::Result<()> {
        if IS_COMPRESSING {
            let bytes = read_bytes(length, &mut self.input)?;
            let previous = std::mem::replace(&mut self.texts[kind as usize], bytes);
            let shared_length = count_shared_bytes(previous, bytes).min(0xFF);
            self.output.push(shared_length as u8);
            self.output.extend_from_slice(&bytes[shared_length..]);
            return Ok(());
        }
        let (previous, start) = (self.ranges[kind as usize].clone(), self.output.len());
        let shared_length = usize::from(u8::deserialize(&mut self.input)?);
        if shared_length > previous.len().min(length as usize) {
            let message = format!("a shared prefix of {shared_length} bytes is too long");
            return Err(io::Error::other(message));
        }
        (self.output).extend_from_within(previous.start..previous.start + shared_length);
        self.copy_bytes(length - shared_length as u64)?;
        self.ranges[kind as usize] = start..self.output.len();
        Ok(())
    }
}
