//! A build with another `apply_change` keeps the stored value of a `Logged` field, or refuses to start.

use crate::cluster::{Cluster, Log};

/// Defines a build, apart from its `apply_change`.
macro_rules! define_bank {
    ($($header:tt)*) => {
        use pavane::prelude::*;

        #[pavane::data]
        #[derive(Default)]
        pub struct Account {
            pub balance: u64,
            notes: Vec<u8>,
        }

        choreography! {
            $($header)*
            role Server { durable account: Logged<Account> }
            node server { Server }

            on request deposit(note_bytes: usize) at server: Server {
                server.{ self.account.apply_change(note_bytes); }
            }
        }
    };
}

/// Defines a build that keeps only the balance, apart from the `apply_change` of its earlier type.
macro_rules! define_migrated_bank {
    ($($header:tt)*) => {
        use pavane::prelude::*;

        #[pavane::data]
        #[derive(Default)]
        pub struct AccountV1 {
            pub balance: u64,
            notes: Vec<u8>,
        }

        choreography! {
            $($header)*
            #[pavane(migrate(account: Logged<AccountV1> => |server, old| server.account.balance = old.balance))]
            role Server { durable account: Cell<AccountV1> }
            node server { Server }
        }
    };
}

mod charging;
mod free;
mod retired;
mod retired_charging;

/// Returns the logs of three deposits in the old build.
fn log_deposits(note_bytes: usize, is_stopped_gracefully: bool) -> Vec<Log> {
    let mut cluster = Cluster::start(free::describe_system(), free::nodes::server(), 1);
    (0..3).for_each(|_| cluster.send_request(0, free::deposit::Request { note_bytes }));
    if is_stopped_gracefully {
        cluster =
            Cluster::recover(free::describe_system(), free::nodes::server(), cluster.logs).unwrap();
        cluster.nodes[0].handle_stop_request();
        cluster.advance_time(std::time::Duration::ZERO);
    }
    cluster.logs
}

/// Returns the balance that `$build` reads from `$logs`.
macro_rules! recover_balance {
    ($build:ident, $logs:expr) => {
        Cluster::recover($build::describe_system(), $build::nodes::server(), $logs)
            .map(|mut cluster| {
                cluster.nodes[0]
                    .get_role::<$build::Server>()
                    .unwrap()
                    .account
                    .balance
            })
            .map_err(|error| error.to_string())
    };
}

/// Returns the balance that the new build reads after a crash of the old one.
fn read_balance(note_bytes: usize) -> Result<u64, String> {
    let logs = log_deposits(note_bytes, false);
    assert_eq!(recover_balance!(free, logs.clone()), Ok(300));
    recover_balance!(charging, logs)
}

#[test]
fn a_small_value_is_kept() {
    assert_eq!(read_balance(100), Ok(300));
}

#[test]
fn the_changes_of_a_larger_value_are_refused() {
    let error = read_balance(100_000).unwrap_err();
    assert!(error.contains("`apply_change` of"), "{error}");
}

#[test]
fn the_changes_of_the_largest_values_are_refused() {
    let error = read_balance(300_000).expect_err("the stored balance has changed");
    assert!(
        error.contains("`Server.account`") && error.contains("apply_change"),
        "{error}"
    );
}

#[test]
fn a_value_of_any_size_is_kept_after_a_graceful_stop() {
    assert_eq!(
        recover_balance!(charging, log_deposits(300_000, true)),
        Ok(300)
    );
}

#[test]
fn a_migration_of_the_role_takes_no_value_that_another_apply_change_has_computed() {
    let logs = log_deposits(300_000, false);
    assert_eq!(recover_balance!(retired, logs.clone()), Ok(300));
    let error = recover_balance!(retired_charging, logs).expect_err("the balance has changed");
    assert!(error.contains("apply_change"), "{error}");
    let logs = log_deposits(300_000, true);
    assert_eq!(recover_balance!(retired_charging, logs), Ok(300));
}
