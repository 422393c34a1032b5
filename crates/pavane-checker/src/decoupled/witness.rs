//! The expansion of a path of global steps into a concrete schedule.
//!
//! Each member follows the path under its concrete id and remembers how it reached each of its
//! configurations. One configuration for each member that satisfies all quorums then gives the steps.

use super::accumulators::GatherEnd;
use super::closure::Closure;
use super::configuration::{Cause, Configuration, Dictionary, Item};
use super::constraints::{MAX_CONSTRAINT_COUNT, MaskTable};
use super::initial::ConcreteState;
use super::locals::LocalId;
use super::model::{LabelId, Model, SessionId};
use super::multicover::{retain_maximal_masks, solve_multicover};
use super::optional_ends::OptionalEnd;
use super::paths::Edge;
use super::pools::Pool;
use super::properties::{ViewTarget, get_member_view};
use super::renaming::{Permutation, PermutationId};
use super::state::Constraint;
use super::successors::{Engine, Repliers, Transition};
use super::transforms::{Rewrite, Selection, Transform};
use crate::semantics::{Input, Step};
use crate::transitions::MessageId;
use std::rc::Rc;

/// What must happen at the end of a path.
pub enum Ending {
    /// Nothing; as many messages as possible are in flight.
    Traffic,
    Views(ViewTarget),
    Step(Transition),
}

/// What begins an epoch, under concrete ids.
enum Epoch {
    Step(ConcreteStep),
    /// The replies that are held now count toward this optional end.
    Marking(OptionalEnd),
}

/// A global step under concrete ids.
struct ConcreteStep {
    actor: usize,
    cause: Cause,
    label: LabelId,
    repliers: Repliers,
}

#[derive(Clone, Copy)]
enum Record {
    /// A step after the global step of the epoch.
    Local(Step),
    /// The global step of the epoch, and its source.
    Global(Step, LocalId),
    /// A collected backup. The schedule takes it only if it restores this disk.
    Backup(Step, Item),
    /// A local step that takes an optional end.
    End(Step, OptionalEnd),
    /// The member held this reply when the epoch counted or marked its gather.
    Reply(MessageId),
}

/// The records of one member, newest first. Epoch 0 precedes the first global step.
struct History {
    epoch: usize,
    record: Record,
    previous: Option<Rc<History>>,
}

type Candidate = (Configuration, Option<Rc<History>>);

/// The configurations that one member can have, each with one way to reach it.
struct Candidates {
    dictionary: Dictionary,
    list: Vec<Candidate>,
}

impl Candidates {
    /// Lists for each candidate whether it holds `item`.
    fn list_holdings(&self, item: Item) -> impl Iterator<Item = bool> {
        self.list
            .iter()
            .map(move |candidate| self.dictionary.has_item(&candidate.0, item))
    }

    fn has_item(&self, item: Item) -> bool {
        self.list_holdings(item).any(|is_held| is_held)
    }

    fn is_item_universal(&self, item: Item) -> bool {
        self.list_holdings(item).all(|is_held| is_held)
    }

    fn require_item(&mut self, item: Item) {
        self.list
            .retain(|candidate| self.dictionary.has_item(&candidate.0, item));
    }

    fn add_item(&mut self, item: Item) {
        for (configuration, _) in &mut self.list {
            self.dictionary.add_item(configuration, item);
        }
    }

    /// Applies `transform`, and records each reply to `session` that it counts or marks.
    fn count_replies(
        &mut self,
        model: &Model,
        session: SessionId,
        transform: Transform,
        epoch: usize,
    ) {
        let replies = self.dictionary.list_replies(model, session);
        let rewrite = Rewrite::new(model, &mut self.dictionary, transform);
        for (configuration, history) in &mut self.list {
            let before = configuration.items.clone();
            rewrite.apply_to(model, configuration);
            let reply = replies.iter().find(|reply| before.contains(reply.0));
            if let Some(&(_, reply)) = reply.filter(|_| configuration.items != before) {
                *history = extend_history(history, epoch, Record::Reply(reply));
            }
        }
    }
}

fn extend_history(
    previous: &Option<Rc<History>>,
    epoch: usize,
    record: Record,
) -> Option<Rc<History>> {
    Some(Rc::new(History {
        epoch,
        record,
        previous: previous.clone(),
    }))
}

