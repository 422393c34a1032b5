//! Fingerprints that are equal exactly for states that differ by a permutation of nodes.
//!
//! A global state is a hypergraph: each node state, message and the observer is an edge with a
//! shape. Colour refinement and individualisation (McKay and Piperno, "Practical graph
//! isomorphism, II") order the nodes, and the fingerprint hashes the edges under that order. Equal
//! fingerprints always mean isomorphic states, whatever order was chosen. No state is ever renamed,
//! so a search runs on concrete ids and its traces need no translation.

mod alignment;
mod indexed;
mod shape;
mod verification;

use smallvec::SmallVec;

pub(crate) use self::indexed::NodeMask;
pub(crate) use self::shape::Shape;
pub(crate) use self::verification::{CompletedCall, SymmetryVerifier, omit_symmetry_samples};
use crate::machine::{Item, Layout};
use crate::semantics::{GlobalState, hash_spent_budgets};
use crate::transitions::{MessageId, ObserverId, StateId, Transitions};

/// The most nodes that take part in the reduction.
const SYMMETRIC_NODE_LIMIT: usize = 64;
/// The most labelings that are compared when refinement leaves nodes that are not interchangeable.
const LEAF_LIMIT: usize = 64;

type Colours = SmallVec<[u64; 16]>;
/// The masks of the symmetric indices that have one colour.
type Cells = SmallVec<[u64; 16]>;
type Ranks = [u8; SYMMETRIC_NODE_LIMIT];

/// The classes of interchangeable nodes. A node in one has a dense *symmetric index*.
pub(crate) struct Classes {
    /// For each node, the bit of its symmetric index, or zero.
    bits: Vec<u64>,
    /// For each symmetric index, the node and its class. The nodes of a class are adjacent.
    members: Vec<(usize, usize)>,
}

impl Classes {
    fn new(layout: &Layout) -> Self {
        let nodes = layout.nodes.iter().enumerate();
        let mut members: Vec<_> = nodes
            .filter_map(|(i, n)| Some((i, n.symmetry_class?)))
            .collect();
        members.sort_by_key(|&(node, class)| (class, node));
        let classes = members
            .chunk_by(|a, b| a.1 == b.1)
            .filter(|class| class.len() > 1);
        let renumbered = classes
            .enumerate()
            .flat_map(|(i, c)| c.iter().map(move |m| (m.0, i)));
        let members: Vec<_> = renumbered.take(SYMMETRIC_NODE_LIMIT).collect();
        let mut bits = vec![0; layout.nodes.len()];
        for (index, &(node, _)) in members.iter().enumerate() {
            bits[node] = 1 << index;
        }
        Self { bits, members }
    }

    fn count_nodes(&self) -> usize {
        self.bits.len()
    }

    /// Returns the bit of the symmetric index of `node`, or zero if it has none.
    #[inline]
    pub(crate) fn get_bit(&self, node: usize) -> u64 {
        self.bits[node]
    }

    /// Returns the node whose symmetric index is the lowest set bit of `bit`.
    pub(crate) fn get_node(&self, bit: u64) -> usize {
        self.members[bit.trailing_zeros() as usize].0
    }

    fn get_class(&self, node: usize) -> usize {
        self.members[self.bits[node].trailing_zeros() as usize].1
    }

    /// Maps `first_nodes`, in order, to the lowest ids of their classes, and the others to the rest.
    fn create_permutation(&self, first_nodes: impl Iterator<Item = usize>) -> Vec<usize> {
        let mut permutation: Vec<usize> = (0..self.count_nodes()).collect();
        let (mut mapped, mut used) = (0, 0);
        for node in first_nodes.chain(self.members.iter().map(|member| member.0)) {
            if mapped & self.bits[node] == 0 {
                let class = self.get_class(node);
                let is_free = |m: &&(usize, usize)| m.1 == class && used & self.bits[m.0] == 0;
                let image = self
                    .members
                    .iter()
                    .find(is_free)
                    .expect("a class has a free id")
                    .0;
                permutation[node] = image;
                mapped |= self.bits[node];
                used |= self.bits[image];
            }
        }
        permutation
    }
}

/// One labeling of one shape.
#[derive(Clone, Copy)]
struct Edge<'a> {
    hash: u128,
    slots: &'a [u64],
}

/// Computes canonical fingerprints. Each thread has its own.
pub struct Canonicalizer<'a> {
    transitions: &'a Transitions,
    classes: Classes,
    /// The parts of the last state that mention several symmetric nodes.
    edges: Vec<Edge<'a>>,
    /// For each symmetric index, the sum of the hashes of the parts that mention only its node.
    node_hashes: Vec<u128>,
    /// The sum of the hashes of the parts of the last state that mention no symmetric node.
    fixed_hash: u128,
    ranks: Ranks,
}

/// Iterates over the indices of the set bits.
#[inline]
pub(crate) fn iterate_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        index
    })
}

