//! The first state of the search.

use super::configuration::{Configuration, Dictionary};
use super::locals::LocalId;
use super::renaming::{Permutation, PermutationId, invert_permutation};
use super::sets::Change;
use super::state::{CandidateState, Center, SortKey, State};
use super::successors::Engine;
use super::symmetry::find_largest_class;
use crate::machine::COUNTED_BUDGET_LIMIT;
use crate::semantics::GlobalState;
use crate::transitions::{MessageId, ObserverId};
use smallvec::{SmallVec, smallvec};

/// A concrete state, by member.
#[derive(Clone, PartialEq)]
pub struct ConcreteState {
    pub members: Vec<LocalId>,
    pub network: Vec<MessageId>,
    pub observer: ObserverId,
}

impl Engine<'_> {
    pub fn convert_state(&self, state: &GlobalState) -> ConcreteState {
        let model = &self.sets.model;
        let intern_member = |member| match &model.groups {
            Some(groups) => model
                .locals
                .intern_group_state(member, groups.create_initial_state(member)),
            None => {
                let record = model
                    .transitions
                    .get_state(state.nodes[model.members.get_node(member)]);
                model.intern_node_state(record.node, &record.bytes)
            }
        };
        let members = (0..model.members.count_members())
            .map(intern_member)
            .collect();
        ConcreteState {
            members,
            network: state.network.clone(),
            observer: state.observer,
        }
    }

    /// In each family, the largest class of members that the setup did not distinguish is anonymous.
    pub fn create_initial_draft(&self, initial: &ConcreteState) -> CandidateState {
        let model = &self.sets.model;
        let mut origins: Permutation = (0..initial.members.len() as u8).collect();
        let mut named_counts = SmallVec::new();
        for family in model.members.list_families() {
            let is_equivalent = |left, right| {
                self.rename_concrete_state(initial, model.intern_swap(left, right)) == *initial
            };
            let anonymous = find_largest_class(family.clone(), is_equivalent);
            origins[family.clone()].sort_by_key(|&member| anonymous.contains(&member.into()));
            named_counts.push((family.len() - anonymous.len()) as u8);
        }
        let renamed = match origins.is_sorted() {
            true => initial.clone(),
            false => self.rename_concrete_state(
                initial,
                model.intern_permutation(invert_permutation(&origins)),
            ),
        };
        let budget_count = model
            .transitions
            .get_layout()
            .budgets
            .len()
            .min(COUNTED_BUDGET_LIMIT);
        let center = Center {
            observer: renamed.observer,
            spent: smallvec![0; budget_count],
            named_counts,
            shared_messages: Vec::new(),
            constraints: Vec::new(),
        };
        let members = (0..renamed.members.len()).map(|member| {
            let state = renamed.members[self
                .symmetry
                .get_representative(&center, member)
                .unwrap_or(member)];
            self.sets
                .intern_configurations(&Dictionary::default(), vec![Configuration::new(state)])
        });
        let get_key = |member| {
            self.symmetry
                .get_representative(&center, member)
                .map_or(SortKey::FIRST, |_| SortKey::EMPTY)
        };
        let mut state = State {
            sort_keys: (0..renamed.members.len()).map(get_key).collect(),
            members: members.collect(),
            center,
        };
        for member in 0..state.members.len() {
            state.members[member] = self.close_member(&state, member, Change::None);
        }
        if model.members.get_group(0).is_none() {
            self.send_messages(&mut state, &renamed.network);
        }
        CandidateState {
            origins,
            ..CandidateState::new(state)
        }
    }

    pub fn rename_concrete_state(
        &self,
        state: &ConcreteState,
        permutation: PermutationId,
    ) -> ConcreteState {
        let model = &self.sets.model;
        let mut members: Vec<_> = state
            .members
            .iter()
            .map(|&local| model.rename_state(local, permutation))
            .collect();
        members.sort_by_key(|&local| model.get_member(local));
        ConcreteState {
            members,
            network: model.rename_messages(&state.network, permutation),
            observer: model.rename_observer(state.observer, permutation),
        }
    }
}
