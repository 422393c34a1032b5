//! The latest outcomes of a shard, in the order in which they were recorded.

use super::Location;
use super::outcomes::RecordedOutcome;
use borsh::BorshDeserialize;
use pavane::{encode_into, prefetch_range};
use std::collections::VecDeque;
use std::{io, ops::Range};

/// An append prefetches the element that lies this far ahead.
const PREFETCH_DISTANCE: usize = 8;

/// One outcome, in half a cache line.
#[pavane::data]
#[derive(Copy)]
pub struct Element {
    pub request_id: u64,
    /// 0 for a conflict; otherwise an index or a position, above two bits that say which.
    location_bits: u64,
    version: u64,
    pub client_number: u32,
    /// See [`Link::get_chain`](super::outcomes::Link::get_chain).
    pub chain: u32,
}

impl Element {
    pub fn new(outcome: RecordedOutcome, client_number: u32, chain: u32) -> Self {
        let location_bits = match outcome.location {
            None => 0,
            Some(Location::Index(index)) => index << 2 | 1,
            Some(Location::Position(position)) => position << 2 | 2,
        };
        Self {
            request_id: outcome.request_id,
            location_bits,
            version: outcome.version,
            client_number,
            chain,
        }
    }

    pub fn get_outcome(&self) -> RecordedOutcome {
        let location = match self.location_bits & 3 {
            0 => None,
            1 => Some(Location::Index(self.location_bits >> 2)),
            _ => Some(Location::Position(self.location_bits >> 2)),
        };
        RecordedOutcome {
            request_id: self.request_id,
            location,
            version: self.version,
        }
    }
}

/// Elements keep their indices when a prefix is dropped.
#[pavane::data]
#[derive(Default)]
pub struct OutcomeQueue {
    start: u64,
    elements: VecDeque<Element>,
}

impl OutcomeQueue {
    pub fn get_range(&self) -> Range<u64> {
        self.start..self.start.saturating_add(self.elements.len() as u64)
    }

    pub fn get(&self, index: u64) -> Option<&Element> {
        self.elements.get(index.checked_sub(self.start)? as usize)
    }

    /// A ring touches all of its capacity, so doubling would make up to half of its memory waste.
    fn reserve_element(&mut self) {
        if self.elements.len() == self.elements.capacity() {
            self.elements.reserve_exact(self.elements.len() / 8 + 1);
        }
    }

    /// Continues at `end`, if that is not the end. A rebuild begins in the middle of the queue.
    fn move_end(&mut self, end: u64) {
        if end != self.get_range().end {
            self.elements.clear();
            self.start = end;
        }
    }

    pub fn push(&mut self, index: u64, element: Element) {
        self.move_end(index);
        self.reserve_element();
        let slot: *const Element = self.elements.push_back_mut(element);
        prefetch_range(slot.wrapping_add(PREFETCH_DISTANCE), 1);
    }

    /// Removes the elements below the index `start`.
    pub fn drain_prefix(&mut self, start: u64) -> impl Iterator<Item = Element> {
        let count = self.iter_prefix(start).len();
        self.start += count as u64;
        self.elements.drain(..count)
    }

    /// Iterates over the elements below the index `end`.
    pub fn iter_prefix(
        &self,
        end: u64,
    ) -> impl ExactSizeIterator<Item = &Element> + DoubleEndedIterator {
        let count = end
            .saturating_sub(self.start)
            .min(self.elements.len() as u64);
        self.elements.range(..count as usize)
    }

    /// Appends at most `count` elements below the index `end`, from the newest, and returns the index
    /// of the last one. The format is that of a chunk of `pavane::Sequence`, which version 0.1.0 used.
    pub fn write_chunk(&self, end: u64, count: usize, output: &mut Vec<u8>) -> u64 {
        let elements = self.iter_prefix(end);
        let mut index = self.start + elements.len() as u64;
        encode_into(&index, output);
        for element in elements.rev().take(count) {
            encode_into(
                &(
                    0u8,
                    element.get_outcome(),
                    element.client_number,
                    element.chain,
                ),
                output,
            );
            index -= 1;
        }
        index
    }

    /// Prepends the elements of a chunk that are not yet held.
    pub fn apply_chunk(&mut self, mut chunk: &[u8]) -> io::Result<()> {
        let mut end = u64::deserialize(&mut chunk)?;
        self.move_end(end.max(self.get_range().end));
        while !chunk.is_empty() {
            let (_, outcome, client_number, chain): (u8, _, _, _) =
                BorshDeserialize::deserialize(&mut chunk)?;
            if end == self.start && end > 0 {
                self.reserve_element();
                self.elements
                    .push_front(Element::new(outcome, client_number, chain));
                self.start -= 1;
            }
            end = end.saturating_sub(1);
        }
        Ok(())
    }
}
