//! When a gateway sends its batches, and answers their requests.

use crate::cluster::{Cluster, GATEWAYS, SEQUENCER, SHARD_COUNT};
use crate::create_put;
use metastore::{compute_shard_index, describe_system, nodes, read};
use pavane::{Call, encode};
use pavane_core::{Input, Membership, Message, Mode, Node, NodeConfig, Output};
use pavane_simulation::Simulation;
use std::{sync::Arc, time::Duration};
use two_phase_commit::Participant;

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
fn requests_of_one_turn_share_messages_of_up_to_256() {
    let mut gateway = start_gateway();
    for (pair_count, expected) in [(1, 1), (128, 1), (129, 2)] {
        (0..pair_count).for_each(|request_id| send_put_and_read(&mut gateway, request_id));
        assert_eq!(end_turn(&mut gateway), expected, "{pair_count} pairs");
    }
}

#[test]
fn reads_of_one_key_share_its_entry_only_in_an_unsent_batch() {
    let mut gateway = start_gateway();
    let mut measure_message = |keys: &[&str]| {
        for &key in keys {
            send_request(
                &mut gateway,
                &read::Request {
                    keys: vec![key.into()],
                },
            );
        }
        gateway.run_ready();
        match gateway.poll_output() {
            Some(Output::Message(message)) => message.payload.len(),
            output => panic!("{output:?} is no batch"),
        }
    };
    let length = measure_message(&["a", "b"]);
    assert_eq!(measure_message(&["a", "b", "a", "a", "b"]), length);
    assert!(measure_message(&["a", "b", "c"]) > length);
}

/// Of 100 keys, some share their byte of the hash. The copies of the large values exceed what one reply gives.
#[test]
fn merged_reads_get_the_values_of_their_own_keys() {
    for (key_count, value_bytes) in [(100, 8), (3, 100 << 10)] {
        let mut cluster = Cluster::start(0, &[]);
        let create_pair = |index: u64| {
            (
                format!("{{tag}}{index}"),
                format!("{index:08}").repeat(value_bytes / 8),
            )
        };
        for index in 0..key_count {
            let (key, value) = create_pair(index);
            cluster
                .call(&create_put(index + 1, &[(&key, &value)]))
                .unwrap();
        }
        let pairs = (0..8 * key_count).map(|index| create_pair(index * 7 % key_count));
        let reads = Vec::from_iter(pairs.map(|(key, value)| {
            let request = read::Request {
                keys: vec![key.clone().into()],
            };
            (
                Simulation::send_request(&mut cluster, GATEWAYS[0], &request),
                key,
                value,
            )
        }));
        for (token, key, value) in reads {
            let item = cluster
                .wait_for_response::<read::Request>(token)
                .unwrap()
                .items
                .remove(0);
            assert!((item.key, item.value) == (key.into(), Some(value.into())));
        }
    }
}

#[test]
fn malformed_parameters_are_refused_without_an_effect() {
    let mut cluster = Cluster::start(0, &[]);
    let request = read::Request {
        keys: vec!["a".into()],
    };
    for (name, bytes) in [
        ("commit", encode(&create_put(1, &[("a", "1")]))),
        ("read", encode(&request)),
    ] {
        for payload in [&bytes[..bytes.len() - 1], &[&bytes[..], &[0]].concat(), &[]] {
            let token = cluster.send_payload(GATEWAYS[0], name, payload);
            let refusal = cluster
                .wait_for_response::<read::Request>(token)
                .unwrap_err();
            assert!(
                refusal
                    .message
                    .starts_with(&format!("malformed parameters of `{name}`")),
                "{refusal}"
            );
        }
    }
    assert_eq!(cluster.call(&request).unwrap().items[0].value, None);
}

#[test]
fn requests_of_several_turns_share_a_message_while_the_shard_is_held() {
    let mut gateway = start_gateway();
    gateway.handle_input(Input::GroupHold {
        group_index: 0,
        is_held: true,
    });
    for request_id in 0..3 {
        send_put_and_read(&mut gateway, request_id);
        assert_eq!(end_turn(&mut gateway), 0);
    }
    gateway.handle_input(Input::GroupHold {
        group_index: 0,
        is_held: false,
    });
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
        // The gateway forwards the cut after the first of these periods.
        withhold_cuts(&mut cluster);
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

#[test]
fn overlapping_puts_stop_being_prepared_after_the_last_transaction_on_their_key() {
    let (mut cluster, mut request_id) = (Cluster::start(0, &[]), 0);
    let mut send_puts = |cluster: &mut Cluster, tick_count: u32| {
        for _ in 0..tick_count {
            request_id += 1;
            cluster.send_request(&create_put(request_id, &[("a", "1")]));
            cluster.run_tick();
        }
        let roles = cluster
            .get_node(compute_shard_index(b"a", SHARD_COUNT))
            .list_roles();
        let shard = roles
            .iter()
            .find_map(|role| role.downcast_ref::<Participant>());
        shard.unwrap().own_part_count
    };
    let mut transaction = create_put(1, &[("a", "2"), ("b", "2"), ("c", "2"), ("d", "2")]);
    transaction.client_id = "other".into();
    cluster.send_request(&transaction);
    let prepared_count = send_puts(&mut cluster, 1000);
    assert!(prepared_count > 100, "{prepared_count}");
    assert_eq!(send_puts(&mut cluster, 1000), prepared_count);
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(cluster.responses.values().flatten().count(), 2001);
}

#[test]
fn a_lost_batch_is_repeated_in_one_message_for_its_reads_and_one_for_its_commits() {
    let mut gateway = start_gateway();
    (0..32).for_each(|request_id| send_put_and_read(&mut gateway, request_id));
    let list_parts = |gateway: &mut Node| {
        gateway.run_ready();
        let outputs = std::iter::from_fn(|| gateway.poll_output());
        Vec::from_iter(outputs.filter_map(|output| match output {
            Output::Message(message) => Some(message.header.part),
            _ => None,
        }))
    };
    let batch_part = list_parts(&mut gateway)[0];
    gateway.set_time(Duration::from_millis(2001));
    let parts = list_parts(&mut gateway);
    assert_eq!(parts.iter().filter(|&&part| part == batch_part).count(), 2);
}
