//! A conversion of a `Logged` value runs before the changes that were logged after that value.

use crate::cluster::{Cluster, Log};
use std::time::Duration;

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

/// Returns a node that has logged 1,000 accounts whole, and then a deposit and 1,000 more as changes.
fn open_accounts() -> Cluster {
    let mut cluster = Cluster::start(original::describe_system(), original::nodes::bank(), 1);
    cluster.send_request(0, original::change::Request { id: None });
    let logs = stop_gracefully(cluster);
    cluster = Cluster::recover(original::describe_system(), original::nodes::bank(), logs).unwrap();
    for id in [Some(7), None] {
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

fn stop_gracefully(mut cluster: Cluster) -> Vec<Log> {
    cluster.nodes[0].handle_stop_request();
    cluster.advance_time(Duration::ZERO);
    cluster.logs
}

#[test]
fn an_added_value_reaches_every_row_or_is_refused() {
    let accounts = added_value::recover_accounts(stop_gracefully(open_accounts())).unwrap();
    assert!(accounts.len() == 2000 && accounts.iter().all(|account| account.is_verified));
    let result = added_value::recover_accounts(open_accounts().logs).map(drop);
    let error = result.expect_err("the build must refuse");
    assert!(
        error.to_string().contains("types of Bank.ledger"),
        "{error}"
    );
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
fn superseded_changes_are_not_applied_to_a_migrated_value() {
    let logs = stop_gracefully(open_accounts());
    let mut cluster =
        Cluster::recover(pruned::describe_system(), pruned::nodes::bank(), logs).unwrap();
    cluster.send_request(0, pruned::change::Request { id: Some(7) });
    let accounts = pruned::recover_accounts(cluster.logs.clone()).unwrap();
    assert_eq!(accounts, [pruned::Account { balance: 200 }]);
    // This change is replayed, since the value exceeds 4 KiB again.
    cluster.send_request(0, pruned::change::Request { id: None });
    assert_eq!(pruned::recover_accounts(cluster.logs).unwrap().len(), 1000);
    let error = pruned::recover_accounts(open_accounts().logs).unwrap_err();
    assert!(
        error.to_string().contains("types of Bank.ledger"),
        "{error}"
    );
}

#[test]
fn a_migration_of_another_field_receives_no_value_with_skipped_changes() {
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
    let error = recover_balance(add_deposit().logs).unwrap_err();
    assert!(
        error.to_string().contains("types of Bank.ledger"),
        "{error}"
    );
    assert_eq!(recover_balance(stop_gracefully(add_deposit())).unwrap(), 300);
}

#[test]
fn a_graceful_stop_logs_a_value_that_was_read_from_a_checkpoint() {
    use pavane::{Durable, Logged};
    let (mut ledger, mut chunk) = (Logged::<original::Ledger>::default(), Vec::new());
    ledger.apply_change(None);
    ledger.write_chunk(&mut Vec::new(), usize::MAX, &mut chunk);
    let mut restored = Logged::<original::Ledger>::default();
    restored.apply_chunk(&chunk).unwrap();
    restored.supersede_logged_changes();
    assert!(restored.has_changes());
}

/// An open bug. The removed record is the one that a leader cannot commit after its followers have stopped.
#[test]
#[should_panic(expected = "cannot apply the logged changes")]
fn a_graceful_stop_without_a_majority_allows_a_migration() {
    let mut cluster = open_accounts();
    cluster.run_for(Duration::from_secs(600));
    let record_count = cluster.logs[0].len();
    let mut logs = stop_gracefully(cluster);
    logs[0].truncate(record_count);
    pruned::recover_accounts(logs).unwrap();
}
