//! The checker scenarios of the log.

mod backups;
mod bounds;
mod candidates;
mod catch_up;
mod damage;
mod divergence;
mod exports;
mod failed_minority;
mod holds;
mod lost_disks;
mod nightly;
mod operator;
mod other_timers;
mod partial_recovery;
mod pipeline;
mod properties;
mod quick;
mod rebuilds;
mod resumption;
mod salvage;
mod stored_history;
mod superseded;
mod timeouts;
mod transfer;
mod witnesses;

use pavane::checker::prelude::*;

/// Prepares a scenario whose nodes run the log: any election may start at any time within the
/// budget of `elect`, which is 0, all ranks are equal, and a lagging replica buffers no appends.
pub fn configure_log(scenario: Scenario) -> Scenario {
    scenario
        .set_parameter("always_suspect_leader", true)
        .set_parameter("election_rank", 0)
        .set_parameter("catch_up_buffer_bytes", 0)
        .allow_sampled_protocols(&["ReplicatedLog"])
        .omit_timers_in("ReplicatedLog")
}

/// Returns the setup step that elects the first leader of the group of `target`.
pub fn bootstrap_log(target: Target) -> Setup {
    Setup::start("recover", target)
}

/// Returns the scenarios of all suites.
pub fn list_scenarios() -> Vec<Scenario> {
    [
        quick::list_scenarios(),
        backups::list_scenarios(),
        candidates::list_scenarios(),
        catch_up::list_scenarios(),
        damage::list_scenarios(),
        divergence::list_scenarios(),
        failed_minority::list_scenarios(),
        exports::list_scenarios(),
        holds::list_scenarios(),
        lost_disks::list_scenarios(),
        nightly::list_scenarios(),
        operator::list_scenarios(),
        pipeline::list_scenarios(),
        partial_recovery::list_scenarios(),
        rebuilds::list_scenarios(),
        resumption::list_scenarios(),
        salvage::list_scenarios(),
        stored_history::list_scenarios(),
        superseded::list_scenarios(),
        timeouts::list_scenarios(),
        transfer::list_scenarios(),
        witnesses::list_scenarios(),
    ]
    .into_iter()
    .flatten()
    .flat_map(|scenario| scenario.expand_sizes())
    .map(other_timers::allow_other_timers)
    .map(Scenario::allow_sampled_variants)
    .collect()
}
