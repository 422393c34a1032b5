//! The steps that end a gather.
//!
//! A reply that only fills the accumulator commutes with every other step, so it is delivered just
//! before the step that reads the accumulator. Until then its sender holds it.

use super::configuration::{Cause, Item};
use super::constraints::MAX_CONSTRAINT_COUNT;
use super::model::{GatherEnd, LocalId, Model, SessionId};
use super::sets::{Selection, Transform};
use super::settings::has_defect;
use super::state::Draft;
use super::successors::{Engine, Expansion, Repliers};
use crate::transitions::MessageId;

/// A member that holds replies to the gather.
struct Holder {
    member: usize,
    /// Each reply as its set has it, and with the member's own id.
    replies: Vec<(MessageId, MessageId)>,
    /// Whether the previous holder is interchangeable with this one.
    has_twin: bool,
}

impl Engine<'_> {
    /// Adds the steps in which `actor` takes held replies to `session`.
    pub fn add_gather_steps(
        &self,
        expansion: &mut Expansion,
        source: &Draft,
        actor: usize,
        session: SessionId,
    ) {
        let (sets, model, state) = (&self.sets, &self.sets.model, &source.state);
        let is_actor_named = self
            .symmetry
            .get_representative(&state.center, actor)
            .is_none();
        let mut holders = Vec::<Holder>::new();
        // The session of an anonymous actor means another one in each anonymous set.
        for (member, &set) in state
            .members
            .iter()
            .enumerate()
            .filter(|pair| is_actor_named || pair.0 == actor)
        {
            let replies = sets
                .list_replies(set)
                .filter(|&reply| model.get_session(reply) == session);
            let replies: Vec<_> = replies.map(|reply| (reply, reply)).collect();
            if !replies.is_empty() {
                let has_twin = holders
                    .last()
                    .is_some_and(|holder| state.members[holder.member] == set);
                holders.push(Holder {
                    member,
                    replies,
                    has_twin,
                });
            }
        }
        let mut values: Vec<_> = holders
            .iter()
            .flat_map(|holder| &holder.replies)
            .map(|pair| model.get_join_value(pair.0))
            .collect();
        values.sort_unstable();
        values.dedup();
        let values: Option<Vec<_>> = values.into_iter().collect();
        if let Some(values) = &values
            && model.settings.counted_quorums
            && is_actor_named
            && state.center.constraints.len() + values.len() < MAX_CONSTRAINT_COUNT
            && values.iter().all(|&value| {
                self.symmetry
                    .is_message_symmetric(sets, &state.center, value, None)
            })
        {
            return self.add_counted_steps(expansion, source, actor, &holders, values);
        }
        for holder in &mut holders {
            if let Some(representative) = self
                .symmetry
                .get_representative(&state.center, holder.member)
            {
                let swap = model.intern_swap(holder.member, representative);
                holder
                    .replies
                    .iter_mut()
                    .for_each(|pair| pair.1 = model.rename_message(pair.0, swap));
            }
        }
        let mut enumeration = Enumeration {
            engine: self,
            expansion,
            source,
            actor,
            holders: &holders,
            has_partial_timeouts: values.is_none() && !has_defect!(model, MissingPartialTimeouts),
            choices: Vec::new(),
        };
        enumeration.extend_choices(&sets.get_set(state.members[actor]).list_states());
    }

    /// Adds one step for each possible join, with the constraint that enough members replied.
    fn add_counted_steps(
        &self,
        expansion: &mut Expansion,
        source: &Draft,
        actor: usize,
        holders: &[Holder],
        values: &[MessageId],
    ) {
        let (sets, model) = (&self.sets, &self.sets.model);
        let Some(&example) = values.first() else {
            return;
        };
        for &count in sets.list_missing_counts(source.state.members[actor], example) {
            if usize::from(count) > holders.len() {
                continue;
            }
            for selection in list_selections(model, values, count.into()) {
                let is_allowed = |pair: &(MessageId, _)| {
                    model
                        .get_join_value(pair.0)
                        .is_some_and(|value| selection.allowed.contains(&value))
                };
                if holders
                    .iter()
                    .filter(|holder| holder.replies.iter().any(is_allowed))
                    .count()
                    < count.into()
                {
                    continue;
                }
                let mut draft = source.clone();
                let constraints = &mut draft.state.center.constraints;
                constraints.extend(selection.list_constraints(count));
                constraints.sort_unstable();
                let cause = Cause::Join(selection.result, count);
                let selection = sets.model.selections.intern_value(selection);
                for holder in holders {
                    let set = &mut draft.state.members[holder.member];
                    *set = sets.apply_total_transform(*set, Transform::CountReplies(selection));
                }
                self.add_steps(
                    expansion,
                    &draft,
                    actor,
                    cause,
                    &Repliers::Counted { selection, count },
                );
            }
        }
    }
}