/// The finalizer of SplitMix64, a bijection.
#[inline]
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// Extends `hash` by one slot, a mask of ranks.
#[inline]
fn hash_slot(hash: u128, renamed_slot: u64) -> u128 {
    let low = mix_bits(hash as u64 ^ renamed_slot);
    let high = mix_bits(((hash >> 64) as u64).wrapping_add(low));
    u128::from(high) << 64 | u128::from(low)
}

/// Hashes an edge whose nodes are replaced by their ranks.
#[inline]
fn hash_edge(edge: Edge<'_>, ranks: &Ranks) -> u128 {
    edge.slots.iter().fold(edge.hash, |hash, &slot| {
        hash_slot(
            hash,
            iterate_bits(slot).fold(0, |mask, index| mask | 1 << ranks[index]),
        )
    })
}

/// Partitions the symmetric indices by colour, in the order of their lowest indices.
#[inline]
fn list_cells(colours: &[u64]) -> Cells {
    let (mut cells, mut remaining) = (Cells::new(), u64::MAX >> (64 - colours.len()));
    while remaining != 0 {
        let colour = colours[remaining.trailing_zeros() as usize];
        let add_index = |cell, index: usize| cell | u64::from(colours[index] == colour) << index;
        let cell = iterate_bits(remaining).fold(0, add_index);
        cells.push(cell);
        remaining &= !cell;
    }
    cells
}

impl<'a> Canonicalizer<'a> {
    /// Creates a canonicalizer, or `None` if no two nodes are interchangeable.
    pub fn new(transitions: &'a Transitions) -> Option<Self> {
        let classes = Classes::new(transitions.get_layout());
        (classes.members.len() > 1).then_some(Self {
            transitions,
            node_hashes: vec![0; classes.members.len()],
            classes,
            edges: Vec::new(),
            fixed_hash: 0,
            ranks: [0; SYMMETRIC_NODE_LIMIT],
        })
    }

    pub(crate) fn get_classes(&self) -> &Classes {
        &self.classes
    }

