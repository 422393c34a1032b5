//! Packed states that wait for their expansion, and the tree that leads back to the initial state.

use borsh::{BorshDeserialize, BorshSerialize};

use super::parallel::run_tasks;
use crate::machine::{COUNTED_BUDGET_LIMIT, Layout};
use crate::semantics::GlobalState;
use crate::transitions::{MessageId, ObserverId, StateId};

/// The most states in one chunk.
pub(super) const CHUNK_LENGTH_LIMIT: usize = 512;

/// The origin of a state: a [`Position::index`] in the previous level, and an index into the
/// successors of that state.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Link {
    pub parent: u32,
    pub ordinal: u32,
}

/// A batch of states of one level.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Chunk {
    /// See [`Packing::push_state`].
    words: Vec<u16>,
    /// One for each state, until the level begins and they move into the tree.
    pub links: Vec<Link>,
    /// The [`Position::index`] of the first state.
    pub first_index: u32,
}

/// The sizes that all states of a search share.
#[derive(Clone, Copy)]
pub(super) struct Packing {
    node_count: usize,
    budget_count: usize,
}

const CLOSING_FLAG: u32 = 1;
const WIDE_NODES_FLAG: u32 = 2;
const WIDE_NETWORK_FLAG: u32 = 4;
const FLAG_BIT_COUNT: u32 = 3;

#[inline]
fn is_wide(ids: impl Iterator<Item = u32>) -> bool {
    ids.fold(0, |all, id| all | id) > u16::MAX.into()
}

#[inline]
fn split_word(value: u32) -> [u16; 2] {
    [value as u16, (value >> 16) as u16]
}

#[inline]
fn join_words(&[low, high]: &[u16; 2]) -> u32 {
    u32::from(high) << 16 | u32::from(low)
}

#[inline]
fn push_ids(words: &mut Vec<u16>, ids: impl Iterator<Item = u32>, is_wide: bool) {
    match is_wide {
        true => words.extend(ids.flat_map(split_word)),
        false => words.extend(ids.map(|id| id as u16)),
    }
}

/// Replaces `ids` by the first `count` ids of `words`, and returns the other words.
#[inline]
fn read_ids<'a, T>(
    words: &'a [u16],
    count: usize,
    is_wide: bool,
    ids: &mut Vec<T>,
    create_id: impl Fn(u32) -> T,
) -> &'a [u16] {
    let (own, rest) = words.split_at(count << usize::from(is_wide));
    ids.clear();
    match is_wide {
        true => ids.extend(own.as_chunks().0.iter().map(join_words).map(create_id)),
        false => ids.extend(own.iter().map(|&id| create_id(id.into()))),
    }
    rest
}

impl Packing {
    pub(super) fn new(layout: &Layout) -> Self {
        let mut counted = layout.budgets.iter().take(COUNTED_BUDGET_LIMIT);
        let budget_count = counted
            .rposition(|budget| budget.limit > 0)
            .map_or(0, |last| last + 1);
        Self {
            node_count: layout.nodes.len(),
            budget_count,
        }
    }

    /// Appends a header with the length of the network and the flags, the observer, the budgets,
    /// the nodes and the network. The ids of a list take two words only if one of them needs that.
    #[inline]
    pub(super) fn push_state(
        self,
        chunk: &mut Chunk,
        state: &GlobalState,
        is_closing: bool,
        link: Link,
    ) {
        let (nodes, network) = (
            state.nodes.iter().map(|id| id.0),
            state.network.iter().map(|id| id.0),
        );
        let has_wide_nodes = is_wide(nodes.clone());
        let has_wide_network = is_wide(network.clone().next_back().into_iter());
        let header = (state.network.len() as u32) << FLAG_BIT_COUNT
            | (u32::from(is_closing) * CLOSING_FLAG)
            | (u32::from(has_wide_nodes) * WIDE_NODES_FLAG)
            | (u32::from(has_wide_network) * WIDE_NETWORK_FLAG);
        let words = &mut chunk.words;
        words.extend_from_slice([header, state.observer.0].map(split_word).as_flattened());
        words.extend_from_slice(&state.spent[..self.budget_count]);
        push_ids(words, nodes, has_wide_nodes);
        push_ids(words, network, has_wide_network);
        chunk.links.push(link);
    }

