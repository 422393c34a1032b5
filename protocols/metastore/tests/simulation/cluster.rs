//! Production nodes on a simulated clock, network and disks. It is deterministic.
//!
//! Shards and the sequencer run as plain roles, whose restart stands for a failover.

use metastore::{describe_system, nodes};
use pavane::{Call, NodeKind, Refusal};
use pavane_core::{GroupChange, Input, Membership, Message, ParameterValue, Presence, Rejection};
use pavane_simulation::{Simulation, TICK};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::ops::{Deref, DerefMut};
use std::{collections::BTreeMap, time::Duration};

pub const SHARD_COUNT: usize = 4;
pub const SEQUENCER: usize = SHARD_COUNT;
pub const GATEWAYS: [usize; 2] = [SEQUENCER + 1, SEQUENCER + 2];
pub const STORAGE_NODES: [usize; 3] = [SEQUENCER + 3, SEQUENCER + 4, SEQUENCER + 5];

/// The constants above are the node indices with [`SHARD_COUNT`] shards.
fn get_kind(node_index: usize, shard_count: usize) -> NodeKind {
    match node_index.checked_sub(shard_count) {
        None => nodes::shard(),
        Some(0) => nodes::sequencer(),
        Some(offset) if offset <= GATEWAYS.len() => nodes::gateway(),
        Some(offset) if offset <= GATEWAYS.len() + STORAGE_NODES.len() => nodes::storage(),
        Some(_) => nodes::gateway(),
    }
}

pub struct Cluster {
    simulation: Simulation,
    shard_count: usize,
    /// For each node, its kind and what has happened to it.
    groups: Vec<(&'static str, GroupChange)>,
    pub random: ChaCha8Rng,
    /// The probability that a message is lost.
    pub loss_probability: f64,
    /// The probability that a message takes up to a second, instead of up to three ticks.
    pub delay_probability: f64,
    /// The nodes that neither send nor receive messages, nor get requests.
    pub isolated_nodes: Vec<usize>,
    /// The pairs of a sender and a receiver whose messages are lost.
    pub broken_links: Vec<(usize, usize)>,
    /// Whether an overloaded node may drop messages, and how many were dropped.
    pub allows_shedding: bool,
    pub shed_count: usize,
    /// A shard receives its messages once in this many ticks.
    round_tick_count: u32,
    /// By the time of arrival and a unique number.
    pub messages: BTreeMap<(Duration, u64), Message>,
}

impl Cluster {
    /// Returns once every node serves, as `pavane cluster up` does.
    pub fn start(seed: u64, parameters: &[(&str, u64)]) -> Self {
        Self::start_with_shards(seed, parameters, SHARD_COUNT)
    }

    pub fn start_with_shards(seed: u64, parameters: &[(&str, u64)], shard_count: usize) -> Self {
        Self::start_nodes(seed, parameters, shard_count, GATEWAYS.len())
    }

    /// The gateways beyond [`GATEWAYS`] follow the storage nodes.
    pub fn start_with_gateways(
        seed: u64,
        parameters: &[(&str, u64)],
        gateway_count: usize,
    ) -> Self {
        Self::start_nodes(seed, parameters, SHARD_COUNT, gateway_count)
    }

    pub fn list_gateways(&self) -> Vec<usize> {
        self.list_nodes("gateway")
    }

    /// Lists the indices of the nodes of `kind_name` that are not retired.
    pub fn list_nodes(&self, kind_name: &str) -> Vec<usize> {
        let is_listed = |(name, change): (&str, GroupChange)| {
            name == kind_name && change.presence != Presence::Retired
        };
        (0..self.groups.len())
            .filter(|&index| is_listed(self.groups[index]))
            .collect()
    }

    /// The other nodes learn of the change with messages, or with [`Self::publish_groups`].
    fn change_groups(&mut self) {
        self.publish_groups();
        let sizes = Vec::from_iter(self.groups.iter().map(|group| (group.0, 1)));
        let membership = Membership::without_replication(&describe_system(), &sizes).unwrap();
        let membership = membership.with_changes(|index| self.groups[index].1);
        self.simulation
            .change_membership(membership, |_| nodes::shard());
    }

    pub fn publish_groups(&mut self) {
        (0..self.machines.len()).for_each(|index| self.share_membership(None, index));
    }

    pub fn add_groups(&mut self, count: usize) {
        let change = GroupChange {
            is_added: true,
            presence: Presence::Staying,
        };
        self.groups.extend(vec![("shard", change); count]);
        self.change_groups();
    }

    /// Only the sequencer learns of it at once.
    pub fn set_presence(&mut self, node_indices: &[usize], presence: Presence) {
        for &index in node_indices {
            self.groups[index].1.presence = presence;
            if presence == Presence::Retired {
                self.kill_node(index);
            }
        }
        self.change_groups();
        let sequencer = self.shard_count;
        self.share_membership(None, sequencer);
    }

    /// Retires the groups that have closed, as the reconciler does.
    pub fn retire_closed_groups(&mut self) {
        let mut indices = self.list_nodes("shard");
        indices.retain(|&index| {
            let group = self
                .get_node(index)
                .get_role::<two_phase_commit::Participant>();
            group.is_some_and(|group| group.moves.is_closed)
        });
        if !indices.is_empty() {
            self.set_presence(&indices, Presence::Retired);
        }
    }

    fn start_nodes(
        seed: u64,
        parameters: &[(&str, u64)],
        shard_count: usize,
        gateway_count: usize,
    ) -> Self {
        let parameters = parameters
            .iter()
            .map(|&(name, value)| (name, ParameterValue::Integer(value)));
        Self::start_with_values(seed, parameters, shard_count, gateway_count)
    }

