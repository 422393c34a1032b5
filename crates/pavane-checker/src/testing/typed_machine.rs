//! Lets a test write a [`Machine`] over typed states and messages.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::machine::*;
use crate::violation::Violation;

/// A value that can contain node indices.
pub trait Value: BorshSerialize + BorshDeserialize + Clone + Debug {
    /// Replaces each node index by its image under `rename`.
    fn rename_nodes(&mut self, _rename: &mut dyn FnMut(u8) -> u8) {}
}

impl Value for () {}
impl Value for u8 {}

/// One result of a step of a [`TypedMachine`].
pub struct TypedOutcome<M: TypedMachine + ?Sized> {
    /// The next state.
    pub state: M::State,
    /// The sent messages.
    pub messages: Vec<M::Message>,
    /// The emitted events.
    pub events: Vec<u8>,
    /// The failure.
    pub violation: Option<Violation>,
    /// See [`Outcome::is_partial`].
    pub is_partial: bool,
}

impl<M: TypedMachine + ?Sized> TypedOutcome<M> {
    /// Creates an outcome without events.
    pub fn new(state: M::State, messages: Vec<M::Message>) -> Self {
        Self {
            state,
            messages,
            events: Vec::new(),
            violation: None,
            is_partial: false,
        }
    }
}

/// The typed form of [`Machine`]. Events, views and the observer are single bytes.
pub trait TypedMachine: Send + Sync {
    /// The state of a node.
    type State: Value;
    /// A message.
    type Message: Value;

    /// See [`Machine::get_layout`].
    fn get_layout(&self) -> &Layout;
    /// Returns the initial states and messages.
    fn create_initial_state(&self) -> (Vec<Self::State>, Vec<Self::Message>);
    /// See [`Machine::inspect_state`].
    fn inspect_state(&self, node: u8, state: &Self::State) -> StateInfo;
    /// See [`Machine::inspect_message`].
    fn inspect_message(&self, message: &Self::Message) -> MessageInfo;
    /// See [`Machine::classify_message`].
    fn classify_message(&self, _node: u8, _state: &Self::State, _: &Self::Message) -> Readiness {
        Readiness::Ready
    }
    /// Runs an action.
    fn run_action(&self, node: u8, state: Self::State, action: usize) -> Vec<TypedOutcome<Self>>;
    /// Delivers a message.
    fn deliver_message(
        &self,
        node: u8,
        state: Self::State,
        message: Self::Message,
    ) -> Vec<TypedOutcome<Self>>;
    /// See [`Machine::observe_event`].
    fn observe_event(&self, observer: u8, _event: u8) -> Result<u8, Violation> {
        Ok(observer)
    }
    /// See [`Machine::evaluate_views`].
    fn evaluate_views(&self, _property: usize, _views: &[u8]) -> bool {
        true
    }
    /// See [`Machine::remove_sender`].
    fn remove_sender(&self, _reply: Self::Message) -> Option<Self::Message> {
        None
    }
    /// See [`Machine::join_replies`].
    fn join_replies(&self, _left: Self::Message, _right: Self::Message) -> Self::Message {
        unreachable!("this machine has no join gathers")
    }
    /// See [`Machine::list_replicated_groups`].
    fn list_replicated_groups(&self) -> Vec<usize> {
        Vec::new()
    }
}

/// The [`Machine`] of a [`TypedMachine`].
pub struct Encoded<M>(pub M);

fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a vector succeeds")
}

fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> T {
    borsh::from_slice(bytes).expect("the machine encoded these bytes")
}

impl<M: TypedMachine> Encoded<M> {
    fn map_nodes(item: Item<'_>, rename: &mut dyn FnMut(u8) -> u8) -> Vec<u8> {
        fn map_value<T: Value>(bytes: &[u8], rename: &mut dyn FnMut(u8) -> u8) -> Vec<u8> {
            let mut value: T = decode_value(bytes);
            value.rename_nodes(rename);
            encode_value(&value)
        }
        match item {
            Item::State(_, bytes) => map_value::<M::State>(bytes, rename),
            Item::Message(bytes) => map_value::<M::Message>(bytes, rename),
            Item::Event(bytes) | Item::Observer(bytes) => bytes.to_vec(),
        }
    }
}

