//! The deposed leaders of a role that runs without its log.
//!
//! A failover restarts the role, and keeps its previous state inside the new one, beside those of earlier
//! terms. Until such a deposed leader stops, it can take any step, including any message in place of the
//! current leader. Its outputs never leave, because no majority confirms them, so it can only fail.

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_core::{Delivery, Message, encode};

use super::SystemMachine;
use super::encoding::{Envelope, StateHeader};
use super::failures::has_failed;
use crate::machine::{ActionInfo, ActionKind, NodeInput, Outcome, Readiness, StateInfo};

/// The relation of a node state to deposed leaders.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Leadership {
    #[default]
    Exclusive,
    /// With at least one deposed leader, in the order of their terms.
    Successor(Vec<DeposedLeader>),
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
    /// Those that only a successor has taken, in the same order. A first transmission may still arrive.
    pub late_copies: Vec<Message>,
}

/// A step of a deposed leader that takes no message from the network.
pub(super) enum DeposedAction {
    /// An index among the actions of its state.
    Own(usize),
    /// The envelope of one of [`DeposedLeader::late_copies`].
    Receive(Vec<u8>),
}

impl Leadership {
    fn from_deposed_leaders(leaders: Vec<DeposedLeader>) -> Self {
        match leaders.is_empty() {
            true => Self::Exclusive,
            false => Self::Successor(leaders),
        }
    }

    pub fn into_deposed_leaders(self) -> Vec<DeposedLeader> {
        match self {
            Self::Successor(leaders) => leaders,
            _ => Vec::new(),
        }
    }
}

/// Records in `state` that the current leader has taken `message`.
fn add_late_copies(state: &mut Vec<u8>, message: &Message) {
    let (mut header, body) = StateHeader::split_state(state);
    if let Leadership::Successor(leaders) = &mut header.leadership {
        for deposed in leaders {
            if !deposed.received.contains(message) {
                deposed.late_copies.push(message.clone());
                deposed.late_copies.sort_by_cached_key(encode);
            }
        }
        *state = [&encode(&header), body].concat();
    }
}

pub(super) fn list_deposed_leaders(state: &[u8]) -> Vec<DeposedLeader> {
    (StateHeader::split_state(state).0.leadership).into_deposed_leaders()
}

fn decode_reliable_message(bytes: &[u8]) -> Option<Message> {
    let message = Envelope::decode_message(bytes).into_message()?;
    (message.header.frame.is_durable() && message.header.delivery == Delivery::Once)
        .then_some(message)
}

