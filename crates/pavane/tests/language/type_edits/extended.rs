//! A build that adds variants, reorders stored types and widens a stored integer.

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

impl Default for Priority {
    fn default() -> Self {
        Self(5)
    }
}

type Slot = u8;

#[derive(PartialEq, PartialOrd)]
enum Phase {
    Prepared,
    _Voted,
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
    Optical,
    #[default]
    Tape,
    Flash,
}

type DiskSize = u64;

#[pavane::data]
#[derive(PartialOrd)]
pub struct StoredDisk {
    size: DiskSize,
    medium: Medium,
}

define_type_readers!(protocol Types;);
