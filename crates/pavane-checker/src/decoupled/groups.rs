//! Replica groups as the members of an outer search.
//!
//! The state of a group is itself a decoupled state, of which only the group's members change. Its
//! global steps are the moves of an outer member, and those that stay inside the group are local
//! there. So the rounds and elections of different groups are never interleaved.

use super::initial::ConcreteState;
use super::model::{Label, Model};
use super::paths::Edge;
use super::sets::SetId;
use super::settings::Fallback;
use super::state::State;
use super::successors::{Engine, Scope};
use super::witness::Ending;
use crate::machine::{BudgetMask, Item};
use crate::semantics::Step;
use crate::transitions::{Memo, MessageId, StateId};
use std::hash::Hash;
use std::sync::Arc;
use xxhash_rust::xxh3::Xxh3Default;

/// What an outer move stands for.
enum GroupStep {
    Edge(Edge),
    Violation(Ending),
}

/// A move of a group.
pub struct GroupMove {
    /// What [`Groups::build_schedule`] expects as the outcome of the move's step.
    pub id: u32,
    pub state: StateId,
    /// What the other groups see.
    pub label: Label,
    pub site: Option<u64>,
}

/// A 128-bit hash of a group and its state, without the sort keys.
type StateKey = [u64; 2];

pub struct Groups<'a> {
    pub engine: Engine<'a>,
    initial: ConcreteState,
    /// The values are the group and its state.
    pub states: Memo<StateKey, (usize, State)>,
    steps: boxcar::Vec<GroupStep>,
    /// The index in `steps` of each edge. Many moves have the same one.
    edge_ids: Memo<Edge, u32>,
}

impl<'a> Groups<'a> {
    pub fn new(engine: Engine<'a>, initial: ConcreteState) -> Self {
        Self {
            engine,
            initial,
            states: Memo::new(0),
            steps: boxcar::Vec::new(),
            edge_ids: Memo::new(14),
        }
    }

    /// Estimates the growth of the inner search since the last [`Self::clear_tables`].
    pub fn estimate_table_bytes(&self) -> usize {
        self.engine.sets.estimate_bytes() + self.engine.sets.model.estimate_move_bytes()
    }

    /// Drops what the inner search has memoised. Its states and sets keep their ids.
    pub fn clear_tables(&mut self) {
        let mut engine = Engine::new(Arc::clone(&self.engine.sets.model));
        engine.sets.swap_sets(&mut self.engine.sets);
        self.engine = engine;
        Arc::get_mut(&mut self.engine.sets.model)
            .expect("only the new tables remain")
            .clear_moves();
    }

    fn intern_edge(&self, edge: Edge) -> u32 {
        let push = || self.steps.push(GroupStep::Edge(edge.clone())) as u32;
        *self.edge_ids.get_or_insert(&edge, push).1
    }

    /// Returns the first state of `group`. The messages in flight belong to the outer search.
    pub fn create_initial_state(&self, group: usize) -> StateId {
        let model = &self.engine.sets.model;
        for (member, &state) in self.initial.members.iter().enumerate() {
            model.visit_node_state(state, |state| {
                self.check_mentions(
                    Item::State(state.node, state.bytes),
                    model.members.get_group(member),
                );
            });
        }
        self.check_mentions(
            Item::Observer(&model.transitions.get_value(self.initial.observer.0).bytes),
            None,
        );
        self.initial
            .network
            .iter()
            .for_each(|&message| self.check_message(message));
        self.intern_state(group, self.engine.create_initial_draft(&self.initial).state)
    }

    /// Each group permutes its own nodes, so nothing outside of it may mention them.
    fn check_mentions(&self, item: Item<'_>, owner: Option<usize>) {
        let model = &self.engine.sets.model;
        let members = model
            .transitions
            .get_machine()
            .list_mentions(item)
            .into_iter()
            .map(|node| model.members.get_member(node));
        let mut foreign = members.filter(|&member| model.members.get_group(member) != owner);
        if foreign.any(|member| {
            model
                .members
                .list_families()
                .iter()
                .any(|family| family.contains(&member))
        }) {
            model.request_fallback(Fallback::ConcreteIds);
        }
    }

    fn check_message(&self, message: MessageId) {
        let model = &self.engine.sets.model;
        self.check_mentions(
            Item::Message(&model.transitions.get_message(message).bytes),
            None,
        );
        if model.get_route(message).session.is_some() {
            model.request_fallback(Fallback::SentReplies);
        }
    }

