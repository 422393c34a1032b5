//! Silent ends of gathers as local steps.
//!
//! The end of a counted gather that sends nothing would double the states: one before it, and one
//! after it with a quorum constraint. One state holds both instead. It has the constraint, and the
//! configurations of the initiator from before the end hold its waiver. Giving up the waiver and
//! ending the gather is then a local step.

use super::accumulators::{GatherEnd, SequenceId};
use super::configuration::Item;
use super::constraints::MAX_CONSTRAINT_COUNT;
use super::model::{CoverageId, LOCAL_LABEL, SessionId};
use super::sets::{Change, SetId, SetStore};
use super::settings::has_defect;
use super::state::{CandidateState, Constraint, State};
use super::successors::Engine;
use super::transforms::Transform;
use crate::transitions::{Memo, MessageId};
use smallvec::SmallVec;

/// The end of a gather by `count` replies whose join is `value`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct OptionalEnd {
    pub value: MessageId,
    pub count: u8,
}

impl OptionalEnd {
    pub fn get_waiver(self) -> Item {
        Item::RelaxedConstraint(self.value, self.count)
    }

    pub fn get_constraint(self) -> Constraint {
        Constraint {
            token: Item::Quorum(self.value),
            count: self.count,
        }
    }
}

/// The moves of one set that end one gather.
#[derive(Default)]
pub struct EndSummary {
    /// Whether one is silent and leads where no timeout does.
    has_silent_move: bool,
    has_global_move: bool,
    new_coverage: SmallVec<[CoverageId; 2]>,
}

pub type EndSummaries = Memo<(SetId, SequenceId), EndSummary>;

/// Returns the member that can waive `constraint`, and the waiver.
pub fn find_waiver(
    sets: &SetStore,
    state: &State,
    constraint: Constraint,
) -> Option<(usize, Item)> {
    let waiver @ Item::RelaxedConstraint(value, _) = constraint.get_waiver()? else {
        return None;
    };
    let member = sets.model.get_route(value).member?;
    let is_held = sets.get_set(state.members[member]).has_item(waiver);
    is_held.then_some((member, waiver))
}

/// Restricts `state` to the configurations that waive `constraint`, and removes it with its items.
pub fn remove_waived_constraint(sets: &SetStore, state: &mut State, constraint: Constraint) {
    let Some((member, waiver)) = find_waiver(sets, state, constraint) else {
        return;
    };
    state.members[member] = sets
        .apply_transform(state.members[member], Transform::TakeItem(waiver))
        .expect("a configuration holds the waiver");
    for set in &mut state.members {
        if sets.get_set(*set).has_item(constraint.token) {
            *set = sets.apply_total_transform(*set, Transform::DropItem(constraint.token));
        }
    }
    state
        .center
        .constraints
        .retain(|&other| other != constraint);
}

