//! A build that only renames `Policy`.

use pavane::prelude::*;

#[pavane::data]
#[derive(Default)]
pub enum CommitRule {
    #[default]
    Strict,
    Lenient,
}

impl CommitRule {
    fn is_commit(&self, decision: u8) -> bool {
        decision == 1 || *self == CommitRule::Lenient
    }
}

define_policy_reader! {
    protocol Decisions;
    role Judge { durable policy: Cell<CommitRule>, has_committed: bool }
}
