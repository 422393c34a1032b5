//! Two types with one Rust path, as in two versions of a package, have schemas of their own.

use crate::cluster::{Cluster, Log};

pub trait Version {
    type Account;
}

/// Defines an `Account` whose path omits the anonymous constant around it.
macro_rules! define_version {
    ($number:literal $fields:tt) => {
        const _: () = {
            #[pavane::data]
            #[derive(Default)]
            pub struct Account $fields

            impl Version for [(); $number] {
                type Account = Account;
            }
        };
    };
}

define_version!(1 { pub balance: u8, pub debt: u8 });
define_version!(2 { pub debt: u8, pub balance: u8 });

type First = <[(); 1] as Version>::Account;
type Second = <[(); 2] as Version>::Account;

macro_rules! define_bank {
    ($name:ident, $account:ident, $($attribute:meta)?) => {
        define_build!($name { use super::{First, $account as Account}; } {
            $(#[$attribute])?
            role Store { durable archive: Cell<First>, durable account: Cell<Account> }
        } |store, balance| store.account.balance = balance);
    };
}

define_bank!(original, First,);
define_bank!(updated, Second,);
define_bank!(declared, Second, pavane(legacy_types(0x83cd0bb8)));
define_bank!(migrated, Second, pavane(migrate(account: Cell<First> => |store, old| store.account.balance = old.balance)));

fn store_balance(version: u8) -> Log {
    let mut log = Log::new();
    original::run(&mut log, &[7]).unwrap();
    // The version follows the name of the role and the length of its record.
    let index = pavane::encode(&("Store", 0_u32)).len();
    log.iter_mut().for_each(|record| record.1[index] = version);
    log
}

#[test]
fn field_that_moves_to_a_namesake_is_converted() {
    assert_eq!(
        std::any::type_name::<First>(),
        std::any::type_name::<Second>()
    );
    let fields = updated::run(&mut store_balance(6), &[]).unwrap();
    assert!(fields.ends_with("debt: 0, balance: 7 }"), "{fields}");
}

/// Version 0.6.0 wrote these bytes for a balance of 7 with `First`, and for a debt of 7 with `Second`.
#[test]
fn record_of_version_5_needs_a_declaration_or_a_migration() {
    let error = updated::run(&mut store_balance(5), &[]).unwrap_err();
    assert!(error.contains("legacy_types(0x83cd0bb8)"), "{error}");
    let fields = declared::run(&mut store_balance(5), &[]).unwrap();
    assert!(fields.ends_with("debt: 7, balance: 0 }"), "{fields}");
    let fields = migrated::run(&mut store_balance(5), &[]).unwrap();
    assert!(fields.ends_with("debt: 0, balance: 7 }"), "{fields}");
}
