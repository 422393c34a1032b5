//! The scenarios that stay quick with a start of any further timer, or with any further timeout. The others omit
//! those (journal/bugs/unstarted-timer-passes.md).

use pavane::checker::prelude::*;

#[rustfmt::skip]
const NAMES_WITH_START: &[&str] = &[
    "abort-during-restoration", "aging-outcomes", "conflict-in-new-term", "conflict-in-new-term-with-timeout",
    "direct-after-put", "late-count-of-conflict", "lost-verdict", "put-and-transaction", "read-after-commit",
    "read-of-received-cut", "slow-cut", "slow-session", "trimmed-positions", "withdrawn-gathered-vote",
    "withdrawn-vote",
];

#[rustfmt::skip]
const NAMES_WITH_TIMEOUT: &[&str] = &[
    "condition-among-writers", "conflict", "conflict-in-new-term", "conflict-in-new-term-with-timeout",
    "coordinator-restart", "direct-conflict", "direct-coordinator-restart", "direct-eviction",
    "direct-participant-restart", "direct-sequencer-restart", "participant-restart", "put-and-transaction",
    "read-of-received-cut", "read-past-writer", "retry-after-coordinator-restart", "sequencer-restart",
    "shared-verdict", "withdrawn-gathered-vote", "withdrawn-vote", "writer-and-condition",
];

pub(super) fn allow_other_timers(mut scenario: Scenario) -> Scenario {
    if NAMES_WITH_START.contains(&scenario.get_name()) {
        scenario = scenario.limit_other_starts(1);
    }
    if NAMES_WITH_TIMEOUT.contains(&scenario.get_name()) {
        scenario = scenario.limit_other_timeouts(1);
    }
    scenario
}
