//! Takes a gather as one step: replies are delivered only right before a step that reads them.

use std::collections::HashSet;

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use super::deferral::{NodeExpander, is_partial_step};
use super::runs::{NodeContext, Run};
use crate::machine::BudgetMask;
use crate::semantics::{EnabledStep, Input, Step};
use crate::symmetry::{Canonicalizer, Shape};
use crate::transitions::{Cause, EventId, MessageId, ObserverId, StateId, Transition};

/// Replies that are interchangeable, so that only their number matters.
type ReplyClass = SmallVec<[MessageId; 8]>;

/// What distinguishes the results of two sets of replies.
type Effect<'a> = (
    StateId,
    &'a [MessageId],
    &'a [EventId],
    BudgetMask,
    Vec<MessageId>,
);

/// The symmetry of the expanded state.
#[derive(Clone, Copy)]
pub(super) struct Symmetry<'a> {
    pub canonicalizer: &'a Canonicalizer<'a>,
    /// For each node, the lowest node that is interchangeable with it.
    pub twins: &'a [usize],
}

/// Enumerates the subsets of the replies of one gather.
struct SubsetSearch<'c, 'a> {
    context: &'c NodeContext<'a>,
    nodes: &'c [StateId],
    observer: ObserverId,
    gather: u64,
    exhausted_budgets: BudgetMask,
    classes: &'c [ReplyClass],
    /// The number of delivered replies of each class.
    counts: Vec<usize>,
    path: Vec<EnabledStep<'a>>,
    effects: HashSet<Effect<'a>, FixedState>,
    /// The prefixes of a join gather that were extended: the state, the length, and the class and
    /// index of the next reply.
    visited: HashSet<(StateId, [usize; 3]), FixedState>,
    /// The sequences that end in a step that reads the replies.
    sequences: Vec<Vec<EnabledStep<'a>>>,
}

impl NodeExpander<'_> {
    /// Appends to the moves each set of stored replies, followed by a step that ends their gather.
    pub(super) fn add_gather_moves(&mut self, run_index: usize, symmetry: Option<Symmetry<'_>>) {
        let (semantics, node) = (self.context.semantics, self.context.node);
        let (transitions, run) = (semantics.transitions, &self.runs[run_index]);
        let get_reply = |enabled: &EnabledStep<'_>| match enabled.step.input {
            Input::Deliver(message) if enabled.step.outcome == 0 => {
                Some((transitions.get_message(message).info.gather?, message))
            }
            _ => None,
        };
        let steps = &self.list.steps;
        let partial_steps = steps.iter().filter(|enabled| is_partial_step(enabled));
        let mut gathers: SmallVec<[u64; 4]> = partial_steps
            .filter_map(get_reply)
            .map(|reply| reply.0)
            .collect();
        gathers.sort_unstable();
        gathers.dedup();
        for gather in gathers {
            let replies = steps
                .iter()
                .filter_map(get_reply)
                .filter(|reply| reply.0 == gather);
            let copies = replies
                .flat_map(|reply| run.state.network.iter().filter(move |&&id| id == reply.1));
            let replies: Vec<MessageId> = copies.copied().collect();
            let classes = match symmetry {
                Some(symmetry) if replies.len() > 1 => {
                    self.has_read_twins = true;
                    group_replies(symmetry, run, node, &replies)
                }
                _ => replies
                    .iter()
                    .map(|&reply| ReplyClass::from_slice(&[reply]))
                    .collect(),
            };
            let is_representative = classes.len() < replies.len();
            let is_join = replies.iter().all(|&reply| {
                let remove_sender = || {
                    transitions
                        .get_machine()
                        .remove_sender(&transitions.get_message(reply).bytes)
                };
                *self
                    .join_replies
                    .entry(reply)
                    .or_insert_with(|| remove_sender().is_some())
            });
            let create_search = || SubsetSearch {
                context: &self.context,
                nodes: &run.state.nodes,
                observer: run.state.observer,
                gather,
                exhausted_budgets: semantics.get_exhausted_budgets(&run.state),
                classes: &classes,
                counts: vec![0; classes.len()],
                path: Vec::new(),
                effects: HashSet::default(),
                visited: HashSet::default(),
                sequences: Vec::new(),
            };
            let mut search = create_search();
            if !(is_join && search.visit_join(run.state.nodes[node])) {
                search = create_search();
                search.visit_subset(run.state.nodes[node], 0);
            }
            for sequence in search.sequences {
                let next = self.moves.push_copy(run);
                next.is_representative |= is_representative;
                for enabled in &sequence {
                    self.context.apply_step(next, enabled);
                }
            }
        }
    }
}

