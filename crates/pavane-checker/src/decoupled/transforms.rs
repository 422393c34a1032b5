//! Functions on single configurations.

use super::bits::Bits;
use super::configuration::{Configuration, Dictionary, Item};
use super::model::{Model, SessionId};
use super::renaming::PermutationId;
use super::state::Constraint;
use crate::transitions::MessageId;
use smallvec::SmallVec;

pub type SelectionId = u32;

/// Quorums of one gather that have one effect. Values are replies without a sender.
#[derive(Clone, Debug, PartialEq, Eq, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Selection {
    pub session: SessionId,
    /// The join of the replies, or any value if the gather has no join.
    pub result: MessageId,
    /// Every member of the quorum sent one of these values.
    pub allowed: Vec<MessageId>,
    /// The quorum has each value at least as often as this list, in which equal values are adjacent.
    pub witnesses: Vec<MessageId>,
}

impl Selection {
    /// Lists the constraints under which a quorum of `count` members has this selection.
    pub fn list_constraints(&self, count: u8) -> impl Iterator<Item = Constraint> {
        let witnesses = self
            .witnesses
            .chunk_by(MessageId::eq)
            .map(|copies| Constraint {
                token: Item::Witness(copies[0]),
                count: copies.len() as u8,
            });
        witnesses.chain([Constraint {
            token: Item::Quorum(self.result),
            count,
        }])
    }
}

/// A function on single configurations. It maps a closed set to a closed set, except that an
/// initiator's set must be closed again after a change of its own replies or waivers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Transform {
    /// Replaces the replies of a gather by the tokens that they earn.
    CountReplies(SelectionId),
    /// Gives the quorum token of this value to the configurations whose reply has it.
    MarkReplies(MessageId),
    /// Replaces a reply by the witness token of the second message.
    PoolReply(MessageId, MessageId),
    DropReplies(SessionId),
    /// Keeps the configurations that hold the item, and removes it.
    TakeItem(Item),
    DropItem(Item),
    Rename(PermutationId),
}

/// A [`Transform`] in terms of one dictionary. A configuration has at most one copy of a token or of
/// a reply, since a second reply ends the pass.
#[derive(Default)]
pub struct Rewrite {
    required: Option<usize>,
    removed: Bits,
    /// A configuration that holds the first index gains the second.
    additions: SmallVec<[(usize, usize); 4]>,
    permutation: Option<PermutationId>,
}

impl Rewrite {
    /// Compiles `transform`, and changes `dictionary` into that of its results.
    pub fn new(model: &Model, dictionary: &mut Dictionary, transform: Transform) -> Self {
        let mut rewrite = Self::default();
        match transform {
            Transform::CountReplies(selection) => {
                let selection = model.selections.get_value(selection);
                // The gather ends here, and not at its optional end.
                rewrite.removed = dictionary.select_items(|item| {
                    matches!(item, Item::Quorum(value) | Item::RelaxedConstraint(value, _) if value == selection.result)
                });
                for (index, reply) in dictionary.list_replies(model, selection.session) {
                    let value = model
                        .get_reply_value(reply)
                        .expect("the replies of a counted gather have values");
                    rewrite.removed.insert(index);
                    if selection.allowed.contains(&value) {
                        rewrite
                            .additions
                            .push((index, dictionary.get_index(Item::Quorum(selection.result))));
                    }
                    if selection.witnesses.contains(&value) {
                        rewrite
                            .additions
                            .push((index, dictionary.get_index(Item::Witness(value))));
                    }
                }
            }
            Transform::MarkReplies(value) => {
                for (index, reply) in dictionary.list_replies(model, model.get_session(value)) {
                    if model.get_join_value(reply) == Some(value) {
                        rewrite
                            .additions
                            .push((index, dictionary.get_index(Item::Quorum(value))));
                    }
                }
            }
            Transform::PoolReply(reply, value) => {
                let index = dictionary.get_index(Item::Reply(reply));
                rewrite.removed.insert(index);
                (rewrite.additions).push((index, dictionary.get_index(Item::Witness(value))));
            }
            Transform::DropReplies(session) => {
                let replies = dictionary.list_replies(model, session).into_iter();
                rewrite.removed = replies.map(|reply| reply.0).collect();
            }
            Transform::TakeItem(item) | Transform::DropItem(item) => {
                let index = dictionary.get_index(item);
                rewrite.required = matches!(transform, Transform::TakeItem(_)).then_some(index);
                rewrite.removed.insert(index);
            }
            Transform::Rename(permutation) => {
                dictionary.rename_items(|item| model.rename_item(item, permutation));
                rewrite.permutation = Some(permutation);
            }
        }
        rewrite
    }

    /// Returns `false` if the transform drops `configuration`.
    #[inline]
    pub fn apply_to(&self, model: &Model, configuration: &mut Configuration) -> bool {
        let source = configuration.items.clone();
        configuration.items.remove_all(&self.removed);
        for &(_, index) in self.additions.iter().filter(|pair| source.contains(pair.0)) {
            configuration.items.insert(index);
        }
        if let Some(permutation) = self.permutation {
            configuration.state = model.rename_state(configuration.state, permutation);
        }
        self.required.is_none_or(|index| source.contains(index))
    }
}
