//! Data of types that versions up to 0.5.0 stored without a derived schema opens only as declared.

use crate::cluster::{Cluster, Log};
use pavane::EncodeAs;
use std::{borrow::Borrow, io, num::NonZeroU32, time::Duration};

/// Defines a build that stores a `Layout` in a field, or in a frame.
macro_rules! define_layout {
    ($name:ident { $($item:item)* } $value:expr, [$($field_id:literal)?] [$($frame_id:literal)?]) => {
        mod $name {
            use super::*;
            use pavane::prelude::*;

            $(
                #[pavane::data]
                $item
            )*

            fn create_layout() -> Layout {
                $value
            }

            choreography! {
                protocol Volumes;
                #[pavane(legacy_types($($field_id)?))]
                role Catalog { durable layouts: Sequence<Layout> }
                node catalog { Catalog }

                #[pavane(legacy_types($($frame_id)?))]
                durable on request create(is_delayed: bool) at catalog: Catalog {
                    let layout: Layout = catalog.(create_layout());
                    if catalog.(is_delayed) {
                        sleep catalog.(Duration::from_secs(1));
                    }
                    catalog.{ self.layouts.push(layout); }
                }
            }

            /// Returns the log after a request for each of `delays`, and the layouts once all have ended.
            pub fn run_build(log: &Log, delays: &[bool]) -> std::io::Result<(Log, String)> {
                let mut cluster = Cluster::recover(describe_system(), nodes::catalog(), vec![log.clone()])?;
                for &is_delayed in delays {
                    cluster.send_request(0, create::Request { is_delayed });
                }
                let log = cluster.logs[0].clone();
                cluster.advance_time(Duration::from_secs(2));
                let layouts = &cluster.nodes[0].get_role::<Catalog>().unwrap().layouts;
                Ok((log, format!("{:?}", Vec::from_iter(layouts.iter_from(0)))))
            }
        }
    };
}

define_layout!(numbered { pub enum Layout { Raid0, Raid1, Raid6 } } Layout::Raid6, [0x25525339] [0xa2bf6fd2]);
define_layout!(inserted { pub enum Layout { Raid0, Raid1, Raid5, Raid6 } } Layout::Raid6, [0x25525339] [0xa2bf6fd2]);
define_layout!(undeclared { pub enum Layout { Raid0, Raid1, Raid5, Raid6 } } Layout::Raid6, [] []);
define_layout!(nonzero {
    pub enum Layout { Coded { data: u8, parity: u8, size: NonZeroU32 } }
} Layout::Coded { data: 10, parity: 2, size: NonZeroU32::MIN }, [0x01f444ce] [0x620992f5]);
define_layout!(exchanged {
    pub enum Layout { Coded { parity: u8, data: u8, size: NonZeroU32 } }
} Layout::Coded { data: 10, parity: 2, size: NonZeroU32::MIN }, [0x01f444ce] [0x620992f5]);

type Build = fn(&Log, &[bool]) -> std::io::Result<(Log, String)>;

/// The logs are those of `run_build(&Log::new(), &[false, true])` in version 0.4.0.
#[test]
fn fields_and_frames_of_0_4_0_open_only_as_the_declared_types() {
    let logs: [Log; 2] = pavane::decode(include_bytes!("fixtures/samples-0.4.0.bin")).unwrap();
    let builds: [[Build; 2]; 2] = [
        [numbered::run_build, inserted::run_build],
        [nonzero::run_build, exchanged::run_build],
    ];
    for (log, [original, edited]) in logs.iter().zip(builds) {
        let expected = original(&Log::new(), &[false, true]).unwrap().1;
        assert_eq!(original(log, &[]).unwrap().1, expected);
        for build in [edited, undeclared::run_build] {
            let error = build(log, &[]).unwrap_err().to_string();
            assert!(error.contains("without a derived schema"), "{error}");
        }
    }
}

