//! The stored form of a set of configurations.
//!
//! The configurations of one set share a few items, so the set lists them once, in a dictionary,
//! and each configuration is a state and a bit mask over that dictionary.

use super::configuration::{Configuration, Item};
use super::model::LocalId;
use smallvec::{SmallVec, smallvec};
use xxhash_rust::xxh3::xxh3_128_with_seed;

const WORD_BITS: usize = u32::BITS as usize;

type Row = SmallVec<[u32; 4]>;

pub struct PackedSet {
    /// A 128-bit hash of the other fields, which are canonical.
    fingerprint: [u64; 2],
    /// Sorted. An item is repeated as often as one configuration holds it.
    dictionary: Box<[Item]>,
    /// Sorted rows, each a state followed by its mask.
    words: Box<[u32]>,
}

impl PackedSet {
    pub fn pack_configurations(configurations: &[Configuration]) -> Self {
        let mut dictionary = Vec::new();
        for configuration in configurations {
            extend_dictionary(&mut dictionary, &configuration.items);
        }
        let width = get_row_width(dictionary.len());
        let mut rows: Vec<Row> = Vec::with_capacity(configurations.len());
        for configuration in configurations {
            let mut row: Row = smallvec![0; width];
            row[0] = configuration.state;
            let indices = locate_items(&configuration.items, &dictionary);
            for index in indices.expect("the dictionary holds every item") {
                set_bit(&mut row[1..], index);
            }
            rows.push(row);
        }
        rows.sort_unstable();
        rows.dedup();
        let words = rows.concat();
        let mut bytes = Vec::with_capacity(8 * dictionary.len() + 4 * words.len());
        bytes.extend(
            dictionary
                .iter()
                .flat_map(|item| item.to_bits().to_le_bytes()),
        );
        bytes.extend(words.iter().flat_map(|word| word.to_le_bytes()));
        let hash = xxh3_128_with_seed(&bytes, dictionary.len() as u64);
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

    pub fn list_configurations(&self) -> impl ExactSizeIterator<Item = Configuration> {
        self.list_rows().map(|row| Configuration {
            state: row[0],
            items: list_bits(&row[1..])
                .map(|index| self.dictionary[index])
                .collect(),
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
        let mut mask: Row = smallvec![0; width - 1];
        self.list_rows().all(|row| {
            while remaining.first().is_some_and(|&state| state < row[0]) {
                remaining = &remaining[width..];
            }
            mask.fill(0);
            list_bits(&row[1..]).for_each(|index| set_bit(&mut mask, indices[index]));
            let mut candidates = remaining
                .chunks_exact(width)
                .take_while(|other| other[0] == row[0]);
            candidates.any(|other| {
                mask.iter()
                    .zip(&other[1..])
                    .all(|(left, right)| left & !right == 0)
            })
        })
    }

    fn list_rows(&self) -> impl ExactSizeIterator<Item = &[u32]> {
        self.words
            .chunks_exact(get_row_width(self.dictionary.len()))
    }
}

fn get_row_width(item_count: usize) -> usize {
    1 + item_count.div_ceil(WORD_BITS)
}

fn set_bit(mask: &mut [u32], index: usize) {
    mask[index / WORD_BITS] |= 1 << (index % WORD_BITS);
}

fn list_bits(mask: &[u32]) -> impl Iterator<Item = usize> {
    mask.iter().enumerate().flat_map(|(word_index, &word)| {
        let suffixes = std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
        let bits = suffixes
            .take_while(|&word| word != 0)
            .map(u32::trailing_zeros);
        bits.map(move |bit| word_index * WORD_BITS + bit as usize)
    })
}

/// Makes the sorted multiset `dictionary` its union with the sorted multiset `items`.
fn extend_dictionary(dictionary: &mut Vec<Item>, items: &[Item]) {
    let mut index = 0;
    for &item in items {
        while dictionary.get(index).is_some_and(|&other| other < item) {
            index += 1;
        }
        if dictionary.get(index) != Some(&item) {
            dictionary.insert(index, item);
        }
        index += 1;
    }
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

    fn generate_configurations() -> impl Strategy<Value = Vec<Configuration>> {
        let items = prop_oneof![
            prop::collection::vec(0..3u32, 0..4),
            prop::collection::vec(0..90u32, 0..60)
        ];
        let configuration = (0..2u32, items).prop_map(|(state, messages)| {
            let mut configuration = Configuration::new(state);
            messages
                .into_iter()
                .for_each(|message| configuration.add_item(Item::Message(MessageId(message))));
            configuration
        });
        prop::collection::vec(configuration, 1..4)
    }

    proptest! {
        #[test]
        fn unpack_returns_the_packed_configurations(configurations in generate_configurations()) {
            let actual: Vec<_> = PackedSet::pack_configurations(&configurations).list_configurations().collect();
            prop_assert!(actual.iter().all(|configuration| configurations.contains(configuration)));
            prop_assert!(configurations.iter().all(|configuration| actual.contains(configuration)));
        }

        #[test]
        fn inclusion_matches_dominance(left in generate_configurations(), right in generate_configurations()) {
            let expected = left.iter().all(|left| right.iter().any(|right| left.is_dominated_by(right)));
            let actual = PackedSet::pack_configurations(&left).is_included_in(&PackedSet::pack_configurations(&right));
            prop_assert_eq!(actual, expected);
        }
    }
}
