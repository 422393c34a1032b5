//! Data that has completed a migration does not run it again if its own conversion fails.

use crate::cluster::{Cluster, Log};

#[pavane::data]
#[derive(Default)]
pub struct InvoiceV1 {
    total: u64,
    fee: Option<u64>,
}

define_build!(original {} {
    role Store { durable invoice: Cell<super::InvoiceV1> }
} |store, amount| store.invoice.total += u64::from(amount));

/// Defines a build with `migrate_from`, and one with a migration of the role, whose invoices have `$field`s.
macro_rules! define_invoices {
    ($type_build:ident $role_build:ident $($field:tt)*) => {
        define_build!($type_build {
            #[pavane::data]
            #[derive(Default)]
            #[pavane(migrate_from = super::InvoiceV1)]
            pub struct Invoice { total: u64, $($field)* }

            impl From<super::InvoiceV1> for Invoice {
                fn from(old: super::InvoiceV1) -> Self {
                    let mut invoice = Self::default();
                    invoice.total += old.total + old.fee.unwrap_or(5);
                    invoice
                }
            }
        } {
            role Store { durable invoice: Cell<Invoice> }
        } |store, amount| store.invoice.total += u64::from(amount));

        define_build!($role_build {
            #[pavane::data]
            #[derive(Default)]
            pub struct Invoice { total: u64, $($field)* }
        } {
            #[pavane(migrate(invoice: Cell<super::InvoiceV1> => |store, old| store.invoice.total = old.total + 5))]
            role Store { durable invoice: Cell<Invoice> }
        } |store, amount| store.invoice.total += u64::from(amount));
    };
}

define_invoices!(migrated_type migrated_role);
define_invoices!(undeclared_type undeclared_role is_paid: bool);

#[test]
fn a_field_without_added_is_refused_instead_of_migrating_the_data_again() {
    for [migrated, undeclared] in [
        [migrated_type::run, undeclared_type::run],
        [migrated_role::run, undeclared_role::run],
    ] {
        let log = &mut Log::new();
        original::run(log, &[100]).unwrap();
        assert!(
            undeclared(&mut log.clone(), &[])
                .unwrap()
                .contains("total: 105")
        );
        assert!(migrated(log, &[1]).unwrap().contains("total: 106"));
        let error = undeclared(log, &[]).expect_err("the build must refuse");
        assert!(
            format!("{error:?}").contains("lacks field `is_paid`"),
            "{error}"
        );
        assert!(migrated(log, &[]).unwrap().contains("total: 106"));
    }
}

define_build!(unrecorded {
    #[pavane::data]
    #[derive(Default)]
    pub struct Invoice { total: u64 }
} {
    role Store { durable invoice: Cell<Invoice> }
} |store, amount| store.invoice.total += u64::from(amount));

/// Like version 0.4.0, `unrecorded` stores the migrated type without its `migrate_from`.
#[test]
fn data_that_0_4_0_has_migrated_is_not_migrated_again() {
    let log = &mut Log::new();
    unrecorded::run(log, &[105]).unwrap();
    for run in [undeclared_type::run, undeclared_role::run] {
        let error = run(log, &[]).expect_err("the build must refuse");
        assert!(error.contains("lacks field `is_paid`"), "{error}");
    }
}
