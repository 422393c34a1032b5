//! The configuration of one member, its steps, and the closure under local steps.

use super::accumulators::{GatherEnd, SequenceId};
use super::model::{LOCAL_LABEL, LocalId, Model, Move};
use super::optional_ends::OptionalEnd;
use super::settings::{Fallback, has_defect};
use crate::machine::BudgetMask;
use crate::transitions::MessageId;
use foldhash::HashMap;
use smallvec::SmallVec;

/// Something that a configuration holds. An additional item never disables a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Item {
    /// A message to this member that has not been delivered.
    Message(MessageId),
    /// This message was delivered and answered, and its copy among the items has no effect.
    ///
    /// The copy lets the configuration dominate those that have not delivered the message, which
    /// would otherwise double the set for each gather. That the copy has no effect is an assumption,
    /// checked in every configuration that has it.
    Answered(MessageId),
    /// A gather reply from this member that has not been delivered.
    Reply(MessageId),
    /// The member could have been in the quorum of the gather that ended with this join.
    Quorum(MessageId),
    /// The member could have contributed this value to the join of a gather.
    Witness(MessageId),
    /// The member has not taken the optional end of the gather with this join and threshold, so the
    /// constraint on its quorum is waived.
    Waiver(MessageId, u8),
}

impl Item {
    /// Returns an injective encoding.
    pub fn to_bits(self) -> u64 {
        let (kind, message) = match self {
            Self::Message(message) => (0, message),
            Self::Answered(message) => (1, message),
            Self::Reply(message) => (2, message),
            Self::Quorum(message) => (3, message),
            Self::Witness(message) => (4, message),
            Self::Waiver(message, count) => (5 + u64::from(count), message),
        };
        kind << 32 | u64::from(message.0)
    }
}

/// The reason for a group of steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cause {
    /// The actions and deliveries that spend exactly these budgets.
    Budgets(BudgetMask),
    /// The delivery of a message that several members can take.
    SharedMessage(MessageId),
    /// The same, while a copy stays in flight.
    SharedDuplicate(MessageId, BudgetMask),
    /// The end of a gather that has received these replies.
    Gather(SequenceId, GatherEnd),
}

impl Cause {
    /// The cause of every local step.
    pub const FREE: Self = Self::Budgets(0);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Configuration {
    pub state: LocalId,
    /// A sorted multiset.
    pub items: SmallVec<[Item; 12]>,
}

impl Configuration {
    pub fn new(state: LocalId) -> Self {
        Self {
            state,
            items: SmallVec::new(),
        }
    }

    pub fn has_item(&self, item: Item) -> bool {
        self.items.contains(&item)
    }

    pub fn add_item(&mut self, item: Item) {
        self.items
            .insert(self.items.partition_point(|&other| other < item), item);
    }

    /// Removes one copy of `item`, and returns whether there was one.
    pub fn remove_item(&mut self, item: Item) -> bool {
        self.items
            .binary_search(&item)
            .map(|index| self.items.remove(index))
            .is_ok()
    }

    /// The simulation preorder: `other` can take every step that `self` can.
    pub fn is_dominated_by(&self, other: &Self) -> bool {
        let mut remaining = other.items.iter();
        self.state == other.state
            && self.items.len() <= other.items.len()
            && self
                .items
                .iter()
                .all(|item| remaining.find(|other| *other >= item) == Some(item))
    }

    /// Whether the only copy of `message` is that of [`Item::Answered`].
    fn is_answered(&self, message: MessageId) -> bool {
        self.has_item(Item::Answered(message))
            && self
                .items
                .iter()
                .filter(|&&item| item == Item::Message(message))
                .count()
                == 1
    }

    /// Whether delivering `message` would only repeat a held reply, or send one that `is_live` denies.
    fn is_redundant(
        &self,
        model: &Model,
        message: MessageId,
        is_live: &mut impl FnMut(MessageId) -> bool,
    ) -> bool {
        let mut is_useless = |item| match item {
            Item::Reply(reply) => self.has_item(item) || !is_live(reply),
            _ => false,
        };
        let mut moves = model.list_delivery_moves(self.state, message).iter();
        moves.all(|next| next.is_stutter && next.items.iter().copied().all(&mut is_useless))
    }

    /// Keeps `message`, which `next` has just delivered, if it was answered and is now redundant.
    fn keep_answered_message(&mut self, model: &Model, next: &Move, message: MessageId) {
        if next.items.iter().any(|item| matches!(item, Item::Reply(_)))
            && model.get_route(message).is_kept_after_answer
            && !self.has_item(Item::Answered(message))
            && self.is_redundant(model, message, &mut |_| true)
        {
            self.add_item(Item::Message(message));
            self.add_item(Item::Answered(message));
        }
    }

