//! Runs a program on production nodes, with simulated time, disks and network, until they are idle.
//!
//! The checker's nodes have no clock, so only these runs include the reclamation of frames.

use crate::explore::create_execution;
use crate::peer::{DELAY, Peer};
use pavane::__private::{
    Delivery, Membership, Message, Mode, Node, NodeConfig, Output, ParameterValue, Parameters,
    PartId, Write,
};
use pavane::{NodeKind, System, decode};
use pavane_semantics::behaviour::Execution;
use pavane_semantics::program::NODE_COUNT;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Crashes, losses and duplicates happen before this time.
const FAULT_PERIOD: Duration = Duration::from_secs(4);

/// An entry that remains at this time is a leak.
const TIME_LIMIT: Duration = Duration::from_secs(600);

/// The bounds of a message's latency. The last exceeds the timeouts of the programs.
const LATENCY_BOUNDS: [Duration; 4] = [
    Duration::from_millis(1),
    Duration::from_millis(30),
    Duration::from_millis(100),
    DELAY.saturating_mul(3),
];

/// The result of [`simulate_program`].
pub struct Run {
    pub execution: Execution,
    /// The entries that the collector of durable frames removed.
    pub collected_count: usize,
}

enum Event {
    Delivery(Message),
    Restart(usize),
}

struct Simulation<'a> {
    kind: &'a NodeKind,
    config: NodeConfig,
    random: ChaCha8Rng,
    /// Each node and its write-ahead log.
    nodes: Vec<(Node, Vec<Write>)>,
    /// By time, then by a random number.
    events: BTreeMap<(Duration, u64), Event>,
    now: Duration,
    has_faults: bool,
    response: Option<u32>,
    collected_count: usize,
}

/// Runs the only request of `kind` on the schedule of `seed`. Odd seeds have faults.
///
/// # Errors
/// The entries that are never reclaimed.
pub fn simulate_program(
    system: &System,
    kind: &NodeKind,
    is_durable: bool,
    seed: u64,
) -> Result<Run, String> {
    // A short timeout makes sweeps race with every stage of a durable instance.
    let abandon_timeout = if is_durable { DELAY / 5 } else { DELAY * 5 };
    let parameters = [
        ("Node.abandon_timeout", abandon_timeout),
        ("Node.retransmit_interval", DELAY * 2),
    ];
    let parameters = parameters.map(|(name, value)| (name.into(), ParameterValue::Duration(value)));
    let mut parameters = Parameters(parameters.into());
    if seed % 4 >= 2 {
        // Each durable frame then pauses until all of its messages are acknowledged.
        let name = "Node.unacknowledged_limit".into();
        parameters.0.insert(name, ParameterValue::Integer(1));
    }
    let mut simulation = Simulation {
        kind,
        config: NodeConfig {
            membership: Membership::new(system, &[(kind.name, NODE_COUNT as usize)])?.into(),
            node_index: 0,
            parameters: Arc::new(parameters),
            seed: 0,
            mode: Mode::Production,
            volatile_fields: Vec::new(),
        },
        random: ChaCha8Rng::seed_from_u64(seed),
        nodes: Vec::new(),
        events: BTreeMap::new(),
        now: Duration::ZERO,
        has_faults: seed % 2 == 1,
        response: None,
        collected_count: 0,
    };
    for index in 0..NODE_COUNT as usize {
        let node = simulation.start_node(index, &[]);
        simulation.nodes.push((node, Vec::new()));
        if simulation.draw_fault(0.5) {
            let time = simulation.random.random_range(Duration::ZERO..FAULT_PERIOD);
            simulation.schedule_event(time, Event::Restart(index));
        }
    }
    simulation.nodes[0].0.handle_request(0, 0, &[]);
    simulation.flush_node(0);
    simulation.run_until_idle()?;
    let logs = simulation.nodes.iter_mut().map(|(node, _)| {
        let peer = node.get_role::<Peer>().expect("every node is a peer");
        peer.records.iter_from(0).cloned().collect()
    });
    Ok(Run {
        execution: create_execution(logs, simulation.response),
        collected_count: simulation.collected_count,
    })
}

