//! Runs one gateway of the packed fleet, 8 unreplicated shards and the sequencer without I/O, so that
//! Callgrind can count the instructions of a request (journal/deferred-responses.md).
//!
//! ```text
//! cargo build --release -p metastore --example request_cost
//! valgrind --tool=callgrind --toggle-collect='*run_gateway' target/release/examples/request_cost mixed
//! ```
//!
//! With the second argument `replicated`, each shard runs on a log of one replica. Further arguments
//! set integer parameters, as in `outcome_window=64`.

use metastore::{Condition, Key, Write, commit, describe_system, nodes, read, read_log};
use pavane::borsh::BorshDeserialize;
use pavane::bytes::Bytes;
use pavane::{Call, encode, encode_into, read_slice};
use pavane_core::{
    Header, Membership, Message, Mode, Node, NodeConfig, Output, ParameterValue, Parameters,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{sync::Arc, time::Duration};

#[global_allocator]
static ALLOCATOR: pavane::runtime::Allocator = pavane::runtime::Allocator;

const SHARD_COUNT: usize = 8;
const SEQUENCER: usize = SHARD_COUNT;
const GATEWAY: usize = SHARD_COUNT + 1;
const ROUND_COUNT: usize = 60;
const TURNS_PER_ROUND: usize = 3;
const TURN_INTERVAL: Duration = Duration::from_micros(3333);
const START_DURATION: Duration = TURN_INTERVAL.saturating_mul(300);

/// The name of a procedure, and its encoded parameters.
type Request = (&'static str, Vec<u8>);

#[derive(Default)]
struct Cluster {
    now: Duration,
    nodes: Vec<Node>,
    /// The encoded messages to each node.
    inputs: Vec<Vec<u8>>,
    client_output: Vec<u8>,
    response_count: usize,
}

impl Cluster {
    fn start(is_replicated: bool) -> Self {
        let mut kinds = vec![nodes::shard(); SHARD_COUNT];
        kinds.extend([nodes::sequencer(), nodes::gateway()]);
        let groups = Vec::from_iter(kinds.iter().map(|kind| (kind.name, 1)));
        let membership = match is_replicated {
            true => Membership::new(&describe_system(), &groups),
            false => Membership::without_replication(&describe_system(), &groups),
        };
        let (membership, mut cluster) = (Arc::new(membership.unwrap()), Self::default());
        let parameters = std::env::args().filter_map(|argument| {
            let (name, value) = argument.split_once('=')?;
            let value = value.parse().expect("a parameter is an integer");
            Some((name.to_owned(), ParameterValue::Integer(value)))
        });
        let parameters = Arc::new(Parameters(parameters.collect()));
        for (node_index, kind) in kinds.iter().enumerate() {
            let config = NodeConfig {
                membership: membership.clone(),
                node_index,
                parameters: parameters.clone(),
                seed: 0,
                mode: Mode::Production,
                volatile_fields: Vec::new(),
            };
            let mut node = Node::new(kind, config);
            node.start(node_index as u64 + 1).unwrap();
            cluster.nodes.push(node);
            cluster.inputs.push(Vec::new());
        }
        while cluster.now < START_DURATION {
            cluster.now += TURN_INTERVAL;
            (0..=GATEWAY).for_each(|node_index| cluster.run_turn(node_index, &[]));
        }
        cluster
    }

    fn run_turn(&mut self, node_index: usize, requests: &[Request]) {
        let node = &mut self.nodes[node_index];
        node.set_time(self.now);
        let buffer = Bytes::from(std::mem::take(&mut self.inputs[node_index]));
        let mut input = &buffer[..];
        while !input.is_empty() {
            let header = Header::deserialize(&mut input).unwrap();
            let payload = buffer.slice_ref(read_slice(&mut input).unwrap());
            let result = node.handle_message(Message { header, payload });
            // Until then a group may have no leader.
            assert!(result.is_ok() || self.now < START_DURATION, "{result:?}");
        }
        self.inputs[node_index] = buffer.into();
        self.inputs[node_index].clear();
        for (name, payload) in requests {
            let mut infos = node.list_requests().iter();
            let index = infos.position(|info| info.name == *name).unwrap();
            node.handle_request(0, index, payload);
        }
        node.run_ready();
        if let Some(write) = node.take_write() {
            node.handle_synced(write.offset + write.bytes.len() as u64);
        }
        self.client_output.clear();
        while let Some(output) = node.poll_output() {
            match output {
                Output::Message(message) => {
                    let member = message.header.receiver;
                    let receiver = member
                        .get_node_index()
                        .or(member.get_group_index())
                        .unwrap();
                    encode_into(&message, &mut self.inputs[receiver]);
                }
                Output::Response { result, .. } => {
                    self.client_output.extend_from_slice(&result.unwrap());
                    self.response_count += 1;
                }
                Output::Responses(batch) => {
                    for (_, payload) in batch.iter_responses() {
                        self.client_output.extend_from_slice(payload);
                        self.response_count += 1;
                    }
                }
                Output::Event(_) | Output::Watermark(_) => {}
            }
        }
    }

    #[inline(never)]
    fn run_gateway(&mut self, requests: &[Request]) {
        self.run_turn(GATEWAY, requests);
        std::hint::black_box(());
    }

    #[inline(never)]
    fn run_shards(&mut self) {
        (0..SHARD_COUNT).for_each(|node_index| self.run_turn(node_index, &[]));
    }

    #[inline(never)]
    fn run_sequencer(&mut self) {
        self.run_turn(SEQUENCER, &[]);
        std::hint::black_box(());
    }
}

fn format_key(index: u64) -> Key {
    format!("reference/{index:08}").into()
}

/// Writes `keys`. Several keys must be absent.
fn create_commit(request_id: u64, keys: &[Key], random: &mut ChaCha8Rng) -> Request {
    let create_condition = |key| Condition { key, version: None };
    let create_write = |key| Write {
        key,
        value: Some(vec![b'v'; random.random_range(64..=448)].into()),
    };
    let checked_keys = keys.iter().filter(|_| keys.len() > 1);
    let request = commit::Request {
        client_id: format!("client-{}", request_id % 1000).into(),
        request_id,
        conditions: checked_keys.cloned().map(create_condition).collect(),
        writes: keys.iter().cloned().map(create_write).collect(),
    };
    (commit::Request::NAME, encode(&request))
}

fn main() {
    const KEY_COUNT: u64 = 4096;
    let workload = std::env::args().nth(1).unwrap_or_default();
    let (read_count, put_count, transaction_count) = match workload.as_str() {
        "reads" => (768, 0, 0),
        "puts" => (0, 768, 0),
        "mixed" => (576, 192, 0),
        "reference" => (576, 192, 20),
        "transactions" => (0, 0, 200),
        "log" => (1, 0, 0),
        _ => panic!(
            "workload is {workload:?}, expected reads, puts, mixed, reference, transactions or log"
        ),
    };
    let is_replicated = std::env::args().nth(2).as_deref() == Some("replicated");
    let (mut cluster, random) = (
        Cluster::start(is_replicated),
        &mut ChaCha8Rng::seed_from_u64(1),
    );
    let preload = (0..KEY_COUNT).map(|index| {
        // A tenth of the entries of a page are transactions.
        let key_count = if workload == "log" && index % 10 == 0 {
            2
        } else {
            1
        };
        create_commit(
            index,
            &[index, KEY_COUNT + index].map(format_key)[..key_count],
            random,
        )
    });
    cluster.run_turn(GATEWAY, &Vec::from_iter(preload));
    while cluster.response_count < KEY_COUNT as usize {
        cluster.now += TURN_INTERVAL;
        (0..=GATEWAY).for_each(|node_index| cluster.run_turn(node_index, &[]));
    }
    cluster.response_count = 0;

    let (round_length, mut id) = (read_count + put_count + transaction_count, KEY_COUNT);
    for turn in 0..(ROUND_COUNT + 3) * TURNS_PER_ROUND {
        let has_requests = turn % TURNS_PER_ROUND == 0 && turn < ROUND_COUNT * TURNS_PER_ROUND;
        let requests = (0..if has_requests { round_length } else { 0 }).map(|_| {
            id += 1;
            let keys = vec![format_key(random.random_range(0..KEY_COUNT))];
            match random.random_range(0..round_length) {
                _ if workload == "log" => {
                    let (from, limit) = (1, KEY_COUNT as u32);
                    (
                        read_log::Request::NAME,
                        encode(&read_log::Request { from, limit }),
                    )
                }
                index if index < read_count => {
                    (read::Request::NAME, encode(&read::Request { keys }))
                }
                index if index < read_count + put_count => create_commit(id, &keys, random),
                _ => create_commit(id, &[2 * id, 2 * id + 1].map(format_key), random),
            }
        });
        let requests = Vec::from_iter(requests);
        cluster.now += TURN_INTERVAL;
        cluster.run_gateway(&requests);
        cluster.run_shards();
        cluster.run_sequencer();
    }
    assert_eq!(cluster.response_count, ROUND_COUNT * round_length);
    println!("{}", cluster.response_count);
}
