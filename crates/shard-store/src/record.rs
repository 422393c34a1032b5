//! The changes of a [`Store`](crate::Store), and their encoding.
//!
//! Every replica receives, writes and keeps each commit, so its integers have a variable length (LEB128).
//! `compression/` follows the same layout.

use crate::compression::{expand_legacy_changes, unpack_changes};
use crate::entry::check_key;
use crate::legacy_outcomes::{LegacyEviction, LegacyLink};
use crate::outcomes::{Link, RequestKey, read_content_hash, write_content_hash};
use crate::parts::{read_id, read_part, write_id};
use crate::{ClientId, Commit, LogEntry, LogFragment, PreparedPart, Write};
use crate::{Entry, Location};
use borsh::BorshDeserialize;
use global_order::{Decision, TransactionId};
use pavane::{decode, encode_into, read_slice, write_slice};
use std::io;

/// The tags of the frequent variants of [`Record`], whose derived decoding is slow.
pub const COMMIT_TAG: u8 = 6;
pub const PREPARE_TAG: u8 = 7;
pub const DECISION_TAG: u8 = 8;

const POSITION_FLAG: u8 = 1;
const LEGACY_LINK_FLAG: u8 = 2;
pub const LINK_FLAG: u8 = 4;

/// The most by which the Borsh encoding of a [`LogFragment`] exceeds its payload, and that of each write.
const FRAGMENT_EXCESS_BYTES: usize = 36;
const WRITE_EXCESS_BYTES: usize = 10;

/// A logged change. New variants go last: the tags are the stored format.
#[pavane::data]
pub enum Record {
    /// A commit as version 0.1.0 wrote it. The argument of [`convert_legacy_payload`] follows.
    LegacyCommit {
        location: Location,
        link: Option<LegacyLink>,
    },
    /// This and the further legacy variants were written by versions before 0.3.0.
    LegacyConflict {
        link: LegacyLink,
        request_id: u64,
    },
    LegacyClient {
        number: u32,
        client_id: ClientId,
    },
    LegacyTrim {
        start: u64,
    },
    TrimHistory {
        index: u64,
        position: u64,
    },
    LegacyEviction(Box<LegacyEviction>),
    /// The rest of what [`write_commit`] writes follows.
    Commit,
    /// What [`write_part`](crate::parts::write_part) writes follows.
    Prepare,
    /// The rest of what [`write_decision`] writes follows.
    Decision,
    Abort(TransactionId),
    MigrateOutcomes,
    AddConflict {
        index: u64,
        key: RequestKey,
        content_hash: u64,
    },
    TrimOutcomes {
        start: u64,
    },
    /// Holds the floor of each client.
    ForgetClients(Vec<RequestKey>),
    /// Ends a span of the archive before the position `end`, and holds its runs. It changes nothing.
    EndSpan {
        end: u64,
        runs: Vec<u8>,
    },
    /// The remaining changes are compressed, as versions 0.3.0 to 0.5.0 did it.
    Compressed,
    Renumber(Box<crate::renumbering::Renumbering>),
    /// The remaining changes are packed.
    Packed,
    /// The outcomes of `delta` get the indices from `first_index` on.
    Import {
        first_index: u64,
        delta: Box<crate::Delta>,
    },
}

/// A decoded change.
pub enum Change<'a> {
    /// With a `link`, the commit's outcome is recorded here.
    Commit {
        location: Location,
        link: Option<Link>,
        payload: Payload<'a>,
    },
    Prepare(TransactionId, PreparedPart),
    /// Commits a prepared part.
    Decision(Decision, Option<Link>),
    /// The current encoding of changes that were read in another one.
    Converted(Vec<u8>),
    Other(Record),
}

/// The encoding of a commit's share of its log entry.
pub struct Payload<'a> {
    pub(crate) bytes: &'a [u8],
    client_id: &'a [u8],
    pub(crate) request_id: u64,
    pub(crate) version: u64,
    pub(crate) write_count: u64,
    /// The writes, and then the index of each in the whole entry, if it has several shards.
    writes: &'a [u8],
}

/// The highest bit of each byte, which says that another follows.
const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;

#[inline(always)]
pub fn write_integer(value: u64, output: &mut Vec<u8>) {
    match value {
        ..0x80 => output.push(value as u8),
        0x80..0x100_0000_0000_0000 => {
            // Each step halves the groups of bits, and moves the upper halves apart.
            let bits = value & 0xFFF_FFFF | (value & 0xFF_FFFF_F000_0000) << 4;
            let bits = bits & 0x3FFF_0000_3FFF | (bits & 0xFFF_C000_0FFF_C000) << 2;
            let bits = bits & 0x7F_007F_007F_007F | (bits & 0x3F80_3F80_3F80_3F80) << 1;
            let (start, last_index) = (output.len(), bits.ilog2() / 8);
            let word = bits | CONTINUATION_BITS & ((1 << (8 * last_index)) - 1);
            output.extend_from_slice(&word.to_le_bytes());
            output.truncate(start + last_index as usize + 1);
        }
        _ => write_long_integer(value, output),
    }
}

