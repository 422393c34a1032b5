//! Edits of types without a `Schema` that inputs of zeros and shapes without digits do not show.

use crate::cluster::{Cluster, Log};
use pavane::borsh::{BorshDeserialize, BorshSerialize};
use std::num::{NonZeroU32, NonZeroU64};

/// Defines a build that stores a `Layout` in a field, or in a frame.
macro_rules! define_layout {
    ($name:ident { $($item:item)* } $value:expr) => {
        mod $name {
            use super::*;
            use pavane::prelude::*;

            $(
                #[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
                #[borsh(crate = "pavane::borsh", use_discriminant = true)]
                $item
            )*

            fn create_layout() -> Layout {
                $value
            }

            choreography! {
                protocol Volumes;
                role Catalog { durable layouts: Sequence<Layout> }
                node catalog { Catalog }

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

define_layout!(numbered { pub enum Layout { Raid0, Raid1, Raid6 } } Layout::Raid6);
define_layout!(inserted { pub enum Layout { Raid0, Raid1, Raid5, Raid6 } } Layout::Raid6);
define_layout!(nonzero {
    pub enum Layout { Coded { data: u8, parity: u8, size: NonZeroU32 } }
} Layout::Coded { data: 10, parity: 2, size: NonZeroU32::MIN });
define_layout!(exchanged {
    pub enum Layout { Coded { parity: u8, data: u8, size: NonZeroU32 } }
} Layout::Coded { data: 10, parity: 2, size: NonZeroU32::MIN });

type Build = fn(&Log, &[bool]) -> std::io::Result<(Log, String)>;

fn assert_edit_is_refused(original: Build, edited: Build) {
    for is_delayed in [false, true] {
        let (log, layouts) = original(&Log::new(), &[is_delayed]).unwrap();
        assert_eq!(original(&log, &[]).unwrap().1, layouts);
        let error = edited(&log, &[]).map(|pair| pair.1).unwrap_err();
        assert!(error.to_string().contains("sample hash"), "{error}");
    }
}

#[test]
fn a_variant_between_numbered_variants_is_refused() {
    assert_edit_is_refused(numbered::run_build, inserted::run_build);
}

#[test]
fn exchanged_fields_beside_a_nonzero_integer_are_refused() {
    assert_edit_is_refused(nonzero::run_build, exchanged::run_build);
}

/// The logs are those of `run_build(&Log::new(), &[false, true])` in version 0.4.0.
#[test]
fn fields_and_frames_of_0_4_0_open_and_gain_the_extended_hash() {
    let logs: [Log; 2] = pavane::decode(include_bytes!("samples_0.4.0.bin")).unwrap();
    let builds: [[Build; 2]; 2] = [
        [numbered::run_build, inserted::run_build],
        [nonzero::run_build, exchanged::run_build],
    ];
    for (log, [original, edited]) in logs.iter().zip(builds) {
        let expected = original(&Log::new(), &[false, true]).unwrap().1;
        assert_eq!(original(log, &[]).unwrap().1, expected);
        // Without the frame of the last record, the role has nothing else to write.
        let (upgraded_log, _) = original(&log[..log.len() - 1].to_vec(), &[]).unwrap();
        assert!(edited(&upgraded_log, &[]).is_err());
    }
}

/// Returns the hash by which messages and frames identify the `Foreign` among the items.
macro_rules! hash_type {
    ($($item:item)*) => {{
        $(
            #[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
            #[borsh(crate = "pavane::borsh", use_discriminant = true)]
            $item
        )*
        #[pavane::data]
        struct Outer(Foreign);
        pavane::__private::SchemaHash::new(<Outer as pavane::Schema>::describe_schema).get()
    }};
}

#[test]
fn nested_edits_change_the_hash_of_messages_and_frames() {
    assert_ne!(
        hash_type!(
            enum Foreign {
                V1(Vec<u8>),
                V2(Vec<u8>),
            }
        ),
        hash_type!(
            enum Foreign {
                V1(Vec<u8>),
                V2(Vec<bool>),
            }
        )
    );
    assert_ne!(
        hash_type!(
            enum Foreign {
                A,
                B(Vec<(NonZeroU32, NonZeroU32, u8)>),
            }
        ),
        hash_type!(
            enum Foreign {
                A,
                B(Vec<(NonZeroU32, NonZeroU32, bool)>),
            }
        )
    );
    assert_ne!(
        hash_type!(
            enum Code {
                A = 5,
                B = 6,
                C = 7,
            }
            enum Foreign {
                A(Code),
            }
        ),
        hash_type!(
            enum Code {
                A = 5,
                C = 6,
                B = 7,
            }
            enum Foreign {
                A(Code),
            }
        )
    );
}

#[test]
fn variants_that_print_as_numbers_change_the_hash() {
    #[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
    #[borsh(crate = "pavane::borsh")]
    enum Level<const LAST: u8> {
        First,
        Second,
        Last,
    }

    impl<const LAST: u8> std::fmt::Debug for Level<LAST> {
        fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            [0, 1, LAST][*self as usize].fmt(formatter)
        }
    }
    assert_ne!(
        hash_type!(
            enum Foreign {
                A(Level<5>),
            }
        ),
        hash_type!(
            enum Foreign {
                A(Level<6>),
            }
        )
    );
}

#[test]
#[should_panic(expected = "the stored variant has changed")]
fn a_numbered_variant_in_the_build_that_upgrades_from_0_4_0_is_refused() {
    let logs: [Log; 2] = pavane::decode(include_bytes!("samples_0.4.0.bin")).unwrap();
    let result = inserted::run_build(&logs[0], &[]);
    assert!(result.is_err(), "the stored variant has changed");
}

#[test]
#[should_panic(expected = "the type has no sample")]
fn exchanged_fields_of_a_value_beyond_1_kib_change_the_hash() {
    assert_ne!(
        hash_type!(
            enum Foreign {
                Coded {
                    data: u8,
                    parity: u8,
                    page: [u8; 4096],
                },
            }
        ),
        hash_type!(
            enum Foreign {
                Coded {
                    parity: u8,
                    data: u8,
                    page: [u8; 4096],
                },
            }
        ),
        "the type has no sample"
    );
}

/// The decoder aborts the process if an input raises the first byte of its length.
#[test]
fn a_big_endian_length_that_0_4_0_did_not_raise_stays_zero() {
    #[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
    #[borsh(crate = "pavane::borsh")]
    struct Label<const MIN_LENGTH: usize>(Vec<u8>);

    impl<const MIN_LENGTH: usize> BorshDeserialize for Label<MIN_LENGTH> {
        fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
            let length = u64::from_be_bytes(BorshDeserialize::deserialize_reader(reader)?);
            let mut bytes = vec![0; length as usize];
            reader.read_exact(&mut bytes)?;
            let label = (bytes.len() >= MIN_LENGTH).then_some(Self(bytes));
            label.ok_or(std::io::ErrorKind::InvalidData.into())
        }
    }
    assert_ne!(
        hash_type!(
            enum Foreign {
                Coded { size: NonZeroU64, label: Label<0> },
            }
        ),
        hash_type!(
            enum Foreign {
                Coded { label: Label<0>, size: NonZeroU64 },
            }
        )
    );
    hash_type!(
        enum Foreign {
            Coded { size: NonZeroU64, label: Label<1> },
        }
    );
}

#[test]
#[should_panic(expected = "the type has no sample")]
fn exchanged_fields_beside_a_validated_record_change_the_hash() {
    #[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
    #[borsh(crate = "pavane::borsh")]
    struct Extent(u64, u64);

    impl BorshDeserialize for Extent {
        fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
            match BorshDeserialize::deserialize_reader(reader)? {
                (0, _) | (_, 0) => Err(std::io::ErrorKind::InvalidData.into()),
                (id, size) => Ok(Self(id, size)),
            }
        }
    }
    assert_ne!(
        hash_type!(
            enum Foreign {
                Coded {
                    data: u8,
                    parity: u8,
                    extent: Extent,
                },
            }
        ),
        hash_type!(
            enum Foreign {
                Coded {
                    parity: u8,
                    data: u8,
                    extent: Extent,
                },
            }
        ),
        "the type has no sample"
    );
}
