//! A group of production nodes on a simulated clock, network and disks. It is deterministic.

use pavane::bytes::Bytes;
use pavane::{Call, Refusal, decode, encode};
use pavane_core::{
    Disk, Membership, Message, Mode, Node, NodeConfig, Output, ParameterValue, Parameters,
};
use replicated_log::{Replica, describe_system, nodes};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::{io, time::Duration};

pub const TICK: Duration = Duration::from_millis(1);

/// The synced records of one node, by offset.
pub type Records = BTreeMap<u64, Bytes>;

#[derive(Clone, Default)]
struct SharedDisk(Arc<Mutex<Records>>);

impl Disk for SharedDisk {
    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let records = self.0.lock().unwrap();
        let (start, record) = records
            .range(..=offset)
            .next_back()
            .ok_or(io::ErrorKind::NotFound)?;
        Ok(record.slice((offset - start) as usize..).slice(..length))
    }
}

/// One node and its disk.
#[derive(Default)]
pub struct Machine {
    node: Option<Node>,
    disk: SharedDisk,
    /// The record that is being synced, with its offset and the time at which the sync ends.
    write: Option<(Duration, u64, Bytes)>,
    inbox: VecDeque<Message>,
    pub sync_latency: Duration,
    pub is_paused: bool,
    pub write_count: usize,
}

/// A group whose messages take one tick.
pub struct Cluster {
    pub now: Duration,
    pub machines: Vec<Machine>,
    /// The pairs of sender and receiver between which messages are lost.
    pub cut_links: BTreeSet<(usize, usize)>,
    parameters: Parameters,
    responses: BTreeMap<u64, Result<Bytes, Refusal>>,
    /// The source of request tokens, boot nonces and seeds.
    last_number: u64,
}

impl Cluster {
    /// Starts `node_count` nodes with empty disks. `seed` selects their random delays.
    pub fn start(node_count: usize, seed: u64, parameters: &[(&str, ParameterValue)]) -> Self {
        let create_machine = |_| Machine {
            sync_latency: 2 * TICK,
            ..Machine::default()
        };
        let mut cluster = Self {
            now: Duration::ZERO,
            machines: (0..node_count).map(create_machine).collect(),
            cut_links: BTreeSet::new(),
            parameters: Parameters(
                parameters
                    .iter()
                    .map(|&(name, value)| (name.into(), value))
                    .collect(),
            ),
            responses: BTreeMap::new(),
            last_number: seed << 32,
        };
        (0..node_count).for_each(|index| cluster.start_node(index));
        cluster
    }

    pub fn start_node(&mut self, node_index: usize) {
        self.last_number += 1;
        let membership =
            Membership::new(&describe_system(), &[("replica", self.machines.len())]).unwrap();
        let config = NodeConfig {
            membership: Arc::new(membership),
            node_index,
            parameters: Arc::new(self.parameters.clone()),
            seed: self.last_number,
            mode: Mode::Production,
            volatile_fields: Vec::new(),
        };
        let mut node = Node::new(&nodes::replica(), config);
        for (&offset, record) in &self.copy_disk(node_index) {
            node.recover(offset, record).unwrap();
        }
        node.set_disk(Box::new(self.machines[node_index].disk.clone()));
        node.set_time(self.now);
        node.start(self.last_number).unwrap();
        self.machines[node_index].node = Some(node);
    }

    /// Ends the process and loses its unsynced write.
    pub fn kill_node(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        (machine.node, machine.write, machine.is_paused) = (None, None, false);
    }

    pub fn copy_disk(&self, index: usize) -> Records {
        self.machines[index].disk.0.lock().unwrap().clone()
    }

    pub fn has_unsynced_writes(&self, index: usize) -> bool {
        self.machines[index].write.is_some()
    }

    pub fn replace_disk(&mut self, index: usize, records: Records) {
        *self.machines[index].disk.0.lock().unwrap() = records;
    }

    pub fn get_node(&mut self, index: usize) -> &mut Node {
        self.machines[index].node.as_mut().expect("the node runs")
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
                .is_some_and(|node| node.get_voting() == Some(true))
        })
    }

    /// Sends `request` to one node, and returns the token of its response.
    pub fn send_request<C: Call>(&mut self, index: usize, request: &C) -> u64 {
        self.last_number += 1;
        let (token, node) = (self.last_number, self.get_node(index));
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

    /// Runs `request` on the leader, which must answer within one second.
    #[track_caller]
    pub fn call_leader<C: Call>(&mut self, request: &C) -> C::Response {
        let token = self.send_request(
            self.find_leader().expect("the group has a leader").1,
            request,
        );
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
        self.now += TICK;
        let mut messages = Vec::new();
        for (sender, machine) in self.machines.iter_mut().enumerate() {
            for output in machine.run_tick(self.now) {
                match output {
                    Output::Message(message) => messages.push((sender, message)),
                    Output::Response { token, result } => {
                        drop(self.responses.insert(token, result))
                    }
                    Output::Event(_) => {}
                }
            }
        }
        for (sender, message) in messages {
            let receiver = message.header.receiver.get_node_index().unwrap();
            if !self.cut_links.contains(&(sender, receiver))
                && self.machines[receiver].node.is_some()
            {
                self.machines[receiver].inbox.push_back(message);
            }
        }
    }
}

impl Machine {
    fn run_tick(&mut self, now: Duration) -> Vec<Output> {
        let Some(node) = self.node.as_mut().filter(|_| !self.is_paused) else {
            return Vec::new();
        };
        node.set_time(now);
        if let Some((_, offset, record)) = self.write.take_if(|write| write.0 <= now) {
            node.handle_synced(offset + record.len() as u64);
            let mut records = self.disk.0.lock().unwrap();
            records.insert(offset, record);
            while records
                .keys()
                .nth(1)
                .is_some_and(|&next_offset| next_offset <= node.get_retained_offset())
            {
                records.pop_first();
            }
        }
        for message in self.inbox.drain(..) {
            // An overloaded replica sheds messages, which the protocol treats as lost.
            let _ = node.handle_message(message);
        }
        node.run_ready();
        if self.write.is_none()
            && let Some(write) = node.take_write()
        {
            self.write = Some((now + self.sync_latency, write.offset, write.bytes.into()));
            self.write_count += 1;
        }
        std::iter::from_fn(|| node.poll_output()).collect()
    }
}
