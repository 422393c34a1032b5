//! Runs two groups of three replicas, the sequencer and some gateways on one thread without I/O, under the
//! reference mix. It prints the time of each role for a commit with its three reads.
//!
//! ```text
//! cargo run --release -p metastore --example shard_cost -- [KEY_COUNT [COMMITS_PER_ROUND [COMMIT_COUNT [GATEWAY_COUNT]]]]
//! valgrind --tool=callgrind --toggle-collect='*run_leader' target/release/examples/shard_cost 20000 400 40000
//! ```

use metastore::{CommitResponse, Condition, Key, Write, commit, describe_system, nodes, read};
use pavane::{
    Call, borsh::BorshDeserialize, bytes::Bytes, decode, encode, encode_into, read_slice,
};
use pavane_core::{Header, Membership, Message, Mode, Node, NodeConfig, Output};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::{Duration, Instant};
use std::{collections::HashMap, hint::black_box, sync::Arc};

#[global_allocator]
static ALLOCATOR: pavane::runtime::Allocator = pavane::runtime::Allocator;

const GROUP_COUNT: usize = 2;
const REPLICA_COUNT: usize = 3;
const FIRST_GATEWAY: usize = (GROUP_COUNT + 1) * REPLICA_COUNT;
const READ_TOKEN: u64 = 0;
const CLIENT_COUNT: u64 = 10_000;
const ROUND_INTERVAL: Duration = Duration::from_millis(2);
const ROLE_NAMES: [&str; 4] = ["leader", "followers", "sequencer", "gateways"];

