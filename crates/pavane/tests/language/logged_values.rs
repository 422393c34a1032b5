//! A build with another `apply_change` keeps the stored value of a `Logged` field, or refuses to start.

use crate::cluster::Cluster;

macro_rules! define_build {
    ($name:ident, $fee:literal) => {
        mod $name {
            use pavane::prelude::*;

            #[pavane::data]
            #[derive(Default)]
            pub struct Account {
                pub balance: u64,
                notes: Vec<u8>,
            }

            impl pavane::Changeable for Account {
                type Change = usize;

                fn apply_change(&mut self, note_bytes: usize) {
                    self.balance += 100_u64.saturating_sub($fee);
                    self.notes.resize(note_bytes, 0);
                }
            }

            choreography! {
                protocol Bank;
                role Server { durable account: Logged<Account> }
                node server { Server }

                on request deposit(note_bytes: usize) at server: Server {
                    server.{ self.account.apply_change(note_bytes); }
                }
            }
        }
    };
}

define_build!(free, 0);
define_build!(charging, 10);

/// Returns the balance that the new build reads after three deposits in the old one.
fn read_balance(note_bytes: usize) -> Result<u64, String> {
    let mut cluster = Cluster::start(free::describe_system(), free::nodes::server(), 1);
    (0..3).for_each(|_| cluster.send_request(0, free::deposit::Request { note_bytes }));
    let mut unchanged = Cluster::recover(
        free::describe_system(),
        free::nodes::server(),
        cluster.logs.clone(),
    )
    .unwrap();
    assert_eq!(
        unchanged.nodes[0]
            .get_role::<free::Server>()
            .unwrap()
            .account
            .balance,
        300
    );
    let mut cluster = Cluster::recover(
        charging::describe_system(),
        charging::nodes::server(),
        cluster.logs,
    )
    .map_err(|error| error.to_string())?;
    Ok(cluster.nodes[0]
        .get_role::<charging::Server>()
        .unwrap()
        .account
        .balance)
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

/// An open bug: the last changes of a value above 256 KiB have no checksum.
#[test]
#[should_panic(expected = "the stored balance has changed")]
fn the_changes_of_the_largest_values_are_refused() {
    assert_eq!(
        read_balance(300_000).unwrap_or(300),
        300,
        "the stored balance has changed"
    );
}
