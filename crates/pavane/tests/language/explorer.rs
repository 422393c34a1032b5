//! An exhaustive search without reductions, which lists the outcomes of all executions.
//!
//! It delivers a message in any state, also before its frame is ready or exists, so it covers the
//! mailboxes of the node as well.

use pavane::__private::{
    ActionKind, Call, CheckedNode, Delivery, Member, Membership, Message, Mode, Node, NodeConfig,
    NodeKind, Output, PartId, System, decode, encode,
};
use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

/// How many faults of each kind an execution may contain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Faults {
    pub crash_count: u8,
    pub retransmission_count: u8,
    pub abandonment_count: u8,
    pub timer_count: u8,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Vec<u8>>,
    boot_nonces: Vec<u64>,
    messages: Vec<Vec<u8>>,
    /// The events and responses of each node, in order.
    events: Vec<Vec<String>>,
    request_count: usize,
    label_count: usize,
    faults: Faults,
}

pub struct Explorer {
    system: System,
    kind: NodeKind,
    node_count: usize,
    requests: Vec<(&'static str, Vec<u8>)>,
    faults: Faults,
    nodes: Vec<CheckedNode>,
}

impl Explorer {
    pub fn new(system: System, kind: NodeKind, node_count: usize) -> Self {
        Self {
            system,
            kind,
            node_count,
            requests: Vec::new(),
            faults: Faults::default(),
            nodes: Vec::new(),
        }
    }

    /// Adds a request to the first node. The requests arrive in order, at any time.
    pub fn add_request<C: Call>(mut self, request: C) -> Self {
        self.requests.push((C::NAME, encode(&request)));
        self
    }

    pub fn allow_faults(self, faults: Faults) -> Self {
        Self { faults, ..self }
    }

    /// Asserts the set of outcomes. An outcome lists the events of each node (`a` is the first),
    /// then the number of labels if any was sent, then the frames that remain.
    #[track_caller]
    pub fn assert_outcomes(self, expected: &[&str]) {
        let expected: BTreeSet<_> = expected.iter().map(|text| text.to_string()).collect();
        assert_eq!(self.list_outcomes(), expected);
    }

    /// Lists the distinct outcomes of a case that always sends labels, with their events only.
    pub fn list_events(self) -> Vec<String> {
        let outcomes = self.list_outcomes();
        let events = outcomes
            .iter()
            .filter_map(|text| text.split(" labels=").next());
        Vec::from_iter(BTreeSet::from_iter(events.map(String::from)))
    }

    pub fn list_outcomes(mut self) -> BTreeSet<String> {
        let initial = self.start_nodes();
        let (mut visited, mut pending) = (HashSet::from([initial.clone()]), vec![initial]);
        let mut outcomes = BTreeSet::new();
        while let Some(state) = pending.pop() {
            let (steps, faults) = self.list_successors(&state);
            if steps.is_empty() {
                outcomes.insert(self.describe_outcome(&state));
            }
            pending.extend(
                steps
                    .into_iter()
                    .chain(faults)
                    .filter(|next| visited.insert(next.clone())),
            );
            assert!(visited.len() < 1_000_000, "the case has too many states");
        }
        outcomes
    }

    /// Runs one execution, which delivers messages in order, and returns them.
    pub fn list_messages(mut self) -> Vec<Message> {
        let mut messages = Vec::from_iter(
            self.start_nodes()
                .messages
                .iter()
                .map(|bytes| decode(bytes).unwrap()),
        );
        let mut node_index = 0;
        for index in 0..self.requests.len() {
            Self::send_request(&mut self.nodes[0], &self.requests, index);
        }
        for delivered_count in 0.. {
            let node = &mut self.nodes[node_index];
            while let Some(action) = node
                .list_actions()
                .iter()
                .find(|action| action.kind == ActionKind::Receive)
            {
                node.run_action(action);
            }
            let outputs = std::iter::from_fn(|| node.poll_output());
            messages.extend(outputs.filter_map(|output| match output {
                Output::Message(message) => Some(message),
                _ => None,
            }));
            let Some(message) = messages.get(delivered_count) else {
                break;
            };
            node_index = self.find_node(message.header.receiver);
            self.nodes[node_index]
                .handle_message(message.clone())
                .unwrap();
        }
        assert!(
            self.nodes
                .iter()
                .all(|node| node.list_frames().count() == 0)
        );
        messages
    }

    fn find_node(&self, member: Member) -> usize {
        (0..self.node_count)
            .find(|&index| Member::from_node(index) == member)
            .unwrap()
    }

    fn start_nodes(&mut self) -> State {
        let membership =
            Arc::new(Membership::new(&self.system, &[(self.kind.name, self.node_count)]).unwrap());
        let mut state = State {
            nodes: vec![Vec::new(); self.node_count],
            boot_nonces: vec![0; self.node_count],
            events: vec![Vec::new(); self.node_count],
            faults: self.faults,
            ..State::default()
        };
        for node_index in 0..self.node_count {
            let config = NodeConfig {
                membership: membership.clone(),
                node_index,
                parameters: Arc::default(),
                seed: 0,
                mode: Mode::Checked {
                    assume_reliable_delivery: self.faults.retransmission_count == 0,
                },
                volatile_fields: Vec::new(),
            };
            self.nodes
                .push(CheckedNode::from(Node::new(&self.kind, config)));
            self.nodes[node_index].start(0).unwrap();
            self.collect_outputs(&mut state, node_index);
        }
        state
    }

