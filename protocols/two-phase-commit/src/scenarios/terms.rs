//! A conflict or a read appends no entry, so only a term, a count or a stored cut shows that an old disk precedes it.

use super::driver::{put, raise_term, verify_read};
use super::{create_deletion, create_nodes, create_put, create_scenario};
use crate::{Outcome, Participant};
use pavane::checker::prelude::*;

pub fn list_scenarios() -> [Scenario; 5] {
    [
        create_conflict("conflict-in-new-term"),
        create_conflict("conflict-in-new-term-with-timeout").limit_timeouts_in("admit_attempt", 1),
        create_counted_conflict("rollback-after-conflict")
            .add_client(
                Client::new()
                    .send("driver", create_put(2, true))
                    .send("driver", create_deletion(3))
                    .send("driver", create_put(2, true)),
            )
            .allow_restarts("participant", 1, &[Disk::Old]),
        create_counted_conflict("late-count-of-conflict")
            .add_request("driver", create_put(2, true))
            .limit_timeouts(1),
        create_nodes("read-of-received-cut", 1, 1, 1)
            .set_parameter("trusts_disks", false)
            .set_parameter("skips_evidence", false)
            .add_setup(Setup::settle())
            .add_request("driver", create_put(1, false))
            .add_request("driver", verify_read::Request {})
            .expect_response(
                "the read has the value",
                |_: &verify_read::Request, has_value| *has_value,
            ),
    ]
}

fn create_counted_conflict(name: &str) -> Scenario {
    create_scenario(name, 1, 1, 1)
        .set_parameter("trusts_disks", false)
        .add_setup(Setup::request("driver", create_put(1, false)))
        .limit_starts("report_term", 1)
        .expect_response("the put conflicts", |_: &put::Request, outcome| {
            *outcome == Outcome::Conflict
        })
}

fn create_conflict(name: &str) -> Scenario {
    create_scenario(name, 1, 1, 1)
        .set_parameter("trusts_disks", false)
        .set_parameter("skips_evidence", false)
        .add_setup(Setup::request("driver", create_put(1, false)))
        .add_setup(Setup::request("participant", raise_term::Request {}))
        .add_request("driver", create_put(2, true))
        // One report has the term, and one the count of the conflict.
        .limit_starts("report_term", 2)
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
