//! Production nodes on a simulated clock and simulated disks, for the tests of protocols.
//!
//! A [`Simulation`] is deterministic. A test drops the messages that [`Simulation::run_machines`]
//! returns, or delays them in a [`Network`]. The functions panic where a node fails.

#![warn(missing_docs)]

mod machine;
mod network;

pub use machine::{Machine, Records};
pub use network::Network;

use bytes::Bytes;
use pavane_core::{
    Call, Membership, Message, Mode, Node, NodeConfig, NodeKind, Output, ParameterValue,
    Parameters, Refusal, Watermark, decode, encode,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The resolution of the clock.
pub const TICK: Duration = Duration::from_millis(1);

/// The machines of a cluster, and their clock.
pub struct Simulation {
    /// The simulated time.
    pub now: Duration,
    /// By node index.
    pub machines: Vec<Machine>,
    /// The responses that were not taken, by token.
    pub responses: BTreeMap<u64, Result<Bytes, Refusal>>,
    /// The watermarks of the responses that [`Self::take_response`] has not taken, by token.
    pub watermarks: BTreeMap<u64, Watermark>,
    kinds: Vec<NodeKind>,
    membership: Arc<Membership>,
    /// The running nodes that have an earlier one.
    outdated_nodes: std::collections::BTreeSet<usize>,
    parameters: Arc<Parameters>,
    last_number: u64,
}

impl Simulation {
    /// Starts each node with an empty disk. `get_kind` takes a node index, and `seed` selects the
    /// random numbers of the nodes.
    pub fn start<'a>(
        membership: Membership,
        get_kind: impl Fn(usize) -> NodeKind,
        parameters: impl IntoIterator<Item = (&'a str, ParameterValue)>,
        seed: u64,
    ) -> Self {
        let node_count = membership.get_node_count();
        let parameters = parameters.into_iter();
        let parameters = parameters.map(|(name, value)| (name.into(), value));
        let mut simulation = Self {
            now: Duration::ZERO,
            machines: (0..node_count).map(|_| Machine::default()).collect(),
            responses: BTreeMap::new(),
            watermarks: BTreeMap::new(),
            kinds: (0..node_count).map(get_kind).collect(),
            membership: Arc::new(membership),
            outdated_nodes: Default::default(),
            parameters: Arc::new(Parameters(parameters.collect())),
            last_number: seed << 32,
        };
        (0..node_count).for_each(|node_index| simulation.start_node(node_index));
        simulation
    }

    /// Gives the nodes that start from now on `membership`, and starts those that it adds, of the kind of `get_kind`.
    /// Each running node learns of it with [`Self::share_membership`].
    pub fn change_membership(
        &mut self,
        membership: Membership,
        get_kind: impl Fn(usize) -> NodeKind,
    ) {
        let node_indices = self.machines.len()..membership.get_node_count();
        self.membership = Arc::new(membership);
        self.outdated_nodes = (0..self.machines.len()).collect();
        for node_index in node_indices {
            self.machines.push(Machine::default());
            self.kinds.push(get_kind(node_index));
            self.start_node(node_index);
        }
    }

    /// Gives the node at `receiver` the latest membership, unless it would get that from a `sender` that lacks it.
    pub fn share_membership(&mut self, sender: Option<usize>, receiver: usize) {
        if !sender.is_some_and(|index| self.outdated_nodes.contains(&index))
            && self.outdated_nodes.remove(&receiver)
            && let Some(node) = &mut self.machines[receiver].node
        {
            node.handle_input(pavane_core::Input::Membership(self.membership.clone()));
        }
    }

    /// Returns a new number, such as a request token or a boot nonce.
    pub fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Starts a process on the machine's disk.
    pub fn start_node(&mut self, node_index: usize) {
        self.outdated_nodes.remove(&node_index);
        let boot_nonce = self.allocate_number();
        let node = self.create_node(node_index, boot_nonce);
        self.machines[node_index].start_node(node, self.now, boot_nonce);
    }

    /// Returns a node that has not read its disk. `seed` selects its random numbers.
    pub fn create_node(&self, node_index: usize, seed: u64) -> Node {
        let config = NodeConfig {
            membership: self.membership.clone(),
            node_index,
            parameters: self.parameters.clone(),
            seed,
            mode: Mode::Production,
            volatile_fields: Vec::new(),
        };
        Node::new(&self.kinds[node_index], config)
    }

    /// Ends the process, and loses its unsynced write.
    pub fn kill_node(&mut self, node_index: usize) {
        self.machines[node_index].kill_node();
    }

    /// Kills the process and starts another.
    pub fn restart_node(&mut self, node_index: usize) {
        self.kill_node(node_index);
        self.start_node(node_index);
    }

    /// Returns a node that runs.
    pub fn get_node(&mut self, node_index: usize) -> &mut Node {
        let node = self.machines[node_index].node.as_mut();
        node.expect("the node runs")
    }

    /// Sends `request` to one node, and returns the token of its response.
    pub fn send_request<C: Call>(&mut self, node_index: usize, request: &C) -> u64 {
        self.send_payload(node_index, C::NAME, &encode(request))
    }

    /// Like [`Self::send_request`], for the encoded parameters of the procedure `name`.
    pub fn send_payload(&mut self, node_index: usize, name: &str, payload: &[u8]) -> u64 {
        let token = self.allocate_number();
        let node = self.get_node(node_index);
        let requests = node.list_requests();
        let request_index = requests.iter().position(|info| info.name == name);
        let request_index = request_index.expect("the node serves the request");
        node.handle_request(token, request_index, payload);
        token
    }

    /// Returns the response with `token`, if it has arrived.
    pub fn take_response<C: Call>(&mut self, token: u64) -> Option<Result<C::Response, Refusal>> {
        let result = self.responses.remove(&token)?;
        self.watermarks.remove(&token);
        Some(result.map(|payload| decode(&payload).unwrap()))
    }

    /// Advances the clock by one [`TICK`].
    pub fn advance_clock(&mut self) {
        self.set_time(self.now + TICK);
    }

    /// Returns the first time at which a machine has work, after [`Self::run_machines`].
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.machines
            .iter()
            .filter_map(Machine::get_next_deadline)
            .min()
    }

    /// Advances the clock to `now`.
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
        let machines = self.machines.iter_mut();
        let running = machines.filter(|machine| !machine.is_paused);
        for node in running.filter_map(|machine| machine.node.as_mut()) {
            node.set_time(self.now);
        }
    }

    /// Runs one tick of each machine. Returns the messages, each with the index of its sender.
    pub fn run_machines(&mut self) -> Vec<(usize, Message)> {
        let mut messages = Vec::new();
        for (sender, machine) in self.machines.iter_mut().enumerate() {
            for output in machine.run_tick(self.now) {
                match output {
                    Output::Message(message) => messages.push((sender, message)),
                    Output::Response { token, result } => {
                        self.responses.insert(token, result);
                        self.watermarks.insert(token, machine.watermark);
                    }
                    Output::Watermark(watermark) => machine.watermark = watermark,
                    Output::Event(_) => {}
                    Output::Responses(_) => unreachable!("`run_tick` splits batches"),
                }
            }
        }
        messages
    }
}
