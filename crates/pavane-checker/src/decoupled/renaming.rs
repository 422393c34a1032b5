//! Memoised permutations of the member ids inside states, messages and labels.

use super::configuration::Item;
use super::locals::LocalId;
use super::model::{Label, LabelId, Model};
use super::moves::Fact;
use crate::machine;
use crate::transitions::{EventId, Memo, MessageId, ObserverId};
use smallvec::SmallVec;

pub type PermutationId = u32;
/// The new index of each member.
pub type Permutation = SmallVec<[u8; 16]>;

/// The tables behind the renaming methods of [`Model`].
pub struct Renamings {
    /// The values permute nodes.
    permutations: Memo<Permutation, Vec<usize>>,
    messages: Memo<(MessageId, PermutationId), MessageId>,
    labels: Memo<(LabelId, PermutationId), LabelId>,
    observers: Memo<(ObserverId, PermutationId), ObserverId>,
}

impl Renamings {
    pub fn new() -> Self {
        Self {
            permutations: Memo::new(10),
            messages: Memo::new(18),
            labels: Memo::new(12),
            observers: Memo::new(10),
        }
    }
}

impl Model<'_> {
    pub fn intern_permutation(&self, permutation: Permutation) -> PermutationId {
        self.renamings
            .permutations
            .get_or_insert(&permutation, || {
                self.members.convert_permutation(&permutation)
            })
            .0
    }

    /// Interns the permutation that exchanges two members.
    pub fn intern_swap(&self, left: usize, right: usize) -> PermutationId {
        let mut permutation: Permutation = (0..self.members.count_members() as u8).collect();
        permutation.swap(left, right);
        self.intern_permutation(permutation)
    }

    fn get_node_permutation(&self, permutation: PermutationId) -> &[usize] {
        self.renamings.permutations.get(permutation)
    }

    pub fn rename_state(&self, state: LocalId, permutation: PermutationId) -> LocalId {
        self.get_fact(state, Fact::Renaming(permutation), || {
            let permutation = self.get_node_permutation(permutation);
            self.visit_node_state(state, |state| {
                let item = machine::Item::State(state.node, state.bytes);
                let bytes = self
                    .transitions
                    .get_machine()
                    .rename_item(item, permutation);
                self.intern_node_state(permutation[state.node], &bytes)
            })
        })
    }

    /// Returns `message` with `replacement` instead of `member`. It serves only as a name.
    pub fn replace_member(
        &self,
        message: MessageId,
        member: usize,
        replacement: usize,
    ) -> MessageId {
        let mut images: Permutation = (0..self.members.count_members() as u8).collect();
        images[member] = replacement as u8;
        self.rename_message(message, self.intern_permutation(images))
    }

    pub fn rename_message(&self, message: MessageId, permutation: PermutationId) -> MessageId {
        let rename = || {
            self.transitions
                .rename_message(message, self.get_node_permutation(permutation))
        };
        *self
            .renamings
            .messages
            .get_or_insert(&(message, permutation), rename)
            .1
    }

    /// Returns the sorted images of `messages`.
    pub fn rename_messages(
        &self,
        messages: &[MessageId],
        permutation: PermutationId,
    ) -> Vec<MessageId> {
        let mut messages: Vec<_> = messages
            .iter()
            .map(|&message| self.rename_message(message, permutation))
            .collect();
        messages.sort_unstable();
        messages
    }

    pub fn rename_observer(&self, observer: ObserverId, permutation: PermutationId) -> ObserverId {
        let rename = || {
            self.transitions
                .rename_observer(observer, self.get_node_permutation(permutation))
        };
        *self
            .renamings
            .observers
            .get_or_insert(&(observer, permutation), rename)
            .1
    }

    pub fn rename_item(&self, mut item: Item, permutation: PermutationId) -> Item {
        let (Item::Message(message)
        | Item::Answered(message)
        | Item::Reply(message)
        | Item::Quorum(message)
        | Item::Witness(message)
        | Item::RelaxedConstraint(message, _)) = &mut item;
        *message = self.rename_message(*message, permutation);
        item
    }

    pub fn rename_label(&self, label: LabelId, permutation: PermutationId) -> LabelId {
        let rename_event = |event: &EventId| {
            let item = machine::Item::Event(&self.transitions.get_value(event.0).bytes);
            let bytes = self
                .transitions
                .get_machine()
                .rename_item(item, self.get_node_permutation(permutation));
            EventId(self.transitions.intern_value(&bytes))
        };
        let rename = || {
            let label = self.labels.get_value(label);
            let messages = self.rename_messages(&label.messages, permutation);
            self.labels.intern_value(Label {
                messages,
                events: label.events.iter().map(rename_event).collect(),
                ..*label
            })
        };
        *self
            .renamings
            .labels
            .get_or_insert(&(label, permutation), rename)
            .1
    }
}

pub fn invert_permutation(permutation: &[u8]) -> Permutation {
    let mut inverse = Permutation::from_slice(permutation);
    permutation
        .iter()
        .enumerate()
        .for_each(|(index, &image)| inverse[usize::from(image)] = index as u8);
    inverse
}
