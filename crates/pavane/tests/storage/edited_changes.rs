//! A build whose `apply_change` fails its own test refuses the changes that version 0.6.0 has logged.

use crate::cluster::{Cluster, Log};
use pavane::__private::StorageDescription;
use pavane::prelude::*;

#[pavane::data]
#[derive(Default)]
pub struct Balance<const FEE: u8>(u8);

impl<const FEE: u8> Changeable for Balance<FEE> {
    type Change = u8;

    const HAS_STABLE_CHANGES: bool = true;

    fn has_legacy_behaviour() -> bool {
        let mut balance = Self::default();
        balance.apply_change(10);
        balance.0 == 10
    }

    fn apply_change(&mut self, deposit: u8) {
        self.0 += deposit - FEE;
    }
}

define_build!(original { use super::Balance; } {
    role Store { durable balance: Logged<Balance<0>> }
} |store, deposit| store.balance.apply_change(deposit));

define_build!(edited { use super::Balance; } {
    role Store { durable balance: Logged<Balance<1>> }
} |store, deposit| store.balance.apply_change(deposit));

#[test]
fn edit_is_refused_until_a_value_supersedes_the_changes() {
    let stable_change = [4, 100];
    let mut balance = Logged::<Balance<1>>::default();
    let error = balance.apply_changes(&stable_change, None).unwrap_err();
    assert!(error.to_string().contains("gives another value"), "{error}");
    (Logged::<Balance<0>>::default().apply_changes(&stable_change, None)).unwrap();

    let log = &mut Log::new();
    let fields = original::run(log, &[100]);
    assert_eq!(edited::run(log, &[]), fields);
}

#[test]
fn edit_conflicts_only_with_the_description_of_an_earlier_version() {
    let (old, new) = (original::nodes::store(), edited::nodes::store());
    assert_eq!(new.list_storage_conflicts(&old.describe_storage()), []);
    let mut json = serde_json::to_value(old.describe_storage()).unwrap();
    json.as_object_mut().unwrap().remove("logs_only_values");
    let description: StorageDescription = serde_json::from_value(json).unwrap();
    assert_eq!(old.list_storage_conflicts(&description), []);
    assert_eq!(new.list_storage_conflicts(&description).len(), 1);
}
