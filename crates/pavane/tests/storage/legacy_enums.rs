//! Version 0.5.0 stored one schema for enums with different tags, so their data opens only as declared.

use crate::cluster::{Cluster, Log};
use pavane::borsh::{BorshDeserialize, BorshSerialize};

/// Defines a build that stores one `Status::Open`.
macro_rules! define_build {
    ($name:ident [$($declaration:tt)*] $status:item) => {
        mod $name {
            use super::*;
            use pavane::prelude::*;

            #[derive(Clone, Debug, BorshSerialize, BorshDeserialize, pavane::Schema)]
            $status

            choreography! {
                protocol Orders;
                $($declaration)*
                role Ledger { durable statuses: Table<u8, Vec<Status>> }
                node ledger { Ledger }

                on request open() at ledger: Ledger {
                    ledger.{ self.statuses.insert(0, vec![Status::Open]); }
                }
            }

            /// Returns the log and the stored statuses. An empty `log` first gets a request.
            pub fn run_build(log: &Log) -> std::io::Result<(Log, String)> {
                let mut cluster = Cluster::recover(describe_system(), nodes::ledger(), vec![log.clone()])?;
                if log.is_empty() {
                    cluster.send_request(0, open::Request {});
                }
                let statuses = cluster.nodes[0].get_role::<Ledger>().unwrap().statuses.get(&0);
                Ok((cluster.logs[0].clone(), format!("{:?}", statuses.unwrap())))
            }
        }
    };
}

define_build!(indexed [] #[borsh(crate = "pavane::borsh")] pub enum Status { Open, Paid });
define_build!(numbered []
    #[borsh(crate = "pavane::borsh", use_discriminant = true)]
    pub enum Status { Open = 1, Paid = 2 }
);
define_build!(renumbered []
    #[borsh(crate = "pavane::borsh", use_discriminant = true)]
    pub enum Status { Open = 0, Paid = 1 }
);
define_build!(declared_numbers [#[pavane(legacy_types(0x5fabec11))]]
    #[borsh(crate = "pavane::borsh", use_discriminant = true)]
    pub enum Status { Open = 1, Paid = 2 }
);
define_build!(declared_indices [#[pavane(legacy_enums(Status))]]
    #[borsh(crate = "pavane::borsh")]
    pub enum Status { Paid, Refunded, Open }
);
define_build!(undeclared_indices []
    #[borsh(crate = "pavane::borsh")]
    pub enum Status { Paid, Refunded, Open }
);

/// Returns the logs that `indexed` and `numbered` wrote in version 0.5.0.
fn load_logs() -> [Log; 2] {
    pavane::decode(include_bytes!("fixtures/enums-0.5.0.bin")).unwrap()
}

#[test]
fn change_of_discriminants_that_0_5_0_did_not_store_is_detected() {
    let [_, log] = load_logs();
    // Both would decode the stored `Open` as `Paid`.
    for build in [renumbered::run_build, indexed::run_build] {
        let error = build(&log).unwrap_err().to_string();
        assert!(error.contains("legacy_enums(Status)"), "{error}");
    }
    let error = numbered::run_build(&log).unwrap_err().to_string();
    assert!(error.contains("legacy_types(0x5fabec11)"), "{error}");
    assert_eq!(declared_numbers::run_build(&log).unwrap().1, "[Open]");
}

#[test]
fn enum_of_0_5_0_needs_its_declaration_only_once() {
    let [log, _] = load_logs();
    assert!(indexed::run_build(&log).is_err());
    let (log, statuses) = declared_indices::run_build(&log).unwrap();
    assert_eq!(statuses, "[Open]");
    assert_eq!(undeclared_indices::run_build(&log).unwrap().1, "[Open]");
}

#[test]
fn enum_of_this_version_needs_no_declaration() {
    let (log, _) = indexed::run_build(&Log::new()).unwrap();
    assert_eq!(renumbered::run_build(&log).unwrap().1, "[Open]");
}

#[test]
fn undeclared_enum_of_a_running_0_5_0_is_a_conflict() {
    let mut running = indexed::nodes::ledger().describe_storage();
    assert_eq!(
        indexed::nodes::ledger().list_storage_conflicts(&running),
        []
    );
    running.is_legacy = true;
    assert_eq!(
        indexed::nodes::ledger()
            .list_storage_conflicts(&running)
            .len(),
        1
    );
    assert_eq!(
        declared_indices::nodes::ledger().list_storage_conflicts(&running),
        []
    );
}