impl<M: TypedMachine> Machine for Encoded<M> {
    fn get_layout(&self) -> &Layout {
        self.0.get_layout()
    }

    fn create_initial_state(&self) -> Result<InitialState, Violation> {
        let (nodes, messages) = self.0.create_initial_state();
        Ok(InitialState {
            nodes: nodes.iter().map(encode_value).collect(),
            messages: messages.iter().map(encode_value).collect(),
            observer: vec![0],
            ..InitialState::default()
        })
    }

    fn inspect_state(&self, node: usize, state: &[u8]) -> StateInfo {
        self.0.inspect_state(node as u8, &decode_value(state))
    }

    fn inspect_message(&self, message: &[u8]) -> MessageInfo {
        self.0.inspect_message(&decode_value(message))
    }

    fn classify_message(&self, node: usize, state: &[u8], message: &[u8]) -> Readiness {
        self.0
            .classify_message(node as u8, &decode_value(state), &decode_value(message))
    }

    fn run_input(&self, node: usize, state: &[u8], input: NodeInput<'_>) -> Vec<Outcome> {
        let (node, state) = (node as u8, decode_value(state));
        let outcomes = match input {
            NodeInput::Action(action) => self.0.run_action(node, state, action),
            NodeInput::Message(bytes) => self.0.deliver_message(node, state, decode_value(bytes)),
        };
        let encode_outcome = |outcome: TypedOutcome<M>| Outcome {
            state: encode_value(&outcome.state),
            messages: outcome.messages.iter().map(encode_value).collect(),
            events: outcome.events.iter().map(|&event| vec![event]).collect(),
            violation: outcome.violation,
            is_partial: outcome.is_partial,
            ..Outcome::default()
        };
        outcomes.into_iter().map(encode_outcome).collect()
    }

    fn observe_event(&self, observer: &[u8], event: &[u8]) -> ObserverOutcome {
        let result = self.0.observe_event(observer[0], event[0]);
        ObserverOutcome {
            observer: vec![*result.as_ref().unwrap_or(&observer[0])],
            violation: result.err(),
        }
    }

    fn evaluate_views(&self, property: usize, views: &[&[u8]]) -> bool {
        self.0.evaluate_views(property, &views.concat())
    }

    fn list_mentions(&self, item: Item<'_>) -> Vec<usize> {
        let mut mentions = Vec::new();
        Self::map_nodes(item, &mut |node| {
            mentions.push(usize::from(node));
            node
        });
        mentions
    }

    fn rename_item(&self, item: Item<'_>, permutation: &[usize]) -> Vec<u8> {
        Self::map_nodes(item, &mut |node| permutation[usize::from(node)] as u8)
    }

    fn remove_sender(&self, reply: &[u8]) -> Option<Vec<u8>> {
        Some(encode_value(&self.0.remove_sender(decode_value(reply))?))
    }

    fn join_replies(&self, left: &[u8], right: &[u8]) -> Vec<u8> {
        encode_value(&self.0.join_replies(decode_value(left), decode_value(right)))
    }

    fn list_replicated_groups(&self) -> Vec<usize> {
        self.0.list_replicated_groups()
    }

    fn describe_item(&self, item: Item<'_>) -> String {
        match item {
            Item::State(_, bytes) => format!("state: {:?}", decode_value::<M::State>(bytes)),
            Item::Message(bytes) => format!("{:?}", decode_value::<M::Message>(bytes)),
            Item::Event(bytes) | Item::Observer(bytes) => format!("{bytes:?}"),
        }
    }
}

/// Creates a layout with one node for each element of `classes`, and these budgets.
pub fn create_layout(classes: &[Option<usize>], budgets: &[(&str, u16)]) -> Layout {
    let create_node = |(index, &symmetry_class)| NodeLayout {
        name: format!("node-{index}"),
        group: 0,
        symmetry_class,
        indexed_class: None,
    };
    let create_budget = |&(name, limit): &(&str, u16)| Budget {
        name: name.to_owned(),
        limit,
    };
    Layout {
        nodes: classes.iter().enumerate().map(create_node).collect(),
        budgets: budgets.iter().map(create_budget).collect(),
        ..Layout::default()
    }
}