#[cold]
fn write_long_integer(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline(always)]
pub fn read_integer(input: &mut &[u8]) -> io::Result<u64> {
    if let [low @ ..0x80, rest @ ..] = *input {
        *input = rest;
        return Ok((*low).into());
    }
    let word = input
        .first_chunk()
        .map_or(u64::MAX, |&bytes| u64::from_le_bytes(bytes));
    let end_bits = !word & CONTINUATION_BITS;
    if end_bits == 0 {
        let value;
        (value, *input) = read_long_integer(input).ok_or(io::ErrorKind::UnexpectedEof)?;
        return Ok(value);
    }
    *input = &input[end_bits.trailing_zeros() as usize / 8 + 1..];
    let bits = word & (end_bits ^ (end_bits - 1));
    let bits = bits & 0x7F_007F_007F_007F | (bits & 0x7F00_7F00_7F00_7F00) >> 1;
    let bits = bits & 0x3FFF_0000_3FFF | (bits & 0x3FFF_0000_3FFF_0000) >> 2;
    Ok(bits & 0xFFF_FFFF | (bits & 0xFFF_FFFF_0000_0000) >> 4)
}

/// Returns the value, and the rest of `input`.
#[cold]
fn read_long_integer(input: &[u8]) -> Option<(u64, &[u8])> {
    let mut value = 0;
    for (index, &byte) in input.iter().take(10).enumerate() {
        value |= u64::from(byte & 0x7F) << (7 * index);
        if byte < 0x80 {
            return Some((value, &input[index + 1..]));
        }
    }
    None
}

#[inline(always)]
pub fn read_bytes<'a>(length: u64, input: &mut &'a [u8]) -> io::Result<&'a [u8]> {
    let bytes = input.split_off(..length as usize);
    bytes.ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

/// Appends the fields of a [`Payload`] before its writes.
#[inline(always)]
fn write_prefix(
    (client_id, request_id): (&[u8], u64),
    version: u64,
    write_count: u64,
    output: &mut Vec<u8>,
) {
    write_integer(client_id.len() as u64, output);
    output.extend_from_slice(client_id);
    write_integer(request_id, output);
    write_integer(version, output);
    write_integer(write_count, output);
}

/// Appends a [`Payload`].
pub fn write_payload(commit: &Commit, version: u64, write_indices: &[u32], output: &mut Vec<u8>) {
    let Commit {
        client_id,
        request_id,
        writes,
        ..
    } = commit;
    write_prefix(
        (client_id, *request_id),
        version,
        writes.len() as u64,
        output,
    );
    for Write { key, value } in writes {
        write_integer(key.len() as u64, output);
        output.extend_from_slice(key);
        write_integer(
            value.as_ref().map_or(0, |value| value.len() as u64 + 1),
            output,
        );
        output.extend_from_slice(value.as_deref().unwrap_or_default());
    }
    for &index in write_indices {
        write_integer(index.into(), output);
    }
}

/// Returns the current encoding of a payload of version 0.1.0.
pub fn convert_legacy_payload(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let (client_id, request_id, version, writes, write_indices): (_, _, _, _, Vec<u32>) =
        decode(bytes)?;
    let commit = Commit {
        client_id,
        request_id,
        conditions: Vec::new(),
        writes,
    };
    let mut output = Vec::new();
    write_payload(&commit, version, &write_indices, &mut output);
    Ok(output)
}

#[inline]
fn write_header(location: Location, link: Option<Link>, output: &mut Vec<u8>) {
    let (flags, number) = match location {
        Location::Index(index) => (0, index),
        Location::Position(position) => (POSITION_FLAG, position),
    };
    let link_flag = link.map_or(0, |link| match link {
        Link::Queue { .. } => LINK_FLAG,
        Link::Legacy { .. } => LEGACY_LINK_FLAG,
    });
    output.push(flags | link_flag);
    write_integer(number, output);
    match link {
        Some(Link::Queue {
            index,
            content_hash,
        }) => {
            write_integer(index, output);
            write_content_hash(content_hash, output);
        }
        Some(Link::Legacy {
            index,
            client_number,
        }) => {
            for value in [index, client_number.into(), 0] {
                write_integer(value, output);
            }
        }
        None => {}
    }
}

