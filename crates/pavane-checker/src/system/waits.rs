//! What the continuation needs to know about a long run: which timeouts are due, and what repeats.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pavane_core::{ActionKind, FrameId, encode};

use super::SystemMachine;
use super::encoding::Envelope;
use super::steps::NodeAction;
use crate::machine::{Item, NodeInput};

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

impl SystemMachine {
    /// Lists the frames that can act in a step, each without a slot, and the timeouts that it can arm.
    fn list_restarted_waits(
        &self,
        index: usize,
        state: &[u8],
        input: NodeInput<'_>,
    ) -> Vec<(FrameId, Option<u8>)> {
        let waits = RefCell::new(Vec::new());
        self.list_outcomes(index, state, input, |step, node| {
            node.set_tracing(true);
            step.run_input(node, input);
            let observations = node.get_observations();
            let frames =
                (observations.activities.iter()).map(|activity| (activity.name.frame, None));
            let timeouts =
                (observations.started_timeouts.iter()).map(|&(frame, slot)| (frame, Some(slot)));
            waits.borrow_mut().extend(frames.chain(timeouts));
        });
        waits.into_inner()
    }

    /// See [`Machine::list_overdue_actions`](crate::machine::Machine::list_overdue_actions).
    pub(super) fn select_overdue_actions(
        &self,
        index: usize,
        state: &[u8],
        steps: &[(&[u8], NodeInput<'_>)],
    ) -> Vec<usize> {
        let list_waits = |&(state, input): &_| self.list_restarted_waits(index, state, input);
        let restarted = BTreeSet::from_iter(steps.iter().flat_map(list_waits));
        let actions = self.read_node(index, state, |header, node| {
            self.list_actions(index, &header, node)
        });
        let is_overdue = |&position: &usize| match &actions[position] {
            NodeAction::Core(action)
                if matches!(action.kind, ActionKind::Timeout | ActionKind::Abandon) =>
            {
                (action.frame)
                    .is_none_or(|frame| !restarted.contains(&(frame, action.get_timeout_slot())))
            }
            _ => false,
        };
        (0..actions.len()).filter(is_overdue).collect()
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
