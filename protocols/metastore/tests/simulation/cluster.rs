//! Production nodes on a simulated clock, network and disks. It is deterministic.
//!
//! Shards and the sequencer run as plain roles, whose restart stands for a failover.

use metastore::{describe_system, nodes};
use pavane::bytes::Bytes;
use pavane::{Call, NodeKind, Refusal, decode, encode};
use pavane_core::{
    Membership, Message, Mode, Node, NodeConfig, Output, ParameterValue, Parameters,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};

pub const TICK: Duration = Duration::from_millis(1);
pub const SHARD_COUNT: usize = 4;
pub const SEQUENCER: usize = SHARD_COUNT;
pub const GATEWAYS: [usize; 2] = [SEQUENCER + 1, SEQUENCER + 2];
pub const STORAGE_NODES: [usize; 3] = [SEQUENCER + 3, SEQUENCER + 4, SEQUENCER + 5];
const NODE_COUNT: usize = SEQUENCER + 6;

fn get_kind(node_index: usize) -> NodeKind {
    match node_index {
        ..SEQUENCER => nodes::shard(),
        SEQUENCER => nodes::sequencer(),
        _ if GATEWAYS.contains(&node_index) => nodes::gateway(),
        _ => nodes::storage(),
    }
}

#[derive(Default)]
pub struct Machine {
    node: Option<Node>,
    /// The synced records, with their offsets.
    pub records: VecDeque<(u64, Vec<u8>)>,
    /// A record that is synced in the next tick.
    unsynced_record: Option<(u64, Vec<u8>)>,
}

pub struct Cluster {
    pub now: Duration,
    pub random: ChaCha8Rng,
    /// The probability that a message is lost.
    pub loss_probability: f64,
    /// The probability that a message takes up to a second, instead of up to three ticks.
    pub delay_probability: f64,
    /// The nodes that neither send nor receive messages, nor get requests.
    pub isolated_nodes: Vec<usize>,
    pub machines: Vec<Machine>,
    membership: Arc<Membership>,
    parameters: Arc<Parameters>,
    /// By the time of arrival and a unique number.
    pub messages: BTreeMap<(Duration, u64), Message>,
    pub responses: BTreeMap<u64, Result<Bytes, Refusal>>,
    /// The source of request tokens, boot nonces and seeds.
    last_number: u64,
}

impl Cluster {
    pub fn start(seed: u64, parameters: &[(&str, u64)]) -> Self {
        let groups: Vec<_> = (0..NODE_COUNT)
            .map(|index| (get_kind(index).name, 1))
            .collect();
        let parameters = parameters
            .iter()
            .map(|&(name, value)| (name.into(), ParameterValue::Integer(value)));
        let mut cluster = Self {
            now: Duration::ZERO,
            random: ChaCha8Rng::seed_from_u64(seed),
            loss_probability: 0.0,
            delay_probability: 0.0,
            isolated_nodes: Vec::new(),
            machines: (0..NODE_COUNT).map(|_| Machine::default()).collect(),
            membership: Arc::new(
                Membership::without_replication(&describe_system(), &groups).unwrap(),
            ),
            parameters: Arc::new(Parameters(parameters.collect())),
            messages: BTreeMap::new(),
            responses: BTreeMap::new(),
            last_number: seed << 32,
        };
        (0..NODE_COUNT).for_each(|index| cluster.restart_node(index));
        cluster
    }

    /// Ends the process and loses its unsynced write.
    pub fn kill_node(&mut self, node_index: usize) {
        self.machines[node_index].node = None;
        self.machines[node_index].unsynced_record = None;
    }

    pub fn restart_node(&mut self, node_index: usize) {
        self.kill_node(node_index);
        self.last_number += 1;
        let config = NodeConfig {
            membership: self.membership.clone(),
            node_index,
            parameters: self.parameters.clone(),
            seed: self.last_number,
            mode: Mode::Production,
            volatile_fields: Vec::new(),
        };
        let mut node = Node::new(&get_kind(node_index), config);
        for (offset, record) in &self.machines[node_index].records {
            node.recover(*offset, record).unwrap();
        }
        node.set_time(self.now);
        node.start(self.last_number).unwrap();
        self.machines[node_index].node = Some(node);
    }

