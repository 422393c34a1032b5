//! A machine whose behaviour is a few functions over byte strings.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pavane_checker::machine::*;
use pavane_checker::run::check_machine;
use pavane_checker::search::{Engine, Exploration, Reductions, SearchOptions};
use pavane_checker::testing::typed_machine::{
    Encoded, TypedMachine, TypedOutcome, Value, create_layout,
};
use pavane_checker::transitions::Transitions;

/// The state of a node.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Memory(pub Vec<u8>);

/// A destination and a value.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Packet(pub u8, pub u8);

impl Value for Memory {}

impl Value for Packet {
    fn rename_nodes(&mut self, rename: &mut dyn FnMut(u8) -> u8) {
        self.0 = rename(self.0);
    }
}

/// An action that happens eventually.
pub const INTERNAL: ActionInfo = ActionInfo {
    kind: ActionKind::Internal,
    budgets: 0,
    gather: None,
};

/// Every node starts with an empty memory. A handler fails by panicking.
#[derive(Clone)]
pub struct SmallMachine {
    pub layout: Layout,
    pub initial_messages: Vec<Packet>,
    pub inspect: fn(u8, &[u8]) -> StateInfo,
    pub classify: fn(&[u8], u8) -> Readiness,
    pub act: fn(u8, &mut Vec<u8>, usize) -> Vec<Packet>,
    pub receive: fn(u8, &mut Vec<u8>, u8) -> Vec<Packet>,
    pub evaluate: fn(&[u8]) -> bool,
}

impl SmallMachine {
    /// Creates distinguishable nodes without actions that append what they receive to their memory.
    pub fn new(node_count: usize) -> Self {
        Self {
            layout: create_layout(&vec![None; node_count], &[]),
            initial_messages: Vec::new(),
            inspect: |_, _| StateInfo::default(),
            classify: |_, _| Readiness::Ready,
            act: |_, _, _| Vec::new(),
            receive: |_, memory, value| {
                memory.push(value);
                Vec::new()
            },
            evaluate: |_| true,
        }
    }

    pub fn create_transitions(&self) -> Transitions {
        Transitions::new(Arc::new(Encoded(self.clone())))
    }

    pub fn check_with(&self, engine: Engine, reductions: Reductions) -> Exploration {
        check_machine(
            &self.create_transitions(),
            engine,
            &SearchOptions {
                reductions,
                ..SearchOptions::default()
            },
        )
    }
}

/// Describes a state that has only `actions`.
pub fn offer_actions(actions: impl IntoIterator<Item = ActionInfo>) -> StateInfo {
    StateInfo {
        actions: actions.into_iter().collect(),
        ..StateInfo::default()
    }
}

impl TypedMachine for SmallMachine {
    type State = Memory;
    type Message = Packet;

    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn create_initial_state(&self) -> (Vec<Memory>, Vec<Packet>) {
        (
            vec![Memory(Vec::new()); self.layout.nodes.len()],
            self.initial_messages.clone(),
        )
    }

    fn inspect_state(&self, node: u8, state: &Memory) -> StateInfo {
        (self.inspect)(node, &state.0)
    }

    fn inspect_message(&self, message: &Packet) -> MessageInfo {
        MessageInfo {
            destinations: vec![message.0.into()],
            ..MessageInfo::default()
        }
    }

    fn classify_message(&self, _: u8, state: &Memory, message: &Packet) -> Readiness {
        (self.classify)(&state.0, message.1)
    }

    fn run_action(&self, node: u8, mut state: Memory, action: usize) -> Vec<TypedOutcome<Self>> {
        let messages = (self.act)(node, &mut state.0, action);
        vec![TypedOutcome::new(state, messages)]
    }

    fn deliver_message(
        &self,
        node: u8,
        mut state: Memory,
        message: Packet,
    ) -> Vec<TypedOutcome<Self>> {
        let messages = (self.receive)(node, &mut state.0, message.1);
        vec![TypedOutcome::new(state, messages)]
    }

    fn evaluate_views(&self, _: usize, views: &[u8]) -> bool {
        (self.evaluate)(views)
    }
}

/// Creates node 0 as a receiver, and `sender_count` nodes that each send it their index once.
pub fn create_senders(sender_count: usize) -> SmallMachine {
    SmallMachine {
        inspect: |node, memory| offer_actions((node > 0 && memory.is_empty()).then_some(INTERNAL)),
        act: |node, memory, _| {
            memory.push(0);
            vec![Packet(0, node)]
        },
        ..SmallMachine::new(sender_count + 1)
    }
}
