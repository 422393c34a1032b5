//! A build in which `==` reads the decision 1 as a commit.

use pavane::prelude::*;

struct Commit;

impl PartialEq<u64> for Commit {
    fn eq(&self, decision: &u64) -> bool {
        *decision == 1
    }
}

define_comparison!(protocol Bank;);
