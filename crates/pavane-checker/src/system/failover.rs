//! The deposed leader of a role that runs without its log.
//!
//! A failover restarts the role, and keeps its previous state inside the new one. Until that
//! deposed leader stops, it can take any step, including any message in place of its successor. Its
//! outputs never leave, because no majority confirms them, so it can only fail.

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{Delivery, Message, encode};

use super::SystemMachine;
use super::encoding::{Envelope, StateHeader};
use crate::machine::{NodeInput, Outcome, Readiness, StateInfo};

/// The relation of a node state to a deposed leader.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Leadership {
    #[default]
    Exclusive,
    Successor(DeposedLeader),
    Deposed,
    /// A deposed leader that has learned of its successor.
    Stopped,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct DeposedLeader {
    /// A node state with [`Leadership::Deposed`].
    pub state: Vec<u8>,
    /// The durable messages without a sequence number that it has taken, sorted by their encoding.
    /// They stay in flight, because their sender retransmits them to the successor.
    pub received: Vec<Message>,
}

pub(super) fn find_deposed_leader(state: &[u8]) -> Option<DeposedLeader> {
    match StateHeader::split_state(state).0.leadership {
        Leadership::Successor(deposed) => Some(deposed),
        _ => None,
    }
}

fn decode_reliable_message(bytes: &[u8]) -> Option<Message> {
    let message = Envelope::decode_message(bytes).into_message()?;
    (message.header.frame.is_durable() && message.header.delivery == Delivery::Once)
        .then_some(message)
}

impl SystemMachine {
    /// Describes `state`. The actions of its deposed leader follow its own.
    pub(super) fn inspect_leaders(&self, index: usize, state: &[u8]) -> StateInfo {
        let mut info = self.inspect_node(index, state);
        if let Some(deposed) = find_deposed_leader(state) {
            let other = self.inspect_node(index, &deposed.state);
            info.actions.extend(other.actions);
            info.violation = info.violation.or(other.violation);
        }
        info
    }

    /// Returns the deposed leader and the index among its actions, if `action` is one of those.
    pub(super) fn find_deposed_action(
        &self,
        index: usize,
        state: &[u8],
        action: usize,
    ) -> Option<(DeposedLeader, usize)> {
        let deposed = find_deposed_leader(state)?;
        let own_count = self.read_node(index, state, |header, node| {
            self.list_actions(index, &header, node).len()
        });
        Some((deposed, action.checked_sub(own_count)?))
    }

    fn classify_at_deposed_leader(
        &self,
        index: usize,
        deposed: &DeposedLeader,
        bytes: &[u8],
    ) -> Readiness {
        match decode_reliable_message(bytes) {
            Some(message) if deposed.received.contains(&message) => Readiness::Never,
            _ => self.classify_envelope(index, &deposed.state, bytes),
        }
    }

    /// Returns whether the node or its deposed leader can receive the message `bytes`.
    pub(super) fn classify_at_leaders(
        &self,
        index: usize,
        state: &[u8],
        bytes: &[u8],
    ) -> Readiness {
        let own = self.classify_envelope(index, state, bytes);
        let deposed = find_deposed_leader(state).filter(|_| own != Readiness::Ready);
        match deposed.map(|deposed| self.classify_at_deposed_leader(index, &deposed, bytes)) {
            None | Some(Readiness::Never) => own,
            Some(readiness) => readiness,
        }
    }

    /// Runs `input` on the node and on its deposed leader, as alternatives.
    pub(super) fn run_at_leaders(
        &self,
        index: usize,
        state: &[u8],
        input: NodeInput<'_>,
    ) -> Vec<Outcome> {
        let bytes = match input {
            NodeInput::Message(bytes) => bytes,
            NodeInput::Action(action) => {
                return match self.find_deposed_action(index, state, action) {
                    Some((deposed, action)) => self.run_at_deposed_leader(
                        index,
                        state,
                        &deposed,
                        NodeInput::Action(action),
                    ),
                    None => self.run_step(index, state, input),
                };
            }
        };
        let is_ready = |deposed: &DeposedLeader| {
            self.classify_at_deposed_leader(index, deposed, bytes) == Readiness::Ready
        };
        let Some(deposed) = find_deposed_leader(state).filter(is_ready) else {
            return self.run_step(index, state, input);
        };
        let mut outcomes = match self.classify_envelope(index, state, bytes) {
            Readiness::Ready => self.run_step(index, state, input),
            _ => Vec::new(),
        };
        outcomes.extend(self.run_at_deposed_leader(index, state, &deposed, input));
        outcomes
    }

    fn run_at_deposed_leader(
        &self,
        index: usize,
        state: &[u8],
        deposed: &DeposedLeader,
        input: NodeInput<'_>,
    ) -> Vec<Outcome> {
        let (mut header, body) = StateHeader::split_state(state);
        let (mut received, mut retransmission) = (deposed.received.clone(), None);
        if let NodeInput::Message(bytes) = input
            && let Some(message) = decode_reliable_message(bytes)
        {
            received.push(message);
            received.sort_by_cached_key(encode);
            retransmission = Some(bytes.to_vec());
        }
        let mut outcomes = self.run_step(index, &deposed.state, input);
        for outcome in outcomes.iter_mut() {
            outcome.notes.insert(0, "at the deposed leader".to_owned());
            if outcome.violation.is_some() {
                continue;
            }
            let (state, received) = (std::mem::take(&mut outcome.state), received.clone());
            header.leadership = match StateHeader::split_state(&state).0.leadership {
                Leadership::Stopped => Leadership::Exclusive,
                _ => Leadership::Successor(DeposedLeader { state, received }),
            };
            outcome.state = [&encode(&header), body].concat();
            outcome.messages.extend(retransmission.clone());
        }
        outcomes
    }
}