/// Groups the replies whose senders can be exchanged without changing the state after `run`.
fn group_replies(
    Symmetry {
        canonicalizer,
        twins,
    }: Symmetry<'_>,
    run: &Run,
    node: usize,
    replies: &[MessageId],
) -> Vec<ReplyClass> {
    let symmetry = canonicalizer.get_classes();
    let list_others =
        |message| canonicalizer.get_message_shape(message).get_mentions() & !symmetry.get_bit(node);
    // Twins stay twins unless the run consumed a message about one, or one has two replies.
    let consumed = run.steps.iter().filter_map(|step| step.input.get_message());
    let mut excluded = consumed.fold(0, |mask, message| mask | list_others(message));
    replies.iter().fold(0, |seen, &reply| {
        excluded |= seen & list_others(reply);
        seen | list_others(reply)
    });
    let state_shape = canonicalizer.get_state_shape(run.state.nodes[node]);
    let are_twins = |left: MessageId, right: MessageId| {
        let (left_bit, right_bit) = (list_others(left), list_others(right));
        let swap = |slot: u64| match (slot & (left_bit | right_bit)).count_ones() {
            1 => slot ^ (left_bit | right_bit),
            _ => slot,
        };
        let is_image = |from: &Shape, to: &Shape| {
            from.hash == to.hash
                && from
                    .labelings
                    .iter()
                    .map(|&slot| swap(slot))
                    .eq(to.labelings.iter().copied())
        };
        left_bit.is_power_of_two()
            && right_bit.is_power_of_two()
            && (left_bit | right_bit) & excluded == 0
            && twins[symmetry.get_node(left_bit)] == twins[symmetry.get_node(right_bit)]
            && is_image(
                canonicalizer.get_message_shape(left),
                canonicalizer.get_message_shape(right),
            )
            && is_image(state_shape, state_shape)
    };
    let mut classes: Vec<ReplyClass> = Vec::new();
    for &reply in replies {
        match classes.iter_mut().find(|class| are_twins(class[0], reply)) {
            Some(class) => class.push(reply),
            None => classes.push(ReplyClass::from_slice(&[reply])),
        }
    }
    classes
}

