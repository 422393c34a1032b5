//! The build that stores the frame.

use pavane::prelude::*;

#[pavane::data]
#[derive(Default)]
pub enum Policy {
    #[default]
    Strict,
    Lenient,
}

impl Policy {
    fn is_commit(&self, decision: u8) -> bool {
        decision == 1 || *self == Policy::Lenient
    }
}

define_policy_reader! {
    protocol Decisions;
    role Judge { durable policy: Cell<Policy>, has_committed: bool }
}