    pub fn start_with_values<'a>(
        seed: u64,
        parameters: impl IntoIterator<Item = (&'a str, ParameterValue)>,
        shard_count: usize,
        gateway_count: usize,
    ) -> Self {
        let get_kind = move |node_index| get_kind(node_index, shard_count);
        let groups: Vec<_> = (0..shard_count + 1 + gateway_count + STORAGE_NODES.len())
            .map(|index| (get_kind(index).name, 1))
            .collect();
        let membership = Membership::without_replication(&describe_system(), &groups).unwrap();
        let mut cluster = Self {
            simulation: Simulation::start(membership, get_kind, parameters, seed),
            shard_count,
            groups: Vec::from_iter(groups.iter().map(|group| (group.0, GroupChange::default()))),
            random: ChaCha8Rng::seed_from_u64(seed),
            loss_probability: 0.0,
            delay_probability: 0.0,
            isolated_nodes: Vec::new(),
            broken_links: Vec::new(),
            allows_shedding: false,
            shed_count: 0,
            round_tick_count: 1,
            messages: BTreeMap::new(),
        };
        while cluster.has_problem() || !cluster.messages.is_empty() {
            assert!(
                cluster.now < Duration::from_secs(1),
                "the cluster does not serve"
            );
            cluster.run_tick();
        }
        cluster
    }

    fn has_problem(&self) -> bool {
        let mut nodes = self.machines.iter().flat_map(|machine| &machine.node);
        nodes.any(|node| node.get_status().get_problem().is_some())
    }

    /// Paces each shard like the leader of a log that takes one batch in each `interval`.
    pub fn set_shard_rounds(&mut self, interval: Duration, sync_latency: Duration) {
        self.round_tick_count = interval.div_duration_f64(TICK).round() as u32;
        for machine in &mut self.simulation.machines[..self.shard_count] {
            machine.sync_latency = sync_latency;
            let node = machine.node.as_mut().expect("the shard runs");
            node.handle_input(Input::SyncDelay(sync_latency));
        }
    }

    /// Sends `request` to a random gateway, and returns the token of its response.
    pub fn send_request<C: Call>(&mut self, request: &C) -> u64 {
        let mut gateways = GATEWAYS
            .map(|index| index + self.shard_count - SHARD_COUNT)
            .to_vec();
        gateways.retain(|gateway| !self.isolated_nodes.contains(gateway));
        let gateway = gateways[self.random.random_range(0..gateways.len())];
        self.simulation.send_request(gateway, request)
    }

    /// Sends `request` and runs until it is answered.
    pub fn call<C: Call>(&mut self, request: &C) -> Result<C::Response, Refusal> {
        let token = self.send_request(request);
        self.wait_for_response::<C>(token)
    }

    pub fn wait_for_response<C: Call>(&mut self, token: u64) -> Result<C::Response, Refusal> {
        let deadline = self.now + Duration::from_secs(60);
        loop {
            if let Some(response) = self.take_response::<C>(token) {
                return response;
            }
            assert!(self.now < deadline, "`{}` has no response", C::NAME);
            self.run_tick();
        }
    }

    /// Removes the messages in flight whose sender and receiver satisfy `is_selected`.
    pub fn take_messages(&mut self, is_selected: impl Fn(usize, usize) -> bool) -> Vec<Message> {
        let entries = self.messages.extract_if(.., |_, message| {
            let [sender, receiver] = [message.header.sender, message.header.receiver]
                .map(|member| member.get_node_index().unwrap());
            is_selected(sender, receiver)
        });
        entries.map(|entry| entry.1).collect()
    }

    pub fn deliver_messages(&mut self, messages: Vec<Message>) {
        for message in messages {
            let receiver = message.header.receiver.get_node_index().unwrap();
            self.get_node(receiver).handle_message(message).unwrap();
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.run_tick());
    }

    pub fn run_tick(&mut self) {
        self.advance_clock();
        while let Some(entry) = self
            .messages
            .first_entry()
            .filter(|entry| entry.key().0 <= self.simulation.now)
        {
            let message = entry.remove();
            let [sender, receiver] = [message.header.sender, message.header.receiver];
            self.share_membership(sender.get_node_index(), receiver.get_node_index().unwrap());
            if let Some(node) =
                &mut self.machines[message.header.receiver.get_node_index().unwrap()].node
            {
                match node.handle_message(message) {
                    Err(Rejection::Overloaded) if self.allows_shedding => self.shed_count += 1,
                    result => result.unwrap(),
                }
            }
        }
        for (_, message) in self.run_machines() {
            self.send_message(message);
        }
    }

    fn send_message(&mut self, message: Message) {
        let tick_limit = if self.random.random_bool(self.delay_probability) {
            1000
        } else {
            3
        };
        let mut arrival = self.now + TICK * self.random.random_range(1..=tick_limit);
        let receiver = message.header.receiver.get_node_index().unwrap();
        if receiver < self.shard_count {
            let phase = self.round_tick_count * receiver as u32 / self.shard_count as u32;
            let tick = arrival.div_duration_f64(TICK).round() as u32 + phase;
            arrival = TICK * (tick.next_multiple_of(self.round_tick_count) - phase);
        }
        let number = self.allocate_number();
        let is_isolated = [message.header.sender, message.header.receiver]
            .iter()
            .any(|member| {
                self.isolated_nodes
                    .contains(&member.get_node_index().unwrap())
            });
        let sender = message.header.sender.get_node_index().unwrap();
        let is_broken = self.broken_links.contains(&(sender, receiver));
        if !self.random.random_bool(self.loss_probability) && !is_isolated && !is_broken {
            self.messages.insert((arrival, number), message);
        }
    }
}

impl Deref for Cluster {
    type Target = Simulation;

    fn deref(&self) -> &Simulation {
        &self.simulation
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Simulation {
        &mut self.simulation
    }
}
