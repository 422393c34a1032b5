//! The deposed leader of a role that runs without its log.
//!
//! A failover restarts the role, and keeps its previous state inside the new one. Until that
//! deposed leader stops, it can take any step, including any message in place of its successor. Its
//! outputs never leave, because no majority confirms them, so it can only fail.

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{Delivery, Message, encode};

use super::SystemMachine;
use super::encoding::{Envelope, StateHeader};
use super::failures::has_failed;
use crate::machine::{ActionInfo, ActionKind, NodeInput, Outcome, Readiness, StateInfo};

/// The relation of a node state to a deposed leader.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Leadership {
    #[default]
    Exclusive,
    Successor(DeposedLeader),
    Deposed,
    /// A deposed leader that has learned of its successor.
    Stopped,
    /// The node has failed for good.
    Failed,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct DeposedLeader {
    /// A node state with [`Leadership::Deposed`].
    pub state: Vec<u8>,
    /// The durable messages without a sequence number that it has taken, sorted by their encoding.
    /// They stay in flight, because their sender retransmits them to the successor.
    pub received: Vec<Message>,
    /// Those that only its successor has taken, in the same order. A first transmission may still arrive.
    pub late_copies: Vec<Message>,
}

/// A step of a deposed leader that takes no message from the network.
pub(super) enum DeposedAction {
    /// An index among the actions of its state.
    Own(usize),
    /// The envelope of one of [`DeposedLeader::late_copies`].
    Receive(Vec<u8>),
}

/// Records in `state` that a successor has taken `message`.
fn add_late_copy(state: &mut Vec<u8>, message: &Message) {
    let (mut header, body) = StateHeader::split_state(state);
    if let Leadership::Successor(deposed) = &mut header.leadership
        && !deposed.received.contains(message)
    {
        deposed.late_copies.push(message.clone());
        deposed.late_copies.sort_by_cached_key(encode);
        *state = [&encode(&header), body].concat();
    }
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
        if has_failed(state) {
            return self.inspect_failed_node(index, state);
        }
        let mut info = self.inspect_node(index, state);
        if let Some(deposed) = find_deposed_leader(state) {
            let other = self.inspect_node(index, &deposed.state);
            info.actions.extend(other.actions);
            info.actions
                .extend(
                    self.list_ready_copies(index, &deposed)
                        .iter()
                        .map(|_| ActionInfo {
                            kind: ActionKind::Internal,
                            budgets: 0,
                            gather: None,
                        }),
                );
            info.violation = info.violation.or(other.violation);
        }
        info
    }

    /// Lists the envelopes of the late copies that `deposed` can take now.
    fn list_ready_copies(&self, index: usize, deposed: &DeposedLeader) -> Vec<Vec<u8>> {
        let copies = deposed
            .late_copies
            .iter()
            .cloned()
            .map(Envelope::encode_remote);
        copies
            .filter(|bytes| {
                self.classify_envelope(index, &deposed.state, bytes) == Readiness::Ready
            })
            .collect()
    }

    /// Returns the deposed leader and its action, if `action` is one of those.
    pub(super) fn find_deposed_action(
        &self,
        index: usize,
        state: &[u8],
        action: usize,
    ) -> Option<(DeposedLeader, DeposedAction)> {
        let deposed = find_deposed_leader(state)?;
        let count_actions = |state| {
            self.read_node(index, state, |header, node| {
                self.list_actions(index, &header, node).len()
            })
        };
        let action = action.checked_sub(count_actions(state))?;
        let action = match action.checked_sub(count_actions(&deposed.state)) {
            Some(copy) => {
                DeposedAction::Receive(self.list_ready_copies(index, &deposed).swap_remove(copy))
            }
            None => DeposedAction::Own(action),
        };
        Some((deposed, action))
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
        if has_failed(state) {
            return Readiness::Never;
        }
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
                        match &action {
                            &DeposedAction::Own(action) => NodeInput::Action(action),
                            DeposedAction::Receive(bytes) => NodeInput::Message(bytes),
                        },
                    ),
                    None => self.run_step(index, state, input),
                };
            }
        };
        let Some(deposed) = find_deposed_leader(state) else {
            return self.run_step(index, state, input);
        };
        let is_deposed_ready =
            self.classify_at_deposed_leader(index, &deposed, bytes) == Readiness::Ready;
        let mut outcomes = Vec::new();
        if !is_deposed_ready || self.classify_envelope(index, state, bytes) == Readiness::Ready {
            outcomes = self.run_step(index, state, input);
        }
        if let Some(message) = decode_reliable_message(bytes) {
            for outcome in outcomes
                .iter_mut()
                .filter(|outcome| outcome.violation.is_none())
            {
                add_late_copy(&mut outcome.state, &message);
            }
        }
        if is_deposed_ready {
            outcomes.extend(self.run_at_deposed_leader(index, state, &deposed, input));
        }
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
        let mut late_copies = deposed.late_copies.clone();
        if let NodeInput::Message(bytes) = input
            && let Some(message) = decode_reliable_message(bytes)
        {
            retransmission = (!late_copies.contains(&message)).then(|| bytes.to_vec());
            late_copies.retain(|copy| *copy != message);
            received.push(message);
            received.sort_by_cached_key(encode);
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
                _ => Leadership::Successor(DeposedLeader {
                    state,
                    received,
                    late_copies: late_copies.clone(),
                }),
            };
            outcome.state = [&encode(&header), body].concat();
            outcome.messages.extend(retransmission.clone());
        }
        outcomes
    }
}
