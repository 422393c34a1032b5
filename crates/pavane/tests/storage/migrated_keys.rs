//! A migration of a table's keys also applies to the logged changes of removed keys.

use crate::cluster::{Cluster, Log};
use std::collections::{BTreeMap, BTreeSet};

#[pavane::data]
#[derive(PartialOrd, Ord)]
pub struct ZonedKey {
    zone: u8,
    id: u8,
}

#[pavane::data]
#[derive(PartialOrd, Ord)]
#[pavane(migrate_from = ZonedKey)]
pub struct Key {
    id: u8,
}

impl From<ZonedKey> for Key {
    fn from(key: ZonedKey) -> Self {
        Self { id: key.id }
    }
}

#[pavane::data]
#[derive(PartialOrd, Ord)]
#[pavane(migrate_from = Key)]
pub struct Name(String);

impl From<Key> for Name {
    fn from(key: Key) -> Self {
        Self(key.id.to_string())
    }
}

/// Removes the row of `key`, or inserts one if there is none.
fn toggle_row<K: pavane::Data + Ord>(rows: &mut pavane::Table<K, u8>, key: K, value: u8) {
    if rows.remove(&key).is_none() {
        rows.insert(key, value);
    }
}

define_build!(zoned {} {
    role Store { durable rows: Table<super::ZonedKey, u8> }
} |store, value| {
    let key = super::ZonedKey { zone: value / 10, id: value % 10 };
    super::toggle_row(&mut store.rows, key, value);
});

define_build!(by_type {} {
    role Store { durable rows: Table<super::Key, u8> }
} |store, id| super::toggle_row(&mut store.rows, super::Key { id }, id));

define_build!(by_role {
    fn migrate_rows(store: &mut Store, rows: Table<super::ZonedKey, u8>) {
        for (key, &value) in rows.iter() {
            store.rows.insert(key.clone().into(), value);
        }
    }
} {
    #[pavane(migrate(rows: Table<super::ZonedKey, u8> => migrate_rows))]
    role Store { durable rows: Table<super::Key, u8> }
} |_, _| ());

define_build!(named {} {
    role Store { durable rows: Table<super::Name, u8> }
} |_, _| ());

#[test]
fn a_removed_key_does_not_change_the_row_of_another_key() {
    for values in [[17, 27, 17], [27, 17, 17]] {
        let mut log = Log::new();
        zoned::run(&mut log, &values).unwrap();
        let error = by_type::run(&mut log, &[]).unwrap_err();
        assert!(
            error.contains("`Store.rows`: `migrate_from` makes two"),
            "{error}"
        );
        // The remedy works, and its checkpoint supersedes the refused records.
        for run in [by_role::run, by_role::run, by_type::run] {
            assert_eq!(run(&mut log, &[]).unwrap(), "{Key { id: 7 }: 27}");
        }
    }
}

#[test]
fn a_migration_that_merges_two_rows_is_refused() {
    let mut log = Log::new();
    zoned::run(&mut log, &[17, 27]).unwrap();
    assert!(by_type::run(&mut log, &[]).is_err());
    assert!(named::run(&mut log, &[]).is_err());
}

#[test]
fn keys_that_never_existed_together_pass_through_a_chain_of_migrations() {
    let mut log = Log::new();
    zoned::run(&mut log, &[17, 17, 27, 18]).unwrap();
    assert_eq!(by_type::run(&mut log, &[8]).unwrap(), "{Key { id: 7 }: 27}");
    assert_eq!(by_type::run(&mut log, &[]).unwrap(), "{Key { id: 7 }: 27}");
    assert_eq!(named::run(&mut log, &[]).unwrap(), r#"{Name("7"): 27}"#);
}

/// Defines builds before and after the migration, whose `$write` stores a set in `$field`. The value 0 stores
/// two keys that the migration merges, and any other value replaces them by one.
macro_rules! define_nested_test {
    ($name:ident, $field:ty, $write:expr) => {
        mod $name {
            use super::{Cluster, Log};

            define_build!(before {
                pub type Keys = crate::migrated_keys::KeySet<crate::migrated_keys::ZonedKey>;
            } {
                role Store { durable keys: $field }
            } |store, value| {
                let write: fn(&mut $field, Keys) = $write;
                let zones = 0..if value == 0 { 2 } else { 1 };
                let keys = zones.map(|zone| crate::migrated_keys::ZonedKey { zone, id: 7 });
                write(&mut store.keys, crate::migrated_keys::KeySet(keys.collect()));
            });

            define_build!(after {
                pub type Keys = crate::migrated_keys::KeySet<crate::migrated_keys::Key>;
            } {
                role Store { durable keys: $field }
            } |_, _| ());

            #[test]
            fn merged_keys_are_refused_until_a_later_record_replaces_them() {
                let mut log = Log::new();
                before::run(&mut log, &[1, 0]).unwrap();
                let error = after::run(&mut log, &[]).unwrap_err();
                assert!(error.contains("two keys of a map or set equal"), "{error}");
                before::run(&mut log, &[1]).unwrap();
                let fields = after::run(&mut log, &[]).unwrap();
                assert!(fields.contains("{Key { id: 7 }}"), "{fields}");
            }
        }
    };
}

#[pavane::data]
pub struct KeySet<K: Ord>(BTreeSet<K>);

impl<K: Ord> Default for KeySet<K> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<K: pavane::Data + Ord> pavane::Changeable for KeySet<K> {
    type Change = Self;

    fn apply_change(&mut self, change: Self) {
        *self = change;
    }
}

define_nested_test!(in_cell, Cell<Keys>, |cell, keys| **cell = keys);
define_nested_test!(in_logged, Logged<Keys>, Logged::apply_change);
define_nested_test!(in_table, Table<u8, Keys>, |table, keys| _ = table.insert(0, keys));
define_nested_test!(in_sequence, Sequence<Keys>, |sequence, keys| {
    sequence.drop_prefix(sequence.get_range().end);
    sequence.push(keys);
});
define_nested_test!(in_spill_sequence, SpillSequence<Keys>, |sequence, keys| {
    sequence.truncate(0);
    sequence.push(keys, "payload".into());
});

#[test]
fn convert_stored_refuses_a_map_whose_keys_merge() {
    let convert_map = |ids: [u8; 2]| {
        let pairs = (0..)
            .zip(ids)
            .map(|(zone, id)| (ZonedKey { zone, id }, zone));
        pavane::convert_stored::<_, BTreeMap<Key, u8>>(&BTreeMap::from_iter(pairs))
    };
    assert_eq!(convert_map([7, 8]).unwrap().len(), 2);
    assert!(convert_map([7, 7]).is_err());
}
