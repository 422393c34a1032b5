//! A conflict appends no entry, so only the term of its leader shows that an old disk lacks it.

use super::driver::{put, raise_term};
use super::{create_put, create_scenario};
use crate::{Outcome, Participant};
use pavane::checker::prelude::*;

pub fn list_scenarios() -> [Scenario; 2] {
    [
        create_conflict("conflict-in-new-term"),
        create_conflict("conflict-in-new-term-with-timeout").limit_timeouts_in("admit_attempt", 1),
    ]
}

fn create_conflict(name: &str) -> Scenario {
    create_scenario(name, 1, 1, 1)
        .set_parameter("trusts_disks", false)
        .set_parameter("skips_evidence", false)
        .add_setup(Setup::request("driver", create_put(1, false)))
        .add_setup(Setup::request("participant", raise_term::Request {}))
        .add_request("driver", create_put(2, true))
        .limit_starts("report_term", 1)
        .add_pair_invariant(
            "the sequencer has the term of a leader that records a conflict",
            |node| {
                let shard = node.get_role::<Participant>();
                let sequencer = node.get_role::<sequencer::Sequencer>();
                Some((
                    shard.is_some_and(|shard| shard.store.get_outcome_range().end == 2),
                    sequencer.is_some_and(|role| role.sessions.get_highest_term() == 0),
                ))
            },
            |&(has_conflict, _): &(bool, bool), &(_, lacks_term)| !(has_conflict && lacks_term),
        )
        .expect_response("the put conflicts", |_: &put::Request, outcome| {
            *outcome == Outcome::Conflict
        })
}
