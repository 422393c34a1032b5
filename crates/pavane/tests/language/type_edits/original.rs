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

define_type_readers!(protocol Types;);
