//! The keys of a table in order: a root, pages, and [blocks](crate::index_block).

use crate::Key;
use crate::index_block::{
    BLOCK_BYTES, BlockEditor, Cursor, IndexedKey, count_shared_bytes, split_block,
};
use crate::index_page::{IndexNode, IndexPage};
use crate::partition::Fingerprint;
use pavane::{PrefetchBatch, prefetch_range};

const MAX_NEW_KEY_COUNT: usize = if cfg!(test) { 4 } else { 32 };
/// A page is split at this many blocks.
const PAGE_BLOCK_COUNT: usize = if cfg!(test) { 4 } else { 128 };

/// The newest keys of an index, which are in no block yet. They are inserted together, so that their cache misses overlap.
#[derive(Clone, Default)]
pub struct NewKeys {
    keys: Vec<Key>,
    fingerprints: Vec<Fingerprint>,
}

impl NewKeys {
    /// Whether `key`, which the hash table has under the fingerprint of `indexed_key`, is the one that it stands for.
    #[inline]
    pub fn is_match(&self, indexed_key: IndexedKey, key: &[u8]) -> bool {
        let Some(fingerprint) = indexed_key.fingerprint else {
            return key == indexed_key.prefix;
        };
        key.starts_with(indexed_key.prefix)
            && !(self.fingerprints.contains(&fingerprint)
                && self.keys.iter().any(|new_key| &new_key[..] == key))
    }

    /// Lists those from `start` on, in order.
    pub fn list_keys(&self, start: &[u8]) -> Vec<&[u8]> {
        let mut keys = Vec::from_iter(
            self.keys
                .iter()
                .map(|key| &key[..])
                .filter(|&key| key >= start),
        );
        keys.sort_unstable();
        keys
    }

    fn remove_key(&mut self, index: usize) {
        self.keys.swap_remove(index);
        self.fingerprints.swap_remove(index);
    }
}

/// An ordered set of keys.
#[derive(Clone, Default)]
pub struct KeyIndex {
    /// No page or block is empty.
    root: IndexNode<IndexPage>,
    pub new_keys: NewKeys,
    editor: BlockEditor,
}

/// Returns the pages of `keys`, which ascend.
pub fn encode_pages(keys: &[&[u8]]) -> Vec<IndexPage> {
    let shared_lengths = Vec::from_iter(
        keys.windows(2)
            .map(|pair| count_shared_bytes(pair[0], pair[1])),
    );
    let (mut pages, mut block, mut bound) = (Vec::<IndexPage>::new(), Vec::new(), &[][..]);
    for (index, &key) in keys.iter().enumerate() {
        let previous_length = index.checked_sub(1).map(|index| shared_lengths[index]);
        let indexed_key = match previous_length.zip(shared_lengths.get(index)) {
            Some((previous, &next)) => IndexedKey::truncate_key(key, previous.max(next)),
            None => IndexedKey::from_key(key),
        };
        if block.is_empty() {
            bound = previous_length.map_or(key, |length| &key[..length + 1]);
        }
        indexed_key.encode_key(
            previous_length.filter(|_| !block.is_empty()).unwrap_or(0),
            &mut block,
        );
        if block.len() >= BLOCK_BYTES * 7 / 8 || index + 1 == keys.len() {
            if pages
                .last()
                .is_none_or(|page| page.children.len() + 1 == PAGE_BLOCK_COUNT)
            {
                pages.push(IndexPage::default());
            }
            let page = pages.last_mut().expect("a page has room");
            page.insert_child(page.children.len(), bound, block.clone());
            block.clear();
        }
    }
    pages
}

impl KeyIndex {
    /// Adds `page`, whose lower bound exceeds all keys of the index.
    pub fn push_page(&mut self, page: IndexPage) {
        self.insert_page(self.root.children.len(), page);
    }

    fn insert_page(&mut self, index: usize, page: IndexPage) {
        self.root
            .insert_child(index, &Key::from(page.get_bound(0)), page);
    }

