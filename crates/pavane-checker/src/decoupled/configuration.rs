//! The configuration of one member, and its steps.

use super::accumulators::{GatherEnd, SequenceId};
use super::bits::Bits;
use super::locals::LocalId;
use super::model::{Model, SessionId};
use super::moves::{Move, Moves};
use super::settings::Fallback;
use crate::machine::BudgetMask;
use crate::transitions::MessageId;
use smallvec::SmallVec;

/// Something that a configuration holds. An additional item never disables a step.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub enum Item {
    /// A message to this member that has not been delivered.
    Message(MessageId),
    /// This message was delivered and answered, and its copy among the items has no effect.
    ///
    /// The copy lets the configuration dominate those that have not delivered the message, which
    /// would otherwise double the set for each gather. That the copy has no effect is an assumption,
    /// checked in every configuration that has it.
    Answered(MessageId),
    /// A gather reply or a held message from this member that has not been delivered.
    Reply(MessageId),
    /// The member could have been in the quorum of the gather that ended with this join.
    Quorum(MessageId),
    /// The member could have contributed this value to the join of a gather.
    Witness(MessageId),
    /// The member has not taken the optional end of the gather with this join and threshold, so the
    /// constraint on its quorum is waived.
    RelaxedConstraint(MessageId, u8),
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
            Self::RelaxedConstraint(message, count) => (5 + u64::from(count), message),
        };
        kind << 32 | u64::from(message.0)
    }
}

/// The reason for a group of steps.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub enum Cause {
    /// The actions and deliveries that spend exactly these budgets.
    Budgets(BudgetMask),
    /// The delivery of a message that several members can take.
    SharedMessage(MessageId),
    /// The same, while a copy stays in flight.
    SharedDuplicate(MessageId, BudgetMask),
    /// The delivery of a message that its sender has held.
    HeldMessage(MessageId),
    /// The end of a gather that has received these replies.
    Gather(SequenceId, GatherEnd),
}

impl Cause {
    /// The cause of every local step.
    pub const FREE: Self = Self::Budgets(0);
}

/// A state and a multiset of items.
///
/// A configuration is dominated by one with the same state and a superset of its items, which can
/// take every step that it can.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Configuration {
    pub state: LocalId,
    /// Indices into the [`Dictionary`] of the set.
    pub items: Bits,
}

impl Configuration {
    pub fn new(state: LocalId) -> Self {
        Self {
            state,
            items: Bits::default(),
        }
    }
}

/// The items of the configurations of one set. It only grows, so their indices stay valid.
///
/// An item is repeated as often as one configuration holds it, and a configuration holds the first
/// copies.
#[derive(Clone, Default)]
pub struct Dictionary(Vec<Item>);

impl Dictionary {
    pub fn new(items: &[Item]) -> Self {
        let mut extensible = Vec::with_capacity(items.len() + 8);
        extensible.extend_from_slice(items);
        Self(extensible)
    }

    #[inline]
    pub fn get_item(&self, index: usize) -> Item {
        self.0[index]
    }

    pub fn list_items(&self) -> &[Item] {
        &self.0
    }

    pub fn select_items(&self, is_selected: impl Fn(Item) -> bool) -> Bits {
        (0..self.0.len())
            .filter(|&index| is_selected(self.0[index]))
            .collect()
    }

    /// Lists the replies to `session`, with their indices.
    pub fn list_replies(
        &self,
        model: &Model,
        session: SessionId,
    ) -> SmallVec<[(usize, MessageId); 2]> {
        let items = self.0.iter().enumerate();
        let replies = items.filter_map(|(index, item)| match *item {
            Item::Reply(reply) if model.get_session(reply) == session => Some((index, reply)),
            _ => None,
        });
        replies.collect()
    }

    /// `rename` must be injective.
    pub fn rename_items(&mut self, rename: impl Fn(Item) -> Item) {
        self.0.iter_mut().for_each(|item| *item = rename(*item));
    }

    #[inline]
    fn list_copies(&self, item: Item) -> impl DoubleEndedIterator<Item = usize> {
        let items = self.0.iter().enumerate();
        items.filter_map(move |(index, &other)| (other == item).then_some(index))
    }

    fn append_item(&mut self, item: Item) -> usize {
        self.0.push(item);
        self.0.len() - 1
    }

    /// Returns the index of the first copy of `item`, which it adds if necessary.
    pub fn get_index(&mut self, item: Item) -> usize {
        let index = self.list_copies(item).next();
        index.unwrap_or_else(|| self.append_item(item))
    }

