//! A build in which `==` reads the decision 2 as a commit.

use pavane::prelude::*;

struct Commit;

impl PartialEq<u64> for Commit {
    fn eq(&self, decision: &u64) -> bool {
        *decision == 2
    }
}

define_comparison!(protocol Bank;);
