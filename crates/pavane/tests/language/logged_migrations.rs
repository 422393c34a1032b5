//! A conversion of a `Logged` value applies to the value that its writer last had, also after a crash.

use crate::cluster::{Cluster, Log};

/// Defines a build from the further fields of `Account`, the attributes of `Ledger` and the name of its field.
macro_rules! define_ledger {
    ($name:ident { $($field:tt)* } [$($attribute:tt)*] $accounts:ident) => {
        mod $name {
            use pavane::prelude::*;

            #[pavane::data]
            #[derive(Default)]
            pub struct Account { pub balance: u64, $($field)* }

            #[pavane::data]
            #[derive(Default)]
            $($attribute)*
            pub struct Ledger { pub $accounts: std::collections::BTreeMap<u64, Account> }

            impl Changeable for Ledger {
                /// The account that gets a deposit, or `None` to open 1,000 accounts.
                type Change = Option<u64>;

                fn apply_change(&mut self, change: Option<u64>) {
                    let count = self.$accounts.len() as u64;
                    match change {
                        Some(id) => self.$accounts.get_mut(&id).expect("the account is open").balance += 100,
                        None => self.$accounts.extend((count..count + 1000).map(|id| (id, Account::default()))),
                    }
                }
            }

            choreography! {
                protocol Banking;
                role Bank { durable ledger: Logged<Ledger> }
                node bank { Bank }

                on request change(id: Option<u64>) at bank: Bank { bank.{ self.ledger.apply_change(id); } }
            }

            pub fn recover_accounts(logs: Vec<super::Log>) -> std::io::Result<Vec<Account>> {
                let mut cluster = super::Cluster::recover(describe_system(), nodes::bank(), logs)?;
                let bank = cluster.nodes[0].get_role::<Bank>().unwrap();
                Ok(bank.ledger.$accounts.values().cloned().collect())
            }
        }
    };
}

define_ledger!(original {} [] accounts);
define_ledger!(added_value { #[pavane(added = true)] pub is_verified: bool } [] accounts);
define_ledger!(added_default { #[pavane(added)] is_verified: bool, owner: Option<u8> } [] accounts);
define_ledger!(pruned {} [#[pavane(migrate_from = super::original::Ledger)]] used_accounts);

impl From<original::Ledger> for pruned::Ledger {
    fn from(ledger: original::Ledger) -> Self {
        let accounts = ledger.accounts.into_iter();
        let used = accounts.filter(|(_, account)| account.balance > 0);
        let used =
            used.map(|(id, original::Account { balance })| (id, pruned::Account { balance }));
        Self {
            used_accounts: used.collect(),
        }
    }
}

/// Defines a build whose role stores the `Ledger` of the module `$types` beside the further fields.
macro_rules! define_bonus_bank {
    ($name:ident, $types:ident, [$($attribute:tt)*] { $($field:tt)* }) => {
        mod $name {
            use super::$types::Ledger;
            use pavane::prelude::*;

            choreography! {
                protocol Banking;
                $($attribute)*
                role Bank { durable ledger: Logged<Ledger>, $($field)* }
                node bank { Bank }

                on request change(id: Option<u64>) at bank: Bank { bank.{ self.ledger.apply_change(id); } }
            }
        }
    };
}

define_bonus_bank!(with_bonus, original, [] { durable bonus: Cell<u64> });
define_bonus_bank!(merged_bonus, added_value, [#[pavane(migrate(bonus: Cell<u64> => Bank::rebuild_ledger))]] {});

impl merged_bonus::Bank {
    fn rebuild_ledger(&mut self, _: pavane::Cell<u64>) {
        let previous = std::mem::take(&mut self.ledger);
        self.ledger.apply_change(None);
        for (&id, account) in &previous.accounts {
            (0..account.balance / 100).for_each(|_| self.ledger.apply_change(Some(id)));
        }
    }
}

/// Returns a node that has logged 1,000 accounts whole, and then a deposit and 1,000 more as deltas.
fn open_accounts() -> Cluster {
    let mut cluster = Cluster::start(original::describe_system(), original::nodes::bank(), 1);
    for id in [None, Some(7), None] {
        cluster.send_request(0, original::change::Request { id });
    }
    assert_eq!(
        original::recover_accounts(cluster.logs.clone())
            .unwrap()
            .len(),
        2000
    );
    cluster
}

#[test]
fn an_added_value_reaches_every_row() {
    let accounts = added_value::recover_accounts(open_accounts().logs).unwrap();
    assert!(accounts.len() == 2000 && accounts.iter().all(|account| account.is_verified));
}

#[test]
fn an_added_default_needs_no_declaration_after_a_crash() {
    assert_eq!(
        added_default::recover_accounts(open_accounts().logs)
            .unwrap()
            .len(),
        2000
    );
}

#[test]
fn a_migration_needs_no_graceful_stop() {
    let logs = open_accounts().logs;
    let mut cluster =
        Cluster::recover(pruned::describe_system(), pruned::nodes::bank(), logs).unwrap();
    cluster.send_request(0, pruned::change::Request { id: Some(7) });
    let accounts = pruned::recover_accounts(cluster.logs.clone()).unwrap();
    assert_eq!(accounts, [pruned::Account { balance: 200 }]);
    cluster.send_request(0, pruned::change::Request { id: None });
    assert_eq!(pruned::recover_accounts(cluster.logs).unwrap().len(), 1000);
}

#[test]
fn a_migration_of_another_field_receives_the_latest_value() {
    let add_deposit = || {
        let (system, kind) = (with_bonus::describe_system(), with_bonus::nodes::bank());
        let mut cluster = Cluster::recover(system, kind, open_accounts().logs).unwrap();
        // The first record of a build with other fields holds a checkpoint.
        for _ in 0..2 {
            cluster.send_request(0, with_bonus::change::Request { id: Some(7) });
        }
        cluster
    };
    let recover_balance = |logs| {
        let (system, kind) = (merged_bonus::describe_system(), merged_bonus::nodes::bank());
        Cluster::recover(system, kind, logs).map(|mut cluster| {
            let bank = cluster.nodes[0].get_role::<merged_bonus::Bank>().unwrap();
            bank.ledger.accounts[&7].balance
        })
    };
    assert_eq!(recover_balance(add_deposit().logs).unwrap(), 300);
}
