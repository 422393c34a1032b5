//! A node refuses the bytes of a type whose definition has changed, and opens those of 0.1.0.

use crate::cluster::{ABANDON_TIMEOUT, Cluster, Log};
use pavane::{Call, Schema, decode};

/// Defines one build of a protocol. The builds differ only in the definition of `Order`.
macro_rules! define_build {
    ($name:ident { $($definitions:item)* }) => {
        mod $name {
            use crate::case::*;

            $($definitions)*

            choreography! {
                protocol Shop;
                use role crate::case::Peer;
                node peer { Peer }

                durable on request submit(order: Order) at a: Peer {
                    let b: Peer = a.(get_peer(context, 1));
                    let c: Peer = a.(get_peer(context, 2));
                    a.(()) -> c._: ();
                    a.(vec![order.clone()]) -> b.orders: Vec<Order>;
                    b.(orders.len() as u32) -> c.count: u32;
                    c.{ self.stored.set(*self.stored + count); }
                    c.(()) -> a._: ();
                    emit a.(order);
                    a.{ self.stored.set(*self.stored + 1); }
                }

                on request ping() -> u32 at a: Peer {
                    let b: Peer = a.(get_peer(context, 1));
                    b.(7) -> a.reply: u32;
                    return a.(reply);
                }
            }
        }
    };
}

define_build!(original {
    #[pavane::data(json)]
    #[derive(Default)]
    pub struct Order { pub quantity: u32, pub price: u32, pub parts: Vec<Order> }
});

define_build!(renamed {
    #[pavane::data(json)]
    #[derive(Default)]
    pub struct Purchase { pub quantity: u32, pub price: u32, pub parts: Vec<Purchase> }
    pub type Order = Purchase;
});

// The bytes of the original would decode, with the two numbers exchanged.
define_build!(swapped {
    #[pavane::data(json)]
    #[derive(Default)]
    pub struct Order { pub price: u32, pub quantity: u32, pub parts: Vec<Order> }
});

macro_rules! recover_build {
    ($build:ident, $logs:expr) => {
        Cluster::recover($build::describe_system(), $build::nodes::peer(), $logs)
    };
}

/// Returns a cluster of the original build in which `submit` has taken its first step.
fn start_order() -> Cluster {
    let mut cluster = recover_build!(original, vec![Log::new(); 3]).unwrap();
    let order = Default::default();
    cluster.send_request(0, original::submit::Request { order });
    cluster
}

#[track_caller]
fn assert_order_completes(mut cluster: Cluster) {
    cluster.run_for(ABANDON_TIMEOUT);
    let get_stored =
        |node: &mut pavane::__private::Node| *node.get_role::<crate::case::Peer>().unwrap().stored;
    let stored = Vec::from_iter(cluster.nodes.iter_mut().map(get_stored));
    assert_eq!(
        (stored, cluster.count_frames()),
        (vec![1, 0, 1], vec![0; 3])
    );
    assert!(
        !cluster
            .nodes
            .iter()
            .any(|node| node.get_status().has_durable_work())
    );
}

#[test]
fn a_message_with_a_changed_type_is_refused_and_other_procedures_interoperate() {
    let mut cluster = start_order();
    let changed = recover_build!(swapped, vec![Log::new(); 3]).unwrap();
    cluster.nodes[1] = changed.nodes.into_iter().nth(1).unwrap();
    let message = std::mem::take(&mut cluster.in_flight).pop_back().unwrap();
    assert_eq!(
        cluster.nodes[1]
            .handle_message(message)
            .unwrap_err()
            .to_string(),
        "the sender runs another version of procedure `Shop::submit`"
    );
    cluster.send_request(0, original::ping::Request {});
    cluster.deliver_messages(|_| true);
    assert_eq!(cluster.responses, [Ok(pavane::encode(&7_u32).into())]);
}

#[test]
fn a_stored_frame_with_a_changed_type_is_refused() {
    let error = recover_build!(swapped, start_order().logs).err().unwrap();
    let expected = "cannot resume a stored instance of procedure `submit`";
    assert!(error.to_string().starts_with(expected), "{error}");
}

/// Defines one build of a protocol whose sender has no frame once it has sent its message.
macro_rules! define_transfer {
    ($name:ident, $amount:ty) => {
        mod $name {
            use crate::case::*;

            choreography! {
                protocol Transfers;
                use role crate::case::Peer;
                node peer { Peer }

                durable on request transfer() at a: Peer {
                    let b: Peer = a.(get_peer(context, 1));
                    a.(100) -> b.amount: $amount;
                    b.{ self.stored.set(*self.stored + u32::from(amount)); }
                }
            }
        }
    };
}

