//! Many-to-one messages outside a gather.
//!
//! The sender holds such a message like a reply, so sending it is a local step. Its delivery is the
//! global step instead, and one without an effect is none at all.

use super::configuration::{Cause, Item};
use super::model::{Label, Model};
use super::settings::Fallback;
use super::state::{CandidateState, State};
use super::successors::{Engine, Expansion, Repliers};
use super::transforms::Transform;
use crate::semantics::Step;
use crate::transitions::MessageId;

/// Only their own global steps sort named members, so the search cannot merge the orders in which their
/// held messages are delivered. With more such members, sending the messages takes fewer states.
const MAX_NAMED_HOLDER_COUNT: usize = 5;

impl Model<'_> {
    /// Whether the [`Item::Reply`] `message` belongs to no gather.
    #[inline]
    pub fn is_held_message(&self, message: MessageId) -> bool {
        self.get_route(message).session.is_none()
    }

    /// Whether `step` would be local without its one message, and is likely one of many that send to
    /// that destination. Holding a multicast would cost a global step for each receiver.
    pub fn can_hold_message(&self, step: Step, label: &Label, items: &[Item]) -> bool {
        let (&[message], 0, [], false) = (
            &label.messages[..],
            label.budgets,
            &label.events[..],
            label.is_violation,
        ) else {
            return false;
        };
        let (route, sender) = (
            self.get_route(message),
            self.members.get_member(step.node as usize),
        );
        let has_local_input = step.input.get_message().is_none_or(|input| {
            self.get_route(input).member == Some(sender) && self.get_route(input).session.is_none()
        });
        let nodes = &self.transitions.get_layout().nodes;
        let count_peers = |member| {
            let node = &nodes[self.members.get_node(member)];
            let peers = nodes.iter().filter(|peer| {
                peer.group == node.group
                    || node.symmetry_class.is_some() && peer.symmetry_class == node.symmetry_class
            });
            peers.count()
        };
        let is_many_to_one = |receiver| {
            items.iter().any(|item| matches!(item, Item::Reply(_)))
                || count_peers(sender) > count_peers(receiver)
        };
        self.settings.held_replies
            && self.settings.held_messages
            && self.members.get_group(sender).is_none()
            && has_local_input
            && route.duplicate_budgets.is_none()
            && route.member.is_some_and(is_many_to_one)
    }
}

impl Engine<'_> {
    /// Adds the steps in which `actor` takes `message` from a member that holds it.
    pub fn add_held_steps(
        &self,
        expansion: &mut Expansion,
        source: &CandidateState,
        actor: usize,
        message: MessageId,
    ) {
        let (sets, members) = (&self.sets, &source.state.members);
        let (item, successor_count) = (Item::Reply(message), expansion.successors.len());
        for (holder, &set) in members.iter().enumerate() {
            if !sets.get_set(set).has_item(item) || members.get(holder + 1) == Some(&set) {
                continue;
            }
            let mut draft = source.clone();
            draft.state.members[holder] = (sets.apply_transform(set, Transform::TakeItem(item)))
                .expect("a configuration holds the message");
            let message = self.assign_sender(&source.state, holder, message);
            let repliers = Repliers::Listed(vec![(holder, message)]);
            self.add_steps(
                expansion,
                &draft,
                actor,
                Cause::HeldMessage(message),
                &repliers,
            );
        }
        if expansion.successors.len() > successor_count
            && self.count_named_holders(&source.state) > MAX_NAMED_HOLDER_COUNT
        {
            sets.model.request_fallback(Fallback::NamedHolders);
        }
    }

    /// Counts the named members of symmetric families that can hold a message.
    fn count_named_holders(&self, state: &State) -> usize {
        let model = &self.sets.model;
        let families = model.members.list_families().iter();
        let named_sets = (families.zip(self.symmetry.list_anonymous_ranges(&state.center)))
            .flat_map(|(family, anonymous)| &state.members[family.start..anonymous.start]);
        let holders = named_sets.filter(|&&set| {
            let mut sessions = self.sets.get_summary(set).sessions.iter();
            sessions.any(|&session| model.is_held_message(session))
        });
        holders.count()
    }
}
