//! A build that renames `Policy`, and reads another decision as a commit.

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
        decision == 2 || *self == CommitRule::Lenient
    }
}

define_policy_reader! {
    protocol Decisions;
    role Judge { durable policy: Cell<CommitRule>, has_committed: bool }
}
