//! When a gateway sends its batches, and answers their requests.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER};
use crate::create_put;
use metastore::{describe_system, nodes, read};
use pavane::{Call, encode};
use pavane_core::{Membership, Message, Mode, Node, NodeConfig};
use pavane_simulation::Simulation;
use std::sync::Arc;

/// Starts the gateway of a cluster whose only shard is the group at index 0.
fn start_gateway() -> Node {
    let groups = [("shard", 1), ("sequencer", 1), ("gateway", 1)];
    let config = NodeConfig {
        membership: Arc::new(Membership::new(&describe_system(), &groups).unwrap()),
        node_index: 2,
        parameters: Arc::default(),
        seed: 0,
        mode: Mode::Production,
        volatile_fields: Vec::new(),
    };
    let mut gateway = Node::new(&nodes::gateway(), config);
    gateway.start(1).unwrap();
    assert_eq!(
        end_turn(&mut gateway),
        2,
        "the probes of the shard and the sequencer"
    );
    gateway
}

fn send_request<C: Call>(gateway: &mut Node, request: &C) {
    let mut requests = gateway.list_requests().iter();
    let index = requests.position(|info| info.name == C::NAME).unwrap();
    gateway.handle_request(0, index, &encode(request));
}

fn send_put_and_read(gateway: &mut Node, request_id: u64) {
    send_request(gateway, &create_put(request_id, &[("a", "1")]));
    let keys = vec!["b".into()];
    send_request(gateway, &read::Request { keys });
}

/// Ends a turn, and returns the number of its messages.
fn end_turn(gateway: &mut Node) -> usize {
    gateway.run_ready();
    std::iter::from_fn(|| gateway.poll_output()).count()
}

#[test]
fn requests_of_one_turn_share_messages_of_up_to_64() {
    let mut gateway = start_gateway();
    for (pair_count, expected) in [(1, 1), (32, 1), (33, 2)] {
        (0..pair_count).for_each(|request_id| send_put_and_read(&mut gateway, request_id));
        assert_eq!(end_turn(&mut gateway), expected, "{pair_count} pairs");
    }
}

#[test]
fn requests_of_several_turns_share_a_message_while_the_shard_is_held() {
    let mut gateway = start_gateway();
    gateway.set_group_held(0, true);
    for request_id in 0..3 {
        send_put_and_read(&mut gateway, request_id);
        assert_eq!(end_turn(&mut gateway), 0);
    }
    gateway.set_group_held(0, false);
    assert_eq!(end_turn(&mut gateway), 1);
}

/// Runs `cluster` for 20 ticks, and returns the sequencer's messages instead of delivering them.
fn withhold_cuts(cluster: &mut Cluster) -> Vec<Message> {
    let mut messages = Vec::new();
    for _ in 0..20 {
        cluster.run_tick();
        let withheld = cluster.messages.extract_if(.., |_, message| {
            message.header.sender.get_node_index() == Some(SEQUENCER)
        });
        messages.extend(withheld.map(|entry| entry.1));
    }
    messages
}

#[test]
fn a_read_waits_for_the_cut_of_its_value_but_not_for_that_of_its_batch() {
    let (mut cluster, gateway) = (Cluster::start(0, &[]), GATEWAYS[0]);
    Simulation::send_request(&mut cluster, gateway, &create_put(1, &[("{tag}a", "1")]));
    let mut first_cut = withhold_cuts(&mut cluster);
    first_cut.retain(|message| message.header.receiver.get_node_index() == Some(gateway));

    let keys = vec!["{tag}a".into()];
    let tokens = [
        Simulation::send_request(&mut cluster, gateway, &read::Request { keys }),
        Simulation::send_request(&mut cluster, gateway, &create_put(2, &[("{tag}b", "2")])),
    ];
    for (messages, expected) in [(Vec::new(), [false, false]), (first_cut, [true, false])] {
        cluster.machines[gateway].inbox.extend(messages);
        withhold_cuts(&mut cluster);
        assert_eq!(
            tokens.map(|token| cluster.responses.contains_key(&token)),
            expected
        );
    }
}

#[test]
fn concurrent_queries_share_fetches_of_the_newest_cut() {
    let mut cluster = Cluster::start(0, &[]);
    cluster.call(&create_put(1, &[("a", "1")])).unwrap();
    let request = read::Request {
        keys: vec!["a".into(), "b".into()],
    };
    let tokens = [(); 100].map(|()| Simulation::send_request(&mut cluster, GATEWAYS[0], &request));
    let mut message_count = 0;
    for _ in 0..4 {
        for message in withhold_cuts(&mut cluster) {
            let receiver = message.header.receiver.get_node_index();
            if receiver == Some(GATEWAYS[0]) {
                message_count += 1;
                cluster.machines[GATEWAYS[0]].inbox.extend([message]);
            }
        }
    }
    assert!(message_count < 10, "{message_count}");
    for token in tokens {
        let response = cluster.take_response::<read::Request>(token).unwrap();
        assert_eq!(response.unwrap().items[0].value, Some("1".into()));
    }
}
