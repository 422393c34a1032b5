//! The limits on requests. A request beyond one is refused as invalid, and has no effect.

use lease::{LEASE_PREFIX, Transfer};
pub use metastore_api::limits::*;
use pavane::prelude::*;
use two_phase_commit::{CommitView, Key};

/// Client ids that start with this belong to the store's own commits.
const RESERVED_CLIENT_PREFIX: &[u8] = b"!";

pub(crate) fn refuse_as_invalid(message: impl Into<String>) -> Refusal {
    Refusal::new(RefusalKind::Invalid, message)
}

#[inline]
fn check_limit(quantity: &str, actual: usize, limit: usize) -> Result<(), Refusal> {
    if actual > limit {
        Err(refuse_above_limit(quantity, actual, limit))
    } else {
        Ok(())
    }
}

#[cold]
fn refuse_above_limit(quantity: &str, actual: usize, limit: usize) -> Refusal {
    refuse_as_invalid(format!(
        "{quantity} is {actual}, above the limit of {limit}"
    ))
}

pub(crate) fn validate_watermark_count(count: usize) -> Result<(), Refusal> {
    check_limit("the number of watermarks", count, MAX_WATERMARK_COUNT)
}

#[inline]
pub(crate) fn validate_key(key: &[u8]) -> Result<(), Refusal> {
    check_limit("the length of a key in bytes", key.len(), MAX_KEY_BYTES)
}

#[inline]
pub(crate) fn validate_keys<'a>(
    mut keys: impl ExactSizeIterator<Item = &'a [u8]>,
) -> Result<(), Refusal> {
    check_limit("the number of keys", keys.len(), MAX_KEY_COUNT)?;
    keys.try_for_each(validate_key)
}

#[inline]
fn validate_client_id(client_id: &[u8]) -> Result<(), Refusal> {
    if client_id.is_empty() || client_id.starts_with(RESERVED_CLIENT_PREFIX) {
        return Err(refuse_as_invalid(
            "client_id must not be empty or start with \"!\"",
        ));
    }
    check_limit(
        "the length of client_id in bytes",
        client_id.len(),
        MAX_CLIENT_ID_BYTES,
    )
}

#[inline]
pub(crate) fn validate_commit(commit: &CommitView) -> Result<(), Refusal> {
    validate_client_id(commit.client_id)?;
    let (conditions, writes) = (commit.iter_conditions(), commit.iter_writes());
    check_limit("the number of conditions", conditions.len(), MAX_KEY_COUNT)?;
    check_limit("the number of writes", writes.len(), MAX_KEY_COUNT)?;
    let mut byte_count = 0;
    for write in writes {
        let value_bytes = write.value.map_or(0, <[u8]>::len);
        validate_key(write.key)?;
        check_limit(
            "the length of a value in bytes",
            value_bytes,
            MAX_VALUE_BYTES,
        )?;
        if write.key.starts_with(LEASE_PREFIX.as_bytes()) {
            return Err(refuse_as_invalid(format!(
                "key {:?} is a lease, which only the lease requests can write",
                Key::from(write.key)
            )));
        }
        byte_count += write.key.len() + value_bytes;
    }
    for condition in conditions {
        validate_key(condition.key)?;
        byte_count += condition.key.len();
    }
    check_limit(
        "the total length of the keys and values in bytes",
        byte_count,
        MAX_COMMIT_BYTES,
    )
}

pub(crate) fn validate_duration(parameter: &str, duration_ms: u64) -> Result<(), Refusal> {
    if (1..=MAX_TTL_MS).contains(&duration_ms) {
        return Ok(());
    }
    Err(refuse_as_invalid(format!(
        "{parameter} is {duration_ms}, expected 1 to {MAX_TTL_MS}"
    )))
}

pub(crate) fn validate_transfer(transfer: &Transfer) -> Result<(), Refusal> {
    validate_client_id(&transfer.client_id)?;
    validate_key(&transfer.key)?;
    transfer.terms.iter().try_for_each(|terms| {
        check_limit(
            "the length of holder in bytes",
            terms.holder.len(),
            MAX_KEY_BYTES,
        )?;
        validate_duration("ttl_ms", terms.ttl_ms)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use pavane::Viewable;
    use two_phase_commit::{Commit, Write};

    fn validate_commit(commit: &Commit) -> Result<(), Refusal> {
        super::validate_commit(&Commit::create_view(&pavane::encode(commit)).unwrap())
    }

    fn create_commit(write_count: usize, key_length: usize, value_length: usize) -> Commit {
        let write = Write {
            key: vec![b'k'; key_length].into(),
            value: Some(vec![0; value_length].into()),
        };
        Commit {
            client_id: "a".into(),
            request_id: 1,
            conditions: Vec::new(),
            writes: vec![write; write_count],
        }
    }

    #[test]
    fn commits_at_a_limit_are_accepted() {
        for commit in [
            create_commit(1, MAX_KEY_BYTES, MAX_VALUE_BYTES),
            create_commit(MAX_KEY_COUNT, 1, 1),
        ] {
            assert_eq!(validate_commit(&commit), Ok(()));
        }
    }

    #[test]
    fn refusals_name_the_exceeded_limit() {
        let lease_write = Write {
            key: lease::get_lease_key(b"a"),
            value: None,
        };
        let cases = [
            (
                create_commit(1, MAX_KEY_BYTES + 1, 0),
                "a key in bytes is 1025, above the limit of 1024",
            ),
            (create_commit(1, 1, MAX_VALUE_BYTES + 1), "a value in bytes"),
            (create_commit(MAX_KEY_COUNT + 1, 1, 1), "number of writes"),
            (create_commit(4, 1, MAX_VALUE_BYTES), "total length"),
            (
                Commit {
                    client_id: "!expiry".into(),
                    ..create_commit(1, 1, 1)
                },
                "client_id",
            ),
            (
                Commit {
                    writes: vec![lease_write],
                    ..create_commit(0, 0, 0)
                },
                "is a lease",
            ),
        ];
        for (commit, expected) in cases {
            let refusal = validate_commit(&commit).unwrap_err();
            assert_eq!(refusal.kind, RefusalKind::Invalid);
            assert!(refusal.message.contains(expected), "{refusal}");
        }
    }
}
