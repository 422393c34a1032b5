//! The stored form of a set of configurations.
//!
//! The configurations of one set share a few items, so the set lists them once, in a dictionary,
//! and each configuration is a state and a bit mask over that dictionary.

use super::bits::Bits;
use super::configuration::{Configuration, Dictionary, Item};
use super::locals::LocalId;
use smallvec::{SmallVec, smallvec};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_128;

const WORD_BITS: usize = u32::BITS as usize;

#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct PackedSet {
    /// A 128-bit hash of the other fields, which are canonical.
    fingerprint: [u64; 2],
    /// Sorted. An item is repeated as often as one configuration holds it.
    dictionary: Box<[Item]>,
    /// Sorted rows, each a state followed by its mask.
    words: Box<[u32]>,
}

impl PackedSet {
    /// Packs the maximal elements of `configurations`.
    pub fn pack_configurations(
        dictionary: &Dictionary,
        mut configurations: Vec<Configuration>,
    ) -> Self {
        let mut used = Bits::default();
        configurations
            .iter()
            .for_each(|configuration| used.insert_all(&configuration.items));
        let mut order: SmallVec<[usize; 64]> = used.iterate().collect();
        order.sort_by_key(|&index| dictionary.get_item(index));
        if order.iter().copied().ne(0..order.len()) {
            let mut new_indices: SmallVec<[usize; 64]> =
                smallvec![0; dictionary.list_items().len()];
            order
                .iter()
                .enumerate()
                .for_each(|(new, &old)| new_indices[old] = new);
            for Configuration { items, .. } in &mut configurations {
                *items = items.iterate().map(|index| new_indices[index]).collect();
            }
        }
        let dictionary: Vec<_> = order
            .iter()
            .map(|&index| dictionary.get_item(index))
            .collect();
        let width = get_row_width(dictionary.len());
        let mut words = Vec::with_capacity(width * configurations.len() + 1);
        // A superset sorts after its subsets.
        configurations.sort_unstable();
        for peers in configurations.chunk_by(|left, right| left.state == right.state) {
            for (index, Configuration { state, items }) in peers.iter().enumerate() {
                if !peers[index + 1..]
                    .iter()
                    .any(|other| items.is_subset(&other.items))
                {
                    words.push(*state);
                    items.write_words(width - 1, &mut words);
                }
            }
        }
        let mut bytes = Vec::with_capacity(8 * dictionary.len() + 4 * words.len() + 4);
        bytes.extend(
            dictionary
                .iter()
                .flat_map(|item| item.to_bits().to_le_bytes()),
        );
        bytes.extend(words.iter().flat_map(|word| word.to_le_bytes()));
        bytes.extend((dictionary.len() as u32).to_le_bytes());
        let hash = xxh3_128(&bytes);
        Self {
            fingerprint: [hash as u64, (hash >> 64) as u64],
            dictionary: dictionary.into(),
            words: words.into(),
        }
    }

    pub fn get_fingerprint(&self) -> [u64; 2] {
        self.fingerprint
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&*self.dictionary) + size_of_val(&*self.words)
    }

    /// Lists the items that some configuration holds.
    pub fn list_items(&self) -> &[Item] {
        &self.dictionary
    }

    /// Lists the distinct states.
    pub fn list_states(&self) -> Vec<LocalId> {
        let mut states: Vec<_> = self.list_rows().map(|row| row[0]).collect();
        states.dedup();
        states
    }

    pub fn create_dictionary(&self) -> Dictionary {
        Dictionary::new(&self.dictionary)
    }

    /// Lists the configurations, sorted, in terms of [`Self::list_items`].
    pub fn list_configurations(&self) -> impl ExactSizeIterator<Item = Configuration> {
        self.list_rows().map(|row| Configuration {
            state: row[0],
            items: Bits::from_words(&row[1..]),
        })
    }

    /// Whether some configuration holds `item`.
    pub fn has_item(&self, item: Item) -> bool {
        self.dictionary.binary_search(&item).is_ok()
    }

    /// Lists for each configuration whether it holds `item`.
    pub fn list_holdings(&self, item: Item) -> impl Iterator<Item = bool> {
        let index = self.dictionary.partition_point(|&other| other < item);
        let is_known = self.dictionary.get(index) == Some(&item);
        self.list_rows()
            .map(move |row| is_known && row[1 + index / WORD_BITS] >> (index % WORD_BITS) & 1 == 1)
    }

    /// Whether every configuration holds `item`.
    pub fn is_item_universal(&self, item: Item) -> bool {
        self.list_holdings(item).all(|is_held| is_held)
    }

    /// Whether every configuration is dominated by one of `other`.
    pub fn is_included_in(&self, other: &Self) -> bool {
        let Some(indices) = locate_items(&self.dictionary, &other.dictionary) else {
            return false;
        };
        let width = get_row_width(other.dictionary.len());
        let mut remaining = &other.words[..];
        self.list_configurations()
            .all(|Configuration { state, items }| {
                while remaining.first().is_some_and(|&other| other < state) {
                    remaining = &remaining[width..];
                }
                let items = Bits::from_iter(items.iterate().map(|index| indices[index]));
                let mut candidates = remaining
                    .chunks_exact(width)
                    .take_while(|other| other[0] == state);
                candidates.any(|other| items.is_subset(&Bits::from_words(&other[1..])))
            })
    }

    fn list_rows(&self) -> impl ExactSizeIterator<Item = &[u32]> {
        self.words
            .chunks_exact(get_row_width(self.dictionary.len()))
    }
}

