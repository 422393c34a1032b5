//! Checks deposed leaders after the search, which has let each one stop at once.
//!
//! A deposed leader sends nothing, so the search has seen every state in which one begins and every message that it
//! can take. Any sequence of those messages includes the possible ones. If none fails, the pass stands. Otherwise the
//! search starts again with the deposed leaders in its states, and decides whether the failure is real.

use super::bits::Bits;
use super::locals::LocalId;
use super::moves::Move;
use super::search::Search;
use super::settings::{Fallback, has_defect};
use crate::semantics::Input;
use crate::symmetry::iterate_bits;
use crate::transitions::MessageId;
use foldhash::{HashMap, HashSet};
use std::collections::VecDeque;

/// The check may try this many steps, and this many more for each transition of the search.
const STEP_LIMIT: u64 = 2_000_000;
const STEP_LIMIT_FACTOR: u64 = 50;
/// The most messages to deposed leaders, with their renamings.
const MESSAGE_LIMIT: usize = 100_000;

/// What a deposed leader can use once.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Resource {
    /// See [`Machine::identify_delivery`](crate::machine::Machine::identify_delivery).
    Delivery(u128),
    /// One unit of the budget with the first index.
    Unit(usize, u16),
}

/// The states of deposed leaders, each with the least sets of resources that reach it.
#[derive(Default)]
struct Reachability {
    indices: HashMap<Resource, usize>,
    least_sets: HashMap<LocalId, Vec<Bits>>,
    pending: VecDeque<(LocalId, Bits)>,
}

impl Reachability {
    fn get_index(&mut self, resource: Resource) -> usize {
        let count = self.indices.len();
        *self.indices.entry(resource).or_insert(count)
    }

    fn insert_state(&mut self, state: LocalId, used: Bits) {
        let sets = self.least_sets.entry(state).or_default();
        if !sets.iter().any(|other| other.is_subset(&used)) {
            sets.retain(|other| !used.is_subset(other));
            sets.push(used.clone());
            self.pending.push_back((state, used));
        }
    }
}

impl Search<'_> {
    /// Requests a fallback unless no deposed leader can fail, or reach a further `sometimes` property.
    pub(super) fn verify_deposed_leaders(&self, transition_count: u64) {
        let model = &self.engine.sets.model;
        let step_limit = STEP_LIMIT + STEP_LIMIT_FACTOR * transition_count;
        if !model.deposed_states.is_empty()
            && !has_defect!(model, UncheckedLeaders)
            && self.explore_deposed_leaders(step_limit).is_none()
            && !model.is_stopped()
        {
            model.request_fallback(Fallback::DeposedLeaders);
        }
    }

    /// Lists the messages for the kinds of `members`, under each renaming that the search may have applied.
    fn list_renamed_messages(&self, members: &HashSet<usize>) -> Option<Vec<MessageId>> {
        let (engine, model) = (&self.engine, &self.engine.sets.model);
        let center = engine.create_initial_draft(&self.initial).state.center;
        let ranges = Vec::from_iter(engine.symmetry.list_anonymous_ranges(&center));
        let pairs = ranges
            .iter()
            .flat_map(|range| range.clone().zip(range.clone().skip(1)));
        let swaps = Vec::from_iter(pairs.map(|(left, right)| model.intern_swap(left, right)));
        let is_relevant = |&message: &MessageId| {
            let destinations = &model.transitions.get_message(message).info.destinations;
            destinations
                .iter()
                .map(|&node| model.members.get_member(node))
                .any(|destination| {
                    let is_peer = |&member: &usize| {
                        ranges
                            .iter()
                            .any(|range| range.contains(&member) && range.contains(&destination))
                    };
                    members.contains(&destination) || members.iter().any(is_peer)
                })
        };
        let messages = (0..model.transitions.count_interned()[1] as u32).map(MessageId);
        let mut messages = Vec::from_iter(messages.filter(is_relevant));
        let (mut known, mut index) = (HashSet::from_iter(messages.clone()), 0);
        while let Some(&message) = messages.get(index) {
            let images = swaps
                .iter()
                .map(|&swap| model.rename_message(message, swap));
            messages.extend(images.filter(|&image| known.insert(image)));
            (messages.len() <= MESSAGE_LIMIT).then_some(())?;
            index += 1;
        }
        Some(messages)
    }

    fn explore_deposed_leaders(&self, mut step_limit: u64) -> Option<()> {
        let model = &self.engine.sets.model;
        let (transitions, mut reachability) = (model.transitions, Reachability::default());
        let members = HashSet::from_iter(
            model
                .deposed_states
                .iter()
                .map(|state| model.get_member(*state)),
        );
        let mut inboxes = HashMap::<usize, Vec<_>>::default();
        for message in self.list_renamed_messages(&members)? {
            let record = transitions.get_message(message);
            let key = transitions.get_machine().identify_delivery(&record.bytes);
            let index = key.map(|key| reachability.get_index(Resource::Delivery(key)));
            for &node in &record.info.destinations {
                inboxes
                    .entry(model.members.get_member(node))
                    .or_default()
                    .push((message, index));
            }
        }
        for state in model.deposed_states.iter() {
            (!model.get_info(*state).is_violation).then_some(())?;
            reachability.insert_state(*state, Bits::default());
        }
        let is_harmless = |next: Move| {
            !model.labels.get_value(next.label).is_violation
                && model.get_goals(next.coverage) & !transitions.get_reached_goals() == 0
        };
        while let Some((state, used)) = reachability.pending.pop_front() {
            let inbox = inboxes
                .get(&model.get_member(state))
                .map_or(&[][..], Vec::as_slice);
            step_limit = step_limit
                .checked_sub(1 + inbox.len() as u64)
                .filter(|_| !model.is_stopped())?;
            for &(message, index) in inbox
                .iter()
                .filter(|entry| entry.1.is_none_or(|index| !used.contains(index)))
            {
                for next in model.list_delivery_moves(state, message) {
                    is_harmless(next).then_some(())?;
                    let mut used = used.clone();
                    index.inspect(|&index| used.insert(index));
                    reachability.insert_state(next.state, used);
                }
            }
            let info = model.get_info(state);
            let stop = Input::Action(info.actions.len() as u32 - 1);
            for &budgets in [0].iter().chain(&info.budget_masks) {
                let spend_unit = |mut used: Bits, budget: usize| {
                    let units = 0..transitions.get_layout().budgets[budget].limit;
                    let mut indices =
                        units.map(|unit| reachability.get_index(Resource::Unit(budget, unit)));
                    used.insert(indices.find(|&index| !used.contains(index))?);
                    Some(used)
                };
                let Some(used) = iterate_bits(budgets).try_fold(used.clone(), spend_unit) else {
                    continue;
                };
                for next in model
                    .list_action_moves(state, budgets)
                    .filter(|next| next.step.input != stop)
                {
                    is_harmless(next).then_some(())?;
                    reachability.insert_state(next.state, used.clone());
                }
            }
        }
        Some(())
    }
}
