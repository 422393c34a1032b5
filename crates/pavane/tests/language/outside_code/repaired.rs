//! A build with an edit that it declares compatible.

use pavane::prelude::*;

fn is_commit_code(code: u8) -> bool {
    code == get_commit_code()
}

fn get_commit_code() -> u8 {
    u8::from(true)
}

fn get_delay() -> Duration {
    Duration::from_secs(1)
}

define_decisions! {
    #[compatible_edit("get_commit_code", from = 0x3884f285, to = 0xdbcc5d77)]
    protocol Decisions;
}
