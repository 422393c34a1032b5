//! The undecided parts of transactions, and their encoding.
//!
//! They belong to the store so that a part's values are logged once: its commit only names it.

use crate::outcomes::{UNKNOWN_CONTENT_HASH, read_content_hash, write_content_hash};
use crate::record::{Payload, read_bytes, read_integer, write_integer, write_payload};
use crate::{Action, Attempt, Commit, Condition, Header, LogEntry, LogFragment, Part};
use borsh::BorshDeserialize;
use global_order::TransactionId;
use pavane::{encode_into, read_slice, write_slice};
use std::io;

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

pub fn read_part(input: &mut &[u8]) -> io::Result<(TransactionId, Attempt)> {
    let id = read_id(input)?;
    let (coordinator, flags): (_, u8) = BorshDeserialize::deserialize(input)?;
    let content_hash = match flags & HASH_FLAG {
        0 => UNKNOWN_CONTENT_HASH,
        _ => read_content_hash(input)?,
    };
    let header = Header {
        id,
        coordinator,
        base_cut: read_integer(input)?,
        start_cut: read_integer(input)?,
    };
    let condition_count = read_integer(input)? as usize;
    let LogFragment {
        entry,
        write_indices,
    } = Payload::read_checked_payload(read_slice(input)?)?.to_fragment(0);
    let LogEntry {
        client_id,
        request_id,
        writes,
        ..
    } = entry;
    let read_condition = |index: usize| {
        let flags = u8::deserialize(input)?;
        let key = match writes.get(index).filter(|_| flags & WRITTEN_KEY_FLAG != 0) {
            Some(write) => write.key.clone(),
            None => read_bytes(read_integer(input)?, input)?.into(),
        };
        let version = (flags & VERSION_FLAG != 0)
            .then(|| read_integer(input))
            .transpose()?;
        Ok(Condition { key, version })
    };
    let conditions = (0..condition_count)
        .map(read_condition)
        .collect::<io::Result<_>>()?;
    let attempt = Attempt {
        commit: Commit {
            client_id,
            request_id,
            conditions,
            writes,
        },
        action: Action::Prepare(Part {
            write_indices,
            is_home: flags & HOME_FLAG != 0,
            header,
            content_hash,
        }),
        is_retry: flags & RETRY_FLAG != 0,
    };
    Ok((id, attempt))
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