impl Engine<'_> {
    /// Returns the member whose gather takes `reply`.
    pub fn get_initiator(&self, reply: MessageId) -> usize {
        let member = self.sets.model.get_route(reply).member;
        member.expect("a session has one initiator")
    }

    /// Restricts `state` to the configurations that have not taken an optional end with `value`.
    pub fn remove_optional_end(&self, state: &mut State, value: MessageId) {
        let mut constraints = state.center.constraints.iter();
        if let Some(&constraint) = constraints.find(|other| other.token == Item::Quorum(value)) {
            remove_waived_constraint(&self.sets, state, constraint);
        }
    }

    /// Whether `state` includes every silent result of taking `end` now.
    pub fn includes_end(&self, state: &State, actor: usize, end: OptionalEnd) -> bool {
        self.sets
            .get_set(state.members[actor])
            .has_item(end.get_waiver())
            && (!self.has_unmarked_reply(state, end.value)
                || has_defect!(self.sets.model, StaleMarks))
    }

    /// Whether the moves of `set` for `end` are silent and add nothing to the coverage.
    pub fn is_end_silent(&self, set: SetId, end: OptionalEnd) -> bool {
        let summary = self.summarize_end(set, end);
        let is_covered = |&coverage: &CoverageId| self.sets.model.is_covered(coverage);
        !summary.has_global_move && summary.new_coverage.iter().all(is_covered)
    }

    fn summarize_end(&self, set: SetId, end: OptionalEnd) -> &EndSummary {
        let (sets, model) = (&self.sets, &self.sets.model);
        let sequence = model.get_sequence(end);
        let compute = || {
            let mut summary = EndSummary::default();
            let sources: Vec<_> = sets.get_set(set).list_configurations().collect();
            let mut dictionary = sets.get_set(set).create_dictionary();
            for source in &sources {
                for next in model.list_gather_moves(source.state, sequence, GatherEnd::Reply) {
                    if !model.is_covered(next.coverage)
                        && !summary.new_coverage.contains(&next.coverage)
                    {
                        summary.new_coverage.push(next.coverage);
                    }
                    if next.is_inert {
                        continue;
                    } else if next.label != LOCAL_LABEL {
                        summary.has_global_move = true;
                    } else if !summary.has_silent_move {
                        summary.has_silent_move = !sets.is_end_dominated(
                            &mut dictionary,
                            &sources,
                            source,
                            next,
                            sequence,
                        );
                    }
                }
            }
            summary
        };
        self.ends.get_or_insert(&(set, sequence), compute).1
    }

    fn has_unmarked_reply(&self, state: &State, value: MessageId) -> bool {
        state.members.chunk_by(SetId::eq).any(|twins| {
            let set = self.sets.get_set(twins[0]);
            let mut replies = self.sets.list_replies(twins[0]);
            replies.any(|reply| {
                let marks = set.list_holdings(Item::Quorum(value));
                self.sets.model.get_join_value(reply) == Some(value)
                    && set
                        .list_holdings(Item::Reply(reply))
                        .zip(marks)
                        .any(|pair| pair == (true, false))
            })
        })
    }

    /// Adds to `draft` the silent ends of its gathers, as far as one state can hold them.
    pub fn add_optional_ends(&self, draft: &mut CandidateState) {
        let settings = &self.sets.model.settings;
        if !settings.optional_ends || !settings.counted_quorums {
            return;
        }
        // An end can enable replies to another gather, so the sessions are visited until none changes.
        loop {
            let marked_count = draft.marked_ends.len();
            for session in self.list_sessions(&draft.state) {
                if let Some(end) = self.find_uniform_end(&draft.state, session)
                    && self.mark_replies(&mut draft.state, end)
                {
                    draft.marked_ends.push(end);
                }
            }
            if draft.marked_ends.len() == marked_count {
                return;
            }
        }
    }

    /// Returns the only way to end `session`, if all its replies have one value that can be counted.
    fn find_uniform_end(&self, state: &State, session: SessionId) -> Option<OptionalEnd> {
        let (sets, model) = (&self.sets, &self.sets.model);
        let actor = self.get_initiator(session);
        if self
            .symmetry
            .get_representative(&state.center, actor)
            .is_some()
        {
            return None;
        }
        let (mut value, mut holder_count) = (None, 0);
        for twins in state.members.chunk_by(SetId::eq) {
            let replies = sets.list_replies(twins[0]);
            for reply in replies.filter(|&reply| model.get_session(reply) == session) {
                let own_value = model.get_join_value(reply)?;
                (*value.get_or_insert(own_value) == own_value).then_some(())?;
                holder_count += twins.len();
            }
        }
        let value = value?;
        let [probe] = sets.get_waiting(state.members[actor], session).probes[..] else {
            return None;
        };
        let count = model.count_missing_replies(probe, value)?;
        // A gather from all its holders filters their sets, which is cheaper than a constraint.
        (holder_count > count.into()
            && self
                .symmetry
                .is_message_symmetric(sets, &state.center, value, None))
        .then_some(OptionalEnd { value, count })
    }

    /// Makes `end` optional, with the replies that are held now. Returns whether that changed `state`.
    fn mark_replies(&self, state: &mut State, end: OptionalEnd) -> bool {
        let (sets, actor) = (&self.sets, self.get_initiator(end.value));
        let (set, constraint) = (state.members[actor], end.get_constraint());
        let constraints = &state.center.constraints;
        let is_new = !sets.get_set(set).has_item(end.get_waiver());
        let is_needed = match is_new {
            true => {
                constraints.len() < MAX_CONSTRAINT_COUNT / 2
                    && constraints
                        .iter()
                        .all(|other| other.token != constraint.token)
                    && self.summarize_end(set, end).has_silent_move
            }
            false => self.has_unmarked_reply(state, end.value),
        };
        if !is_needed {
            return false;
        }
        // A new reply may be a consequence of the end. It can count only if the end can be postponed
        // until now, that is, if the configurations after it can be derived again.
        let actor_set = self.close_member(state, actor, Change::Marking(end));
        if !is_new && !sets.get_set(set).is_included_in(sets.get_set(actor_set)) {
            return false;
        }
        let (session, old_members) = (sets.model.get_session(end.value), state.members.clone());
        for (member, set) in state.members.iter_mut().enumerate() {
            if member == actor {
                *set = actor_set;
            } else if sets.get_summary(*set).sessions.contains(&session) {
                *set = sets.apply_total_transform(*set, Transform::MarkReplies(end.value));
            }
        }
        if let Err(index) = state.center.constraints.binary_search(&constraint) {
            state.center.constraints.insert(index, constraint);
        }
        // The initiator's own reply after the end stays unmarked, unless it is dropped as dead.
        state.members != old_members
    }
}
