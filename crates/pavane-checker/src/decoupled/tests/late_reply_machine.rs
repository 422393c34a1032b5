//! A gather with a reply that its initiator causes later, before or after the gather has ended.
//!
//! Node 0 needs one reply. Nodes 1 and 2 can reply at once, and node 3 only once node 0 has woken it.
//! If node 0 does that after the end, the reply of node 3 cannot have been the one that ended it.

use crate::machine::*;
use crate::testing::typed_machine::{Encoded, TypedMachine, TypedOutcome, Value, create_layout};
use borsh::{BorshDeserialize, BorshSerialize};

const INITIATOR: u8 = 0;
const SLEEPER: u8 = 3;

pub struct LateReplyProtocol(Layout);

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct LateReplyState {
    has_started: bool,
    has_ended: bool,
    /// The value of `has_ended` when the initiator woke the sleeper.
    had_ended: Option<bool>,
    is_awake: bool,
    has_replied: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum LateReplyMessage {
    Query { receiver: u8 },
    Reply { sender: u8 },
    Wake,
}

impl Value for LateReplyState {}
impl Value for LateReplyMessage {}

pub fn create_late_reply_machine() -> Encoded<LateReplyProtocol> {
    Encoded(LateReplyProtocol(create_layout(&[None; 4], &[])))
}

impl TypedMachine for LateReplyProtocol {
    type State = LateReplyState;
    type Message = LateReplyMessage;

    fn get_layout(&self) -> &Layout {
        &self.0
    }

    fn create_initial_state(&self) -> (Vec<LateReplyState>, Vec<LateReplyMessage>) {
        (vec![LateReplyState::default(); 4], Vec::new())
    }

    fn inspect_state(&self, node: u8, state: &LateReplyState) -> StateInfo {
        let action = ActionInfo {
            kind: ActionKind::Internal,
            budgets: 0,
            gather: None,
        };
        StateInfo {
            actions: Vec::from_iter(
                (node == INITIATOR && state.had_ended.is_none()).then_some(action),
            ),
            ..StateInfo::default()
        }
    }

    fn inspect_message(&self, message: &LateReplyMessage) -> MessageInfo {
        let (receiver, gather) = match *message {
            LateReplyMessage::Query { receiver } => (receiver, None),
            LateReplyMessage::Reply { .. } => (INITIATOR, Some(0)),
            LateReplyMessage::Wake => (SLEEPER, None),
        };
        MessageInfo {
            destinations: vec![receiver.into()],
            gather,
            ..MessageInfo::default()
        }
    }

    fn classify_message(
        &self,
        node: u8,
        state: &LateReplyState,
        message: &LateReplyMessage,
    ) -> Readiness {
        match message {
            LateReplyMessage::Query { .. } if node == SLEEPER && !state.is_awake => {
                Readiness::Later
            }
            LateReplyMessage::Reply { .. } if state.has_ended => Readiness::Never,
            _ => Readiness::Ready,
        }
    }

    fn run_action(&self, _: u8, mut state: LateReplyState, _: usize) -> Vec<TypedOutcome<Self>> {
        let messages = if std::mem::replace(&mut state.has_started, true) {
            state.had_ended = Some(state.has_ended);
            vec![LateReplyMessage::Wake]
        } else {
            Vec::from_iter((1..=SLEEPER).map(|receiver| LateReplyMessage::Query { receiver }))
        };
        vec![TypedOutcome::new(state, messages)]
    }

    fn deliver_message(
        &self,
        node: u8,
        mut state: LateReplyState,
        message: LateReplyMessage,
    ) -> Vec<TypedOutcome<Self>> {
        let mut messages = Vec::new();
        match message {
            LateReplyMessage::Query { .. } => {
                state.has_replied = true;
                messages.push(LateReplyMessage::Reply { sender: node });
            }
            LateReplyMessage::Reply { .. } => state.has_ended = true,
            LateReplyMessage::Wake => state.is_awake = true,
        }
        vec![TypedOutcome::new(state, messages)]
    }

    fn remove_sender(&self, _: LateReplyMessage) -> Option<LateReplyMessage> {
        Some(LateReplyMessage::Reply { sender: INITIATOR })
    }

    fn join_replies(&self, left: LateReplyMessage, _: LateReplyMessage) -> LateReplyMessage {
        left
    }
}
