//! A build that renames `Policy`, with an edit that it declares compatible.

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
        matches!(decision, 1) || *self == CommitRule::Lenient
    }
}

define_policy_reader! {
    #[compatible_edit("Policy::is_commit => CommitRule::is_commit", from = 0x2e9e3783, to = 0x8fca5f6f)]
    #[compatible_edit("methods of Policy in policy => methods of CommitRule in policy", from = 0x957707d2, to = 0xf25adacd)]
    protocol Decisions;
    role Judge { durable policy: Cell<CommitRule>, has_committed: bool }
}
