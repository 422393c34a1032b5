//! The build that stores the frames.

use pavane::prelude::*;

fn is_commit_code(code: u8) -> bool {
    code == get_commit_code()
}

fn get_commit_code() -> u8 {
    1
}

fn get_delay() -> Duration {
    Duration::from_secs(1)
}

define_decisions!(protocol Decisions;);
