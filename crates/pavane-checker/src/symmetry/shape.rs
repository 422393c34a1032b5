//! Splits a value into a part without node ids and the ids that fill it.

use smallvec::SmallVec;

use super::Classes;
use crate::machine::{Item, Machine};
use crate::transitions::hash_with_tag;

/// The most orders of slots that are tried exhaustively.
const ORDER_LIMIT: usize = 720;

/// A value up to renaming.
///
/// The nodes that the value mentions are partitioned into *slots*: exchanging two nodes of a slot
/// leaves the value unchanged. `hash` and one labeling together determine the value.
#[derive(Debug)]
pub(crate) struct Shape {
    /// A hash of the value after renaming its slots, in order, to the lowest ids.
    pub(crate) hash: u128,
    pub(crate) slot_count: usize,
    /// Each order of the slots that gives `hash`, concatenated. A slot is a mask of symmetric indices.
    pub(crate) labelings: SmallVec<[u64; 3]>,
}

impl Shape {
    /// Returns the slots in one of their orders.
    pub(crate) fn list_slots(&self) -> &[u64] {
        &self.labelings[..self.slot_count]
    }

    /// Returns the mask of all mentioned nodes.
    pub(crate) fn get_mentions(&self) -> u64 {
        self.list_slots().iter().fold(0, |all, slot| all | slot)
    }
}

/// The nodes of one slot, by node index.
type Slot = Vec<usize>;

struct ShapeBuilder<'a> {
    machine: &'a dyn Machine,
    classes: &'a Classes,
    item: Item<'a>,
}

/// Computes the shape of `item`.
pub(super) fn compute_shape(machine: &dyn Machine, classes: &Classes, item: Item<'_>) -> Shape {
    let builder = ShapeBuilder {
        machine,
        classes,
        item,
    };
    let owner = match item {
        Item::State(node, _) => Some(node),
        _ => None,
    };
    let mut slots = builder.list_slots(owner);
    let get_key = |slot: &Slot| {
        (
            Some(slot[0]) != owner,
            classes.get_class(slot[0]),
            slot.len(),
        )
    };
    slots.sort_by_key(get_key);
    let runs: Vec<usize> = slots
        .chunk_by(|a, b| get_key(a) == get_key(b))
        .map(<[_]>::len)
        .collect();
    let order_count = runs
        .iter()
        .flat_map(|&length| 1..=length)
        .fold(1, usize::saturating_mul);
    let orders = if order_count <= ORDER_LIMIT {
        list_orders(&slots, &runs)
    } else {
        vec![builder.improve_order(slots.clone(), |a, b| get_key(a) == get_key(b))]
    };
    let encodings: Vec<Vec<u8>> = orders
        .iter()
        .map(|order| builder.rename_slots(order))
        .collect();
    let mut smallest = encodings
        .iter()
        .min()
        .expect("there is at least one order")
        .clone();
    let best = orders
        .iter()
        .zip(&encodings)
        .filter(|(_, bytes)| **bytes == smallest);
    let to_mask = |slot: &Slot| {
        slot.iter()
            .fold(0, |mask, &node| mask | classes.get_bit(node))
    };
    let labelings = best
        .flat_map(|(order, _)| order.iter().map(to_mask))
        .collect();
    // The hash also fixes how the lowest ids are divided among the slots.
    for slot in &slots {
        smallest.extend([classes.get_class(slot[0]) as u8, slot.len() as u8]);
    }
    smallest.push(slots.len() as u8);
    let tag = match item {
        Item::State(node, _) if classes.get_bit(node) == 0 => 3 + node as u64,
        Item::State(..) => 0,
        Item::Message(_) => 1,
        Item::Event(_) | Item::Observer(_) => 2,
    };
    Shape {
        hash: hash_with_tag(&smallest, tag),
        slot_count: slots.len(),
        labelings,
    }
}

/// Lists the orders of `slots` that permute only inside each run.
fn list_orders(slots: &[Slot], runs: &[usize]) -> Vec<Vec<Slot>> {
    let mut orders = vec![slots.to_vec()];
    let mut start = 0;
    for &length in runs {
        for first in start..start + length {
            let swap_each = |order: &Vec<Slot>| {
                let swap = |second| {
                    let mut order = order.clone();
                    order.swap(first, second);
                    order
                };
                (first..start + length).map(swap).collect::<Vec<_>>()
            };
            orders = orders.iter().flat_map(swap_each).collect();
        }
        start += length;
    }
    orders
}

impl ShapeBuilder<'_> {
    fn list_slots(&self, owner: Option<usize>) -> Vec<Slot> {
        let mut mentions = self.machine.list_mentions(self.item);
        mentions.extend(owner);
        mentions.retain(|&node| self.classes.get_bit(node) != 0);
        mentions.sort_unstable();
        mentions.dedup();
        let mut slots: Vec<Slot> = Vec::new();
        for node in mentions {
            let is_twin = |slot: &&mut Slot| {
                ![Some(node), Some(slot[0])].contains(&owner)
                    && self.classes.get_class(node) == self.classes.get_class(slot[0])
                    && self.is_unchanged_by_swap(node, slot[0])
            };
            match slots.iter_mut().find(is_twin) {
                Some(slot) => slot.push(node),
                None => slots.push(vec![node]),
            }
        }
        slots
    }

    fn is_unchanged_by_swap(&self, left: usize, right: usize) -> bool {
        let mut permutation: Vec<usize> = (0..self.classes.count_nodes()).collect();
        permutation.swap(left, right);
        self.machine.rename_item(self.item, &permutation) == self.item.get_bytes()
    }

    /// Renames the nodes of `order` to the lowest ids of their classes.
    fn rename_slots(&self, order: &[Slot]) -> Vec<u8> {
        let permutation = self
            .classes
            .create_permutation(order.iter().flatten().copied());
        if permutation
            .iter()
            .enumerate()
            .all(|(node, &image)| node == image)
        {
            return self.item.get_bytes().to_vec();
        }
        self.machine.rename_item(self.item, &permutation)
    }

    /// Exchanges slots while that makes the encoding smaller. This sorts a map by its values; where
    /// it ends in a local minimum, equivalent states stay distinct, which costs only time.
    fn improve_order(
        &self,
        mut order: Vec<Slot>,
        can_swap: impl Fn(&Slot, &Slot) -> bool,
    ) -> Vec<Slot> {
        let mut smallest = self.rename_slots(&order);
        loop {
            let mut has_improved = false;
            for first in 0..order.len() {
                for second in first + 1..order.len() {
                    if !can_swap(&order[first], &order[second]) {
                        break;
                    }
                    order.swap(first, second);
                    let bytes = self.rename_slots(&order);
                    if bytes < smallest {
                        (smallest, has_improved) = (bytes, true);
                    } else {
                        order.swap(first, second);
                    }
                }
            }
            if !has_improved {
                return order;
            }
        }
    }
}
