//! Leadership transfer, and the hints that start transfers and elections.
//!
//! Without `probe_group`, a transfer starts at any time and to any replica, which covers every policy.

use super::bounds::{Bounds, NONE, create_scenario};
use crate::replica::PLACEMENT_RANK;
use pavane::checker::prelude::*;

#[rustfmt::skip]
const TRANSFER: Bounds = Bounds { transfers: 1, writes: 1, use_pre_vote: false, ..NONE };

#[rustfmt::skip]
fn list_transfers(size: usize) -> [Scenario; 3] {
    [
        create_scenario("transfer", size, Bounds { reads: 1, ..TRANSFER }),
        create_scenario("transfer-and-election", size, Bounds { elections: 1, can_all_restart: true, ..TRANSFER }),
        create_scenario("two-transfers", size, Bounds { transfers: 2, ..TRANSFER }),
    ]
}

#[rustfmt::skip]
pub fn list_scenarios() -> Vec<Scenario> {
    let mut scenarios = vec![
        create_scenario("ranked-election", 3, Bounds { has_leader: false, recoveries: 1, elections: 1, writes: 1, ..NONE })
            .set_parameter("election_rank", u64::from(PLACEMENT_RANK)),
        create_scenario("ranked-bootstrap", 3, Bounds { has_leader: false, recoveries: 1, ..NONE })
            .set_parameter("election_rank", u64::from(PLACEMENT_RANK))
            .set_engine(Engine::Stateful)
            .require_progress(&["recover"])
            .set_progress_deadline(std::time::Duration::from_secs(60))
            .add_progress_goal("a replica leads", |node| node.get_leadership().map(|_| ()), |leaders| !leaders.is_empty()),
        create_scenario("probe", 3, Bounds { writes: 0, ..TRANSFER })
            .set_parameter("Leader.election_rank", u64::from(PLACEMENT_RANK))
            .limit_starts("probe_group", 1)
            .limit_timeouts(1),
        create_scenario("transfer-with-timeout", 3, TRANSFER).limit_timeouts_in("ask_successor", 1),
        // A follower skips its second probe.
        create_scenario("two-probes", 2, NONE).limit_starts("probe_group", 2).set_suite(Suite::Nightly),
        // No timer expires at a follower, so only closed connections allow the election.
        create_scenario("disconnection", 3, Bounds { elections: 1, writes: 1, heartbeats: 1, ..NONE })
            .set_parameter("always_suspect_leader", false)
            .limit_starts("handle_disconnection", 2)
            .limit_starts("detect_stall", 2)
            .limit_starts("begin_grace_period", 1)
            .set_suite(Suite::Nightly),
    ];
    scenarios.extend(list_transfers(3));
    let nightly = [2, 5, 13, 14].into_iter().flat_map(list_transfers);
    scenarios.extend(nightly.map(|scenario| scenario.set_suite(Suite::Nightly)));
    scenarios
}
