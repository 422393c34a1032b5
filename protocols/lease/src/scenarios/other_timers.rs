//! The scenarios that stay quick with a start of any further timer, or with any further timeout. The others omit
//! those (journal/bugs/unstarted-timer-passes.md).

use pavane::checker::prelude::*;

#[rustfmt::skip]
const NAMES_WITH_START: &[&str] = &[
    "renewal-of-replaced-token",
];

#[rustfmt::skip]
const NAMES_WITH_TIMEOUT: &[&str] = &[
    "acquisition-after-expiry", "exclusion", "expiry", "handoff", "late-grant", "recovering-grantor",
    "release-and-acquisition", "renewal", "renewal-after-expiry", "renewal-during-expiry", "renewal-in-new-term",
    "restarted-relay", "second-coordinator",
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