    pub fn intern_state(&self, group: usize, state: State) -> StateId {
        let mut hasher = Xxh3Default::new();
        (group, &state.center, &state.members).hash(&mut hasher);
        let hash = hasher.digest128();
        let key = [hash as u64, (hash >> 64) as u64];
        StateId(self.states.get_or_insert(&key, || (group, state)).0)
    }

    /// Returns the group of `state` and its decoupled state.
    pub fn get_state(&self, state: StateId) -> &(usize, State) {
        self.states.get(state.0)
    }

    fn list_sets(&self, state: StateId) -> impl Iterator<Item = SetId> {
        let (group, state) = self.get_state(state);
        let members = &self.engine.sets.model.members;
        let sets = state.members.iter().enumerate();
        sets.filter(|pair| members.get_group(pair.0) == Some(*group))
            .map(|pair| *pair.1)
    }

    /// Lists the budgets of the steps of `state` that spend some, with repeats.
    pub fn list_budget_masks(&self, state: StateId) -> impl Iterator<Item = BudgetMask> {
        let sets = &self.engine.sets;
        let shared_messages = self.get_state(state).1.center.shared_messages.iter();
        let duplicates =
            shared_messages.filter_map(|&message| sets.model.get_route(message).duplicate_budgets);
        self.list_sets(state)
            .flat_map(|set| &sets.get_summary(set).budget_masks)
            .copied()
            .chain(duplicates)
    }

    /// Whether no member of the group can take `message` in any future of `state`.
    pub fn is_dead(&self, state: StateId, message: MessageId) -> bool {
        self.list_sets(state)
            .all(|set| !self.engine.sets.can_receive(set, message))
    }

    /// Lists the moves that spend exactly `budgets`, and take `message` from outside if there is one.
    pub fn list_moves(
        &self,
        source: StateId,
        message: Option<MessageId>,
        budgets: BudgetMask,
    ) -> Vec<GroupMove> {
        let model = &self.engine.sets.model;
        let &(group, ref state) = self.get_state(source);
        let mut moves = Vec::new();
        for successor in self
            .engine
            .expand_scope(
                state,
                Some(Scope {
                    group,
                    message,
                    budgets,
                }),
            )
            .successors
        {
            let (transition, mut label) = (successor.transition, Label::default());
            label.clone_from(model.labels.get_value(transition.label));
            label
                .messages
                .retain(|&message| model.is_external(transition.actor, message));
            label
                .messages
                .iter()
                .for_each(|&message| self.check_message(message));
            for event in &label.events {
                self.check_mentions(
                    Item::Event(&model.transitions.get_value(event.0).bytes),
                    None,
                );
            }
            let site = transition.site;
            let (id, state) = match successor.draft {
                Some(draft) => (
                    self.intern_edge(Edge::new(transition, &draft)),
                    self.intern_state(group, draft.state),
                ),
                None => (
                    self.steps
                        .push(GroupStep::Violation(Ending::Step(transition)))
                        as u32,
                    source,
                ),
            };
            moves.push(GroupMove {
                id,
                state,
                label,
                site,
            });
        }
        if message.is_none() && budgets == 0 {
            moves.extend(
                self.engine
                    .check_views(state)
                    .into_iter()
                    .map(|target| GroupMove {
                        id: self.steps.push(GroupStep::Violation(Ending::Views(target))) as u32,
                        state: source,
                        label: Label {
                            is_violation: true,
                            ..Label::default()
                        },
                        site: None,
                    }),
            );
        }
        moves
    }

    /// Expands a schedule of the outer search into one of nodes.
    pub fn build_schedule(&self, outer_steps: &[Step]) -> Option<Vec<Step>> {
        let (mut path, mut ending) = (Vec::new(), &Ending::Traffic);
        for step in outer_steps {
            match &self.steps[step.outcome as usize] {
                GroupStep::Edge(edge) => path.push(edge),
                GroupStep::Violation(violation) => {
                    ending = violation;
                    break;
                }
            }
        }
        self.engine.build_schedule(&self.initial, &path, ending)
    }
}

impl Model<'_> {
    /// Whether groups are merged and `message` leaves that of `sender`.
    pub fn is_external(&self, sender: usize, message: MessageId) -> bool {
        let get_group = |&node| self.members.get_group(self.members.get_member(node));
        self.members.get_group(sender).is_some_and(|group| {
            self.transitions
                .get_message(message)
                .info
                .destinations
                .iter()
                .any(|node| get_group(node) != Some(group))
        })
    }
}
