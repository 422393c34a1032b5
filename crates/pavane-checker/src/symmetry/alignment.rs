//! Enumerates the ways in which the ids of a message can relate to those of a state.

use super::{Canonicalizer, Classes, iterate_bits};
use crate::transitions::{MessageId, StateId};

/// The most nodes besides its destination that a message may single out.
const FREE_NODE_LIMIT: u32 = 2;

/// Renamings of a message that represent all which deliver it to one state.
pub(crate) struct Alignments {
    pub permutations: Vec<Vec<usize>>,
    /// The mask of the nodes whose images determine the renamed message.
    pub fixed_nodes: u64,
}

impl Classes {
    fn list_masks(&self) -> impl Iterator<Item = u64> {
        let classes = self.members.chunk_by(|left, right| left.1 == right.1);
        classes.map(|class| {
            class
                .iter()
                .fold(0, |mask, member| mask | self.bits[member.0])
        })
    }
}

impl Canonicalizer<'_> {
    /// Lists the renamings that move `destination` to the node of `state`, up to the symmetries of
    /// `state` and of `message`. Returns `None` if there are too many.
    pub(crate) fn list_alignments(
        &self,
        message: MessageId,
        destination: usize,
        state: StateId,
    ) -> Option<Alignments> {
        let classes = &self.classes;
        let (shape, state_shape) = (self.get_message_shape(message), self.get_state_shape(state));
        let (destination_bit, owner_bit) = (
            classes.get_bit(destination),
            classes.get_bit(self.transitions.get_state(state).node),
        );
        let mut free_nodes = shape.get_mentions() & !destination_bit;
        // Where a message names a whole class, the other slots determine its largest one.
        for class in classes
            .list_masks()
            .filter(|class| class & !(shape.get_mentions() | destination_bit) == 0)
        {
            let slots = shape
                .list_slots()
                .iter()
                .map(|slot| slot & class & !destination_bit);
            free_nodes &= !slots.max_by_key(|slot| slot.count_ones()).unwrap_or(0);
        }
        if free_nodes.count_ones() > FREE_NODE_LIMIT {
            return None;
        }
        let unmentioned = classes
            .list_masks()
            .map(|class| class & !state_shape.get_mentions());
        let twin_sets = state_shape.list_slots().iter().copied().chain(unmentioned);
        let candidates =
            twin_sets.flat_map(|twins| iterate_bits(twins).take(free_nodes.count_ones() as usize));
        let candidates: Vec<usize> = candidates
            .filter(|&index| 1 << index != owner_bit)
            .collect();
        let mut image_lists = vec![Vec::from_iter(iterate_bits(owner_bit))];
        for source in iterate_bits(free_nodes) {
            let extend = |images: &Vec<usize>| {
                let is_available = |image: &&usize| {
                    classes.members[**image].1 == classes.members[source].1
                        && !images.contains(image)
                };
                Vec::from_iter(
                    candidates
                        .iter()
                        .filter(is_available)
                        .map(|&image| [&images[..], &[image]].concat()),
                )
            };
            image_lists = image_lists.iter().flat_map(extend).collect();
        }
        let get_node = |index: usize| classes.members[index].0;
        let sources = iterate_bits(destination_bit).chain(iterate_bits(free_nodes));
        let to_lowest = classes.create_permutation(sources.map(get_node));
        let create_permutation = |images: &Vec<usize>| {
            let from_images = classes.create_permutation(images.iter().copied().map(get_node));
            let find_image = |lowest| {
                from_images
                    .iter()
                    .position(|other| other == lowest)
                    .expect("a permutation is onto")
            };
            to_lowest.iter().map(find_image).collect()
        };
        Some(Alignments {
            permutations: image_lists.iter().map(create_permutation).collect(),
            fixed_nodes: destination_bit | free_nodes,
        })
    }

    /// Returns whether every renaming that keeps `fixed_nodes` leaves `message` unchanged.
    pub(crate) fn is_determined_by(&self, message: MessageId, fixed_nodes: u64) -> bool {
        let shape = self.get_message_shape(message);
        let mut movable_sets = self.classes.list_masks().map(|class| class & !fixed_nodes);
        movable_sets.all(|nodes| {
            nodes & shape.get_mentions() == 0
                || shape.list_slots().iter().any(|slot| nodes & !slot == 0)
        })
    }
}
