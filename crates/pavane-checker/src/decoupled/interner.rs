//! Dense ids for values, shared by all threads.

use crate::transitions::Memo;
use std::hash::Hash;

pub struct Interner<T>(Memo<T, ()>);

impl<T: Clone + Eq + Hash> Default for Interner<T> {
    fn default() -> Self {
        Self(Memo::new(14))
    }
}

impl<T: Clone + Eq + Hash> Interner<T> {
    pub fn intern_value(&self, value: T) -> u32 {
        self.0.get_or_insert(&value, || ()).0
    }

    pub fn count_values(&self) -> usize {
        self.0.count_entries()
    }

    #[inline]
    pub fn get_value(&self, id: u32) -> &T {
        self.0.get_key(id)
    }
}
