//! The build that stores the frames.

use pavane::prelude::*;

#[pavane::data(json)]
#[derive(Copy, Default)]
pub enum Verdict {
    Abort,
    #[default]
    Accept,
}

#[pavane::data(json)]
#[derive(PartialOrd)]
pub struct Priority(pub u8);

/// The search also reaches the `Priority` of the other builds, from which this method distinguishes it.
impl Default for Priority {
    fn default() -> Self {
        Self(5)
    }
}

type Slot = u8;

#[derive(PartialEq, PartialOrd)]
enum Phase {
    Prepared,
    Committed,
}

#[derive(PartialEq, PartialOrd)]
struct Ballot {
    term: u8,
    rank: u8,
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
