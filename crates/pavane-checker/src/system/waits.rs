//! What the continuation needs to know about a long run: which abandonments are due, and what repeats.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pavane_core::{ActionKind, FrameId, FrameStatus, Name, encode};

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

/// Encodes a frame without the id of its instance and the indices of its loops, which only address messages.
pub(super) fn encode_frame_content(status: &FrameStatus<'_>) -> Vec<u8> {
    let text = format!("{:?}", status.frame);
    let is_loop_index = |word: &str| word.starts_with("loop_") && word.ends_with("_index:");
    let words = text.split(' ').zip([""].into_iter().chain(text.split(' ')));
    let words = words.filter(|(_, previous)| !is_loop_index(previous));
    encode(&(status.part.id, Vec::from_iter(words.map(|pair| pair.0))))
}

impl SystemMachine {
    /// Lists the frames that have acted in the recent steps of a node.
    fn list_active_frames(&self, index: usize, recent: &RecentSteps<'_>) -> BTreeSet<FrameId> {
        let frames = RefCell::new(BTreeSet::new());
        for &(state, input) in &recent.steps {
            self.list_outcomes(index, state, input, |step, node| {
                node.set_tracing(true);
                step.run_input(node, input);
                let activities = node.get_observations().activities.iter();
                frames
                    .borrow_mut()
                    .extend(activities.map(|activity| activity.name.frame));
            });
        }
        frames.into_inner()
    }

    /// Adds to `frames` the frames that keepalives for `receivers` reach.
    fn follow_keepalives(
        &self,
        nodes: &[RecentSteps<'_>],
        mut receivers: Vec<Name>,
        frames: &mut [BTreeSet<FrameId>],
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
                if !super::failures::has_failed(nodes[index].state)
                    && visited.insert((index, frame))
                {
                    frames[index].extend(self.read_node(index, nodes[index].state, |_, node| {
                        node.trace_keepalive(frame, &mut receivers)
                    }));
                }
            }
        }
    }

    /// See [`Machine::list_postponed_actions`](crate::machine::Machine::list_postponed_actions).
    pub(super) fn select_postponed_actions(
        &self,
        nodes: &[RecentSteps<'_>],
    ) -> Vec<(usize, usize)> {
        let (mut frames, mut actions, mut receivers) = (Vec::new(), Vec::new(), Vec::new());
        for (index, recent) in nodes.iter().enumerate() {
            let active_frames = self.list_active_frames(index, recent);
            self.read_node(index, recent.state, |header, node| {
                let own_actions = self.list_actions(index, &header, node);
                let timed_frames = own_actions.iter().filter_map(|action| match action {
                    NodeAction::Core(action) if action.get_timeout_slot().is_some() => action.frame,
                    _ => None,
                });
                for frame in timed_frames.chain(active_frames.iter().copied()) {
                    receivers.extend(node.list_keepalive_receivers(frame));
                }
                actions.push(own_actions);
            });
            frames.push(active_frames);
        }
        self.follow_keepalives(nodes, receivers, &mut frames);
        let pairs = (0..nodes.len())
            .flat_map(|index| (0..actions[index].len()).map(move |action| (index, action)));
        let is_postponed = |&(index, action): &(usize, usize)| {
            matches!(&actions[index][action], NodeAction::Core(action) if action.kind == ActionKind::Abandon
                && action.frame.is_some_and(|frame| frames[index].contains(&frame)))
        };
        pairs.filter(is_postponed).collect()
    }

    /// Encodes the fields and frames of a state, or the address and payload of a message, without ids of frames.
    pub(super) fn encode_content(&self, item: Item<'_>) -> Vec<u8> {
        match item {
            Item::State(index, state) => self.read_node(index, state, |_, node| {
                let mut frames = Vec::from_iter(
                    node.list_frames()
                        .map(|status| encode_frame_content(&status)),
                );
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
