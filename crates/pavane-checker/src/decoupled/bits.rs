//! A set of small indices.

const WORD_BITS: usize = u64::BITS as usize;

/// A bit set that allocates only for indices from 64 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bits {
    low: u64,
    /// The indices from 64 on, minus 64. Never empty, so that equal sets compare equal.
    high: Option<Box<Bits>>,
}

impl Bits {
    /// Reads the output of [`Self::write_words`].
    #[inline]
    pub fn from_words(words: &[u32]) -> Self {
        let get_word = |index| words.get(index).copied().map_or(0, u64::from);
        let high = (words.len() > 2).then(|| Self::from_words(&words[2..]));
        Self {
            low: get_word(0) | get_word(1) << u32::BITS,
            high: high.filter(|high| !high.is_empty()).map(Box::new),
        }
    }

    /// Appends the lowest `word_count` words of 32 bits.
    pub fn write_words(&self, word_count: usize, output: &mut Vec<u32>) {
        let end = output.len() + word_count;
        for part in std::iter::successors(Some(self), |part| part.high.as_deref()) {
            output.extend([part.low as u32, (part.low >> u32::BITS) as u32]);
        }
        output.resize(end, 0);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.low == 0 && self.high.is_none()
    }

    #[inline]
    pub fn contains(&self, index: usize) -> bool {
        match index.checked_sub(WORD_BITS) {
            None => self.low >> index & 1 == 1,
            Some(index) => self.high.as_ref().is_some_and(|high| high.contains(index)),
        }
    }

    #[inline]
    pub fn insert(&mut self, index: usize) {
        match index.checked_sub(WORD_BITS) {
            None => self.low |= 1 << index,
            Some(index) => self.high.get_or_insert_default().insert(index),
        }
    }

    #[inline]
    pub fn remove(&mut self, index: usize) {
        match index.checked_sub(WORD_BITS) {
            None => self.low &= !(1 << index),
            Some(index) => self.update_high(|high| high.remove(index)),
        }
    }

    #[inline]
    pub fn is_subset(&self, other: &Self) -> bool {
        self.low & !other.low == 0
            && self.high.as_ref().is_none_or(|high| {
                let other = other.high.as_ref();
                other.is_some_and(|other| high.is_subset(other))
            })
    }

    #[inline]
    pub fn insert_all(&mut self, other: &Self) {
        self.low |= other.low;
        if let Some(other) = &other.high {
            self.high.get_or_insert_default().insert_all(other);
        }
    }

    #[inline]
    pub fn remove_all(&mut self, other: &Self) {
        self.low &= !other.low;
        if let Some(other) = &other.high {
            self.update_high(|high| high.remove_all(other));
        }
    }

    /// Returns the indices that are not in `other`.
    #[inline]
    pub fn subtract(&self, other: &Self) -> Self {
        let mut result = self.clone();
        result.remove_all(other);
        result
    }

    /// Returns the indices that are also in `other`.
    #[inline]
    pub fn intersect(&self, other: &Self) -> Self {
        self.subtract(&self.subtract(other))
    }

    /// Iterates in ascending order.
    #[inline]
    pub fn iterate(&self) -> impl Iterator<Item = usize> {
        let (mut word, mut rest, mut offset) = (self.low, &self.high, 0);
        std::iter::from_fn(move || {
            while word == 0 {
                let next = rest.as_ref()?;
                (word, rest, offset) = (next.low, &next.high, offset + WORD_BITS);
            }
            let index = offset + word.trailing_zeros() as usize;
            word &= word - 1;
            Some(index)
        })
    }

    #[cold]
    fn update_high(&mut self, update: impl FnOnce(&mut Self)) {
        self.high.as_deref_mut().map(update);
        self.high.take_if(|high| high.is_empty());
    }
}

impl FromIterator<usize> for Bits {
    fn from_iter<I: IntoIterator<Item = usize>>(indices: I) -> Self {
        let mut bits = Self::default();
        indices.into_iter().for_each(|index| bits.insert(index));
        bits
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    fn generate_indices() -> impl Strategy<Value = BTreeSet<usize>> {
        let index = prop_oneof![0..3usize, 62..66usize, 0..200usize];
        prop::collection::btree_set(index, 0..6)
    }

    proptest! {
        #[test]
        fn operations_match_a_tree_set(left in generate_indices(), right in generate_indices()) {
            let convert = |indices: BTreeSet<usize>| Bits::from_iter(indices);
            let [mut bits, other] = [left.clone(), right.clone()].map(convert);
            prop_assert!(bits.iterate().eq(left.iter().copied()));
            prop_assert!((0..210).all(|index| bits.contains(index) == left.contains(&index)));
            prop_assert_eq!(bits.is_subset(&other), left.is_subset(&right));
            prop_assert_eq!(bits.subtract(&other), convert(&left - &right));
            prop_assert_eq!(bits.intersect(&other), convert(&left & &right));
            let mut words = Vec::new();
            bits.write_words(7, &mut words);
            prop_assert_eq!(&Bits::from_words(&words), &bits);
            bits.insert_all(&other);
            prop_assert_eq!(&bits, &convert(&left | &right));
            left.iter().for_each(|&index| bits.remove(index));
            prop_assert_eq!(bits, convert(&right - &left));
        }
    }
}