    pub fn get_node(&mut self, node_index: usize) -> &mut Node {
        self.machines[node_index]
            .node
            .as_mut()
            .expect("the node runs")
    }

    /// Sends `request` to a random gateway, and returns the token of its response.
    pub fn send_request<C: Call>(&mut self, request: &C) -> u64 {
        self.last_number += 1;
        let mut gateways = GATEWAYS.to_vec();
        gateways.retain(|gateway| !self.isolated_nodes.contains(gateway));
        let (token, gateway) = (
            self.last_number,
            gateways[self.random.random_range(0..gateways.len())],
        );
        let node = self.get_node(gateway);
        let request_index = node
            .list_requests()
            .iter()
            .position(|info| info.name == C::NAME)
            .unwrap();
        node.handle_request(token, request_index, &encode(request));
        token
    }

    pub fn take_response<C: Call>(&mut self, token: u64) -> Option<Result<C::Response, Refusal>> {
        Some(
            self.responses
                .remove(&token)?
                .map(|payload| decode(&payload).unwrap()),
        )
    }

    /// Sends `request` and runs until it is answered.
    pub fn call<C: Call>(&mut self, request: &C) -> Result<C::Response, Refusal> {
        let token = self.send_request(request);
        let deadline = self.now + Duration::from_secs(60);
        loop {
            if let Some(response) = self.take_response::<C>(token) {
                return response;
            }
            assert!(self.now < deadline, "{request:?} has no response");
            self.run_tick();
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.run_tick());
    }

    pub fn run_tick(&mut self) {
        self.now += TICK;
        for node in self
            .machines
            .iter_mut()
            .filter_map(|machine| machine.node.as_mut())
        {
            node.set_time(self.now);
        }
        while let Some(entry) = self
            .messages
            .first_entry()
            .filter(|entry| entry.key().0 <= self.now)
        {
            let message = entry.remove();
            if let Some(node) =
                &mut self.machines[message.header.receiver.get_node_index().unwrap()].node
            {
                node.handle_message(message).unwrap();
            }
        }
        let outputs: Vec<_> = self
            .machines
            .iter_mut()
            .flat_map(Machine::run_node)
            .collect();
        for output in outputs {
            match output {
                Output::Message(message) => self.send_message(message),
                Output::Response { token, result } => drop(self.responses.insert(token, result)),
                Output::Event(_) => {}
            }
        }
    }

    fn send_message(&mut self, message: Message) {
        let tick_limit = if self.random.random_bool(self.delay_probability) {
            1000
        } else {
            3
        };
        let arrival = self.now + TICK * self.random.random_range(1..=tick_limit);
        self.last_number += 1;
        let is_isolated = [message.header.sender, message.header.receiver]
            .iter()
            .any(|member| {
                self.isolated_nodes
                    .contains(&member.get_node_index().unwrap())
            });
        if !self.random.random_bool(self.loss_probability) && !is_isolated {
            self.messages.insert((arrival, self.last_number), message);
        }
    }
}

impl Machine {
    fn run_node(&mut self) -> Vec<Output> {
        let Some(node) = &mut self.node else {
            return Vec::new();
        };
        if let Some((offset, record)) = self.unsynced_record.take() {
            node.handle_synced(offset + record.len() as u64);
            self.records.push_back((offset, record));
            while self
                .records
                .get(1)
                .is_some_and(|next| next.0 <= node.get_retained_offset())
            {
                self.records.pop_front();
            }
        }
        node.run_ready();
        self.unsynced_record = node.take_write().map(|write| (write.offset, write.bytes));
        std::iter::from_fn(|| node.poll_output()).collect()
    }
}