/// The name of a procedure, a token, and the encoded parameters.
type Request = (&'static str, u64, Vec<u8>);

struct Cluster {
    now: Duration,
    nodes: Vec<Node>,
    /// The encoded messages to each node.
    inputs: Vec<Vec<u8>>,
    responses: Vec<(u64, Bytes)>,
    /// In the order of [`ROLE_NAMES`].
    busy_times: [Duration; 4],
}

impl Cluster {
    fn start(gateway_count: usize) -> Self {
        let mut groups = vec![(nodes::shard(), REPLICA_COUNT); GROUP_COUNT];
        groups.push((nodes::sequencer(), REPLICA_COUNT));
        groups.extend(vec![(nodes::gateway(), 1); gateway_count]);
        let sizes = Vec::from_iter(groups.iter().map(|(kind, size)| (kind.name, *size)));
        let membership = Arc::new(Membership::new(&describe_system(), &sizes).unwrap());
        let kinds = groups.iter().flat_map(|(kind, size)| vec![kind; *size]);
        let nodes = Vec::from_iter(kinds.enumerate().map(|(node_index, kind)| {
            let config = NodeConfig {
                membership: membership.clone(),
                node_index,
                parameters: Default::default(),
                seed: node_index as u64,
                mode: Mode::Production,
                volatile_fields: Vec::new(),
            };
            let mut node = Node::new(kind, config);
            node.start(node_index as u64 + 1).unwrap();
            node
        }));
        let mut cluster = Self {
            now: Duration::ZERO,
            inputs: vec![Vec::new(); nodes.len()],
            nodes,
            responses: Vec::new(),
            busy_times: Default::default(),
        };
        (0..2000).for_each(|_| cluster.run_round(&[], false));
        cluster
    }

    fn find_leader(&self, group_index: usize) -> Option<usize> {
        let mut indices = group_index * REPLICA_COUNT..(group_index + 1) * REPLICA_COUNT;
        indices.find(|&index| self.nodes[index].get_leadership().is_some())
    }

    fn run_turn(&mut self, node_index: usize, requests: &[Request]) {
        let node = &mut self.nodes[node_index];
        node.set_time(self.now);
        let buffer = Bytes::from(std::mem::take(&mut self.inputs[node_index]));
        let mut input = &buffer[..];
        while !input.is_empty() {
            let header = Header::deserialize(&mut input).unwrap();
            let payload = buffer.slice_ref(read_slice(&mut input).unwrap());
            _ = node.handle_message(Message { header, payload });
        }
        self.inputs[node_index] = Vec::with_capacity(buffer.len() * 2);
        for (name, token, payload) in requests {
            let index = (node.list_requests().iter()).position(|info| info.name == *name);
            node.handle_request(*token, index.unwrap(), payload);
        }
        node.run_ready();
        if let Some(write) = node.take_write() {
            node.handle_synced(write.offset + write.bytes.len() as u64);
        }
        while let Some(output) = self.nodes[node_index].poll_output() {
            match output {
                Output::Message(message) => {
                    let member = message.header.receiver;
                    let receiver = (member.get_node_index())
                        .or_else(|| self.find_leader(member.get_group_index()?));
                    if let Some(receiver) = receiver {
                        encode_into(&message, &mut self.inputs[receiver]);
                    }
                }
                Output::Response { token, result } => self.responses.push((token, result.unwrap())),
                Output::Responses(batch) => {
                    let commits = batch
                        .iter_responses()
                        .filter(|response| response.0 != READ_TOKEN);
                    self.responses.extend(
                        commits.map(|(token, payload)| (token, Bytes::copy_from_slice(payload))),
                    );
                }
                _ => {}
            }
        }
    }

    #[inline(never)]
    fn run_leader(&mut self, node_index: usize) {
        self.run_turn(node_index, &[]);
        black_box("leader");
    }

    #[inline(never)]
    fn run_follower(&mut self, node_index: usize) {
        self.run_turn(node_index, &[]);
        black_box("follower");
    }

    #[inline(never)]
    fn run_sequencer(&mut self, node_index: usize) {
        self.run_turn(node_index, &[]);
        black_box("sequencer");
    }

    fn run_replica(&mut self, node_index: usize, is_measured: bool) {
        if !is_measured {
            return self.run_turn(node_index, &[]);
        }
        let start_time = Instant::now();
        let role_index = match self.nodes[node_index].get_leadership() {
            _ if node_index >= GROUP_COUNT * REPLICA_COUNT => 2,
            Some(_) => 0,
            None => 1,
        };
        [Self::run_leader, Self::run_follower, Self::run_sequencer][role_index](self, node_index);
        self.busy_times[role_index] += start_time.elapsed();
    }

    /// Gives each gateway its share of `requests`, and each group one round.
    fn run_round(&mut self, requests: &[Request], is_measured: bool) {
        self.now += ROUND_INTERVAL;
        let (start_time, mut shares) = (
            Instant::now(),
            requests.chunks(requests.len() / (self.nodes.len() - FIRST_GATEWAY) + 1),
        );
        for node_index in FIRST_GATEWAY..self.nodes.len() {
            self.run_turn(node_index, shares.next().unwrap_or_default());
        }
        self.busy_times[3] += start_time.elapsed() * u32::from(is_measured);
        for group_index in 0..=GROUP_COUNT {
            let leader = self.find_leader(group_index);
            let indices = group_index * REPLICA_COUNT..(group_index + 1) * REPLICA_COUNT;
            let followers = indices.filter(|&index| Some(index) != leader);
            for node_index in leader.into_iter().chain(followers) {
                self.run_replica(node_index, is_measured);
            }
        }
    }
}

struct Load {
    random: ChaCha8Rng,
    /// The last acknowledged version of each key.
    versions: Vec<Option<u64>>,
    /// The keys of each unanswered commit, by its request id.
    pending_keys: HashMap<u64, Vec<usize>>,
    last_request_id: u64,
    commit_count: u32,
}

fn format_key(index: usize) -> Key {
    format!("reference/{index:08}").into()
}

impl Load {
    /// Approximates a Zipf distribution by a continuous one. `stride` selects the ranking.
    fn draw_key(&mut self, exponent: f64, stride: usize) -> usize {
        let (key_count, power) = (self.versions.len(), 1.0 - exponent);
        let total = (key_count as f64).powf(power) - 1.0;
        let rank = (self.random.random::<f64>() * total + 1.0).powf(1.0 / power);
        rank as usize * stride % key_count
    }

    fn create_commit(&mut self, indices: Vec<usize>, is_conditional: bool) -> Request {
        self.last_request_id += 1;
        let request_id = self.last_request_id;
        let create_condition = |&index: &usize| Condition {
            key: format_key(index),
            version: self.versions[index],
        };
        let conditions = indices
            .iter()
            .filter(|_| is_conditional)
            .map(create_condition)
            .collect();
        let create_write = |&index: &usize| {
            let length = 64.0 - 192.0 * self.random.random::<f64>().max(0.007).ln();
            let mut value = vec![0; length as usize];
            self.random.fill_bytes(&mut value);
            Write {
                key: format_key(index),
                value: Some(value.into()),
            }
        };
        let request = commit::Request {
            writes: indices.iter().map(create_write).collect(),
            client_id: format!(
                "bench-0badcafe-{:05}",
                self.random.random_range(0..CLIENT_COUNT)
            )
            .into(),
            request_id,
            conditions,
        };
        self.pending_keys.insert(request_id, indices);
        (commit::Request::NAME, request_id, encode(&request))
    }

    fn draw_request(&mut self) -> Request {
        let key_count = match self.random.random_range(0..400) {
            ..300 => {
                let keys = vec![format_key(self.draw_key(0.99, 7919))];
                return (
                    read::Request::NAME,
                    READ_TOKEN,
                    encode(&read::Request { keys }),
                );
            }
            300..375 => {
                let index = self.draw_key(0.99, 7919);
                return self.create_commit(vec![index], false);
            }
            375..390 => 1,
            390..399 => 2,
            _ => 4,
        };
        // Consecutive draws alternate between the groups, as the keys of a transaction do.
        let first_group = self.random.random_range(0..GROUP_COUNT);
        let indices = (first_group..first_group + key_count).map(|group_index| {
            loop {
                let index = self.draw_key(0.6, 104_729);
                if two_phase_commit::compute_shard_index(&format_key(index), GROUP_COUNT)
                    == group_index % GROUP_COUNT
                {
                    return index;
                }
            }
        });
        let indices = indices.collect();
        self.create_commit(indices, true)
    }

    fn record_responses(&mut self, cluster: &mut Cluster) {
        for (token, response) in cluster.responses.drain(..) {
            if let Some(indices) = self.pending_keys.remove(&token)
                && let CommitResponse::Committed { version, .. } = decode(&response).unwrap()
            {
                self.commit_count += 1;
                for index in indices {
                    self.versions[index] = self.versions[index].max(Some(version));
                }
            }
        }
    }

    fn finish_commits(&mut self, cluster: &mut Cluster, is_measured: bool) {
        while !self.pending_keys.is_empty() {
            cluster.run_round(&[], is_measured);
            self.record_responses(cluster);
        }
    }
}

fn main() {
    let mut arguments = std::env::args()
        .skip(1)
        .map(|text| text.parse().expect("an argument is a count"));
    let [key_count, round_length, commit_count, gateway_count] =
        [1_000_000, 400, 600_000, 4].map(|default: usize| arguments.next().unwrap_or(default));
    pavane::runtime::disable_huge_pages();
    pavane::runtime::Allocator::delay_purging();
    let cluster = &mut Cluster::start(gateway_count);
    let mut load = Load {
        random: ChaCha8Rng::seed_from_u64(1),
        versions: vec![None; key_count],
        pending_keys: HashMap::new(),
        last_request_id: 0,
        commit_count: 0,
    };
    for indices in Vec::from_iter(0..key_count).chunks(1000) {
        let requests = indices
            .iter()
            .map(|&index| load.create_commit(vec![index], false));
        cluster.run_round(&Vec::from_iter(requests), false);
        load.record_responses(cluster);
    }
    load.finish_commits(cluster, false);
    load.commit_count = 0;
    for _ in 0..commit_count / (round_length * GROUP_COUNT) {
        let requests = (0..4 * round_length * GROUP_COUNT).map(|_| load.draw_request());
        cluster.run_round(&Vec::from_iter(requests), true);
        load.record_responses(cluster);
    }
    load.finish_commits(cluster, true);
    print!("{} commits", load.commit_count);
    for (name, time) in ROLE_NAMES.iter().zip(cluster.busy_times) {
        print!(", {name} {:.2?}", time / load.commit_count);
    }
    println!();
}
