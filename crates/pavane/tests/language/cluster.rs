//! Production nodes with a clock, disks and a network that a test controls.

use pavane::__private::{
    Membership, Message, Mode, Node, NodeConfig, Output, Parameters, Setup, Suspensions,
};
use pavane::bytes::Bytes;
use pavane::{Call, NodeKind, Refusal, System};
use std::{collections::VecDeque, io, rc::Rc, sync::Arc, time::Duration};

/// The default `abandon_timeout`.
pub const ABANDON_TIMEOUT: Duration = Duration::from_secs(30);

/// The records of one write-ahead log, with their offsets.
pub type Log = Vec<(u64, Vec<u8>)>;

/// One group of nodes. The first leads its replicated role.
pub struct Cluster {
    pub nodes: Vec<Node>,
    pub logs: Vec<Log>,
    pub in_flight: VecDeque<Message>,
    pub responses: Vec<Result<Bytes, Refusal>>,
    now: Duration,
}

impl Cluster {
    pub fn start(system: System, kind: NodeKind, node_count: usize) -> Self {
        Self::recover(system, kind, vec![Log::new(); node_count]).unwrap()
    }

    /// Starts one node on each of `logs`.
    pub fn recover(system: System, kind: NodeKind, logs: Vec<Log>) -> io::Result<Self> {
        Self::recover_with_parameters(system, kind, logs, Parameters::default())
    }

    pub fn recover_with_parameters(
        system: System,
        kind: NodeKind,
        logs: Vec<Log>,
        parameters: Parameters,
    ) -> io::Result<Self> {
        Self::recover_with_suspensions(system, kind, logs, parameters, None)
    }

    pub fn recover_with_suspensions(
        system: System,
        kind: NodeKind,
        logs: Vec<Log>,
        parameters: Parameters,
        suspensions: Option<&Rc<Suspensions>>,
    ) -> io::Result<Self> {
        let parameters = Arc::new(parameters);
        // The fixtures of earlier releases are of the unknown build.
        let declaring_build =
            pavane::runtime::BuildIdentity::new(&system.get_build().id, ["unknown"]);
        let system = system.with_build(system.build.cloned().unwrap_or(declaring_build));
        let membership = Membership::new(&system, &[(kind.name, logs.len())]).unwrap();
        let start_node = |(node_index, log): (usize, &Log)| {
            let config = NodeConfig {
                membership: membership.clone().into(),
                node_index,
                parameters: parameters.clone(),
                seed: 0,
                mode: Mode::Production,
                volatile_fields: Vec::new(),
            };
            let mut node = Node::new(&kind, config);
            if let Some(suspensions) = suspensions {
                node.configure(Setup::Suspensions(suspensions));
            }
            for (offset, record) in log {
                node.recover(*offset, record)?;
            }
            node.start(log.len() as u64 + 1)?;
            Ok(node)
        };
        let nodes = logs.iter().enumerate().map(start_node);
        let mut cluster = Self {
            nodes: nodes.collect::<io::Result<_>>()?,
            logs,
            in_flight: VecDeque::new(),
            responses: Vec::new(),
            now: Duration::ZERO,
        };
        cluster.flush_nodes();
        Ok(cluster)
    }

    fn flush_nodes(&mut self) {
        for (node, log) in self.nodes.iter_mut().zip(&mut self.logs) {
            node.set_time(self.now);
            node.run_ready();
            if let Some(write) = node.take_write() {
                node.handle_synced(write.offset + write.bytes.len() as u64);
                log.push((write.offset, write.bytes));
            }
            while let Some(output) = node.poll_output() {
                match output {
                    Output::Message(message) => self.in_flight.push_back(message),
                    Output::Response { result, .. } => self.responses.push(result),
                    Output::Responses(batch) => (self.responses).extend(
                        batch
                            .iter_responses()
                            .map(|response| Ok(response.1.to_vec().into())),
                    ),
                    Output::Event(_) | Output::Watermark(_) => {}
                }
            }
        }
    }

    pub fn send_request<C: Call>(&mut self, node_index: usize, request: C) {
        let node = &mut self.nodes[node_index];
        let mut requests = node.list_requests().iter();
        let index = requests.position(|info| info.name == C::NAME).unwrap();
        node.handle_request(0, index, &pavane::encode(&request));
        self.flush_nodes();
    }

    /// Delivers messages in order, until none that satisfies `is_selected` is in flight.
    pub fn deliver_messages(&mut self, is_selected: impl Fn(&Message) -> bool) {
        while let Some(index) = self.in_flight.iter().position(&is_selected) {
            let message = self.in_flight.remove(index).unwrap();
            let node = &mut self.nodes[get_receiver(&message)];
            node.handle_message(message).unwrap();
            self.flush_nodes();
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.now += duration;
        self.flush_nodes();
    }

    /// Delivers every message at once, for `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_secs() {
            self.deliver_messages(|_| true);
            self.advance_time(Duration::from_secs(1));
        }
        self.deliver_messages(|_| true);
    }

    /// Returns the number of frames on each node.
    pub fn count_frames(&self) -> Vec<usize> {
        self.nodes
            .iter()
            .map(|node| node.get_status().count_frames())
            .collect()
    }
}

/// Returns the index of the node that receives `message`.
pub fn get_receiver(message: &Message) -> usize {
    message.header.receiver.get_node_index().unwrap_or(0)
}
