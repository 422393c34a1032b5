//! Stored data that a build could read in several ways is read as declared, or refused.

use crate::cluster::{Cluster, Log};
use pavane::convert_stored;

#[track_caller]
fn assert_refused(result: Result<String, String>, expected: &str) {
    let error = result.unwrap_err();
    assert!(error.contains(expected), "{error}");
}

define_build!(accounts {
    #[pavane::data]
    pub enum Tier { Free }
    #[pavane::data]
    pub struct Account { pub quota: u32, pub tier: Tier }
} {
    role Store { durable accounts: Table<u8, Account> }
} |store, quota| _ = store.accounts.insert(0, Account { quota: quota.into(), tier: Tier::Free }));

/// Defines a build in which `Tier` has another variant, and `Account` a wider `quota`.
macro_rules! define_wide_accounts {
    ($name:ident $old_tier:ty [$($type_attribute:tt)*] [$($role_attribute:tt)*]) => {
        define_build!($name {
            #[pavane::data]
            pub enum Tier { Free, Paid }
            #[pavane::data]
            pub struct AccountV1 { pub quota: u32, pub tier: $old_tier }
            #[pavane::data]
            $($type_attribute)*
            pub struct Account { pub quota: u64, pub tier: Tier }

            impl From<AccountV1> for Account {
                fn from(old: AccountV1) -> Self {
                    Self { quota: u64::from(old.quota) * 100, tier: Tier::Free }
                }
            }

            #[allow(dead_code)]
            fn migrate_accounts(store: &mut Store, accounts: Table<u8, AccountV1>) {
                for (&key, account) in accounts.iter() {
                    store.accounts.insert(key, account.clone().into());
                }
            }
        } {
            $($role_attribute)*
            role Store { durable accounts: Table<u8, Account> }
        } |_, _| ());
    };
}

