//! Packed states that wait for their expansion, and the tree that leads back to the initial state.

use borsh::{BorshDeserialize, BorshSerialize};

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
    words: Vec<u32>,
    /// One for each state, until the level begins and they move into the tree.
    pub links: Vec<Link>,
    /// The [`Position::index`] of the first state.
    pub first_index: u32,
}

/// The sizes that all states of a search share.
#[derive(Clone, Copy)]
pub(super) struct Packing {
    node_count: usize,
    budget_word_count: usize,
}

impl Packing {
    pub(super) fn new(layout: &Layout) -> Self {
        let mut counted = layout.budgets.iter().take(COUNTED_BUDGET_LIMIT);
        let budget_count = counted
            .rposition(|budget| budget.limit > 0)
            .map_or(0, |last| last + 1);
        Self {
            node_count: layout.nodes.len(),
            budget_word_count: budget_count.div_ceil(2),
        }
    }

    #[inline]
    pub(super) fn push_state(
        self,
        chunk: &mut Chunk,
        state: &GlobalState,
        is_closing: bool,
        link: Link,
    ) {
        let words = &mut chunk.words;
        words.extend([
            (state.network.len() as u32) << 1 | u32::from(is_closing),
            state.observer.0,
        ]);
        let pairs = state.spent.chunks_exact(2).take(self.budget_word_count);
        words.extend(pairs.map(|pair| u32::from(pair[0]) << 16 | u32::from(pair[1])));
        words.extend(state.nodes.iter().map(|id| id.0));
        words.extend(state.network.iter().map(|id| id.0));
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
        let (&[header, observer], rest) = chunk.words[*offset..].split_first_chunk()?;
        let (budgets, rest) = rest.split_at(self.budget_word_count);
        let (nodes, rest) = rest.split_at(self.node_count);
        let network = &rest[..header as usize >> 1];
        for (pair, &word) in state.spent.chunks_exact_mut(2).zip(budgets) {
            pair.copy_from_slice(&[(word >> 16) as u16, word as u16]);
        }
        state.observer = ObserverId(observer);
        state.nodes.clear();
        state.nodes.extend(nodes.iter().map(|&id| StateId(id)));
        state.network.clear();
        state
            .network
            .extend(network.iter().map(|&id| MessageId(id)));
        *offset += 2 + budgets.len() + nodes.len() + network.len();
        Some(header & 1 == 1)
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
