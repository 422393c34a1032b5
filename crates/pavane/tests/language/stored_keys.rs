//! A keyed call joins the instance that an earlier build has stored, or its build refuses that instance.

use crate::cluster::{Cluster, Log};

macro_rules! define_build {
    ($name:ident, $field:ty, [$($attribute:tt)*], $($call:tt)*) => {
        mod $name {
            use pavane::prelude::*;

            pub type Id = $field;

            choreography! {
                protocol Billing;
                role Server { durable charge_count: Cell<u64>, id: Id, is_settled: bool }
                node server { Server }

                $($attribute)*
                durable procedure charge() at server: Server {
                    server.{ *self.charge_count += 1; }
                    wait server.(self.is_settled);
                }

                on request settle() at server: Server { server.{ self.is_settled = true; } }
                $($call)*
            }
        }
    };
}

define_build!(narrow, u32, [#[key(Id)]], on request begin() at a: Server { call charge() at a key (0); });
define_build!(wide, u64, [#[key(Id)]], on request begin() at a: Server { call charge() at a key (0); });
define_build!(narrow_pattern, u32, [], on request begin() at a: Server {
    if let Some(id) = a.(self.id.checked_add(0)) { call charge() at a key (id); }
});
define_build!(wide_pattern, u64, [], on request begin() at a: Server {
    if let Some(id) = a.(self.id.checked_add(0)) { call charge() at a key (id); }
});
define_build!(owned, String, [], on request begin() at a: Server { call charge() at a key ((self.id.clone(), 1)); });
define_build!(borrowed, String, [], on request begin() at a: Server {
    let id = a.(self.id.clone());
    call charge() at a key ((id.as_str(), 1));
});
define_build!(unkeyed, u32, [], on request begin() at a: Server { call charge() at a; });
define_build!(literals, u32, [],
    on request begin() at a: Server { call charge() at a key (0); }
    on request begin_account(id: u64) at a: Server { call charge() at a key (id); }
);
define_build!(tuples, u32, [],
    on request begin(id: u64) at a: Server { call charge() at a key ((id, 1)); }
    on request begin_item(id: u64, item: u64) at a: Server { call charge() at a key ((id, item)); }
);

macro_rules! recover_build {
    ($build:ident, $logs:expr) => {
        Cluster::recover($build::describe_system(), $build::nodes::server(), $logs)
    };
}

/// Returns a cluster of `$build` with a running instance of `charge`.
macro_rules! begin_charge {
    ($build:ident) => {{
        let mut cluster = recover_build!($build, vec![Log::new()]).unwrap();
        cluster.send_request(0, $build::begin::Request {});
        cluster
    }};
}

/// Returns how often `charge` has started, once `$build` has recovered `$logs` and taken `$request`.
macro_rules! count_charges {
    ($build:ident::$request:ident { $($fields:tt)* }, $logs:expr) => {
        recover_build!($build, $logs).map(|mut cluster| {
            cluster.send_request(0, $build::$request::Request { $($fields)* });
            *cluster.nodes[0].get_role::<$build::Server>().unwrap().charge_count
        })
    };
}

#[track_caller]
fn assert_refused(result: std::io::Result<u64>) {
    let error = result.expect_err("the build must refuse").to_string();
    assert!(
        error.contains("`Billing::charge`") && error.contains("key type"),
        "{error}"
    );
}

#[test]
fn a_build_with_another_key_type_refuses_a_stored_instance() {
    assert_refused(count_charges!(wide::begin {}, begin_charge!(narrow).logs));
    let logs = begin_charge!(narrow_pattern).logs;
    assert_refused(count_charges!(wide_pattern::begin {}, logs));
}

#[test]
fn a_build_without_keyed_calls_keeps_the_stored_key_type() {
    let mut cluster = recover_build!(unkeyed, begin_charge!(narrow).logs).unwrap();
    cluster.send_request(0, unkeyed::begin::Request {});
    assert_refused(count_charges!(wide::begin {}, cluster.logs));
}

#[test]
fn a_key_with_the_same_encoding_joins_a_stored_instance() {
    let logs = begin_charge!(narrow).logs;
    assert_eq!(count_charges!(narrow_pattern::begin {}, logs).unwrap(), 1);
    let logs = begin_charge!(owned).logs;
    assert_eq!(count_charges!(borrowed::begin {}, logs).unwrap(), 1);
}

#[test]
fn the_key_type_can_change_once_the_instances_have_ended() {
    let mut cluster = begin_charge!(narrow);
    cluster.send_request(0, narrow::settle::Request {});
    let mut cluster = recover_build!(wide, cluster.logs).unwrap();
    cluster.send_request(0, wide::begin::Request {});
    assert_eq!(count_charges!(wide::begin {}, cluster.logs).unwrap(), 2);
}

/// Returns the logs that version 0.4.0 wrote for `literals::begin`, for that and `begin_account(0)`, and
/// for `tuples::begin(1)`.
fn read_released_logs() -> [Vec<Log>; 3] {
    pavane::decode(include_bytes!("stored_keys_0.4.0.bin")).unwrap()
}

#[test]
fn a_literal_key_joins_the_instance_that_0_4_0_stored() {
    let [literal, both, tuple] = read_released_logs();
    let upgraded = recover_build!(literals, literal.clone()).unwrap().logs;
    assert_eq!(count_charges!(literals::begin {}, literal).unwrap(), 1);
    let count = count_charges!(literals::begin_account { id: 0 }, upgraded);
    assert_eq!(count.unwrap(), 1);
    assert_eq!(count_charges!(literals::begin {}, both).unwrap(), 2);
    assert_eq!(count_charges!(tuples::begin { id: 1 }, tuple).unwrap(), 1);
}

#[test]
fn a_key_of_0_4_0_that_does_not_fit_the_key_type_is_refused() {
    let [_, _, tuple] = read_released_logs();
    assert_refused(count_charges!(wide::begin {}, tuple));
}