    #[inline]
    pub(crate) fn get_state_shape(&self, id: StateId) -> &'a Shape {
        let record = self.transitions.get_state(id);
        record
            .shape
            .get_or_init(|| self.compute_shape(Item::State(record.node, &record.bytes)))
    }

    #[inline]
    pub(crate) fn get_message_shape(&self, id: MessageId) -> &'a Shape {
        let record = self.transitions.get_message(id);
        record
            .shape
            .get_or_init(|| self.compute_shape(Item::Message(&record.bytes)))
    }

    #[inline]
    pub(crate) fn get_observer_shape(&self, id: ObserverId) -> &'a Shape {
        let record = self.transitions.get_value(id.0);
        record
            .shape
            .get_or_init(|| self.compute_shape(Item::Observer(&record.bytes)))
    }

    #[inline(never)]
    fn compute_shape(&self, item: Item<'_>) -> Shape {
        shape::compute_shape(self.transitions.get_machine(), &self.classes, item)
    }

    #[inline]
    fn add_edges(&mut self, shape: &'a Shape) {
        let sum = match shape.labelings[..] {
            [] => &mut self.fixed_hash,
            [slot] if slot.is_power_of_two() => {
                &mut self.node_hashes[slot.trailing_zeros() as usize]
            }
            _ => {
                let labelings = shape.labelings.chunks_exact(shape.slot_count);
                let hash = shape.hash;
                return self
                    .edges
                    .extend(labelings.map(|slots| Edge { hash, slots }));
            }
        };
        *sum = sum.wrapping_add(shape.hash);
    }

    /// Builds the hypergraph of `state` and returns a stable colouring, with its cells.
    fn load_state(&mut self, state: &GlobalState) -> (Colours, Cells) {
        self.edges.clear();
        self.node_hashes.fill(0);
        self.fixed_hash = hash_spent_budgets(&state.spent);
        self.add_edges(self.get_observer_shape(state.observer));
        for &id in &state.nodes {
            self.add_edges(self.get_state_shape(id));
        }
        for &id in &state.network {
            self.add_edges(self.get_message_shape(id));
        }
        let members = self.classes.members.iter().zip(&self.node_hashes);
        let mut colours: Colours = members
            .map(|(member, &hash)| (hash as u64).wrapping_add(mix_bits(member.1 as u64 + 1)))
            .collect();
        let cells = self.refine_colours(&mut colours);
        (colours, cells)
    }

    /// Refines `colours` until no cell splits, and returns the cells.
    fn refine_colours(&self, colours: &mut Colours) -> Cells {
        let mut cells = list_cells(colours);
        // Only an edge that holds a part of a cell can split it.
        while self.find_open_cells(&cells, 1) != 0 {
            let mut next = colours.clone();
            for edge in &self.edges {
                let mut hash = edge.hash as u64;
                for &slot in edge.slots {
                    let sum = iterate_bits(slot).fold(0u64, |sum, i| sum.wrapping_add(colours[i]));
                    hash = mix_bits(hash ^ sum);
                }
                for &slot in edge.slots {
                    for index in iterate_bits(slot) {
                        next[index] = next[index].wrapping_add(hash);
                    }
                    hash = mix_bits(hash.wrapping_add(1));
                }
            }
            *colours = next.into_iter().map(mix_bits).collect();
            let previous = std::mem::replace(&mut cells, list_cells(colours));
            if cells.len() <= previous.len() {
                break;
            }
        }
        cells
    }

    /// Returns the cells of the *open* nodes of each edge that has at least `least_count` of them.
    /// A node is open in an edge if its slot holds only a part of its cell.
    #[inline]
    fn find_open_cells(&self, cells: &[u64], least_count: u32) -> u64 {
        let mut all_open_cells = 0;
        for edge in self
            .edges
            .iter()
            .take_while(|_| cells.len() < self.node_hashes.len())
        {
            let (mut open_nodes, mut open_cells) = (0u64, 0);
            for &cell in cells.iter().filter(|cell| !cell.is_power_of_two()) {
                for part in edge.slots.iter().map(|slot| slot & cell) {
                    if part != 0 && part != cell {
                        open_nodes |= part;
                        open_cells |= cell;
                    }
                }
            }
            if open_nodes.count_ones() >= least_count {
                all_open_cells |= open_cells;
            }
        }
        all_open_cells
    }

    /// Returns the nodes whose cell may contain a node that they cannot be exchanged with. An edge
    /// with one open node has, in a stable colouring, a copy for every node of that cell.
    fn find_non_twins(&self, cells: &[u64]) -> u64 {
        self.find_open_cells(cells, 2)
    }

    /// Returns the hash of the state with its nodes in the order of their classes and colours.
    fn hash_labeling(&self, colours: &Colours, mut cells: Cells) -> (u128, Ranks) {
        cells.sort_unstable_by_key(|cell| {
            let index = cell.trailing_zeros() as usize;
            (self.classes.members[index].1, colours[index])
        });
        let (mut ranks, mut sum) = ([0; SYMMETRIC_NODE_LIMIT], self.fixed_hash);
        for (rank, index) in cells
            .iter()
            .flat_map(|&cell| iterate_bits(cell))
            .enumerate()
        {
            ranks[index] = rank as u8;
            sum = sum.wrapping_add(hash_slot(self.node_hashes[index], 1 << rank));
        }
        let hashes = self.edges.iter().map(|&edge| hash_edge(edge, &ranks));
        (hashes.fold(sum, u128::wrapping_add), ranks)
    }

    /// Returns the smallest hash of the state over the orders that refine `colours`.
    fn search_labelings(
        &self,
        colours: &Colours,
        cells: Cells,
        leaves: &mut usize,
    ) -> (u128, Ranks) {
        let non_twins = self.find_non_twins(&cells);
        let candidates = cells.iter().filter(|&cell| cell & non_twins != 0);
        let Some(&pivot) = candidates.min_by_key(|cell| colours[cell.trailing_zeros() as usize])
        else {
            *leaves += 1;
            return self.hash_labeling(colours, cells);
        };
        let mut best: Option<(u128, Ranks)> = None;
        for index in iterate_bits(pivot) {
            let mut colours = colours.clone();
            colours[index] = mix_bits(!colours[index]);
            let cells = self.refine_colours(&mut colours);
            let candidate = self.search_labelings(&colours, cells, leaves);
            best = Some(best.map_or(candidate, |best| best.min(candidate)));
            if *leaves >= LEAF_LIMIT {
                break;
            }
        }
        best.expect("a cell is not empty")
    }

    /// Returns the canonical fingerprint of `state`.
    pub fn compute_fingerprint(&mut self, state: &GlobalState) -> u128 {
        let (colours, cells) = self.load_state(state);
        let (fingerprint, ranks) = self.search_labelings(&colours, cells, &mut 0);
        self.ranks = ranks;
        fingerprint
    }

    /// Replaces `twins` by the lowest node, for each node, whose exchange with it fixes `state`.
    pub fn find_twins(&mut self, state: &GlobalState, twins: &mut Vec<usize>) {
        let (_, cells) = self.load_state(state);
        let non_twins = self.find_non_twins(&cells);
        twins.clear();
        twins.extend(0..state.nodes.len());
        for &cell in cells.iter().filter(|&cell| cell & non_twins == 0) {
            for index in iterate_bits(cell) {
                twins[self.classes.members[index].0] = self.classes.get_node(cell);
            }
        }
    }

    /// Returns the index that `node` has in the canonical form of the last fingerprinted state.
    pub(crate) fn get_canonical_node(&self, node: usize) -> usize {
        match iterate_bits(self.classes.bits[node]).next() {
            Some(index) => self.classes.members[self.ranks[index] as usize].0,
            None => node,
        }
    }

    /// Hashes a value under the renaming of the last fingerprinted state.
    pub(crate) fn hash_renamed(&self, shape: &Shape) -> u128 {
        if shape.slot_count == 0 {
            return shape.hash;
        }
        let labelings = shape.labelings.chunks_exact(shape.slot_count);
        let hashes = labelings.map(|slots| {
            hash_edge(
                Edge {
                    hash: shape.hash,
                    slots,
                },
                &self.ranks,
            )
        });
        hashes.fold(0, u128::wrapping_add)
    }
}
