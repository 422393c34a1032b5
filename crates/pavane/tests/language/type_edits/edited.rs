//! A build with an edit of each type.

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

define_type_readers!(protocol Types;);
