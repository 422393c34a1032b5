//! A build with a comment, a lint level and another duration.

use pavane::prelude::*;

fn is_commit_code(code: u8) -> bool {
    code == get_commit_code()
}

/// Returns the code of a commit.
#[allow(dead_code)]
pub fn get_commit_code() -> u8 {
    1
}

fn get_delay() -> Duration {
    Duration::from_millis(500)
}

define_decisions!(protocol Decisions;);