    /// Reads the state at `offset` into `state` and advances `offset`. Returns its closing flag.
    #[inline]
    pub(super) fn read_state(
        self,
        chunk: &Chunk,
        offset: &mut usize,
        state: &mut GlobalState,
    ) -> Option<bool> {
        let (header, rest) = chunk.words[*offset..].split_first_chunk()?;
        let (observer, rest) = rest.split_first_chunk()?;
        let (header, (budgets, rest)) = (join_words(header), rest.split_at(self.budget_count));
        state.observer = ObserverId(join_words(observer));
        state.spent[..self.budget_count].copy_from_slice(budgets);
        let rest = read_ids(
            rest,
            self.node_count,
            header & WIDE_NODES_FLAG != 0,
            &mut state.nodes,
            StateId,
        );
        let message_count = (header >> FLAG_BIT_COUNT) as usize;
        let rest = read_ids(
            rest,
            message_count,
            header & WIDE_NETWORK_FLAG != 0,
            &mut state.network,
            MessageId,
        );
        *offset = chunk.words.len() - rest.len();
        Some(header & CLOSING_FLAG != 0)
    }
}

impl Chunk {
    /// Moves the states into an allocation of their exact size, and keeps the buffers for reuse.
    pub(super) fn take_states(&mut self) -> Self {
        let taken = Self {
            words: self.words.clone(),
            links: self.links.clone(),
            first_index: 0,
        };
        self.words.clear();
        self.links.clear();
        taken
    }
}

/// A state of the search tree.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Position {
    pub level: u32,
    /// The index of its chunk times [`CHUNK_LENGTH_LIMIT`], plus its index in the chunk.
    pub index: u32,
}

/// The unexpanded states and the links of all states.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Frontier {
    /// The links of each chunk of each level so far. The last level is being expanded.
    pub tree: Vec<Vec<Vec<Link>>>,
    pub current: Vec<Chunk>,
    pub next: Vec<Chunk>,
}

impl Frontier {
    pub(super) fn is_empty(&self) -> bool {
        self.current.is_empty() && self.next.is_empty()
    }

    /// Returns the number of states in the level that is being expanded.
    pub(super) fn count_level_states(&self) -> usize {
        self.tree.last().into_iter().flatten().map(Vec::len).sum()
    }

    /// Begins the next level. Returns false if it has more states than an index can address.
    pub(super) fn advance_level(&mut self) -> bool {
        if u32::try_from(self.next.len() * CHUNK_LENGTH_LIMIT).is_err() {
            return false;
        }
        self.current = std::mem::take(&mut self.next);
        let take_links = |(index, chunk): (usize, &mut Chunk)| {
            chunk.first_index = (index * CHUNK_LENGTH_LIMIT) as u32;
            std::mem::take(&mut chunk.links)
        };
        let links = self.current.iter_mut().enumerate().map(take_links);
        self.tree.push(links.collect());
        self.current.reverse();
        true
    }

    /// Frees the tree on `thread_count` threads.
    pub(super) fn free_tree(self, thread_count: usize) {
        let large_levels = Vec::from_iter(self.tree.into_iter().filter(|level| level.len() > 1024));
        run_tasks(large_levels.into_iter(), thread_count, drop);
    }

    /// Lists the successor indices that lead from the initial state to `position`.
    pub(super) fn list_ordinals(&self, position: Position) -> Vec<u32> {
        let (mut ordinals, mut index) = (Vec::new(), position.index as usize);
        for level in self.tree[..=position.level as usize].iter().skip(1).rev() {
            let link = level[index / CHUNK_LENGTH_LIMIT][index % CHUNK_LENGTH_LIMIT];
            ordinals.push(link.ordinal);
            index = link.parent as usize;
        }
        ordinals.reverse();
        ordinals
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn states_with_narrow_and_wide_ids_are_read_back() {
        let packing = Packing {
            node_count: 2,
            budget_count: 3,
        };
        let create_state = |(node, message): (u32, u32)| GlobalState {
            nodes: vec![StateId(node), StateId(7)],
            network: vec![MessageId(0), MessageId(message)],
            observer: ObserverId(node ^ message),
            spent: std::array::from_fn(|index| if index < 3 { u16::MAX } else { 0 }),
        };
        let ids = [
            (1, 2),
            (65_535, 65_536),
            (65_536, 65_535),
            (u32::MAX, 1 << 20),
        ];
        let states = ids.map(create_state);
        let mut chunk = Chunk::default();
        for (index, state) in states.iter().enumerate() {
            packing.push_state(&mut chunk, state, index == 1, Link::default());
        }
        let (mut actual, mut offset) = (GlobalState::default(), 0);
        for (index, expected) in states.iter().enumerate() {
            assert_eq!(
                packing.read_state(&chunk, &mut offset, &mut actual),
                Some(index == 1)
            );
            assert_eq!(&actual, expected);
        }
        assert_eq!(packing.read_state(&chunk, &mut offset, &mut actual), None);
    }
}