impl SystemMachine {
    /// Describes `state`. The actions of its deposed leaders follow its own.
    pub(super) fn inspect_leaders(&self, index: usize, state: &[u8]) -> StateInfo {
        if has_failed(state) {
            return self.inspect_failed_node(index, state);
        }
        let mut info = self.inspect_node(index, state);
        for deposed in list_deposed_leaders(state) {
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

    /// Returns the index of a deposed leader and its action, if `action` is not the current leader's.
    pub(super) fn find_deposed_action(
        &self,
        index: usize,
        state: &[u8],
        action: usize,
    ) -> Option<(usize, DeposedAction)> {
        let leaders = Some(list_deposed_leaders(state)).filter(|list| !list.is_empty())?;
        let count_actions = |state| {
            self.read_node(index, state, |header, node| {
                self.list_actions(index, &header, node).len()
            })
        };
        let mut action = action.checked_sub(count_actions(state))?;
        for (leader_index, deposed) in leaders.iter().enumerate() {
            let Some(copy_index) = action.checked_sub(count_actions(&deposed.state)) else {
                return Some((leader_index, DeposedAction::Own(action)));
            };
            let mut copies = self.list_ready_copies(index, deposed);
            let Some(remainder) = copy_index.checked_sub(copies.len()) else {
                let copy = copies.swap_remove(copy_index);
                return Some((leader_index, DeposedAction::Receive(copy)));
            };
            action = remainder;
        }
        None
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

    /// Returns whether the node or one of its deposed leaders can receive the message `bytes`.
    pub(super) fn classify_at_leaders(
        &self,
        index: usize,
        state: &[u8],
        bytes: &[u8],
    ) -> Readiness {
        if has_failed(state) {
            return Readiness::Never;
        }
        let mut readiness = self.classify_envelope(index, state, bytes);
        for deposed in list_deposed_leaders(state) {
            if readiness != Readiness::Ready {
                readiness = match self.classify_at_deposed_leader(index, &deposed, bytes) {
                    Readiness::Never => readiness,
                    other => other,
                };
            }
        }
        readiness
    }

    /// Runs `input` on the node and on each of its deposed leaders, as alternatives.
    pub(super) fn run_at_leaders(
        &self,
        index: usize,
        state: &[u8],
        input: NodeInput<'_>,
    ) -> Vec<Outcome> {
        let bytes = match input {
            NodeInput::Message(bytes) => bytes,
            NodeInput::Action(action) => {
                let Some((leader_index, action)) = self.find_deposed_action(index, state, action)
                else {
                    return self.run_step(index, state, input);
                };
                let input = match &action {
                    &DeposedAction::Own(action) => NodeInput::Action(action),
                    DeposedAction::Receive(bytes) => NodeInput::Message(bytes),
                };
                return self.run_at_deposed_leader(index, state, leader_index, input);
            }
        };
        let leaders = list_deposed_leaders(state);
        if leaders.is_empty() {
            return self.run_step(index, state, input);
        }
        let ready_indices = Vec::from_iter((0..leaders.len()).filter(|&leader_index| {
            self.classify_at_deposed_leader(index, &leaders[leader_index], bytes)
                == Readiness::Ready
        }));
        let mut outcomes = Vec::new();
        if ready_indices.is_empty()
            || self.classify_envelope(index, state, bytes) == Readiness::Ready
        {
            outcomes = self.run_step(index, state, input);
        }
        if let Some(message) = decode_reliable_message(bytes) {
            for outcome in outcomes
                .iter_mut()
                .filter(|outcome| outcome.violation.is_none())
            {
                add_late_copies(&mut outcome.state, &message);
            }
        }
        for leader_index in ready_indices {
            outcomes.extend(self.run_at_deposed_leader(index, state, leader_index, input));
        }
        outcomes
    }

    fn run_at_deposed_leader(
        &self,
        index: usize,
        state: &[u8],
        leader_index: usize,
        input: NodeInput<'_>,
    ) -> Vec<Outcome> {
        let (mut header, body) = StateHeader::split_state(state);
        let mut leaders = std::mem::take(&mut header.leadership).into_deposed_leaders();
        let (deposed, mut retransmission) = (&mut leaders[leader_index], None);
        if let NodeInput::Message(bytes) = input
            && let Some(message) = decode_reliable_message(bytes)
        {
            retransmission = (!deposed.late_copies.contains(&message)).then(|| bytes.to_vec());
            deposed.late_copies.retain(|copy| *copy != message);
            deposed.received.push(message);
            deposed.received.sort_by_cached_key(encode);
        }
        let mut outcomes = self.run_step(index, &deposed.state, input);
        for outcome in &mut outcomes {
            outcome.notes.insert(0, "at the deposed leader".to_owned());
            if outcome.violation.is_some() {
                continue;
            }
            let (state, mut leaders) = (std::mem::take(&mut outcome.state), leaders.clone());
            match StateHeader::split_state(&state).0.leadership {
                Leadership::Stopped => _ = leaders.remove(leader_index),
                _ => leaders[leader_index].state = state,
            }
            header.leadership = Leadership::from_deposed_leaders(leaders);
            outcome.state = [&encode(&header), body].concat();
            outcome.messages.extend(retransmission.clone());
        }
        outcomes
    }
}
