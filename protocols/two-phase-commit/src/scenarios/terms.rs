//! A conflict appends no entry, so only the term of its leader shows that an old disk lacks it.

use super::driver::{put, raise_term};
use super::{create_put, create_scenario};
use crate::{Outcome, Participant};
use pavane::checker::prelude::*;

pub fn create_conflict_scenario() -> Scenario {
    create_scenario("conflict-in-new-term", 1, 1, 1)
        .add_setup(Setup::request("driver", create_put(1, false)))
        .add_setup(Setup::request("participant", raise_term::Request {}))
        .add_request("driver", create_put(2, true))
        .add_node_invariant(
            "a leader announces its term with its first conflict",
            |node| {
                node.get_role::<Participant>().is_none_or(|shard| {
                    shard.store.get_outcome_range().end < 2 || shard.source.announced_term == 1
                })
            },
        )
        .expect_response("the put conflicts", |_: &put::Request, outcome| {
            *outcome == Outcome::Conflict
        })
}
