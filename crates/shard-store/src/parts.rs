//! The undecided parts of transactions, and their encoding.
//!
//! They belong to the store so that a part's values are logged once: its commit only names it.

use crate::outcomes::{UNKNOWN_CONTENT_HASH, read_content_hash, write_content_hash};
use crate::record::{Payload, read_bytes, read_integer, write_integer, write_payload};
use crate::{Action, Attempt, Commit, Condition, Entry, Header, LogFragment, Part};
use borsh::{BorshDeserialize, BorshSerialize};
use global_order::TransactionId;
use pavane::{encode_into, read_slice, write_slice};
use std::{fmt, io};

const HOME_FLAG: u8 = 1;
const RETRY_FLAG: u8 = 2;
/// A content hash follows. Versions before 0.3.0 stored none.
const HASH_FLAG: u8 = 4;

pub const VERSION_FLAG: u8 = 1;
/// The condition has the key of the write at its own index, which is the common case.
pub const WRITTEN_KEY_FLAG: u8 = 2;

pub fn write_id(id: TransactionId, output: &mut Vec<u8>) {
    encode_into(&(id.boot_nonce, id.request_hash), output);
    write_integer(id.number, output);
}

#[inline]
pub fn read_id(input: &mut &[u8]) -> io::Result<TransactionId> {
    let (boot_nonce, request_hash) = BorshDeserialize::deserialize(input)?;
    Ok(TransactionId {
        boot_nonce,
        number: read_integer(input)?,
        request_hash,
    })
}

/// Appends `attempt`, which must be a prepare.
pub fn write_part(attempt: &Attempt, output: &mut Vec<u8>) {
    let Attempt {
        commit,
        action: Action::Prepare(part),
        is_retry,
    } = attempt
    else {
        panic!("only parts are prepared");
    };
    let Header {
        id,
        coordinator,
        base_cut,
        start_cut,
    } = part.header;
    write_id(id, output);
    let flags = (HOME_FLAG * u8::from(part.is_home)) | (RETRY_FLAG * u8::from(*is_retry));
    encode_into(&(coordinator, flags | HASH_FLAG), output);
    write_content_hash(part.content_hash, output);
    for value in [base_cut, start_cut, commit.conditions.len() as u64] {
        write_integer(value, output);
    }
    // The version is not yet known, and 0 would mark every write as a deletion.
    write_slice(output, |output| {
        write_payload(commit, 1, &part.write_indices, output)
    });
    for (index, Condition { key, version }) in commit.conditions.iter().enumerate() {
        let is_written = commit
            .writes
            .get(index)
            .is_some_and(|write| write.key == *key);
        output.push(
            (VERSION_FLAG * u8::from(version.is_some()))
                | (WRITTEN_KEY_FLAG * u8::from(is_written)),
        );
        if !is_written {
            write_integer(key.len() as u64, output);
            output.extend_from_slice(key);
        }
        if let Some(version) = *version {
            write_integer(version, output);
        }
    }
}

/// An undecided part, in the encoding of `write_part`. A follower only copies it, and a leader reads it once more.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreparedPart(Box<[u8]>);

/// The fields of a [`PreparedPart`] before its conditions.
pub(crate) struct PartPrefix<'a> {
    pub header: Header,
    flags: u8,
    pub content_hash: u64,
    condition_count: usize,
    /// Its version is a placeholder.
    pub payload: Payload<'a>,
}

impl<'a> PartPrefix<'a> {
    #[inline]
    fn read_prefix(input: &mut &'a [u8]) -> io::Result<Self> {
        let id = read_id(input)?;
        let (coordinator, flags): (_, u8) = BorshDeserialize::deserialize(input)?;
        let content_hash = match flags & HASH_FLAG {
            0 => UNKNOWN_CONTENT_HASH,
            _ => read_content_hash(input)?,
        };
        Ok(Self {
            header: Header {
                id,
                coordinator,
                base_cut: read_integer(input)?,
                start_cut: read_integer(input)?,
            },
            flags,
            content_hash,
            condition_count: read_integer(input)? as usize,
            payload: Payload::read_payload(read_slice(input)?)?,
        })
    }

