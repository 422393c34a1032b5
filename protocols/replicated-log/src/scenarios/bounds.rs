//! Builds a scenario from its bounds.

use super::{bootstrap_log, configure_log, properties};
use crate::register::{nodes, read, write};
use crate::replica::VotingStatus;
use crate::{Elected, Replica};
use pavane::checker::prelude::*;

pub const KIND: &str = "replica";

/// The budgets of a scenario, beyond its setup. Each election also appends the first entry of its
/// term, and each rejoin appends an entry.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// Whether the setup elects the leader of term 1. Otherwise the group has just been created.
    pub has_leader: bool,
    pub use_pre_vote: bool,
    /// Whether each request has its own client. Otherwise one client writes and then reads.
    pub is_concurrent: bool,
    pub elections: usize,
    pub recoveries: usize,
    pub transfers: usize,
    pub writes: usize,
    pub reads: usize,
    pub heartbeats: usize,
    pub catch_ups: usize,
    pub restarts: usize,
    /// Whether every replica may restart once, instead of `restarts` in all. Such a restart is a
    /// local step, so it covers more and adds no search states.
    pub can_all_restart: bool,
    pub rejoins: usize,
    pub disks: &'static [Disk],
}

pub const NONE: Bounds = Bounds {
    has_leader: true,
    use_pre_vote: true,
    is_concurrent: false,
    elections: 0,
    recoveries: 0,
    transfers: 0,
    writes: 0,
    reads: 0,
    heartbeats: 0,
    catch_ups: 0,
    restarts: 0,
    can_all_restart: false,
    rejoins: 0,
    disks: &[Disk::Intact, Disk::Old, Disk::Empty],
};

pub fn create_write(key: u32, number: usize) -> write::Request {
    write::Request {
        key,
        value: number.to_string(),
    }
}

/// Creates the scenario `name-SIZE`, whose requests use one key.
pub fn create_scenario(name: &str, size: usize, bounds: Bounds) -> Scenario {
    let can_forget_bootstrap =
        bounds.can_all_restart && bounds.disks.contains(&Disk::Old) && bounds.recoveries > 0;
    let scenario = Scenario::new(format!("{name}-{size}"));
    let mut scenario = configure_log(properties::add_log_properties(
        scenario,
        can_forget_bootstrap,
    ))
    .add_nodes(nodes::replica(), size)
    .set_parameter("use_pre_vote", bounds.use_pre_vote)
    .limit_starts("elect", bounds.elections)
    .limit_starts("recover", bounds.recoveries)
    .limit_starts("transfer_leadership", bounds.transfers)
    .limit_starts("send_heartbeat", bounds.heartbeats)
    .limit_starts("catch_up", bounds.catch_ups)
    .limit_starts("rejoin", bounds.rejoins)
    // A restart ends requests with an unknown outcome anyway, since each spans several steps.
    .allow_losses(0)
    .set_engine(Engine::Decoupled);
    if bounds.can_all_restart {
        scenario = scenario.allow_restarts_per_node(KIND, 1, bounds.disks);
    } else if bounds.restarts > 0 {
        scenario = scenario.allow_restarts(KIND, bounds.restarts, bounds.disks);
    }
    if bounds.has_leader {
        scenario = scenario.add_setup(bootstrap_log(Target::node(KIND, 0)));
    }
    let writes = (0..bounds.writes).map(|number| create_write(0, number));
    let reads = (0..bounds.reads).map(|_| read::Request { key: 0 });
    if bounds.is_concurrent {
        scenario = writes.fold(scenario, |scenario, write| {
            scenario.add_request(KIND, write)
        });
        scenario = reads.fold(scenario, |scenario, read| scenario.add_request(KIND, read));
    } else if bounds.writes + bounds.reads > 0 {
        let client = writes.fold(Client::new(), |client, write| client.send(KIND, write));
        scenario = scenario.add_client(reads.fold(client, |client, read| client.send(KIND, read)));
    }
    // Without a read every history is linearizable, and recording it only multiplies the states.
    if bounds.reads > 0 {
        scenario = scenario.require_linearizability(properties::create_register_model());
    }
    add_expectations(scenario, bounds)
}

/// Like [`create_scenario`], after a setup that has committed a checkpoint pass of several entries.
/// Only that pass holds key 0.
pub fn create_compacted_scenario(name: &str, size: usize, bounds: Bounds) -> Scenario {
    let mut scenario = create_scenario(name, size, bounds)
        .set_parameter("checkpoint_bytes", 1)
        .set_parameter("checkpoint_chunk_bytes", 1);
    for key in [0, 1, 1, 1, 1] {
        scenario = scenario.add_setup(Setup::request(KIND, create_write(key, 9)));
    }
    scenario.expect_node("a replica drops the first write", |node| {
        node.get_role::<Replica>()
            .is_some_and(|replica| replica.get_base().index >= 2)
    })
}

/// Turns on leader stickiness, stepping down and the timeouts of all gathers.
pub fn enable_timers(scenario: Scenario) -> Scenario {
    scenario
        .set_parameter("always_suspect_leader", false)
        // With the checker's slowest disk, a leader steps down after two of these instead of one.
        .set_parameter("quorum_timeout", std::time::Duration::from_secs(120))
        .limit_starts("suspect_leader", UNLIMITED)
        .limit_starts("step_down", UNLIMITED)
        .limit_timeouts(UNLIMITED)
}

/// Requires that some execution puts each budget to use.
fn add_expectations(mut scenario: Scenario, bounds: Bounds) -> Scenario {
    let election_count = bounds.elections + bounds.recoveries + bounds.transfers;
    let last_term = (usize::from(bounds.has_leader) + election_count) as u64;
    if election_count > 0 {
        scenario = scenario.expect_event("every election succeeds", move |event: &Elected| {
            event.term == last_term
        });
    }
    if bounds.writes > 0 {
        scenario =
            scenario.expect_response("a write is acknowledged", |_: &write::Request, _| true);
    }
    if bounds.writes > 0 && bounds.reads > 0 {
        scenario = scenario
            .expect_response("a read returns a write", |_: &read::Request, value| {
                value.is_some()
            });
    }
    if bounds.has_leader && (bounds.can_all_restart || bounds.restarts > 0) {
        scenario = scenario.expect_node("a replica restarts", |node| {
            node.get_role::<Replica>()
                .is_some_and(|replica| !replica.is_voting())
        });
    }
    if bounds.rejoins > 0 {
        scenario = scenario.expect_node("a replica is admitted", |node| {
            node.get_role::<Replica>()
                .is_some_and(|replica| matches!(replica.voting_status, VotingStatus::Admitted(_)))
        });
    }
    scenario
}
