//! Detects a migration that gives two stored keys of a table, a map or a set one value.
//!
//! A replay migrates the keys of all logged changes. If two keys that existed together become equal,
//! the change or removal of one would apply to the row of the other.

use crate::codec::create_error;
use crate::{Data, decode, encode};
use std::collections::BTreeMap;
use std::io;

/// The reason for which a build cannot replay the records of a table.
#[derive(Debug, Default, thiserror::Error)]
#[error(
    "cannot open the stored field `{field_name}`: `migrate_from` makes two of its logged keys equal, of which one may have been removed since; declare `#[pavane(migrate(FIELD: Table<OLD_KEY, VALUE> => FUNCTION))]` on the role, which receives only the remaining rows"
)]
pub(crate) struct KeyCollision {
    /// The table leaves it empty, and its caller sets it.
    pub field_name: String,
}

impl KeyCollision {
    pub fn is_cause_of(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

/// Fails if a live value `has_merged_keys`. One that a later record has replaced or removed does no harm.
pub(crate) fn refuse_merged_keys(has_merged_keys: bool) -> io::Result<()> {
    match has_merged_keys {
        true => Err(create_error(
            "`migrate_from` makes two keys of a map or set equal, which would drop an entry; remove one with the previous build, or migrate a type around that map or set, and combine the entries there",
        )),
        false => Ok(()),
    }
}

/// For each row with a migrated key, the hashes of the values that its migrations have received.
#[derive(Clone)]
pub(super) struct MigratedKeys<K>(BTreeMap<K, Vec<u64>>);

impl<K> Default for MigratedKeys<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Data + Ord> MigratedKeys<K> {
    /// Records a logged change of `key`, which is a removal unless `has_value`.
    ///
    /// # Errors
    /// A [`KeyCollision`] if the row of `key` has another stored key.
    pub fn record_change(
        &mut self,
        key: &K,
        source_hashes: Vec<u64>,
        has_value: bool,
    ) -> io::Result<()> {
        if let Some(previous_hashes) = self.0.remove(key) {
            // In the records of a later build, the same key passes through fewer migrations.
            let mut remaining = previous_hashes.iter();
            if !(source_hashes.iter()).all(|hash| remaining.any(|previous| previous == hash)) {
                return Err(io::Error::other(KeyCollision::default()));
            }
        }
        if has_value && !source_hashes.is_empty() {
            self.0.insert(decode(&encode(key))?, source_hashes);
        }
        Ok(())
    }
}
