//! Consecutive blocks of a [`KeyIndex`](crate::key_index::KeyIndex), with their lower bounds packed together.
//!
//! A search of a large table misses the cache at each pointer, and a page has three of them.

/// It is never empty in an index.
#[derive(Clone, Default)]
pub struct IndexPage {
    pub blocks: Vec<Vec<u8>>,
    /// The concatenated lower bounds of the blocks. The first one is not compared.
    bounds: Vec<u8>,
    /// The offset of each in `bounds`.
    bound_offsets: Vec<u32>,
}

impl IndexPage {
    fn get_offset(&self, index: usize) -> usize {
        (self.bound_offsets.get(index)).map_or(self.bounds.len(), |&offset| offset as usize)
    }

    pub fn get_bound(&self, index: usize) -> &[u8] {
        &self.bounds[self.get_offset(index)..self.get_offset(index + 1)]
    }

    /// Starts to load what [`Self::find_block_index`] reads.
    pub fn prefetch_bounds(&self) {
        pavane::prefetch_range(
            self.bound_offsets.as_ptr(),
            size_of_val(&self.bound_offsets[..]),
        );
        pavane::prefetch_range(self.bounds.as_ptr(), self.bounds.len());
    }

    /// Returns the index of the only block that can hold `key`.
    pub fn find_block_index(&self, key: &[u8]) -> usize {
        let (mut start, mut end) = (0, self.blocks.len());
        while start + 1 < end {
            let middle = start.midpoint(end);
            match self.get_bound(middle) <= key {
                true => start = middle,
                false => end = middle,
            }
        }
        start
    }

    pub fn insert_block(&mut self, index: usize, bound: &[u8], block: Vec<u8>) {
        let offset = self.get_offset(index);
        self.bounds.splice(offset..offset, bound.iter().copied());
        (self.bound_offsets[index..].iter_mut()).for_each(|later| *later += bound.len() as u32);
        self.bound_offsets.insert(index, offset as u32);
        self.blocks.insert(index, block);
    }

    pub fn remove_block(&mut self, index: usize) {
        let length = self
            .bounds
            .drain(self.get_offset(index)..self.get_offset(index + 1))
            .len();
        self.bound_offsets.remove(index);
        (self.bound_offsets[index..].iter_mut()).for_each(|later| *later -= length as u32);
        self.blocks.remove(index);
    }

    /// Moves the upper half of the blocks to a new page.
    pub fn split_page(&mut self) -> Self {
        let index = self.blocks.len() / 2;
        let offset = self.bound_offsets[index];
        let page = Self {
            blocks: self.blocks.split_off(index),
            bounds: self.bounds.split_off(offset as usize),
            bound_offsets: self
                .bound_offsets
                .drain(index..)
                .map(|later| later - offset)
                .collect(),
        };
        self.blocks.shrink_to_fit();
        self.bounds.shrink_to_fit();
        page
    }
}
