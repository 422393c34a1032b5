//! A slab whose slots can be prefetched.
//!
//! The state of a request has left the cache by the time its answer arrives. A miss costs as much
//! as a thousand instructions, unless it overlaps with others (journal/request-cost.md).

use crate::prefetch_value;
use std::ops::{Index, IndexMut};

/// Values by slot number. An insertion takes the slot that was freed last.
pub struct Slots<T> {
    values: Vec<Option<T>>,
    free_slots: Vec<u32>,
}

impl<T> Slots<T> {
    /// Returns the number of values.
    pub fn len(&self) -> usize {
        self.values.len() - self.free_slots.len()
    }

    /// Returns the number of slots, including the vacant ones.
    pub fn get_slot_count(&self) -> usize {
        self.values.len()
    }

    /// Whether there are no values.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the value at `slot`, if it has one.
    #[inline]
    pub fn get(&self, slot: usize) -> Option<&T> {
        self.values.get(slot)?.as_ref()
    }

    /// Whether `slot` has a value.
    #[inline]
    pub fn contains(&self, slot: usize) -> bool {
        self.get(slot).is_some()
    }

    /// Starts to load `slot` into the cache.
    #[inline]
    pub fn prefetch_slot(&self, slot: usize) {
        self.values.get(slot).map(prefetch_value);
    }

    /// Like [`Self::prefetch_slot`], for many.
    #[inline]
    pub fn prefetch_slots(&self, slots: impl IntoIterator<Item = usize>) {
        let mut batch = crate::PrefetchBatch::default();
        (slots.into_iter().filter_map(|slot| self.values.get(slot)))
            .for_each(|value| batch.add_value(value));
        batch.start_loads();
    }

    /// Returns the slot of the next insertion.
    #[inline]
    pub fn get_vacant_slot(&self) -> usize {
        let free_slot = self.free_slots.last();
        free_slot.map_or(self.values.len(), |&slot| slot as usize)
    }

    /// Stores `value`, and returns its slot.
    #[inline(always)]
    pub fn insert(&mut self, value: T) -> usize {
        let slot = self.get_vacant_slot();
        if self.free_slots.pop().is_none() {
            self.values.push(None);
        }
        // Unlike an assignment, this drops nothing first, so `value` is constructed in its slot.
        self.values[slot].get_or_insert(value);
        self.prefetch_slot(self.get_vacant_slot());
        slot
    }

    /// Removes the value at `slot`.
    ///
    /// # Panics
    /// If it has none.
    #[inline]
    pub fn remove(&mut self, slot: usize) -> T {
        let value = self.values[slot].take().expect("the slot has a value");
        self.free_slots.push(slot as u32);
        value
    }

    /// Like [`Self::remove`], without moving the value.
    #[inline]
    pub fn drop_value(&mut self, slot: usize) {
        assert!(self.contains(slot), "the slot has a value");
        self.values[slot] = None;
        self.free_slots.push(slot as u32);
    }

    /// Removes all values.
    pub fn clear(&mut self) {
        self.values.clear();
        self.free_slots.clear();
    }

    /// Iterates over the slots and their values.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        let values = self.values.iter().enumerate();
        values.filter_map(|(slot, value)| Some((slot, value.as_ref()?)))
    }

    /// Like [`Self::iter`], mutably.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut T)> {
        let values = self.values.iter_mut().enumerate();
        values.filter_map(|(slot, value)| Some((slot, value.as_mut()?)))
    }

    /// Iterates over the values, mutably.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut().flatten()
    }
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self {
            values: Vec::new(),
            free_slots: Vec::new(),
        }
    }
}

impl<T> Index<usize> for Slots<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: usize) -> &T {
        self.get(slot).expect("the slot has a value")
    }
}

impl<T> IndexMut<usize> for Slots<T> {
    #[inline]
    fn index_mut(&mut self, slot: usize) -> &mut T {
        self.values[slot].as_mut().expect("the slot has a value")
    }
}
