//! A build with another `apply_change` keeps the stored value of a `Logged` field.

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
mod retired_charging;

/// Returns the logs of three deposits in the old build.
fn log_deposits(note_bytes: usize) -> Vec<Log> {
    let mut cluster = Cluster::start(free::describe_system(), free::nodes::server(), 1);
    (0..3).for_each(|_| cluster.send_request(0, free::deposit::Request { note_bytes }));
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

#[test]
fn a_value_of_any_size_is_kept_after_a_crash_and_passed_to_a_migration() {
    for note_bytes in [100, 100_000, 300_000] {
        let logs = log_deposits(note_bytes);
        assert_eq!(recover_balance!(free, logs.clone()), Ok(300));
        assert_eq!(recover_balance!(charging, logs.clone()), Ok(300));
        assert_eq!(recover_balance!(retired_charging, logs), Ok(300));
    }
}