/// Reads what [`write_header`] writes.
#[inline(always)]
fn read_header(input: &mut &[u8]) -> io::Result<(Location, Option<Link>)> {
    let (flags, number) = (u8::deserialize(input)?, read_integer(input)?);
    let location = match flags & POSITION_FLAG {
        0 => Location::Index(number),
        _ => Location::Position(number),
    };
    let link = match flags & (LINK_FLAG | LEGACY_LINK_FLAG) {
        0 => None,
        LINK_FLAG => Some(Link::Queue {
            index: read_integer(input)?,
            content_hash: read_content_hash(input)?,
        }),
        _ => {
            let (index, client_number) = (read_integer(input)?, read_integer(input)? as u32);
            let _unused_chain = read_integer(input)?;
            Some(Link::Legacy {
                index,
                client_number,
            })
        }
    };
    Ok((location, link))
}

/// Appends a commit, whose payload `write` appends. Returns the offset of that payload in `output`.
pub fn write_commit(
    location: Location,
    link: Option<Link>,
    output: &mut Vec<u8>,
    write: impl FnOnce(&mut Vec<u8>),
) -> usize {
    output.push(COMMIT_TAG);
    write_header(location, link, output);
    write_slice(output, |output| {
        let start = output.len();
        write(output);
        start
    })
}

/// Appends the commit of a prepared part.
pub fn write_decision(decision: Decision, link: Option<Link>, output: &mut Vec<u8>) {
    output.push(DECISION_TAG);
    write_header(Location::Position(decision.position), link, output);
    write_id(decision.id, output);
    write_integer(decision.version, output);
}

/// Splits the first change off `input`.
#[inline]
pub fn read_change<'a>(input: &mut &'a [u8]) -> io::Result<Change<'a>> {
    let Some(rest) = input.strip_prefix(&[COMMIT_TAG]) else {
        return read_other_change(input);
    };
    *input = rest;
    let (location, link) = read_header(input)?;
    Ok(Change::Commit {
        location,
        link,
        payload: Payload::read_payload(read_slice(input)?)?,
    })
}

fn read_other_change<'a>(input: &mut &'a [u8]) -> io::Result<Change<'a>> {
    Ok(match Record::deserialize(input)? {
        Record::Prepare => read_part(input).map(|(id, part)| Change::Prepare(id, part))?,
        Record::Decision => {
            let (location, link) = read_header(input)?;
            let position = location.get_number();
            let (id, version) = (read_id(input)?, read_integer(input)?);
            Change::Decision(
                Decision {
                    id,
                    position,
                    version,
                },
                link,
            )
        }
        Record::LegacyCommit { location, link } => {
            let (payload, mut output) = (convert_legacy_payload(read_slice(input)?)?, Vec::new());
            let link = link.map(|link| Link::Legacy {
                index: link.index,
                client_number: link.client_number,
            });
            write_commit(location, link, &mut output, |output| output.extend(payload));
            Change::Converted(output)
        }
        Record::Compressed => Change::Converted(expand_legacy_changes(std::mem::take(input))?),
        Record::Packed => Change::Converted(unpack_changes(std::mem::take(input))?),
        Record::Import { first_index, delta } => {
            (delta.items.iter()).try_for_each(|item| check_key(&item.key).map(drop))?;
            Change::Other(Record::Import { first_index, delta })
        }
        record => Change::Other(record),
    })
}

/// Splits one write of a payload off `input`. A deletion gives an absent entry.
#[inline(always)]
fn read_write<'a>(version: u64, input: &mut &'a [u8]) -> io::Result<Entry<'a>> {
    let key = check_key(read_bytes(read_integer(input)?, input)?)?;
    Ok(match read_integer(input)?.checked_sub(1) {
        Some(length) => Entry {
            version,
            key,
            value: read_bytes(length, input)?,
        },
        None => Entry::create_absent(key),
    })
}

fn read_write_indices(input: &mut &[u8]) -> Vec<u32> {
    std::iter::from_fn(|| Some(read_integer(input).ok()? as u32)).collect()
}

impl<'a> Payload<'a> {
    #[inline(always)]
    pub(crate) fn read_payload(bytes: &'a [u8]) -> io::Result<Self> {
        let input = &mut { bytes };
        Ok(Self {
            bytes,
            client_id: read_bytes(read_integer(input)?, input)?,
            request_id: read_integer(input)?,
            version: read_integer(input)?,
            write_count: read_integer(input)?,
            writes: input,
        })
    }

    /// Also checks the writes, as [`Self::to_fragment`] requires.
    pub(crate) fn read_checked_payload(bytes: &'a [u8]) -> io::Result<Self> {
        let payload = Self::read_payload(bytes)?;
        payload
            .iter_writes()
            .try_for_each(|entry| entry.map(drop))?;
        Ok(payload)
    }

    /// Reads a payload from the history of a store.
    pub(crate) fn from_history(bytes: &'a [u8]) -> Self {
        Self::read_payload(bytes).expect("the store encoded the payload")
    }

