//! The logged elements that a [`super::Sequence`] has removed since its last record.

use crate::{Data, encode_into};
use borsh::BorshDeserialize;
use std::{collections::VecDeque, io, ops::Range};

/// The logged sequence is `prefix`, the elements at `kept_range`, and `suffix`.
#[derive(Clone)]
pub(super) struct SequenceUndo<T> {
    pub prefix: VecDeque<T>,
    pub kept_range: Range<u64>,
    pub suffix: VecDeque<T>,
}

impl<T> SequenceUndo<T> {
    pub fn new(logged_range: Range<u64>) -> Self {
        Self {
            prefix: VecDeque::new(),
            kept_range: logged_range,
            suffix: VecDeque::new(),
        }
    }

    /// Takes the first `elements` of the sequence, which begins with those at `kept_range`.
    pub fn add_prefix(&mut self, elements: impl Iterator<Item = T>) {
        // `zip` advances `kept_range` once for each element, and ends with it.
        let pairs = elements.zip(&mut self.kept_range);
        self.prefix.extend(pairs.map(|(element, _)| element));
    }

    /// Takes the `elements` of the sequence from the index `start` on.
    pub fn add_suffix(
        &mut self,
        start: u64,
        elements: impl DoubleEndedIterator<Item = T> + ExactSizeIterator,
    ) {
        let start = start.clamp(self.kept_range.start, self.kept_range.end);
        let logged_count = std::mem::replace(&mut self.kept_range.end, start) - start;
        for element in elements.take(logged_count as usize).rev() {
            self.suffix.push_front(element);
        }
    }
}

/// Borsh refuses a collection of a zero-sized type, which a sequence may have.
impl<T: Data> SequenceUndo<T> {
    pub fn encode_elements(&self) -> Vec<u8> {
        let mut output = Vec::new();
        encode_into(&self.kept_range, &mut output);
        for elements in [&self.prefix, &self.suffix] {
            encode_into(&elements.len(), &mut output);
            (elements.iter()).for_each(|element| encode_into(element, &mut output));
        }
        output
    }

    pub fn decode_elements(mut input: &[u8]) -> io::Result<Self> {
        let mut undo = Self::new(Range::deserialize(&mut input)?);
        for elements in [&mut undo.prefix, &mut undo.suffix] {
            for _ in 0..usize::deserialize(&mut input)? {
                elements.push_back(T::deserialize(&mut input)?);
            }
        }
        Ok(undo)
    }
}
