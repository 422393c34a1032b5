//! A replica drops its state at the first entry of a build that has converted it through an attribute.

macro_rules! define_replicated_build {
    ($module:ident { $($types:item)* }) => {
        mod $module {
            $($types)*
            pavane::choreography! {
                protocol Directory;
                role Log {}
                role Users { durable kinds: pavane::Table<u8, Kind> }
                node replica { Log, replicated Users }
                node single { Users }
            }
        }
    };
}

define_replicated_build!(original {
    #[pavane::data]
    pub enum Kind { Person, Unused }
});
define_replicated_build!(migrated {
    #[pavane::data]
    #[pavane(migrate_from = super::original::Kind)]
    pub enum Kind { Person }

    impl From<super::original::Kind> for Kind {
        fn from(_: super::original::Kind) -> Self { Self::Person }
    }
});

#[test]
fn migration_of_a_replicated_field_needs_a_stop() {
    let (old, new) = (original::nodes::replica(), migrated::nodes::replica());
    assert_eq!(old.list_storage_conflicts(&new.describe_storage()), []);
    let conflicts = new.list_storage_conflicts(&old.describe_storage());
    assert!(
        matches!(&conflicts[..], [conflict] if conflict.needs_stop),
        "{conflicts:?}"
    );
    assert_eq!(new.list_storage_conflicts(&new.describe_storage()), []);

    let (old, new) = (original::nodes::single(), migrated::nodes::single());
    assert_eq!(new.list_storage_conflicts(&old.describe_storage()), []);
}