/// Returns whether `constraint` holds for every choice from `candidates`, after filtering them if it
/// is tight. The search drops such constraints, so a path can have more than a mask has bits.
fn enforce_constraint(constraint: Constraint, members: &mut [Candidates]) -> bool {
    let Constraint { token, count } = constraint;
    if let Some(waiver) = constraint.get_waiver()
        && let Some(member) = members.iter().find(|member| member.has_item(waiver))
    {
        return member.is_item_universal(waiver);
    }
    let mut holders = Vec::from_iter(members.iter_mut().filter(|member| member.has_item(token)));
    if holders.len() == usize::from(count) {
        holders
            .iter_mut()
            .for_each(|member| member.require_item(token));
    }
    holders
        .iter()
        .filter(|member| member.is_item_universal(token))
        .count()
        >= usize::from(count)
}

impl Engine<'_> {
    /// Returns a schedule from `initial` along `path`.
    pub fn build_schedule(
        &self,
        initial: &ConcreteState,
        path: &[&Edge],
        ending: &Ending,
    ) -> Option<Vec<Step>> {
        let model = &self.sets.model;
        let compose = |ids: &Permutation, origins: &[u8]| {
            origins
                .iter()
                .map(|&origin| ids[usize::from(origin)])
                .collect::<Permutation>()
        };
        let mut ids = self.create_initial_draft(initial).origins;
        let mut steps = Vec::new();
        for Edge {
            transition,
            origins,
            marked_ends,
        } in path
        {
            steps.push(self.rename_transition(transition, compose(&ids, &transition.origins)));
            ids = compose(&ids, origins);
            let permutation = model.intern_permutation(ids.clone());
            steps.extend(marked_ends.iter().map(|&end| {
                let value = model.rename_message(end.value, permutation);
                Epoch::Marking(OptionalEnd { value, ..end })
            }));
        }
        if let Ending::Step(transition) = ending {
            steps.push(self.rename_transition(transition, compose(&ids, &transition.origins)));
        }
        let mut candidates = self.follow_steps(initial, &steps);
        if let Ending::Views(target) = ending {
            let permutation = model.intern_permutation(ids.clone());
            for &(member, state) in &target.states {
                let expected = get_member_view(
                    model,
                    model.rename_state(state, permutation),
                    target.property,
                );
                candidates[usize::from(ids[member])]
                    .list
                    .retain(|candidate| {
                        get_member_view(model, candidate.0.state, target.property) == expected
                    });
            }
        }
        let schedule =
            self.merge_histories(&steps, &self.choose_candidates(&steps, &mut candidates)?)?;
        match &model.groups {
            Some(groups) => groups.build_schedule(&schedule),
            None => Some(schedule),
        }
    }

    fn rename_transition(&self, transition: &Transition, ids: Permutation) -> Epoch {
        let model = &self.sets.model;
        let permutation = model.intern_permutation(ids.clone());
        let rename = |message| model.rename_message(message, permutation);
        let cause = match transition.cause {
            Cause::Budgets(_) => transition.cause,
            Cause::SharedMessage(message) => Cause::SharedMessage(rename(message)),
            Cause::HeldMessage(message) => Cause::HeldMessage(rename(message)),
            Cause::SharedDuplicate(message, budgets) => {
                Cause::SharedDuplicate(rename(message), budgets)
            }
            Cause::Gather(sequence, end) => Cause::Gather(
                model.accumulators.sequences.intern_value(
                    model
                        .accumulators
                        .sequences
                        .get_value(sequence)
                        .iter()
                        .copied()
                        .map(rename)
                        .collect(),
                ),
                end,
            ),
        };
        let rename_pairs = |pairs: &[(usize, MessageId)]| {
            Vec::from_iter(
                pairs
                    .iter()
                    .map(|pair| (usize::from(ids[pair.0]), rename(pair.1))),
            )
        };
        let repliers = match transition.repliers {
            Repliers::Listed(ref pairs) => Repliers::Listed(rename_pairs(pairs)),
            Repliers::Pooled(ref repliers) => {
                let mut repliers = repliers.clone();
                repliers.listed = rename_pairs(&repliers.listed);
                for pool in &mut repliers.pools {
                    (pool.value, pool.candidates) =
                        (rename(pool.value), rename_pairs(&pool.candidates));
                }
                Repliers::Pooled(repliers)
            }
            Repliers::Counted { selection, count } => Repliers::Counted {
                selection: self.rename_selection(selection, permutation),
                count,
            },
        };
        Epoch::Step(ConcreteStep {
            actor: ids[transition.actor].into(),
            cause,
            label: model.rename_label(transition.label, permutation),
            repliers,
        })
    }

    fn rename_selection(&self, selection: u32, permutation: PermutationId) -> u32 {
        let (model, selection) = (
            &self.sets.model,
            self.sets.model.selections.get_value(selection),
        );
        let result = model.rename_message(selection.result, permutation);
        self.sets.model.selections.intern_value(Selection {
            session: model.get_session(result),
            result,
            allowed: model.rename_messages(&selection.allowed, permutation),
            witnesses: model.rename_messages(&selection.witnesses, permutation),
        })
    }

    /// Returns the configurations that each member can have after `steps`.
    fn follow_steps(&self, initial: &ConcreteState, steps: &[Epoch]) -> Vec<Candidates> {
        let model = &self.sets.model;
        let mut members: Vec<_> = initial
            .members
            .iter()
            .map(|&state| Candidates {
                dictionary: Dictionary::default(),
                list: vec![(Configuration::new(state), None)],
            })
            .collect();
        // A message from outside a merged group is taken by a global step, like a shared one.
        let mut messages = initial.network.clone();
        messages.retain(|_| model.members.get_group(0).is_none());
        for epoch in 0..=steps.len() {
            match epoch.checked_sub(1).map(|index| &steps[index]) {
                Some(Epoch::Step(step)) => {
                    self.take_global_step(&mut members, step, epoch);
                    messages.clone_from(&model.labels.get_value(step.label).messages);
                    messages.retain(|&message| !model.is_external(step.actor, message));
                }
                Some(&Epoch::Marking(end)) => {
                    self.mark_candidates(&mut members, end, epoch);
                    messages.clear();
                }
                None => {}
            }
            let needed_sessions: Vec<SessionId> = steps[epoch..]
                .iter()
                .filter_map(|step| match *step {
                    Epoch::Step(ConcreteStep {
                        cause: Cause::Gather(sequence, _),
                        ..
                    }) => {
                        Some(model.get_session(model.accumulators.sequences.get_value(sequence)[0]))
                    }
                    Epoch::Step(ConcreteStep {
                        cause: Cause::HeldMessage(message),
                        ..
                    }) => Some(message),
                    Epoch::Marking(end) => Some(model.get_session(end.value)),
                    Epoch::Step(_) => None,
                })
                .collect();
            for (member, candidates) in members.iter_mut().enumerate() {
                for &message in messages
                    .iter()
                    .filter(|&&message| model.get_route(message).member == Some(member))
                {
                    candidates.add_item(Item::Message(message));
                }
                self.close_candidates(candidates, epoch, &needed_sessions);
            }
        }
        members
    }

    /// The candidates that took `end` earlier are dropped: they must not count the later replies.
    fn mark_candidates(&self, members: &mut [Candidates], end: OptionalEnd, epoch: usize) {
        let model = &self.sets.model;
        let actor = &mut members[self.get_initiator(end.value)];
        match actor.has_item(end.get_waiver()) {
            true => actor.require_item(end.get_waiver()),
            false => actor.add_item(end.get_waiver()),
        }
        for member in members {
            member.count_replies(
                model,
                model.get_session(end.value),
                Transform::MarkReplies(end.value),
                epoch,
            );
        }
    }

    fn take_global_step(&self, members: &mut [Candidates], step: &ConcreteStep, epoch: usize) {
        let model = &self.sets.model;
        let mut take_replies = |pairs: &[(usize, MessageId)]| {
            for &(member, reply) in pairs {
                let Candidates { dictionary, list } = &mut members[member];
                list.retain_mut(|candidate| {
                    dictionary.remove_item(&mut candidate.0, Item::Reply(reply))
                });
            }
        };
        match step.repliers {
            Repliers::Listed(ref pairs) => take_replies(pairs),
            Repliers::Pooled(ref repliers) => {
                take_replies(&repliers.listed);
                for pool in &repliers.pools {
                    for &(member, reply) in &pool.candidates {
                        let transform = Transform::PoolReply(reply, pool.value);
                        members[member].count_replies(
                            model,
                            model.get_session(reply),
                            transform,
                            epoch,
                        );
                    }
                }
            }
            Repliers::Counted { selection, .. } => {
                let session = model.selections.get_value(selection).session;
                for member in members.iter_mut() {
                    member.count_replies(model, session, Transform::CountReplies(selection), epoch);
                }
            }
        }
        let Candidates { dictionary, list } = &mut members[step.actor];
        for (source, history) in std::mem::take(list) {
            dictionary.visit_moves(
                model,
                &source,
                step.cause,
                &source.items,
                |dictionary, next, consumed| {
                    if next.label == step.label && !next.is_inert {
                        list.push((
                            dictionary.apply_move(model, &source, next, consumed),
                            extend_history(
                                &history,
                                epoch,
                                Record::Global(next.step, source.state),
                            ),
                        ));
                    }
                },
            );
        }
    }

    fn close_candidates(
        &self,
        candidates: &mut Candidates,
        epoch: usize,
        needed_sessions: &[SessionId],
    ) {
        let model = &self.sets.model;
        let mut is_open = |reply| needed_sessions.contains(&model.get_session(reply));
        let dictionary = std::mem::take(&mut candidates.dictionary);
        let mut closure = Closure::new(model, dictionary, candidates.list.len(), &mut is_open);
        let mut histories = Vec::new();
        for (configuration, history) in candidates.list.drain(..) {
            if closure.insert_configuration(configuration) {
                histories.push(history);
            }
        }
        closure.add_local_futures(0, |source, next, end| {
            let record = match end {
                Some(end) => Record::End(next.step, end),
                None if next.is_collected_backup => Record::Backup(next.step, next.items[0]),
                None => Record::Local(next.step),
            };
            histories.push(extend_history(&histories[source], epoch, record));
        });
        let (dictionary, maximal) = closure.into_maximal();
        let list = maximal.map(|(index, configuration)| (configuration, histories[index].clone()));
        *candidates = Candidates {
            dictionary,
            list: list.collect(),
        };
    }

    /// Chooses one candidate for each member so that every counted gather has its quorum.
    fn choose_candidates<'c>(
        &self,
        steps: &[Epoch],
        candidates: &'c mut [Candidates],
    ) -> Option<Vec<&'c Candidate>> {
        let mut constraints: Vec<Constraint> = Vec::new();
        for step in steps {
            let added = match *step {
                Epoch::Step(ConcreteStep {
                    repliers: Repliers::Counted { selection, count },
                    ..
                }) => {
                    let selection = self.sets.model.selections.get_value(selection);
                    selection.list_constraints(count).collect()
                }
                Epoch::Step(ConcreteStep {
                    repliers: Repliers::Pooled(ref repliers),
                    ..
                }) => repliers.pools.iter().map(Pool::get_constraint).collect(),
                Epoch::Marking(end) => vec![end.get_constraint()],
                Epoch::Step(_) => continue,
            };
            constraints.retain(|old| added.iter().all(|new| new.token != old.token));
            constraints.extend(added);
        }
        constraints.retain(|&constraint| !enforce_constraint(constraint, candidates));
        if constraints.len() > MAX_CONSTRAINT_COUNT {
            return None;
        }
        let create_table =
            |member: &Candidates| MaskTable::new(member.dictionary.list_items(), &constraints);
        let list_masks = |member: &Candidates| {
            let table = create_table(member);
            retain_maximal_masks(
                member
                    .list
                    .iter()
                    .map(|candidate| table.compute_mask(&candidate.0))
                    .collect(),
            )
        };
        let mask_lists: Vec<_> = candidates.iter().map(list_masks).collect();
        let options: Vec<_> = mask_lists.iter().map(Vec::as_slice).collect();
        let counts: Vec<_> = constraints
            .iter()
            .map(|constraint: &Constraint| constraint.count)
            .collect();
        let masks = solve_multicover(&options, &counts)?;
        let chosen = candidates.iter().zip(masks).map(|(member, mask)| {
            let table = create_table(member);
            // The candidate with the most undelivered messages took the fewest steps.
            let messages = member
                .dictionary
                .select_items(|item| matches!(item, Item::Message(message) if self.sets.model.is_traffic(message)));
            let list = member.list.iter().rev();
            list.filter(|candidate| mask & !table.compute_mask(&candidate.0) == 0)
                .max_by_key(|candidate| candidate.0.items.intersect(&messages).iterate().count())
        });
        chosen.collect()
    }

    fn merge_histories(&self, steps: &[Epoch], chosen: &[&Candidate]) -> Option<Vec<Step>> {
        let mut records = vec![Vec::new(); steps.len() + 1];
        for (_, history) in chosen {
            for entry in
                std::iter::successors(history.as_deref(), |entry| entry.previous.as_deref())
            {
                records[entry.epoch].push(entry.record);
            }
        }
        let deliveries = records.iter().flatten().filter_map(|record| match record {
            Record::Local(step) | Record::Global(step, _) => step.input.get_message(),
            _ => None,
        });
        let deliveries: Vec<_> = deliveries.map(Item::Message).collect();
        let (mut schedule, mut marked_replies) = (Vec::new(), Vec::new());
        for (epoch, records) in records.iter().enumerate() {
            if epoch > 0 && matches!(steps[epoch - 1], Epoch::Marking(_)) {
                marked_replies.extend(records.iter().filter_map(|record| match *record {
                    Record::Reply(reply) => Some(reply),
                    _ => None,
                }));
            }
            if let Some(&Record::Global(last, source)) = records
                .iter()
                .find(|record| matches!(record, Record::Global(..)))
            {
                let Epoch::Step(step) = &steps[epoch - 1] else {
                    unreachable!("a marking is no step")
                };
                let replies = self.list_delivered_replies(step, source, records)?;
                schedule.extend(replies.into_iter().map(|reply| Step {
                    input: Input::Deliver(reply),
                    outcome: 0,
                    ..last
                }));
                match step.cause {
                    Cause::Gather(_, GatherEnd::Reply) | Cause::HeldMessage(_) => {
                        schedule.last_mut()?.outcome = last.outcome
                    }
                    _ => schedule.push(last),
                }
            }
            for &record in records.iter().rev() {
                match record {
                    Record::Local(step) => schedule.push(step),
                    Record::End(last, end) => {
                        let has_value =
                            |reply| self.sets.model.get_join_value(reply) == Some(end.value);
                        let replies = marked_replies.iter().filter(|&&reply| has_value(reply));
                        schedule.extend(replies.take(end.count.into()).map(|&reply| Step {
                            input: Input::Deliver(reply),
                            outcome: 0,
                            ..last
                        }));
                        schedule.last_mut()?.outcome = last.outcome;
                    }
                    Record::Backup(step, disk) => {
                        schedule.extend(deliveries.contains(&disk).then_some(step))
                    }
                    Record::Global(..) | Record::Reply(_) => {}
                }
            }
        }
        Some(schedule)
    }

    fn list_delivered_replies(
        &self,
        step: &ConcreteStep,
        source: LocalId,
        records: &[Record],
    ) -> Option<Vec<MessageId>> {
        let (selection, count) = match step.repliers {
            Repliers::Listed(ref pairs) => return Some(pairs.iter().map(|pair| pair.1).collect()),
            Repliers::Pooled(ref repliers) => {
                let is_held = |reply: &MessageId| {
                    (records.iter())
                        .any(|record| matches!(record, Record::Reply(other) if other == reply))
                };
                let pooled = repliers.pools.iter().flat_map(|pool| {
                    let replies = pool.candidates.iter().map(|pair| pair.1);
                    replies.filter(is_held).take(pool.count.into())
                });
                let listed = repliers.listed.iter().map(|pair| pair.1);
                return Some(match repliers.ends_with_listed {
                    true => pooled.chain(listed).collect(),
                    false => listed.chain(pooled).collect(),
                });
            }
            Repliers::Counted { selection, count } => {
                (self.sets.model.selections.get_value(selection), count)
            }
        };
        let model = &self.sets.model;
        let get_value = |reply| model.get_reply_value(reply);
        let mut available: Vec<_> = records
            .iter()
            .filter_map(|record| match *record {
                Record::Reply(reply) if selection.allowed.contains(&get_value(reply)?) => {
                    Some(reply)
                }
                _ => None,
            })
            .collect();
        for (index, &witness) in selection.witnesses.iter().enumerate() {
            let position = available
                .get(index..)?
                .iter()
                .position(|&reply| get_value(reply) == Some(witness))?;
            available.swap(index, index + position);
        }
        let mut replies = available.get(..count.into())?.to_vec();
        if let Cause::Gather(sequence, GatherEnd::Reply) = step.cause
            && model.get_map_value(selection.result).is_some()
        {
            let session = model.get_session(model.accumulators.sequences.get_value(sequence)[0]);
            model.order_replies(model.find_probe(source, session)?, &mut replies)?;
        }
        Some(replies)
    }
}