impl Simulation<'_> {
    fn start_node(&mut self, node_index: usize, log: &[Write]) -> Node {
        let config = NodeConfig {
            node_index,
            seed: self.random.random(),
            ..self.config.clone()
        };
        let mut node = Node::new(self.kind, config);
        node.set_time(self.now);
        for write in log {
            let result = node.recover(write.offset, &write.bytes);
            result.expect("a node reads its own log");
        }
        let result = node.start(self.random.random());
        result.expect("a node resumes its own frames");
        node
    }

    fn draw_fault(&mut self, probability: f64) -> bool {
        self.has_faults && self.now < FAULT_PERIOD && self.random.random_bool(probability)
    }

    fn schedule_event(&mut self, delay: Duration, event: Event) {
        let key = (self.now + delay, self.random.random());
        self.events.insert(key, event);
    }

    fn send_message(&mut self, message: Message) {
        let is_repeatable = message.header.delivery != Delivery::Once;
        let copy_count = match self.draw_fault(0.2) {
            true => 2 * usize::from(is_repeatable && self.random.random()),
            false => 1,
        };
        // A round of the collector ends only if all of its messages are quick.
        let is_quick = message.header.part == PartId::COLLECTOR && self.random.random_bool(0.98);
        let bounds = &LATENCY_BOUNDS[..LATENCY_BOUNDS.len() - usize::from(is_quick)];
        for _ in 0..copy_count {
            let bound = bounds[self.random.random_range(0..bounds.len())];
            let latency = self.random.random_range(Duration::ZERO..bound);
            self.schedule_event(latency, Event::Delivery(message.clone()));
        }
    }

    /// Runs what is due on the node at `index`, syncs its writes and sends its outputs.
    fn flush_node(&mut self, index: usize) {
        let (node, log) = &mut self.nodes[index];
        node.run_ready();
        if let Some(write) = node.take_write() {
            node.handle_synced(write.offset + write.bytes.len() as u64);
            log.push(write);
        }
        while let Some(output) = self.nodes[index].0.poll_output() {
            match output {
                Output::Message(message) => self.send_message(message),
                Output::Response { result, .. } => {
                    self.response = result.ok().and_then(|bytes| decode(&bytes).ok());
                }
                Output::Event(_) => {}
            }
        }
    }

    fn run_event(&mut self, event: Event) {
        match event {
            Event::Restart(index) => {
                let log = std::mem::take(&mut self.nodes[index].1);
                self.nodes[index] = (self.start_node(index, &log), log);
                self.flush_node(index);
            }
            Event::Delivery(message) => {
                let receiver = message.header.receiver.get_node_index();
                let index = receiver.expect("no role is replicated");
                let node = &mut self.nodes[index].0;
                let is_collector = message.header.part == PartId::COLLECTOR;
                let frame_count = node.count_frames();
                let result = node.handle_message(message);
                result.expect("a node accepts the messages of its own build");
                if is_collector {
                    self.collected_count += frame_count.saturating_sub(node.count_frames());
                }
                self.flush_node(index);
            }
        }
    }

    fn run_until_idle(&mut self) -> Result<(), String> {
        let is_busy = |(node, _): &(Node, _)| node.count_frames() > 0 || node.has_durable_work();
        while !self.events.is_empty() || self.nodes.iter().any(is_busy) {
            let deadlines = self.nodes.iter().map(|(node, _)| node.get_next_deadline());
            let deadlines = deadlines.map(|deadline| deadline.unwrap_or(Duration::MAX));
            let (deadline, index) = deadlines.zip(0..).min().expect("there are nodes");
            let event = self.events.first_entry();
            let event = event.filter(|event| event.key().0 <= deadline);
            let time = event.as_ref().map_or(deadline, |event| event.key().0);
            if time > TIME_LIMIT {
                let frames = self.nodes.iter().flat_map(|(node, _)| node.list_frames());
                let frames = frames.map(|status| (status.part.name, status.id, status.frame));
                return Err(format!("never reclaimed: {:?}", Vec::from_iter(frames)));
            }
            self.now = self.now.max(time);
            for (node, _) in &mut self.nodes {
                node.set_time(self.now);
            }
            match event.map(|event| event.remove()) {
                Some(event) => self.run_event(event),
                None => self.flush_node(index),
            }
        }
        Ok(())
    }
}
