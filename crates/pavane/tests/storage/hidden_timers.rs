//! A node refuses a stored or sent timer that an alias or a struct hides from the compiler.

use crate::cluster::{Cluster, Log};
use pavane::borsh::{BorshDeserialize, BorshSerialize};
use pavane::prelude::*;
use std::{collections::BTreeMap, sync::Arc};

type Expiries = BTreeMap<u32, Timer>;

#[derive(Debug, Default, BorshSerialize, BorshDeserialize, Schema)]
#[borsh(crate = "pavane::borsh")]
pub struct Lease {
    holder: String,
    expiries: Option<Arc<Timers<u32>>>,
}

/// Returns the error with which a node of the protocol with `$items` refuses to start.
macro_rules! find_start_error {
    ($($items:tt)*) => {{
        mod build {
            use super::*;
            choreography! { protocol Leases; node server { Server } $($items)* }
        }
        let result = Cluster::recover(build::describe_system(), build::nodes::server(), vec![Log::new()]);
        result.err().map(|error| error.to_string()).unwrap_or_default()
    }};
}

#[test]
fn a_hidden_timer_is_refused_unless_its_field_is_volatile() {
    let error = find_start_error!(role Server { durable expiries: Cell<Expiries> });
    assert!(
        error.contains("`Server.expiries` contains a `Timer`"),
        "{error:?}"
    );
    let error = find_start_error!(role Server { durable leases: Table<u8, Lease> });
    assert!(
        error.contains("`Server.leases` contains a `Timer`"),
        "{error:?}"
    );
    let error = find_start_error!(role Server { lease: Lease } on request hold() at a: Server {
        let lease: Lease = a.(Lease::default());
        yield a;
        a.{ self.lease = lease; }
    });
    assert!(error.contains("`hold` contains a `Timer`"), "{error:?}");
    assert_eq!(
        find_start_error!(role Server { expiries: Expiries, lease: Lease }),
        ""
    );
}