    /// Calls `visit` with each move for `cause`, and the message that the move takes from `self`.
    pub fn visit_moves<'m>(
        &self,
        model: &'m Model,
        cause: Cause,
        mut visit: impl FnMut(&'m Move, Option<MessageId>),
    ) {
        let mut visit_all =
            |moves: &'m [Move], consumed| moves.iter().for_each(|next| visit(next, consumed));
        match cause {
            Cause::Budgets(budgets) => {
                visit_all(model.list_action_moves(self.state, budgets), None);
                for &item in &self.items {
                    let Item::Message(message) = item else { break };
                    if self.is_answered(message) {
                        continue;
                    } else if budgets == 0 {
                        visit_all(
                            model.list_delivery_moves(self.state, message),
                            Some(message),
                        );
                    } else {
                        visit_all(
                            model.list_duplicate_moves(self.state, message, budgets),
                            None,
                        );
                    }
                }
            }
            Cause::SharedMessage(message) => {
                visit_all(model.list_delivery_moves(self.state, message), None)
            }
            Cause::SharedDuplicate(message, budgets) => visit_all(
                model.list_duplicate_moves(self.state, message, budgets),
                None,
            ),
            Cause::Gather(sequence, end) => {
                visit_all(model.list_gather_moves(self.state, sequence, end), None)
            }
        }
    }

    /// Returns the configuration after `next`, which takes the message `consumed` from `self`.
    pub fn apply_move(&self, model: &Model, next: &Move, consumed: Option<MessageId>) -> Self {
        let mut result = Self {
            state: next.state,
            items: SmallVec::from_slice(&self.items),
        };
        next.items.iter().for_each(|&item| result.add_item(item));
        if let Some(message) = consumed {
            result.remove_item(Item::Message(message));
            result.keep_answered_message(model, next, message);
        }
        result
    }

    /// Calls `visit` with each local move that changes `self`, its result, and the optional end that
    /// it takes.
    fn visit_local_changes(
        &self,
        model: &Model,
        mut visit: impl FnMut(&Move, Self, Option<OptionalEnd>),
    ) {
        self.visit_moves(model, Cause::FREE, |next, consumed| {
            if next.is_local_change() {
                visit(next, self.apply_move(model, next, consumed), None);
            }
        });
        for &item in self.items.iter().rev() {
            let Item::Waiver(value, count) = item else {
                break;
            };
            let end = OptionalEnd { value, count };
            let moves =
                model.list_gather_moves(self.state, model.get_sequence(end), GatherEnd::Reply);
            for next in moves.iter().filter(|next| next.label == LOCAL_LABEL) {
                let mut result = self.apply_move(model, next, None);
                if !has_defect!(model, UnconditionalEnds) {
                    result.remove_item(item);
                }
                visit(next, result, Some(end));
            }
        }
    }

    /// Drops the messages that can have no effect. `is_open` decides for a reply to another member.
    pub fn remove_dead_items(
        &mut self,
        model: &Model,
        is_open: &mut impl FnMut(MessageId) -> bool,
    ) {
        let state = self.state;
        let mut is_live =
            |reply| match model.get_route(reply).member == Some(model.get_member(state)) {
                true => !model.is_dead(state, reply),
                false => is_open(reply),
            };
        self.items.retain(|item| match *item {
            Item::Message(message) | Item::Answered(message) => !model.is_dead(state, message),
            Item::Reply(reply) => is_live(reply),
            Item::Quorum(_) | Item::Witness(_) | Item::Waiver(..) => true,
        });
        for &item in &self.items {
            if let Item::Answered(message) = item
                && !self.is_redundant(model, message, &mut is_live)
                && !has_defect!(model, UncheckedAnswers)
            {
                model.request_fallback(Fallback::ConsumedMessages(model.get_point(message)));
            }
        }
    }
}

/// The maximal configurations among those inserted. Indices are stable.
#[derive(Default)]
pub struct Antichain {
    configurations: Vec<Configuration>,
    is_maximal: Vec<bool>,
    indices_by_state: HashMap<LocalId, SmallVec<[u32; 4]>>,
}

impl Antichain {
    /// Returns the number of accepted insertions, which is the index of the next one.
    pub fn count_insertions(&self) -> usize {
        self.configurations.len()
    }

    /// Returns `false` if `candidate` is dominated.
    pub fn insert_configuration(&mut self, candidate: Configuration) -> bool {
        let indices = self.indices_by_state.entry(candidate.state).or_default();
        if indices
            .iter()
            .any(|&index| candidate.is_dominated_by(&self.configurations[index as usize]))
        {
            return false;
        }
        indices.retain(|&mut index| {
            let is_maximal = !self.configurations[index as usize].is_dominated_by(&candidate);
            self.is_maximal[index as usize] = is_maximal;
            is_maximal
        });
        indices.push(self.configurations.len() as u32);
        self.configurations.push(candidate);
        self.is_maximal.push(true);
        true
    }

    /// Adds every local future of the configurations from `first_index` on. `record` receives the
    /// source index, the move and the optional end of each insertion.
    pub fn compute_closure(
        &mut self,
        model: &Model,
        first_index: usize,
        is_open: &mut impl FnMut(MessageId) -> bool,
        mut record: impl FnMut(usize, &Move, Option<OptionalEnd>),
    ) {
        let mut index = first_index;
        while index < self.configurations.len() {
            if !model.check_closure_size(index, self.configurations[index].state) {
                return;
            }
            if self.is_maximal[index] {
                let source = self.configurations[index].clone();
                source.visit_local_changes(model, |next, mut result, end| {
                    result.remove_dead_items(model, is_open);
                    if self.insert_configuration(result) {
                        record(index, next, end);
                    }
                });
            }
            index += 1;
        }
    }

    /// Lists the maximal configurations with their indices.
    pub fn list_maximal(self) -> impl Iterator<Item = (usize, Configuration)> {
        self.configurations
            .into_iter()
            .enumerate()
            .filter(move |(index, _)| self.is_maximal[*index])
    }
}
