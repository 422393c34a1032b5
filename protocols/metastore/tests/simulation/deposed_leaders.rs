//! The store on the replicated log: a deposed leader keeps its state, and ends equal to its followers.

use crate::create_put;
use metastore::{commit, describe_system, nodes};
use pavane_core::{Membership, ParameterValue};
use pavane_simulation::Simulation;
use std::ops::Range;

/// Two shards and the sequencer.
const REPLICATED_GROUP_COUNT: usize = 3;
const GATEWAY: usize = 3 * REPLICATED_GROUP_COUNT;

fn list_replicas(group: usize) -> Range<usize> {
    3 * group..3 * group + 3
}

fn find_leader(simulation: &mut Simulation, group: usize) -> Option<usize> {
    let terms = list_replicas(group)
        .filter_map(|index| Some((simulation.get_node(index).get_leadership()?, index)));
    terms.max().map(|(_, index)| index)
}

/// Runs one tick, in which the node `isolated` exchanges no message with another, and must keep its state.
fn run_tick(simulation: &mut Simulation, isolated: Option<usize>) {
    simulation.advance_clock();
    let previous_index = isolated.map(|index| get_applied_index(simulation, index));
    for (sender, message) in simulation.run_machines() {
        let receiver = match message.header.receiver.get_group_index() {
            Some(group) => find_leader(simulation, group),
            None => message.header.receiver.get_node_index(),
        };
        if let Some(receiver) = receiver
            && (isolated == Some(sender)) == (isolated == Some(receiver))
        {
            simulation.machines[receiver].inbox.push_back(message);
        }
    }
    let applied_index = isolated.map(|index| get_applied_index(simulation, index));
    assert!(applied_index >= previous_index, "the role was reset");
}

/// Sends a put or a transaction in every tenth tick.
fn run_load(simulation: &mut Simulation, tick_count: usize, isolated: Option<usize>) {
    for _ in 0..tick_count / 10 {
        let number = simulation.allocate_number();
        let keys = [number % 101, number % 103 + 101].map(|key| key.to_string());
        let writes = keys.each_ref().map(|key| (key.as_str(), keys[0].as_str()));
        let write_count = 1 + usize::from(number.is_multiple_of(3));
        simulation.send_request(GATEWAY, &create_put(number, &writes[..write_count]));
        (0..10).for_each(|_| run_tick(simulation, isolated));
    }
}

fn get_applied_index(simulation: &mut Simulation, node_index: usize) -> u64 {
    let port = simulation.get_node(node_index).get_port();
    port.unwrap().get_applied_index()
}

#[test]
fn leaders_that_are_deposed_under_load_undo_their_last_batches() {
    let groups = [("shard", 3), ("shard", 3), ("sequencer", 3), ("gateway", 1)];
    let membership = Membership::new(&describe_system(), &groups).unwrap();
    let create_kind = |node_index: usize| match groups[node_index / 3].0 {
        "shard" => nodes::shard(),
        "sequencer" => nodes::sequencer(),
        _ => nodes::gateway(),
    };
    // With this `apply_bytes`, a rebuild would outlast a tick.
    let parameters = [
        ("apply_bytes", 4096),
        ("checkpoint_bytes", 4096),
        ("outcome_window", 64),
    ];
    let parameters = parameters.map(|(name, value)| (name, ParameterValue::Integer(value)));
    let simulation = &mut Simulation::start(membership, create_kind, parameters, 0);
    for group in (0..REPLICATED_GROUP_COUNT).cycle().take(6) {
        run_load(simulation, 1000, None);
        let leader = find_leader(simulation, group).unwrap();
        run_load(simulation, 2000, Some(leader));
        assert_eq!(simulation.get_node(leader).get_leadership(), None);
    }
    (0..10_000).for_each(|_| run_tick(simulation, None));

    let token = simulation.send_request(GATEWAY, &create_put(1 << 20, &[("last", "1")]));
    (0..500).for_each(|_| run_tick(simulation, None));
    let response = simulation.take_response::<commit::Request>(token);
    assert!(matches!(response, Some(Ok(_))), "{response:?}");
    for group in 0..2 {
        let mut stores = Vec::from_iter(list_replicas(group).map(|index| {
            let mut fields = simulation.get_node(index).describe_state().into_iter();
            fields.find(|(name, _)| name.ends_with(".store")).unwrap()
        }));
        stores.dedup();
        assert_eq!(stores.len(), 1, "the replicas of group {group} differ");
    }
}
