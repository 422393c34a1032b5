//! Builds a scenario from its bounds.

use super::{bootstrap_log, configure_log, properties};
use crate::register::{nodes, read, write};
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
    pub writes: usize,
    pub reads: usize,
    pub heartbeats: usize,
    pub catch_ups: usize,
    pub restarts: usize,
    pub rejoins: usize,
    pub disks: &'static [Disk],
}

pub const NONE: Bounds = Bounds {
    has_leader: true,
    use_pre_vote: true,
    is_concurrent: false,
    elections: 0,
    recoveries: 0,
    writes: 0,
    reads: 0,
    heartbeats: 0,
    catch_ups: 0,
    restarts: 0,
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
    let mut scenario = configure_log(properties::add_log_properties(Scenario::new(format!(
        "{name}-{size}"
    ))))
    .add_nodes(nodes::replica(), size)
    .set_parameter("use_pre_vote", bounds.use_pre_vote)
    .limit_starts("elect", bounds.elections)
    .limit_starts("recover", bounds.recoveries)
    .limit_starts("send_heartbeat", bounds.heartbeats)
    .limit_starts("catch_up", bounds.catch_ups)
    .limit_starts("rejoin", bounds.rejoins)
    .allow_restarts(KIND, bounds.restarts, bounds.disks)
    .set_engine(Engine::Decoupled);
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

/// Requires that some execution puts each budget to use.
fn add_expectations(mut scenario: Scenario, bounds: Bounds) -> Scenario {
    let last_term = (usize::from(bounds.has_leader) + bounds.elections + bounds.recoveries) as u64;
    if bounds.elections + bounds.recoveries > 0 {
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
    if bounds.restarts > 0 && bounds.has_leader {
        scenario = scenario.expect_node("a replica restarts", |node| {
            node.get_role::<Replica>()
                .is_some_and(|replica| !replica.is_voting())
        });
    }
    scenario
}