    /// Appends this payload with another `version`.
    pub(crate) fn write_with_version(&self, version: u64, output: &mut Vec<u8>) {
        write_prefix(
            (self.client_id, self.request_id),
            version,
            self.write_count,
            output,
        );
        output.extend_from_slice(self.writes);
    }

    #[inline]
    pub(crate) fn get_request_key(&self) -> RequestKey {
        RequestKey::new(self.client_id, self.request_id)
    }

    #[inline(always)]
    pub(crate) fn iter_writes(&self) -> impl Iterator<Item = io::Result<Entry<'a>>> + use<'a> {
        let (mut input, version) = (self.writes, self.version);
        (0..self.write_count).map(move |_| read_write(version, &mut input))
    }

    /// Returns an upper bound on the encoded size of [`Self::to_fragment`].
    pub fn count_fragment_bytes(&self) -> usize {
        self.bytes.len() + FRAGMENT_EXCESS_BYTES + WRITE_EXCESS_BYTES * self.write_count as usize
    }

    /// Appends the encoding of the entry of [`Self::to_fragment`], without building it. Returns the
    /// length of its keys and values, and [`LogFragment::write_indices`].
    pub fn encode_entry(&self, position: u64, output: &mut Vec<u8>) -> (usize, Vec<u32>) {
        let Self {
            client_id,
            request_id,
            version,
            write_count,
            ..
        } = *self;
        encode_into(
            &(position, client_id, request_id, version, write_count as u32),
            output,
        );
        let (input, mut byte_count) = (&mut { self.writes }, 0);
        for _ in 0..write_count {
            let entry = read_write(version, input).expect("the store encoded the write");
            encode_into(
                &(entry.key, entry.get_version().map(|_| entry.value)),
                output,
            );
            byte_count += entry.count_bytes();
        }
        (byte_count, read_write_indices(input))
    }

    /// Decodes the commit, which has this `position`.
    pub fn to_fragment(&self, position: u64) -> LogFragment {
        let input = &mut { self.writes };
        let read_next = |_| {
            let entry = read_write(self.version, input).expect("the store encoded the write");
            Write {
                key: entry.key.into(),
                value: entry.get_version().map(|_| entry.value.into()),
            }
        };
        let entry = LogEntry {
            position,
            client_id: self.client_id.into(),
            request_id: self.request_id,
            version: self.version,
            writes: (0..self.write_count).map(read_next).collect(),
        };
        let write_indices = read_write_indices(input);
        LogFragment {
            entry,
            write_indices,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, option, prelude::*};

    proptest! {
        #[test]
        fn a_legacy_payload_becomes_the_same_fragment(
            request_id in prop_oneof![0..300u64, any::<u64>(), Just(u64::MAX)],
            writes in vec((0..200usize, option::of(0..200usize)), 0..4),
            first_index in option::of(0..20_000u32),
        ) {
            let create_write = |&(key_length, value_length): &(usize, Option<usize>)| Write {
                key: vec![1; key_length].into(),
                value: value_length.map(|length| vec![2; length].into()),
            };
            let write_indices: Vec<u32> = first_index.into_iter().flat_map(|index| index..).take(writes.len()).collect();
            let writes: Vec<Write> = writes.iter().map(create_write).collect();
            let legacy = pavane::encode(&("client", request_id, 7u64, &writes, &write_indices));
            let bytes = convert_legacy_payload(&legacy).unwrap();
            let payload = Payload::from_history(&bytes);

            let entry = LogEntry { position: 3, client_id: "client".into(), request_id, version: 7, writes };
            let expected = LogFragment { entry, write_indices };
            prop_assert!(pavane::encode(&expected).len() <= payload.count_fragment_bytes());
            let mut encoded = Vec::new();
            prop_assert_eq!(&payload.encode_entry(3, &mut encoded).1, &expected.write_indices);
            prop_assert_eq!(encoded, pavane::encode(&expected.entry));
            prop_assert_eq!(payload.to_fragment(3), expected);
        }
    }

    #[test]
    fn tags_are_those_of_their_records() {
        let records = [Record::Commit, Record::Prepare, Record::Decision];
        assert_eq!(
            pavane::encode(&records),
            [COMMIT_TAG, PREPARE_TAG, DECISION_TAG]
        );
    }

    proptest! {
        #[test]
        fn integers_of_every_width_match_the_bytewise_encoding(bits: u64, shift in 0..64u32, suffix in vec(any::<u8>(), 0..10)) {
            let (value, mut actual, mut expected) = (bits >> shift, Vec::new(), Vec::new());
            write_integer(value, &mut actual);
            write_long_integer(value, &mut expected);
            prop_assert_eq!(&actual, &expected);
            prop_assert!(read_integer(&mut &actual[..actual.len() - 1]).is_err());
            actual.extend(&suffix);
            let mut input = &actual[..];
            prop_assert_eq!((read_integer(&mut input).unwrap(), input), (value, &suffix[..]));
        }
    }
}