    fn send_request(node: &mut CheckedNode, requests: &[(&str, Vec<u8>)], index: usize) {
        let (name, payload) = &requests[index];
        let request_index = node
            .list_requests()
            .iter()
            .position(|info| info.name == *name)
            .unwrap();
        node.handle_request(request_index as u64, request_index, payload);
    }

    /// Returns the numbers of options of the choices that the step made.
    fn collect_outputs(&mut self, state: &mut State, node_index: usize) -> Vec<usize> {
        let node = &mut self.nodes[node_index];
        let observations = node.take_observations();
        let events = &mut state.events[node_index];
        events.extend(
            observations
                .event_texts
                .iter()
                .map(|text| text.replace('"', "")),
        );
        while let Some(output) = node.poll_output() {
            match output {
                Output::Message(message) => {
                    let header = &message.header;
                    let part = self
                        .kind
                        .find_part(header.part)
                        .filter(|_| header.delivery == Delivery::Once);
                    let is_label =
                        part.is_some_and(|part| part.points[usize::from(header.point)].is_label);
                    state.label_count += usize::from(is_label || header.part == PartId::NONE);
                    state.messages.push(encode(&message));
                }
                Output::Response {
                    token,
                    result: Ok(payload),
                } if !payload.is_empty() => {
                    let codec = node.list_requests()[token as usize].response_codec;
                    events.push(format!("returns({})", (codec.describe)(&payload).unwrap()));
                }
                Output::Response {
                    result: Err(refusal),
                    ..
                } => events.push(format!("refuses({:?})", refusal.kind)),
                _ => {}
            }
        }
        state.messages.sort();
        state.nodes[node_index].clear();
        node.encode_state(&mut state.nodes[node_index]);
        observations.option_counts
    }

    /// Runs `input` on one node once for each combination of its choices.
    fn apply_input(
        &mut self,
        state: &State,
        node_index: usize,
        input: impl Fn(&mut CheckedNode),
    ) -> Vec<State> {
        let (mut successors, mut pending) = (Vec::new(), vec![Vec::new()]);
        while let Some(choices) = pending.pop() {
            let node = &mut self.nodes[node_index];
            node.decode_state(&state.nodes[node_index]).unwrap();
            node.set_choices(&choices);
            input(node);
            let mut next = state.clone();
            match self
                .collect_outputs(&mut next, node_index)
                .get(choices.len())
            {
                Some(&count) => {
                    pending.extend((0..count).map(|option| [&choices[..], &[option]].concat()))
                }
                None => successors.push(next),
            }
        }
        successors
    }

    /// Returns the successors by a step that must happen eventually, and those by a crash.
    fn list_successors(&mut self, state: &State) -> (Vec<State>, Vec<State>) {
        let (mut steps, mut crashes) = (Vec::new(), Vec::new());
        if state.request_count < self.requests.len() {
            let (mut source, requests) = (state.clone(), self.requests.clone());
            source.request_count += 1;
            steps.extend(self.apply_input(&source, 0, |node| {
                Self::send_request(node, &requests, state.request_count)
            }));
        }
        for index in 0..state.messages.len() {
            let mut source = state.clone();
            let message: Message = decode(&source.messages.remove(index)).unwrap();
            let node_index = self.find_node(message.header.receiver);
            steps.extend(self.apply_input(&source, node_index, |node| {
                node.handle_message(message.clone()).unwrap()
            }));
        }
        for node_index in 0..self.node_count {
            self.nodes[node_index]
                .decode_state(&state.nodes[node_index])
                .unwrap();
            for action in self.nodes[node_index].list_actions() {
                let mut source = state.clone();
                let budget = match action.kind {
                    ActionKind::Retransmit => Some(&mut source.faults.retransmission_count),
                    ActionKind::Abandon => Some(&mut source.faults.abandonment_count),
                    ActionKind::StartOnTimer => Some(&mut source.faults.timer_count),
                    _ => None,
                };
                match budget {
                    Some(0) => continue,
                    Some(remaining) => *remaining -= 1,
                    None => {}
                }
                steps
                    .extend(self.apply_input(&source, node_index, |node| node.run_action(&action)));
            }
            if state.faults.crash_count > 0 {
                let mut source = state.clone();
                source.faults.crash_count -= 1;
                source.boot_nonces[node_index] += 1;
                crashes.extend(self.apply_input(&source, node_index, |node| {
                    let mut disk = Vec::new();
                    node.encode_disk(&mut disk);
                    node.decode_disk(Some(&disk)).unwrap();
                    node.start(source.boot_nonces[node_index]).unwrap();
                }));
            }
        }
        (steps, crashes)
    }

    fn describe_outcome(&mut self, state: &State) -> String {
        let (mut items, mut blocked) = (Vec::new(), Vec::new());
        for (node_index, letter) in ('a'..).take(self.node_count).enumerate() {
            items.extend(
                state.events[node_index]
                    .iter()
                    .map(|event| format!("{letter}:{event}")),
            );
            let node = &mut self.nodes[node_index];
            node.decode_state(&state.nodes[node_index]).unwrap();
            blocked.extend(
                node.list_frames()
                    .next()
                    .map(|_| format!("blocked={letter}")),
            );
        }
        items.extend((state.label_count > 0).then(|| format!("labels={}", state.label_count)));
        items.append(&mut blocked);
        items.join(" ")
    }
}
