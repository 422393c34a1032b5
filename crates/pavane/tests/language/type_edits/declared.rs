//! The edits of `edited.rs`, with the attributes that its refusals name.

use pavane::prelude::*;

#[pavane::data(json)]
#[derive(Copy, Default)]
pub enum Verdict {
    #[default]
    Abort,
    Accept,
}

#[pavane::data(json)]
pub struct Priority(pub u8);

impl Default for Priority {
    fn default() -> Self {
        Self(5)
    }
}

macro_rules! reverse_order {
    ($name:ident) => {
        impl PartialOrd for $name {
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                other.0.partial_cmp(&self.0)
            }
        }
    };
}

reverse_order!(Priority);

type Slot = u16;

#[derive(PartialEq, PartialOrd)]
enum Phase {
    Committed,
    Prepared,
}

#[derive(PartialEq, PartialOrd)]
struct Ballot {
    rank: u8,
    term: u8,
}

#[pavane::data]
#[derive(Default, PartialOrd)]
pub enum Medium {
    Flash,
    #[default]
    Tape,
}

type DiskSize = u32;

#[pavane::data]
#[derive(PartialOrd)]
pub struct StoredDisk {
    medium: Medium,
    size: DiskSize,
}

define_type_readers! {
    #[compatible_edit("default Verdict::Abort", from = 0x00000001, to = 0x00000002)]
    #[compatible_edit("default Verdict::Accept", from = 0x00000002, to = 0x00000001)]
    #[compatible_edit("order of Ballot::{rank, term}", from = 0x00000002, to = 0x00000001)]
    #[compatible_edit("order of Phase::{Committed, Prepared}", from = 0x00000002, to = 0x00000001)]
    #[compatible_edit("range of Slot", from = 0x0a5c9ea2, to = 0xbaa7c3a4)]
    #[compatible_edit("type Slot", from = 0x0a5c9ea2, to = 0xbaa7c3a4)]
    #[compatible_edit("<Priority as Default>::default", from = 0x5cb5625a, to = 0xacea4b7c)]
    #[compatible_edit("traits of Priority", from = 0x95751672, to = 0x06ff9320)]
    protocol Types;
}