/// Lists one selection for each irredundant subset of `values` that fits into the quorum.
fn list_selections(model: &Model, values: &[MessageId], quorum_size: usize) -> Vec<Selection> {
    let mut generators: Vec<(Vec<MessageId>, MessageId)> = Vec::new();
    for &value in values {
        for index in 0..generators.len() {
            let witnesses = [&generators[index].0[..], &[value]].concat();
            let result = model.join_values(generators[index].1, value);
            let is_needed = |omitted| {
                let others = witnesses.iter().filter(|&other| other != omitted).copied();
                others.reduce(|left, right| model.join_values(left, right)) != Some(result)
            };
            if witnesses.len() <= quorum_size && witnesses.iter().all(is_needed) {
                generators.push((witnesses, result));
            }
        }
        generators.push((vec![value], value));
    }
    let selections = generators.into_iter().map(|(mut witnesses, result)| {
        let allowed: Vec<_> = values
            .iter()
            .copied()
            .filter(|&value| model.join_values(value, result) == result)
            .collect();
        if allowed.len() == 1 || has_defect!(model, MissingWitnesses) {
            witnesses.clear();
        }
        Selection {
            session: model.get_session(result),
            result,
            allowed,
            witnesses,
        }
    });
    selections.collect()
}

/// The enumeration of the subsets of replies, for a gather that sees who sent them.
struct Enumeration<'e, 'a> {
    engine: &'e Engine<'a>,
    expansion: &'e mut Expansion,
    source: &'e Draft,
    actor: usize,
    holders: &'e [Holder],
    has_partial_timeouts: bool,
    /// The index of the stored reply of each holder so far. Twins have descending choices.
    choices: Vec<Option<usize>>,
}

impl Enumeration<'_, '_> {
    /// Visits the completions of `choices`. `states` are those of the actor that stored them all.
    fn extend_choices(&mut self, states: &[LocalId]) {
        let model = &self.engine.sets.model;
        let Some(holder) = self.holders.get(self.choices.len()) else {
            return self.end_gather(states);
        };
        let twin_choice = self.choices.last().copied().filter(|_| holder.has_twin);
        let options = (0..holder.replies.len()).map(Some).chain([None]);
        for choice in
            options.filter(|&choice| twin_choice.is_none_or(|twin_choice| choice <= twin_choice))
        {
            let store_reply = |&state| {
                choice.map_or(Some(state), |index| {
                    model.store_reply(state, holder.replies[index].1)
                })
            };
            let next_states: Vec<_> = states.iter().filter_map(store_reply).collect();
            if !next_states.is_empty() && !model.is_stopped() {
                self.choices.push(choice);
                self.extend_choices(&next_states);
                self.choices.pop();
            }
        }
    }

    fn end_gather(&mut self, states: &[LocalId]) {
        let model = &self.engine.sets.model;
        let stored: Vec<_> = self
            .choices
            .iter()
            .enumerate()
            .filter_map(|(holder, choice)| Some((holder, (*choice)?)))
            .collect();
        if self.has_partial_timeouts && !stored.is_empty() {
            self.add_steps(&stored, GatherEnd::Timeout);
        }
        for (index, holder) in self.holders.iter().enumerate() {
            if self.choices[index].is_some() || holder.has_twin && self.choices[index - 1].is_none()
            {
                continue;
            }
            for (choice, &(_, reply)) in holder.replies.iter().enumerate() {
                let is_ended = |&state| {
                    model.store_reply(state, reply).is_none()
                        && !model.list_delivery_moves(state, reply).is_empty()
                };
                if states.iter().any(is_ended) {
                    self.add_steps(
                        &[&stored[..], &[(index, choice)]].concat(),
                        GatherEnd::Reply,
                    );
                }
            }
        }
    }

    /// Adds the steps that take the reply `choice` of each `(holder, choice)`, in that order.
    fn add_steps(&mut self, choices: &[(usize, usize)], end: GatherEnd) -> Option<()> {
        let sets = &self.engine.sets;
        let mut draft = self.source.clone();
        let mut repliers = Vec::new();
        for &(holder, choice) in choices {
            let Holder {
                member,
                ref replies,
                ..
            } = self.holders[holder];
            let (held, reply) = replies[choice];
            draft.state.members[member] = sets.apply_transform(
                draft.state.members[member],
                Transform::TakeItem(Item::Reply(held)),
            )?;
            repliers.push((member, reply));
        }
        let sequence = sets
            .model
            .sequences
            .intern_value(repliers.iter().map(|pair| pair.1).collect());
        self.engine.add_steps(
            self.expansion,
            &draft,
            self.actor,
            Cause::Gather(sequence, end),
            &Repliers::Listed(repliers),
        );
        Some(())
    }
}