define_wide_accounts!(type_migration super::accounts::Tier [#[pavane(migrate_from = AccountV1)]] []);
define_wide_accounts!(role_migration super::accounts::Tier [] [#[pavane(migrate(accounts: Table<u8, AccountV1> => migrate_accounts))]]);
define_wide_accounts!(inexact_type_migration Tier [#[pavane(migrate_from = AccountV1)]] []);
define_wide_accounts!(inexact_role_migration Tier [] [#[pavane(migrate(accounts: Table<u8, AccountV1> => migrate_accounts))]]);
define_wide_accounts!(no_migration Tier [] []);

#[test]
fn a_migration_runs_only_from_the_exact_type_and_can_then_be_deleted() {
    for [run, run_inexact] in [
        [type_migration::run, inexact_type_migration::run],
        [role_migration::run, inexact_role_migration::run],
    ] {
        let log = &mut Log::new();
        accounts::run(log, &[3]).unwrap();
        assert_refused(run_inexact(log, &[]), "only from exactly the stored type");
        for run in [run, run, no_migration::run] {
            let expected = "{0: Account { quota: 300, tier: Free }}";
            assert_eq!(run(log, &[]).unwrap(), expected);
        }
    }
}

#[test]
fn data_that_fits_two_versions_equally_is_refused() {
    #[pavane::data]
    struct Stored {
        count: u32,
    }
    #[pavane::data]
    struct Previous {
        count: u32,
        removed: Option<u8>,
    }
    #[pavane::data]
    #[pavane(migrate_from = Previous)]
    struct Current {
        count: u32,
        added: Option<u8>,
    }
    impl From<Previous> for Current {
        fn from(old: Previous) -> Self {
            let (count, added) = (old.count + 1, None);
            Self { count, added }
        }
    }
    let error = convert_stored::<_, Current>(&Stored { count: 1 }).unwrap_err();
    assert!(error.to_string().contains("only from exactly"), "{error}");
}

define_build!(equal_type_migration {
    #[pavane::data]
    pub struct Euros(u8);
    #[pavane::data]
    #[derive(Default)]
    #[pavane(migrate_from = Euros)]
    pub struct Cents(u8);

    impl From<Euros> for Cents {
        fn from(old: Euros) -> Self {
            Self(old.0 * 100)
        }
    }
} {
    role Store { durable first: Cell<u8>, durable second: Cell<u8>, durable price: Cell<Cents> }
} |_, _| ());

define_build!(equal_role_migration {} {
    #[pavane(migrate(second: Cell<u8> => |store, old| *store.second = *old * 10))]
    role Store { durable first: Cell<u8>, durable second: Cell<u8> }
} |_, _| ());

define_build!(renaming_with_migration {} {
    #[pavane(migrate(second: Cell<u8> => |store, old| *store.third = *old * 10))]
    role Store { durable first: Cell<u8>, #[pavane(renamed_from = "second")] durable third: Cell<u8> }
} |_, _| ());

define_build!(migration_to_new_name {} {
    #[pavane(migrate(second: Cell<u8> => |store, old| *store.third = *old * 10))]
    role Store { durable first: Cell<u8>, durable third: Cell<u8> }
} |_, _| ());

#[test]
fn a_migration_whose_old_type_has_the_new_schema_is_refused() {
    let log = &mut Log::new();
    two_cells::run(log, &[3]).unwrap();
    let running = two_cells::nodes::store().describe_storage();
    let builds = [
        equal_type_migration::run,
        equal_role_migration::run,
        renaming_with_migration::run,
    ];
    let kinds = [
        equal_type_migration::nodes::store(),
        equal_role_migration::nodes::store(),
        renaming_with_migration::nodes::store(),
    ];
    for (run, kind) in builds.into_iter().zip(kinds) {
        assert_refused(run(log, &[]), "would never run");
        let conflicts = kind.list_storage_conflicts(&running);
        assert!(conflicts[0].message.contains("would never run"));
    }
    assert!(
        migration_to_new_name::run(log, &[])
            .unwrap()
            .ends_with("40")
    );
}

define_build!(two_cells {} {
    role Store { durable first: Cell<u8>, durable second: Cell<u8> }
} |store, value| (*store.first, *store.second) = (value, value + 1));

define_build!(reused_name {} {
    role Store {
        durable first: Cell<u8>,
        durable second: Cell<u8>,
        #[pavane(renamed_from = "second")]
        durable third: Cell<u8>,
    }
} |_, _| ());

define_build!(shifted_names {} {
    role Store {
        durable first: Cell<u8>,
        #[pavane(renamed_from = "first")]
        durable second: Cell<u8>,
        #[pavane(renamed_from = "second")]
        durable third: Cell<u8>,
    }
} |_, _| ());

define_build!(three_cells {} {
    role Store { durable first: Cell<u8>, durable second: Cell<u8>, durable third: Cell<u8> }
} |_, _| ());

define_build!(two_successors {} {
    role Store {
        durable first: Cell<u8>,
        #[pavane(renamed_from = "second")]
        durable third: Cell<u8>,
        #[pavane(renamed_from = "second")]
        durable fourth: Cell<u8>,
    }
} |_, _| ());

#[test]
fn a_renamed_field_takes_the_data_although_another_has_its_old_name() {
    let log = &mut Log::new();
    two_cells::run(log, &[4]).unwrap();
    assert_refused(two_successors::run(log, &[]), "several successors");
    let runs = [reused_name::run, shifted_names::run];
    for (run, expected) in runs.into_iter().zip(["4; 0; 5", "0; 4; 5"]) {
        let log = &mut log.clone();
        for run in [run, run, three_cells::run] {
            assert_eq!(run(log, &[]).unwrap(), expected);
        }
    }
}

define_build!(merged {} {
    #[pavane(migrate(second: Cell<u8> => |store, second| *store.first += *second))]
    role Store { durable first: Cell<u8> }
} |_, _| ());

define_build!(widened {} {
    role Store { durable first: Cell<u16> }
} |store, value| *store.first += u16::from(value));

define_build!(widened_with_second {} {
    role Store { durable first: Cell<u16>, durable second: Cell<u8> }
} |_, _| ());

#[test]
fn a_build_that_still_has_a_merged_field_refuses_the_data() {
    let (log, expected) = (&mut Log::new(), "a migration has consumed");
    two_cells::run(log, &[4]).unwrap();
    assert_eq!(merged::run(log, &[]).unwrap(), "9");
    assert_refused(two_cells::run(log, &[]), expected);
    // A later build without the attribute writes a checkpoint, and the earlier records are deleted.
    assert_eq!(widened::run(log, &[1]).unwrap(), "10");
    log.drain(..log.len() - 1);
    assert_eq!(widened::run(log, &[]).unwrap(), "10");
    assert_refused(widened_with_second::run(log, &[]), expected);

    let (old, new) = (two_cells::nodes::store(), merged::nodes::store());
    assert_eq!(new.list_storage_conflicts(&old.describe_storage()), []);
    let conflicts = old.list_storage_conflicts(&new.describe_storage());
    assert_eq!(conflicts.len(), 1);
    assert!(conflicts[0].field == "Store.second" && !conflicts[0].is_unknown);
}

define_build!(narrowed {} {
    #[pavane(migrate(first: Cell<u16> => |store, first| *store.first = (*first / 2) as u8))]
    role Store { durable first: Cell<u8> }
} |_, _| ());

#[test]
fn a_build_that_could_convert_a_migrated_field_back_refuses_the_data() {
    let log = &mut Log::new();
    widened::run(log, &[8]).unwrap();
    assert_eq!(narrowed::run(log, &[]).unwrap(), "4");
    assert_refused(widened::run(log, &[]), "a migration has consumed");
}

/// Defines a build whose rows have `$field`s. A write of 0 stores a row, and any other 3 MiB.
macro_rules! define_rows {
    ($name:ident $($field:tt)*) => {
        define_build!($name {
            #[pavane::data]
            #[derive(Default)]
            pub struct Row { pub id: u8, $($field)* }
        } {
            role Store { durable rows: Table<u8, Row>, durable large: Table<u8, String> }
        } |store, id| {
            if id == 0 {
                store.rows.insert(id, Row::default());
            } else {
                store.large.insert(id, "a".repeat(3 << 20));
            }
        });
    };
}

define_rows!(without_limit);
define_rows!(added_limit #[pavane(added = Some(500))] pub limit: Option<u32>);
define_rows!(plain_limit pub limit: Option<u32>);

#[test]
fn deleting_an_attribute_changes_no_value_that_was_served() {
    for (first, second, values, expected) in [
        (
            added_limit::run as fn(&mut _, &_) -> _,
            plain_limit::run as fn(&mut _, &_) -> _,
            &[][..],
            "limit: Some(500)",
        ),
        (plain_limit::run, added_limit::run, &[1], "limit: None"),
    ] {
        let log = &mut Log::new();
        without_limit::run(log, &[0]).unwrap();
        for fields in [first(log, values), second(log, &[])] {
            let fields = fields.unwrap();
            assert!(fields.contains(expected), "{fields:.100}");
        }
    }
}

#[test]
fn deleting_an_attribute_before_the_end_of_the_checkpoint_is_refused() {
    let log = &mut Log::new();
    without_limit::run(log, &[0, 1, 2, 3]).unwrap();
    added_limit::run(log, &[]).unwrap();
    let result = plain_limit::run(log, &[]).map(|_| String::new());
    assert_refused(result, "another build has converted");
}

/// Defines a build whose only row is the first of the `$variant`s.
macro_rules! define_plans {
    ($name:ident [$($attribute:tt)*] $($variant:tt)*) => {
        define_build!($name {
            #[pavane::data]
            pub enum PreviousPlan { Premium, Free }

            #[pavane::data]
            $($attribute)*
            pub enum Plan { $($variant)* }

            impl From<PreviousPlan> for Plan {
                fn from(_: PreviousPlan) -> Self {
                    Self::Free
                }
            }
        } {
            role Store { durable plans: Table<u8, Plan> }
        } |store, key| _ = store.plans.insert(key, pavane::decode(&[0]).unwrap()));
    };
}

define_plans!(premium [] Premium, Free);
define_plans!(legacy [] #[pavane(renamed_from = "Premium")] Legacy, Free);
define_plans!(new_premium [] Legacy, Free, Premium);
define_plans!(only_free [#[pavane(migrate_from = PreviousPlan)]] Free);

#[test]
fn a_later_build_may_reuse_the_name_of_a_renamed_or_removed_variant() {
    type Run = fn(&mut Log, &[u8]) -> Result<String, String>;
    let builds: [([Run; 2], _); 2] = [
        ([legacy::run, new_premium::run], "{1: Legacy}"),
        ([only_free::run, premium::run], "{1: Free}"),
    ];
    for (runs, expected) in builds {
        let log = &mut Log::new();
        premium::run(log, &[1]).unwrap();
        for run in runs {
            assert_eq!(run(log, &[]).unwrap(), expected);
        }
    }
}

define_build!(renamed_plans {
    pub use super::premium::Plan;
} {
    role Store { #[pavane(renamed_from = "plans")] durable rows: Table<u8, Plan> }
} |_, _| ());

define_build!(plain_rows {
    pub use super::premium::Plan;
} {
    role Store { durable rows: Table<u8, Plan> }
} |_, _| ());

#[test]
fn a_renamed_field_is_not_dropped_as_unknown_once_its_attribute_is_deleted() {
    use pavane::__private::{ParameterValue, Parameters};
    let mut log = Log::new();
    premium::run(&mut log, &[1]).unwrap();
    renamed_plans::run(&mut log, &[]).unwrap();
    assert_eq!(plain_rows::run(&mut log, &[]).unwrap(), "{1: Premium}");
    let values = [("drop_unknown_fields".into(), ParameterValue::Boolean(true))];
    let (system, kind) = (plain_rows::describe_system(), plain_rows::nodes::store());
    let cluster =
        Cluster::recover_with_parameters(system, kind, vec![log], Parameters(values.into()));
    assert_eq!(
        cluster.unwrap().nodes[0].describe_state()[0].1,
        "{1: Premium}"
    );
}

/// Version 0.4.0 wrote this log. It ran `without_limit` with a write of 0, and then `added_limit` with
/// a write that stores an empty string, and with it a whole checkpoint.
#[test]
fn a_checkpoint_of_version_0_4_0_overrides_the_records_that_it_has_converted() {
    let log = &mut pavane::decode(include_bytes!("fixtures/added-limit-0.4.0.bin")).unwrap();
    let expected = r#"{0: Row { id: 0, limit: Some(500) }}; {1: ""}"#;
    assert_eq!(plain_limit::run(log, &[]).unwrap(), expected);
}
