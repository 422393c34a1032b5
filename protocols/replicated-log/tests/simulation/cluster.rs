//! A group of production nodes on a simulated clock, network and disks. It is deterministic.

use pavane::Call;
use pavane_core::{Input, Membership, ParameterValue};
use pavane_simulation::{Network, Simulation, TICK};
use replicated_log::{Replica, describe_system, nodes};
use std::ops::{Deref, DerefMut};
use std::{collections::BTreeSet, time::Duration};

/// A group whose messages take one tick.
pub struct Cluster {
    simulation: Simulation,
    /// The pairs of sender and receiver between which messages are lost.
    pub cut_links: BTreeSet<(usize, usize)>,
    /// The further delay of the messages that each node sends to others.
    pub send_delays: Vec<Duration>,
    /// A node, and the bytes that it receives from all others in one tick.
    pub slow_receiver: Option<(usize, usize)>,
    /// The longest payload that a node has sent.
    pub max_message_bytes: usize,
    /// The time at which the link of `slow_receiver` has delivered its queue.
    link_idle_time: Duration,
    network: Network,
}

impl Cluster {
    /// Starts `node_count` nodes with empty disks. `seed` selects their random delays.
    pub fn start(node_count: usize, seed: u64, parameters: &[(&str, ParameterValue)]) -> Self {
        let membership = Membership::new(&describe_system(), &[("replica", node_count)]).unwrap();
        let parameters = parameters.iter().copied();
        Self::new(Simulation::start(
            membership,
            |_| nodes::replica(),
            parameters,
            seed,
        ))
    }

    pub fn new(mut simulation: Simulation) -> Self {
        let node_count = simulation.machines.len();
        for machine in &mut simulation.machines {
            machine.sync_latency = 2 * TICK;
        }
        Self {
            simulation,
            cut_links: BTreeSet::new(),
            send_delays: vec![Duration::ZERO; node_count],
            slow_receiver: None,
            max_message_bytes: 0,
            link_idle_time: Duration::ZERO,
            network: Network::default(),
        }
    }

    pub fn get_replica(&mut self, index: usize) -> &Replica {
        self.get_node(index).get_role().unwrap()
    }

    /// Returns the term and index of the running node that serves in the highest term.
    pub fn find_leader(&self) -> Option<(u64, usize)> {
        let running = self
            .machines
            .iter()
            .zip(0..)
            .filter(|(machine, _)| !machine.is_paused);
        running
            .filter_map(|(machine, index)| Some((machine.node.as_ref()?.get_leadership()?, index)))
            .max()
    }

    pub fn are_all_voting(&self) -> bool {
        self.machines.iter().all(|machine| {
            machine
                .node
                .as_ref()
                .is_some_and(|node| node.get_status().get_voting() == Some(true))
        })
    }

    /// Runs `request` on the leader, which must answer within one second.
    #[track_caller]
    pub fn call_leader<C: Call>(&mut self, request: &C) -> C::Response {
        let (_, leader) = self.find_leader().expect("the group has a leader");
        let token = self.send_request(leader, request);
        self.run_until(Duration::from_secs(1), |cluster| {
            cluster.responses.contains_key(&token)
        });
        self.take_response::<C>(token).unwrap().unwrap()
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.run_tick());
    }

    /// Runs until `condition` holds, and returns the time that this took.
    #[track_caller]
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(
                self.now - start < timeout,
                "the condition is false after {timeout:?}"
            );
            self.run_tick();
        }
        self.now - start
    }

    pub fn run_tick(&mut self) {
        self.advance_clock();
        for machine in &mut self.simulation.machines {
            let delay = machine.get_sync_delay(self.simulation.now);
            if let Some(node) = &mut machine.node {
                node.handle_input(Input::SyncDelay(delay));
            }
        }
        for (sender, message) in self.run_machines() {
            let receiver = message.header.receiver.get_node_index().unwrap();
            self.max_message_bytes = self.max_message_bytes.max(message.payload.len());
            if !self.cut_links.contains(&(sender, receiver)) {
                let mut arrival_time =
                    self.now + self.send_delays[sender] * u32::from(sender != receiver);
                if let Some((index, bytes_per_tick)) = self.slow_receiver
                    && index == receiver
                    && index != sender
                {
                    let duration = TICK * (message.payload.len() / bytes_per_tick) as u32;
                    arrival_time = arrival_time.max(self.link_idle_time) + duration;
                    self.link_idle_time = arrival_time;
                }
                self.network.send_message(arrival_time, message);
            }
        }
        while let Some(message) = self.network.take_arrival(self.simulation.now) {
            let receiver = message.header.receiver.get_node_index().unwrap();
            if self.machines[receiver].node.is_some() {
                self.machines[receiver].inbox.push_back(message);
            }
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