define_transfer!(narrow, u8);
define_transfer!(wide, u16);

#[test]
fn an_unacknowledged_message_of_a_changed_procedure_is_refused() {
    let mut cluster = recover_build!(narrow, vec![Log::new(); 3]).unwrap();
    cluster.send_request(0, narrow::transfer::Request {});
    assert_eq!(cluster.count_frames(), [0; 3]);
    for (error, expected) in [
        (
            recover_build!(wide, cluster.logs.clone()).err(),
            "procedure `transfer`",
        ),
        (
            recover_build!(original, cluster.logs.clone()).err(),
            "a procedure that this build lacks",
        ),
    ] {
        let text = error.unwrap().to_string();
        assert!(
            text.contains(&format!("cannot deliver a stored message of {expected}")),
            "{text}"
        );
    }

    let mut cluster = recover_build!(narrow, cluster.logs).unwrap();
    cluster.run_for(ABANDON_TIMEOUT);
    assert_eq!(
        *cluster.nodes[1]
            .get_role::<crate::case::Peer>()
            .unwrap()
            .stored,
        100
    );
    recover_build!(wide, cluster.logs).unwrap();
}

#[test]
fn a_stored_frame_resumes_if_only_the_name_of_its_type_changed() {
    assert_order_completes(recover_build!(renamed, start_order().logs).unwrap());
}

#[test]
fn the_fingerprint_of_a_request_covers_the_definitions_of_its_types() {
    let expected = original::submit::Request::get_fingerprint();
    assert_eq!(renamed::submit::Request::get_fingerprint(), expected);
    assert_ne!(swapped::submit::Request::get_fingerprint(), expected);
}

/// Version 0.1.0 wrote these logs, after it delivered only the messages to the second node and the
/// one from there to the third. They hold a frame, a buffered message and an unacknowledged one.
#[test]
fn frames_and_messages_of_version_0_1_0_resume() {
    let logs = decode(include_bytes!("fixtures/logs-0.1.0.bin")).unwrap();
    let cluster = recover_build!(original, logs).unwrap();
    assert_eq!(cluster.count_frames(), [1, 0, 1]);
    assert_order_completes(cluster);
}

/// Returns the hash of a struct with one field, after `$definitions`.
macro_rules! hash_field {
    ($type:ty; $($definitions:item)*) => {{
        $(#[allow(dead_code)] $definitions)*
        #[pavane::data]
        #[allow(dead_code)]
        struct Outer($type);
        pavane::__private::SchemaHash::new(Outer::describe_schema).get()
    }};
}

#[test]
fn each_change_of_a_nested_definition_changes_the_hash() {
    use std::num::NonZeroU64;
    let hashes = [
        hash_field!(Inner; type Inner = u32;),
        hash_field!(Inner; type Inner = i32;),
        hash_field!(Inner; type Inner = Option<(u8, [u8; 3])>;),
        hash_field!(Inner; type Inner = Option<(u8, [u8; 4])>;),
        hash_field!(Inner; #[pavane::data] enum Inner { A, B }),
        hash_field!(Inner; #[pavane::data] enum Inner { B, A }),
        hash_field!(Inner; #[pavane::data] enum Inner { A, B(u8) }),
        hash_field!(Inner; #[pavane::data] struct Inner { a: u8, b: u8 }),
        hash_field!(Inner; #[pavane::data] struct Inner { a: u8 }),
        hash_field!(Inner<u8>; #[pavane::data] struct Inner<T>(Vec<T>);),
        hash_field!(Inner<u8>; #[pavane::data] struct Inner<T>(Option<T>);),
        // Two types that refer to each other.
        hash_field!(Inner; #[pavane::data] struct Inner(Vec<Outer>);),
        hash_field!(Inner; #[pavane::data] struct Inner(Vec<Inner>);),
        // Edits beside a large or a validated field.
        hash_field!(Inner; #[pavane::data] struct Inner { a: u8, b: u8, page: [u8; 4096] }),
        hash_field!(Inner; #[pavane::data] struct Inner { b: u8, a: u8, page: [u8; 4096] }),
        hash_field!(Inner; #[pavane::data] struct Inner { a: u8, b: u8, extent: [NonZeroU64; 2] }),
        hash_field!(Inner; #[pavane::data] struct Inner { b: u8, a: u8, extent: [NonZeroU64; 2] }),
    ];
    let distinct = std::collections::BTreeSet::from(hashes);
    assert_eq!(distinct.len(), hashes.len(), "{hashes:?}");
}