/// Many sets in three allocations.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct SetArchive {
    /// The fingerprint, the number of items and the number of words of each set.
    headers: Vec<([u64; 2], usize, usize)>,
    items: Vec<Item>,
    words: Vec<u32>,
}

impl SetArchive {
    pub fn new(sets: &[Arc<PackedSet>]) -> Self {
        let create_header =
            |set: &Arc<PackedSet>| (set.fingerprint, set.dictionary.len(), set.words.len());
        Self {
            headers: sets.iter().map(create_header).collect(),
            items: Vec::from_iter(sets.iter().map(|set| &*set.dictionary)).concat(),
            words: Vec::from_iter(sets.iter().map(|set| &*set.words)).concat(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&*self.headers) + size_of_val(&*self.items) + size_of_val(&*self.words)
    }

    pub fn into_sets(self) -> Vec<Arc<PackedSet>> {
        let (mut items, mut words) = (self.items.iter().copied(), self.words.iter().copied());
        let sets = self
            .headers
            .into_iter()
            .map(|(fingerprint, item_count, word_count)| PackedSet {
                fingerprint,
                dictionary: items.by_ref().take(item_count).collect(),
                words: words.by_ref().take(word_count).collect(),
            });
        sets.map(Arc::new).collect()
    }
}

fn get_row_width(item_count: usize) -> usize {
    1 + item_count.div_ceil(WORD_BITS)
}

/// Returns the index of each item. Repeated items take consecutive indices from the first.
fn locate_items(items: &[Item], dictionary: &[Item]) -> Option<SmallVec<[usize; 32]>> {
    let mut entries = dictionary.iter().enumerate();
    let indices = items.iter().map(|item| {
        let (index, entry) = entries.find(|(_, entry)| *entry >= item)?;
        (entry == item).then_some(index)
    });
    indices.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transitions::MessageId;
    use proptest::prelude::*;
    use std::collections::{BTreeMap, BTreeSet};

    /// A state and the number of copies of each message.
    type Model = (LocalId, BTreeMap<u32, usize>);

    fn generate_models() -> impl Strategy<Value = Vec<Model>> {
        let items = prop_oneof![
            prop::collection::btree_map(0..3u32, 1..3usize, 0..3),
            prop::collection::btree_map(0..90u32, 1..3usize, 0..60)
        ];
        prop::collection::vec((0..2u32, items), 1..4)
    }

    fn is_dominated(left: &Model, right: &Model) -> bool {
        left.0 == right.0
            && left
                .1
                .iter()
                .all(|(message, count)| right.1.get(message) >= Some(count))
    }

    fn pack_models(models: &[Model]) -> PackedSet {
        let mut dictionary = Dictionary::default();
        let configurations = models.iter().map(|(state, counts)| {
            let mut configuration = Configuration::new(*state);
            for (&message, &count) in counts {
                (0..count).for_each(|_| {
                    dictionary.add_item(&mut configuration, Item::Message(MessageId(message)))
                });
            }
            configuration
        });
        let configurations = configurations.collect();
        PackedSet::pack_configurations(&dictionary, configurations)
    }

    proptest! {
        #[test]
        fn packed_set_depends_only_on_the_maximal_configurations(models in generate_models()) {
            let is_maximal = |left: &&Model| models.iter().all(|right| *left == right || !is_dominated(left, right));
            let maximal = BTreeSet::from_iter(models.iter().filter(is_maximal).cloned());
            let set = pack_models(&models);
            prop_assert_eq!(set.list_configurations().len(), maximal.len());
            prop_assert_eq!(set.get_fingerprint(), pack_models(&Vec::from_iter(maximal)).get_fingerprint());
        }

        #[test]
        fn inclusion_matches_dominance(left in generate_models(), right in generate_models()) {
            let expected = left.iter().all(|left| right.iter().any(|right| is_dominated(left, right)));
            prop_assert_eq!(pack_models(&left).is_included_in(&pack_models(&right)), expected);
        }
    }
}