    pub fn is_home(&self) -> bool {
        self.flags & HOME_FLAG != 0
    }

    /// Splits the condition at `index` off `input`. Its key is `None` if it is that of the write at `index`.
    #[inline]
    fn read_condition(
        &self,
        index: usize,
        input: &mut &'a [u8],
    ) -> io::Result<(Option<&'a [u8]>, Option<u64>)> {
        let flags = u8::deserialize(input)?;
        let is_written = flags & WRITTEN_KEY_FLAG != 0 && (index as u64) < self.payload.write_count;
        let key = (!is_written)
            .then(|| read_bytes(read_integer(input)?, input))
            .transpose()?;
        let version = (flags & VERSION_FLAG != 0).then(|| read_integer(input));
        Ok((key, version.transpose()?))
    }
}

/// Splits a part off `input`, and checks all of its fields.
pub fn read_part(input: &mut &[u8]) -> io::Result<(TransactionId, PreparedPart)> {
    let bytes = *input;
    let prefix = PartPrefix::read_prefix(input)?;
    (prefix.payload.iter_writes()).try_for_each(|entry| entry.map(drop))?;
    (0..prefix.condition_count)
        .try_for_each(|index| prefix.read_condition(index, input).map(drop))?;
    Ok((
        prefix.header.id,
        PreparedPart::from_bytes(&bytes[..bytes.len() - input.len()]),
    ))
}

const CHECKED_PART: &str = "the store has encoded or checked the part";

impl PreparedPart {
    /// `bytes` are the output of [`write_part`].
    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }

    pub(crate) fn get_bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub(crate) fn decode_prefix(&self) -> PartPrefix<'_> {
        PartPrefix::read_prefix(&mut self.get_bytes()).expect(CHECKED_PART)
    }

    /// Returns [`Part::header`].
    pub fn decode_header(&self) -> Header {
        self.decode_prefix().header
    }

    /// Returns the entry that the part's last write to `key` creates, if it commits with `version`.
    pub fn find_write(&self, key: &[u8], version: u64) -> Option<Entry<'_>> {
        let mut payload = self.decode_prefix().payload;
        payload.version = version;
        let entries = payload
            .iter_writes()
            .map(|entry| entry.expect(CHECKED_PART));
        entries.filter(|entry| entry.key == key).last()
    }

    /// Returns the attempt that was prepared.
    pub fn decode_attempt(&self) -> Attempt {
        let input = &mut self.get_bytes();
        let prefix = PartPrefix::read_prefix(input).expect(CHECKED_PART);
        let LogFragment {
            entry,
            write_indices,
        } = prefix.payload.to_fragment(0);
        let read_condition = |index: usize| {
            let (key, version) = prefix.read_condition(index, input).expect(CHECKED_PART);
            let key = key.map_or_else(|| entry.writes[index].key.clone(), Into::into);
            Condition { key, version }
        };
        Attempt {
            commit: Commit {
                conditions: (0..prefix.condition_count).map(read_condition).collect(),
                client_id: entry.client_id,
                request_id: entry.request_id,
                writes: entry.writes,
            },
            action: Action::Prepare(Part {
                write_indices,
                is_home: prefix.is_home(),
                header: prefix.header,
                content_hash: prefix.content_hash,
            }),
            is_retry: prefix.flags & RETRY_FLAG != 0,
        }
    }
}

impl fmt::Debug for PreparedPart {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.decode_attempt().fmt(formatter)
    }
}

/// An [`Attempt`] with [`Action::Prepare`], as version 0.1.0 encoded it.
#[pavane::data]
pub struct LegacyPart {
    commit: Commit,
    action_tag: u8,
    write_indices: Vec<u32>,
    is_home: bool,
    header: Header,
    is_retry: bool,
}

impl From<LegacyPart> for Attempt {
    fn from(legacy: LegacyPart) -> Self {
        Self {
            commit: legacy.commit,
            action: Action::Prepare(Part {
                write_indices: legacy.write_indices,
                is_home: legacy.is_home,
                header: legacy.header,
                content_hash: UNKNOWN_CONTENT_HASH,
            }),
            is_retry: legacy.is_retry,
        }
    }
}
