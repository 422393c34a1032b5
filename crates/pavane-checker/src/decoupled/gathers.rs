//! The steps that end a gather.
//!
//! A reply that only fills the accumulator commutes with every other step, so it is delivered just
//! before the step that reads the accumulator. Until then its sender holds it.

use super::accumulators::{GatherEnd, Offer, Subset};
use super::configuration::{Cause, Item};
use super::constraints::MAX_CONSTRAINT_COUNT;
use super::model::{Model, SessionId};
use super::optional_ends::OptionalEnd;
use super::settings::has_defect;
use super::state::{CandidateState, State};
use super::successors::{Engine, Expansion, Repliers};
use super::transforms::{Selection, SelectionId, Transform};
use crate::transitions::MessageId;
use std::collections::BTreeSet;

/// A member that holds replies to the gather, as its set has them.
pub struct Holder {
    pub member: usize,
    pub replies: Vec<MessageId>,
}

impl Engine<'_> {
    /// Adds the steps in which `actor` takes held replies to `session`.
    pub fn add_gather_steps(
        &self,
        expansion: &mut Expansion,
        source: &CandidateState,
        actor: usize,
        session: SessionId,
    ) {
        let (sets, model, state) = (&self.sets, &self.sets.model, &source.state);
        let waiting = sets.get_waiting(state.members[actor], session);
        let is_actor_named = self
            .symmetry
            .get_representative(&state.center, actor)
            .is_none();
        // The session of an anonymous actor means another one in each anonymous set.
        let members = (0..state.members.len()).filter(|&member| is_actor_named || member == actor);
        let create_holder = |member: usize| {
            let replies = sets
                .list_replies(state.members[member])
                .filter(|&reply| model.get_session(reply) == session);
            Holder {
                member,
                replies: replies.collect(),
            }
        };
        let holders: Vec<_> = members
            .map(create_holder)
            .filter(|holder| !holder.replies.is_empty())
            .collect();
        let replies = holders.iter().flat_map(|holder| &holder.replies);
        let values: Option<BTreeSet<_>> =
            replies.map(|&reply| model.get_join_value(reply)).collect();
        match values.map(Vec::from_iter) {
            Some(values)
                if model.settings.counted_quorums
                    && is_actor_named
                    && state.center.constraints.len() + values.len() < MAX_CONSTRAINT_COUNT
                    && values.iter().all(|&value| {
                        self.symmetry
                            .is_message_symmetric(sets, &state.center, value, None)
                    }) =>
            {
                let count_missing = |&probe| model.count_missing_replies(probe, *values.first()?);
                for count in BTreeSet::from_iter(waiting.probes.iter().filter_map(count_missing)) {
                    self.add_counted_steps(expansion, source, actor, &holders, &values, count);
                }
            }
            values => {
                let has_timeout = values.is_none()
                    && waiting
                        .timeout_budgets
                        .iter()
                        .any(|&budgets| expansion.check_budgets(budgets))
                    && !has_defect!(model, MissingPartialTimeouts);
                if values.is_none()
                    && is_actor_named
                    && self
                        .add_counted_reply_steps(expansion, source, actor, &holders, has_timeout)
                        .is_some()
                {
                    return;
                }
                let list_subsets =
                    |offers: &[Offer]| {
                        let probes = waiting.probes.iter();
                        BTreeSet::from_iter(probes.flat_map(|&probe| {
                            model.list_subsets(probe, offers.to_vec(), has_timeout)
                        }))
                    };
                if self
                    .add_pooled_steps(expansion, source, actor, &holders, list_subsets)
                    .is_some()
                {
                    return;
                }
                let offers = self.list_offers(state, &holders);
                for subset in list_subsets(&offers) {
                    self.add_listed_steps(expansion, source, actor, &holders, &offers, subset);
                }
            }
        }
    }

    /// Adds one step for each possible join, with the constraint that `count` members replied.
    fn add_counted_steps(
        &self,
        expansion: &mut Expansion,
        source: &CandidateState,
        actor: usize,
        holders: &[Holder],
        values: &[MessageId],
        count: u8,
    ) {
        let model = &self.sets.model;
        for selection in list_selections(model, values, count.into()) {
            let is_allowed = |&reply: &MessageId| {
                model
                    .get_join_value(reply)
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
            let end = OptionalEnd {
                value: selection.result,
                count,
            };
            let is_optional = values.len() == 1 && self.includes_end(&source.state, actor, end);
            if is_optional && self.is_end_silent(source.state.members[actor], end) {
                continue;
            }
            let mut draft = source.clone();
            self.remove_optional_end(&mut draft.state, selection.result);
            expansion.skips_silent_step = is_optional;
            let selection = model.selections.intern_value(selection);
            self.constrain_replies(&mut draft.state, holders, selection, count);
            let cause = Cause::Gather(model.get_sequence(end), GatherEnd::Reply);
            self.add_steps(
                expansion,
                &draft,
                actor,
                cause,
                &Repliers::Counted { selection, count },
            );
        }
    }

    /// Replaces the replies of `holders` by the constraint that `count` of them fit `selection`.
    pub fn constrain_replies(
        &self,
        state: &mut State,
        holders: &[Holder],
        selection: SelectionId,
        count: u8,
    ) {
        let constraints = &mut state.center.constraints;
        constraints.extend(
            self.sets
                .model
                .selections
                .get_value(selection)
                .list_constraints(count),
        );
        constraints.sort_unstable();
        for holder in holders {
            let set = &mut state.members[holder.member];
            *set = self
                .sets
                .apply_total_transform(*set, Transform::CountReplies(selection));
        }
    }

    /// Returns `reply`, which the set of `holder` has, under the id of `holder`.
    pub fn assign_sender(&self, state: &State, holder: usize, reply: MessageId) -> MessageId {
        let (model, representative) = (
            &self.sets.model,
            self.symmetry.get_representative(&state.center, holder),
        );
        representative.map_or(reply, |other| {
            model.rename_message(reply, model.intern_swap(holder, other))
        })
    }

    /// Lists the replies of each holder under its own id.
    fn list_offers(&self, state: &State, holders: &[Holder]) -> Vec<Offer> {
        let create_offer = |(index, holder): (usize, &Holder)| {
            let replies = holder.replies.iter();
            Offer {
                replies: replies
                    .map(|&reply| self.assign_sender(state, holder.member, reply))
                    .collect(),
                has_twin: index > 0
                    && state.members[holders[index - 1].member] == state.members[holder.member],
            }
        };
        holders.iter().enumerate().map(create_offer).collect()
    }

    /// Adds the steps that take exactly the replies of `subset`.
    fn add_listed_steps(
        &self,
        expansion: &mut Expansion,
        source: &CandidateState,
        actor: usize,
        holders: &[Holder],
        offers: &[Offer],
        (pairs, end): &Subset,
    ) {
        let mut draft = source.clone();
        let mut repliers = Vec::new();
        for &(index, choice) in pairs {
            let Holder { member, replies } = &holders[index];
            let set = &mut draft.state.members[*member];
            let taken = self
                .sets
                .apply_transform(*set, Transform::TakeItem(Item::Reply(replies[choice])));
            *set = taken.expect("a configuration holds the reply");
            repliers.push((*member, offers[index].replies[choice]));
        }
        let sequence = self
            .sets
            .model
            .accumulators
            .sequences
            .intern_value(repliers.iter().map(|pair| pair.1).collect());
        self.add_steps(
            expansion,
            &draft,
            actor,
            Cause::Gather(sequence, *end),
            &Repliers::Listed(repliers),
        );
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