    /// Adds `key`, which must be absent and have `hash`. `resolve_key` returns the key of the table that
    /// [matches](NewKeys::is_match) a truncated one.
    pub fn insert<'a>(
        &mut self,
        key: &[u8],
        hash: u64,
        resolve_key: impl Fn(&NewKeys, IndexedKey) -> &'a [u8],
    ) {
        self.new_keys.keys.push(key.into());
        self.new_keys
            .fingerprints
            .push(Fingerprint::from_hash(hash));
        if self.new_keys.keys.len() == MAX_NEW_KEY_COUNT {
            self.prefetch_new_keys();
            for index in (0..MAX_NEW_KEY_COUNT).rev() {
                self.insert_new_key(index, &resolve_key);
                self.new_keys.remove_key(index);
            }
        }
    }

    fn prefetch_new_keys(&self) {
        let keys = &self.new_keys.keys;
        let pages = keys
            .iter()
            .filter_map(|key| self.root.children.get(self.root.find_child_index(key)));
        let pages = Vec::from_iter(pages);
        let batch = &mut PrefetchBatch::default();
        pages.iter().for_each(|&page| batch.add_value(page));
        batch.start_loads();
        pages.iter().for_each(|page| page.prefetch_bounds(batch));
        batch.start_loads();
        let blocks =
            (pages.iter().zip(keys)).map(|(page, key)| &page.children[page.find_child_index(key)]);
        let blocks = Vec::from_iter(blocks);
        blocks.iter().for_each(|&block| batch.add_value(block));
        batch.start_loads();
        blocks.iter().for_each(|block| batch.add_slice(block));
        batch.start_loads();
    }

    fn insert_new_key<'a>(
        &mut self,
        index: usize,
        resolve_key: impl Fn(&NewKeys, IndexedKey) -> &'a [u8],
    ) {
        if self.root.children.is_empty() {
            let mut page = IndexPage::default();
            page.insert_child(0, &[], Vec::new());
            self.push_page(page);
        }
        let key = &self.new_keys.keys[index];
        let page_index = self.root.find_child_index(key);
        let page = &mut self.root.children[page_index];
        let block_index = page.find_child_index(key);
        let block = &mut page.children[block_index];
        self.editor
            .insert_key(block, key, |other| resolve_key(&self.new_keys, other));
        if block.len() > BLOCK_BYTES
            && let Some((bound, upper_block)) = split_block(block)
        {
            page.insert_child(block_index + 1, &bound, upper_block);
            if page.children.len() >= PAGE_BLOCK_COUNT {
                let upper_page = page.split_node();
                self.insert_page(page_index + 1, upper_page);
            }
        }
    }

    /// Removes `key`, which must be present.
    pub fn remove(&mut self, key: &[u8]) {
        if let Some(index) = self
            .new_keys
            .keys
            .iter()
            .position(|new_key| &new_key[..] == key)
        {
            return self.new_keys.remove_key(index);
        }
        let page_index = self.root.find_child_index(key);
        let page = &mut self.root.children[page_index];
        let block_index = page.find_child_index(key);
        let block = &mut page.children[block_index];
        prefetch_range(block.as_ptr(), block.len());
        self.editor.remove_key(block, key);
        if block.is_empty() {
            page.remove_child(block_index);
        }
        if page.children.is_empty() {
            self.root.remove_child(page_index);
        }
    }

    /// Calls `visit` with each key of the blocks from `start` on, in order, until it returns false. The first one
    /// may precede `start` if it is truncated.
    pub fn visit_keys(&self, start: &[u8], mut visit: impl FnMut(IndexedKey) -> bool) {
        let pages = &self.root.children[self.root.find_child_index(start)..];
        let block_index = pages.first().map_or(0, |page| page.find_child_index(start));
        let (mut prefix, mut start) = (Vec::new(), Some(start));
        for block in pages
            .iter()
            .flat_map(|page| &page.children)
            .skip(block_index)
        {
            let mut cursor = Cursor::new(block, &mut prefix);
            cursor.seek(start.take().unwrap_or_default());
            while !cursor.is_at_end() {
                if !visit(cursor.get_key()) {
                    return;
                }
                cursor.advance();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};
    use std::collections::BTreeSet;
    use xxhash_rust::xxh3::xxh3_64;

    /// Short alphabets make keys share prefixes; the long ones exceed both one-byte lengths. A tail allows truncation.
    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        let prefix_length = prop_oneof![8 => Just(0), 2 => Just(20), 1 => 120..135usize, 1 => 250..260usize, 1 => Just(600)];
        (
            prefix_length,
            vec(0..3u8, 0..7),
            prop_oneof![Just(0), 6..9usize],
        )
            .prop_map(|(length, middle, tail_length)| {
                [vec![1; length], middle, vec![2; tail_length]].concat()
            })
    }

    /// Ignores the fingerprints of the keys in blocks, so a prefix must be unique by itself.
    fn resolve_key<'a>(
        keys: &'a BTreeSet<Vec<u8>>,
        new_keys: &NewKeys,
        indexed_key: IndexedKey,
    ) -> &'a [u8] {
        let is_new = |key: &[u8]| new_keys.keys.contains(&key.into());
        let mut matches = keys
            .iter()
            .filter(|key| new_keys.is_match(indexed_key, key) && !is_new(key));
        let key = matches.next().unwrap();
        assert_eq!(matches.next(), None);
        assert!(
            indexed_key
                .fingerprint
                .is_none_or(|actual| actual == Fingerprint::from_hash(xxh3_64(key)))
        );
        key
    }

    proptest! {
        #[test]
        fn index_matches_an_ordered_set(
            sorted_keys in vec(generate_key(), 0..100), keys in vec(generate_key(), 0..600), start in generate_key(),
        ) {
            let (mut index, mut expected) = (KeyIndex::default(), BTreeSet::from_iter(sorted_keys));
            for range in Vec::from_iter(expected.iter().map(Vec::as_slice)).chunks(30) {
                encode_pages(range).into_iter().for_each(|page| index.push_page(page));
            }
            for key in keys {
                if expected.remove(&key) {
                    index.remove(&key);
                } else {
                    expected.insert(key.clone());
                    index.insert(&key, xxh3_64(&key), |new_keys, other| resolve_key(&expected, new_keys, other));
                }
            }
            for start in [Vec::new(), start] {
                let mut actual = Vec::new();
                index.visit_keys(&start, |key| {
                    actual.push(resolve_key(&expected, &index.new_keys, key));
                    true
                });
                prop_assert!(actual.is_sorted() && actual.get(1).is_none_or(|&key| key > &start[..]));
                actual.retain(|&key| key >= &start[..]);
                actual.extend(index.new_keys.list_keys(&start));
                actual.sort_unstable();
                prop_assert!(actual.into_iter().eq(expected.range(start..)));
            }
        }
    }

    #[test]
    fn removals_free_their_blocks() {
        let mut index = KeyIndex::default();
        let keys = Vec::from_iter((0..10_000u32).map(u32::to_be_bytes));
        keys.iter()
            .for_each(|key| index.insert(key, 0, |_, _| unreachable!("no key is truncated")));
        keys.iter().for_each(|key| index.remove(key));
        assert!(index.root.children.is_empty());
    }
}
