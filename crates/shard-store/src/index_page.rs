//! The inner nodes of a [`KeyIndex`](crate::key_index::KeyIndex), with their children's lower bounds packed together.
//!
//! A search of a large table misses the cache at each pointer, and a node has three of them.

/// Consecutive blocks. It is never empty in an index.
pub type IndexPage = IndexNode<Vec<u8>>;

#[derive(Clone, Default)]
pub struct IndexNode<Child> {
    pub children: Vec<Child>,
    /// The concatenated lower bounds of the children. The first one is not compared.
    bounds: Vec<u8>,
    /// The offset of each in `bounds`.
    bound_offsets: Vec<u32>,
}

impl<Child> IndexNode<Child> {
    fn get_offset(&self, index: usize) -> usize {
        (self.bound_offsets.get(index)).map_or(self.bounds.len(), |&offset| offset as usize)
    }

    pub fn get_bound(&self, index: usize) -> &[u8] {
        &self.bounds[self.get_offset(index)..self.get_offset(index + 1)]
    }

    /// Starts to load what [`Self::find_child_index`] reads.
    pub fn prefetch_bounds(&self, batch: &mut pavane::PrefetchBatch) {
        batch.add_slice(&self.bound_offsets);
        batch.add_slice(&self.bounds);
    }

    /// Returns the index of the only child that can hold `key`.
    pub fn find_child_index(&self, key: &[u8]) -> usize {
        let (mut start, mut end) = (0, self.children.len());
        while start + 1 < end {
            let middle = start.midpoint(end);
            match self.get_bound(middle) <= key {
                true => start = middle,
                false => end = middle,
            }
        }
        start
    }

    pub fn insert_child(&mut self, index: usize, bound: &[u8], child: Child) {
        let offset = self.get_offset(index);
        self.bounds.splice(offset..offset, bound.iter().copied());
        (self.bound_offsets[index..].iter_mut()).for_each(|later| *later += bound.len() as u32);
        self.bound_offsets.insert(index, offset as u32);
        self.children.insert(index, child);
    }

    pub fn remove_child(&mut self, index: usize) {
        let length = self
            .bounds
            .drain(self.get_offset(index)..self.get_offset(index + 1))
            .len();
        self.bound_offsets.remove(index);
        (self.bound_offsets[index..].iter_mut()).for_each(|later| *later -= length as u32);
        self.children.remove(index);
    }

    /// Moves the upper half of the children to a new node.
    pub fn split_node(&mut self) -> Self {
        let index = self.children.len() / 2;
        let offset = self.bound_offsets[index];
        let node = Self {
            children: self.children.split_off(index),
            bounds: self.bounds.split_off(offset as usize),
            bound_offsets: self
                .bound_offsets
                .drain(index..)
                .map(|later| later - offset)
                .collect(),
        };
        self.children.shrink_to_fit();
        self.bounds.shrink_to_fit();
        node
    }
}
