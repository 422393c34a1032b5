//! A migration of a table's keys also applies to the logged changes of removed keys.

use crate::cluster::{Cluster, Log};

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