    #[inline]
    pub fn has_item(&self, configuration: &Configuration, item: Item) -> bool {
        let index = self.list_copies(item).next();
        index.is_some_and(|index| configuration.items.contains(index))
    }

    #[inline]
    pub fn add_item(&mut self, configuration: &mut Configuration, item: Item) {
        let index = self
            .list_copies(item)
            .find(|&index| !configuration.items.contains(index));
        configuration
            .items
            .insert(index.unwrap_or_else(|| self.append_item(item)));
    }

    /// Removes one copy of `item`, and returns whether there was one.
    #[inline]
    pub fn remove_item(&self, configuration: &mut Configuration, item: Item) -> bool {
        let index = self
            .list_copies(item)
            .rfind(|&index| configuration.items.contains(index));
        index
            .inspect(|&index| configuration.items.remove(index))
            .is_some()
    }

    /// Whether the only copy of `message` is that of [`Item::Answered`].
    fn is_answered(&self, configuration: &Configuration, message: MessageId) -> bool {
        let mut copies = self.list_copies(Item::Message(message));
        self.has_item(configuration, Item::Answered(message))
            && copies
                .nth(1)
                .is_none_or(|index| !configuration.items.contains(index))
    }

    /// Whether delivering `message` would only repeat a held reply, or send one that `is_live` denies.
    pub fn is_redundant(
        &self,
        model: &Model,
        configuration: &Configuration,
        message: MessageId,
        mut is_live: impl FnMut(MessageId) -> bool,
    ) -> bool {
        let mut is_useless = |item| match item {
            Item::Reply(reply) => {
                self.has_item(configuration, item) && !model.is_held_message(reply)
                    || !is_live(reply)
            }
            _ => false,
        };
        let mut moves = model.list_delivery_moves(configuration.state, message);
        moves.all(|next| next.is_stutter && next.items.iter().copied().all(&mut is_useless))
    }

    /// Calls `visit` with each move for `cause`, and the message that the move takes from `source`.
    /// Of the messages of `source`, only those in `messages` are delivered.
    #[inline]
    pub fn visit_moves<'m>(
        &mut self,
        model: &'m Model,
        source: &Configuration,
        cause: Cause,
        messages: &Bits,
        mut visit: impl FnMut(&mut Self, Move<'m>, Option<MessageId>),
    ) {
        let state = source.state;
        let mut visit_all = |dictionary: &mut Self, moves: Moves<'m>, consumed| {
            moves.for_each(|next| visit(dictionary, next, consumed));
        };
        let moves = match cause {
            Cause::Budgets(budgets) => model.list_action_moves(state, budgets),
            Cause::SharedMessage(message) | Cause::HeldMessage(message) => {
                model.list_delivery_moves(state, message)
            }
            Cause::SharedDuplicate(message, budgets) => {
                model.list_duplicate_moves(state, message, budgets)
            }
            Cause::Gather(sequence, end) => model.list_gather_moves(state, sequence, end),
        };
        visit_all(self, moves, None);
        let Cause::Budgets(budgets) = cause else {
            return;
        };
        for index in source.items.intersect(messages).iterate() {
            match self.0[index] {
                Item::Message(message) if self.is_answered(source, message) => {}
                Item::Message(message) if budgets == 0 => {
                    visit_all(
                        self,
                        model.list_delivery_moves(state, message),
                        Some(message),
                    );
                }
                Item::Message(message) => visit_all(
                    self,
                    model.list_duplicate_moves(state, message, budgets),
                    None,
                ),
                _ => {}
            }
        }
    }

    /// Returns the configuration after `next`, which takes the message `consumed` from `source`. It
    /// keeps that message if it was answered and is now redundant.
    #[inline]
    pub fn apply_move(
        &mut self,
        model: &Model,
        source: &Configuration,
        next: Move,
        consumed: Option<MessageId>,
    ) -> Configuration {
        let mut result = Configuration {
            state: next.state,
            items: source.items.clone(),
        };
        for &item in &next.items {
            if matches!(item, Item::Reply(message) if self.has_item(&result, item) && model.is_held_message(message))
            {
                model.request_fallback(Fallback::SentMessages);
            }
            self.add_item(&mut result, item);
        }
        let Some(message) = consumed else {
            return result;
        };
        if next.items.iter().any(|item| matches!(item, Item::Reply(_)))
            && model.get_route(message).is_kept_after_answer
            && !self.has_item(&result, Item::Answered(message))
            && self.is_redundant(model, &result, message, |_| true)
        {
            self.add_item(&mut result, Item::Answered(message));
        } else {
            self.remove_item(&mut result, Item::Message(message));
        }
        result
    }
}