impl<'a> SubsetSearch<'_, 'a> {
    fn are_all_dead(&self, state: StateId) -> bool {
        let mut replies = self.classes.iter().flatten();
        replies.all(|&reply| self.context.is_dead_after(self.nodes, state, reply))
    }

    fn list_deliveries(&self, state: StateId, reply: MessageId) -> &'a [Transition] {
        self.context
            .semantics
            .transitions
            .list_deliveries(state, reply)
    }

    /// Lists the actions of `state` that end the gather, with their budgets and outcomes.
    fn list_timeouts(&self, state: StateId) -> impl Iterator<Item = EnabledStep<'a>> + use<'a> {
        let (transitions, node) = (self.context.semantics.transitions, self.context.node);
        let (gather, exhausted_budgets) = (self.gather, self.exhausted_budgets);
        let actions = transitions.get_details(state).actions.iter().enumerate();
        let (semantics, observer) = (self.context.semantics, self.observer);
        let enabled = actions.filter(move |&(index, action)| {
            action.gather == Some(gather)
                && action.budgets & exhausted_budgets == 0
                && !semantics.is_action_premature(observer, node, state, index)
        });
        enabled.flat_map(move |(index, action)| {
            let outcomes = transitions
                .list_transitions(state, Cause::Action(index))
                .iter()
                .enumerate();
            outcomes.map(move |(outcome, next)| {
                create_step(
                    node,
                    Input::Action(index as u32),
                    outcome,
                    next,
                    action.budgets,
                )
            })
        })
    }

    /// Enumerates the ends of a join gather, which takes a fixed number of replies in any order and
    /// ignores them at a timeout. Returns false if an end leaves a reply alive: it then matters
    /// which ones were taken, not only their join.
    fn visit_join(&mut self, state: StateId) -> bool {
        let leaves_reply = |timeout: EnabledStep<'_>| {
            timeout
                .transition
                .is_some_and(|next| !self.are_all_dead(next.state))
        };
        if self.list_timeouts(state).any(leaves_reply) {
            return false;
        }
        let mut current = state;
        for (index, &reply) in self.classes.iter().flatten().enumerate() {
            match self.list_deliveries(current, reply) {
                [] => return false,
                [next] if next.is_partial => current = next.state,
                _ => return self.visit_quorums(state, 0, index + 1),
            }
        }
        true
    }

    /// Extends `path`, which leaves the node in `state`, by `missing_count` replies of the classes
    /// from `first_class` on. The result is that of [`Self::visit_join`].
    fn visit_quorums(&mut self, state: StateId, first_class: usize, missing_count: usize) -> bool {
        let unused = self.classes.iter().zip(&self.counts).skip(first_class);
        let mut available_count: usize = unused.map(|(class, count)| class.len() - count).sum();
        for class in first_class..self.classes.len() {
            if available_count < missing_count {
                break;
            }
            let unused = &self.classes[class][self.counts[class]..];
            available_count -= unused.len();
            let Some(&reply) = unused.first() else {
                continue;
            };
            if !self
                .visited
                .insert((state, [self.path.len(), class, self.counts[class]]))
            {
                continue;
            }
            self.counts[class] += 1;
            let outcomes = self.list_deliveries(state, reply);
            for (outcome, next) in outcomes.iter().enumerate() {
                let enabled =
                    create_step(self.context.node, Input::Deliver(reply), outcome, next, 0);
                if next.is_partial && missing_count > 1 {
                    self.path.push(enabled);
                    if !self.visit_quorums(next.state, class, missing_count - 1) {
                        return false;
                    }
                    self.path.pop();
                } else if !next.is_partial && missing_count == 1 && self.are_all_dead(next.state) {
                    self.add_sequence(enabled);
                } else {
                    return false;
                }
            }
            if outcomes.is_empty() {
                return false;
            }
            self.counts[class] -= 1;
        }
        true
    }

    /// Visits the subset in `path`, which leaves the node in `state`, and its extensions by the
    /// classes from `first_class` on.
    fn visit_subset(&mut self, state: StateId, first_class: usize) {
        for timeout in self.list_timeouts(state) {
            self.add_sequence(timeout);
        }
        for class in 0..self.classes.len() {
            let Some(&reply) = self.classes[class].get(self.counts[class]) else {
                continue;
            };
            self.counts[class] += 1;
            for (outcome, next) in self.list_deliveries(state, reply).iter().enumerate() {
                let enabled =
                    create_step(self.context.node, Input::Deliver(reply), outcome, next, 0);
                if !next.is_partial {
                    self.add_sequence(enabled);
                } else if class >= first_class {
                    self.path.push(enabled);
                    self.visit_subset(next.state, class);
                    self.path.pop();
                }
            }
            self.counts[class] -= 1;
        }
    }

    /// Keeps `path` followed by `last`, unless an earlier sequence has the same result.
    fn add_sequence(&mut self, last: EnabledStep<'a>) {
        let next = last.transition.expect("the last step is not a loss");
        if self.path.is_empty() {
            return;
        }
        self.context.semantics.transitions.record_transition(next);
        let classes = self.classes.iter().zip(&self.counts);
        let undelivered = classes.flat_map(|(class, &count)| &class[count..]).copied();
        let is_live =
            |&reply: &MessageId| !self.context.is_dead_after(self.nodes, next.state, reply);
        let effect = (
            next.state,
            &*next.messages,
            &*next.events,
            last.budgets,
            undelivered.filter(is_live).collect(),
        );
        if next.violation.is_some() || self.effects.insert(effect) {
            self.sequences.push([&self.path[..], &[last]].concat());
        }
    }
}

fn create_step(
    node: usize,
    input: Input,
    outcome: usize,
    next: &Transition,
    budgets: BudgetMask,
) -> EnabledStep<'_> {
    let step = Step {
        node: node as u32,
        input,
        outcome: outcome as u32,
    };
    EnabledStep {
        step,
        transition: Some(next),
        budgets,
        is_mandatory: false,
    }
}
