//! What the continuation needs to know about a long run: which timeouts are due, and what repeats.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pavane_core::{ActionKind, FrameId, Name, PartId, encode};

use super::SystemMachine;
use super::encoding::Envelope;
use super::steps::NodeAction;
use crate::machine::{Item, RecentSteps};

/// Removes the id of the instance of `frame` from the names that `bytes` encodes.
fn remove_instance_id(mut bytes: &[u8], frame: FrameId) -> Vec<u8> {
    let (id, mut output) = (
        encode(&(frame.origin, frame.nonce, frame.counter)),
        Vec::new(),
    );
    while let Some((&first, rest)) = bytes.split_first() {
        bytes = bytes.strip_prefix(&id[..]).unwrap_or_else(|| {
            output.push(first);
            rest
        });
    }
    output
}

/// What the recent steps of a node can have restarted.
#[derive(Default)]
struct RestartedWaits {
    /// The frames that have acted.
    frames: BTreeSet<FrameId>,
    timeouts: BTreeSet<(FrameId, u8)>,
    timers: BTreeSet<(PartId, Vec<u8>)>,
}

impl RestartedWaits {
    fn has_action(&self, action: &NodeAction) -> bool {
        let NodeAction::Core(action) = action else {
            return false;
        };
        match action.kind {
            ActionKind::Abandon => action
                .frame
                .is_some_and(|frame| self.frames.contains(&frame)),
            ActionKind::Timeout => action
                .frame
                .zip(action.get_timeout_slot())
                .is_some_and(|timeout| self.timeouts.contains(&timeout)),
            _ => action
                .part
                .zip(action.get_timer_key())
                .is_some_and(|(part, key)| self.timers.contains(&(part.id, key.to_vec()))),
        }
    }
}

impl SystemMachine {
    fn collect_restarted_waits(&self, index: usize, recent: &RecentSteps<'_>) -> RestartedWaits {
        let waits = RefCell::new(RestartedWaits::default());
        for &(state, input) in &recent.steps {
            self.list_outcomes(index, state, input, |step, node| {
                node.set_tracing(true);
                step.run_input(node, input);
                let (observations, mut waits) = (node.get_observations(), waits.borrow_mut());
                waits.frames.extend(
                    observations
                        .activities
                        .iter()
                        .map(|activity| activity.name.frame),
                );
                waits
                    .timeouts
                    .extend(observations.started_timeouts.iter().map(|entry| entry.0));
                waits
                    .timers
                    .extend(observations.started_timers.iter().cloned());
            });
        }
        waits.into_inner()
    }

    /// Adds to `waits` the frames that keepalives for `receivers` reach.
    fn follow_keepalives(
        &self,
        nodes: &[RecentSteps<'_>],
        mut receivers: Vec<Name>,
        waits: &mut [RestartedWaits],
    ) {
        let mut visited = BTreeSet::new();
        while let Some(Name { member, frame }) = receivers.pop() {
            let group_nodes = member
                .get_group_index()
                .map(|group| self.plan.get_group_nodes(group));
            for index in group_nodes
                .into_iter()
                .flatten()
                .chain(member.get_node_index())
            {
                if visited.insert((index, frame)) {
                    waits[index].frames.extend(self.read_node(
                        index,
                        nodes[index].state,
                        |_, node| node.trace_keepalive(frame, &mut receivers),
                    ));
                }
            }
        }
    }

    /// See [`Machine::list_postponed_actions`](crate::machine::Machine::list_postponed_actions).
    pub(super) fn select_postponed_actions(
        &self,
        nodes: &[RecentSteps<'_>],
    ) -> Vec<(usize, usize)> {
        let (mut waits, mut actions, mut receivers) = (Vec::new(), Vec::new(), Vec::new());
        for (index, recent) in nodes.iter().enumerate() {
            let restarted = self.collect_restarted_waits(index, recent);
            self.read_node(index, recent.state, |header, node| {
                let own_actions = self.list_actions(index, &header, node);
                let timed_frames = own_actions.iter().filter_map(|action| match action {
                    NodeAction::Core(action) if action.kind == ActionKind::Timeout => action.frame,
                    _ => None,
                });
                for frame in timed_frames.chain(restarted.frames.iter().copied()) {
                    receivers.extend(node.list_keepalive_receivers(frame));
                }
                actions.push(own_actions);
            });
            waits.push(restarted);
        }
        self.follow_keepalives(nodes, receivers, &mut waits);
        let pairs = (0..nodes.len())
            .flat_map(|index| (0..actions[index].len()).map(move |action| (index, action)));
        pairs
            .filter(|&(index, action)| waits[index].has_action(&actions[index][action]))
            .collect()
    }

    /// Encodes the fields and frames of a state, or the address and payload of a message, without ids of frames.
    pub(super) fn encode_content(&self, item: Item<'_>) -> Vec<u8> {
        match item {
            Item::State(index, state) => self.read_node(index, state, |_, node| {
                let mut frames = Vec::from_iter(node.list_frames().map(|status| {
                    let mut bytes = encode(&status.part.id);
                    status.frame.inspect(|frame| frame.encode(&mut bytes));
                    remove_instance_id(&bytes, status.id)
                }));
                frames.sort_unstable();
                let mut fields = node.describe_state();
                fields.retain(|(name, _)| !name.contains('@'));
                encode(&(index, frames, fields))
            }),
            Item::Message(bytes) => match Envelope::decode_message(bytes).into_message() {
                Some(message) => {
                    let header = &message.header;
                    let payload = remove_instance_id(&message.payload, header.frame);
                    encode(&(header.receiver, header.part, header.point, payload))
                }
                None => bytes.to_vec(),
            },
            _ => item.get_bytes().to_vec(),
        }
    }
}