/// Defines a build that has `Parcel` in each position that a node stores.
macro_rules! define_shipping {
    ($name:ident $parcel:tt $role_ids:tt $ship_ids:tt $pack_ids:tt) => {
        mod $name {
            use super::*;
            use pavane::prelude::*;

            #[pavane::data]
            pub struct Parcel $parcel

            /// The stored type has the fields in the reverse order.
            #[pavane::data]
            pub struct Shipment { timeout: Timeout, digest: [u8; 2], parcels: Vec<Parcel> }

            fn create_shipment(parcel: Parcel) -> Shipment {
                Shipment { timeout: Timeout(Duration::from_secs(7)), digest: [5, 6], parcels: vec![parcel] }
            }

            type Parcels = Table<u8, Parcel>;

            choreography! {
                protocol Shipping;

                #[pavane(legacy_types $role_ids)]
                role Depot[] {
                    durable aliased: Parcels,
                    durable shipments: Sequence<Shipment>,
                    durable limit: Cell<Option<NonZeroU32>>,
                }
                node depot { Depot }

                #[pavane(legacy_types $ship_ids)]
                durable on request ship() at a: Depot {
                    let parcel: Parcel = a.(Parcel { width: 3, height: 4 });
                    a.{
                        self.aliased.insert(0, parcel.clone());
                        self.shipments.push(create_shipment(parcel.clone()));
                        *self.limit = NonZeroU32::new(9);
                    }
                    let b: Depot = a.(context.list_members::<Depot>().exclude(context.get_member()).get_single().unwrap());
                    a.(parcel.clone()) -> b.parcel: Parcel;
                    b.{ self.aliased.insert(1, parcel); }
                    call pack() at a key (parcel);
                }

                #[pavane(legacy_types $pack_ids)]
                durable procedure pack() at a: Depot {
                    sleep a.(Duration::from_secs(1));
                    a.{ *self.limit = self.limit.map(|limit| limit.saturating_add(1)); }
                }
            }

            /// Returns the logs after the start, and the fields once every instance has ended.
            pub fn run_build(logs: &[Log]) -> std::io::Result<(Vec<Log>, String)> {
                let mut cluster = Cluster::recover(describe_system(), nodes::depot(), logs.to_vec())?;
                if logs[0].is_empty() {
                    cluster.send_request(0, ship::Request {});
                }
                let logs = cluster.logs.clone();
                cluster.run_for(Duration::from_secs(10));
                let fields = cluster.nodes.iter_mut().flat_map(|node| node.describe_state());
                let fields = fields.filter(|field| field.0.starts_with("Depot."));
                Ok((logs, format!("{:?}", Vec::from_iter(fields))))
            }
        }
    };
}

#[pavane::data]
#[pavane(encode_as = u64)]
struct Timeout(Duration);

impl EncodeAs<u64> for Timeout {
    fn to_encoded(&self) -> impl Borrow<u64> {
        self.0.as_secs()
    }

    fn from_encoded(seconds: u64) -> io::Result<Self> {
        Ok(Self(Duration::from_secs(seconds)))
    }
}

define_shipping!(declared_parcel {
    width: u8,
    height: u8
}(0x7c437b43, 0x86e1f508, 0x83e10da6, 0x9e51fc32)(0xbfc5ebf0)(
    0xbfc5ebf0
));
define_shipping!(exchanged_parcel {
    height: u8,
    width: u8
}(0x7c437b43, 0x86e1f508, 0x83e10da6, 0x9e51fc32)(0xbfc5ebf0)(
    0xbfc5ebf0
));
define_shipping!(undeclared_frame {
    width: u8,
    height: u8
}(0x7c437b43, 0x86e1f508, 0x83e10da6, 0x9e51fc32)()(
    0xbfc5ebf0
));
define_shipping!(undeclared_key {
    width: u8,
    height: u8
}(0x7c437b43, 0x86e1f508, 0x83e10da6, 0x9e51fc32)(0xbfc5ebf0)(
));
define_shipping!(undeclared_fields {
    width: u8,
    height: u8
}()(0xbfc5ebf0)(0xbfc5ebf0));

/// The logs are those of `run_build` in version 0.5.0. There `Parcel` had no schema, `digest` a
/// hand-written one, and `timeout` was a `Duration` with `#[borsh(serialize_with)]`.
#[test]
fn fields_frames_messages_and_keys_of_0_5_0_open_only_as_the_declared_types() {
    let logs: Vec<Log> = pavane::decode(include_bytes!("fixtures/legacy-types-0.5.0.bin")).unwrap();
    let expected = declared_parcel::run_build(&[Log::new(), Log::new()])
        .unwrap()
        .1;
    assert!(
        expected.contains("Some(10)") && expected.contains("{1: Parcel { width: 3"),
        "{expected}"
    );
    let (upgraded_logs, fields) = declared_parcel::run_build(&logs).unwrap();
    assert_eq!(fields, expected);
    assert_eq!(
        undeclared_fields::run_build(&upgraded_logs).unwrap().1,
        expected
    );
    for (result, expected) in [
        (
            exchanged_parcel::run_build(&logs),
            "without a derived schema",
        ),
        (
            undeclared_fields::run_build(&logs),
            "(0x7c437b43))]` before the role",
        ),
        (
            undeclared_frame::run_build(&logs),
            "(0xbfc5ebf0))]` before `ship`",
        ),
        (
            undeclared_key::run_build(&logs),
            "(0xbfc5ebf0))]` before `pack`",
        ),
    ] {
        let error = result.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
