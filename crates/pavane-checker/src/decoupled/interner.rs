//! Dense ids for values, shared by all threads.

use crate::transitions::Memo;
use std::{hash::Hash, sync::Arc};

pub struct Interner<T>(Memo<Arc<T>, Arc<T>>);

impl<T: Eq + Hash> Default for Interner<T> {
    fn default() -> Self {
        Self(Memo::new(12))
    }
}

impl<T: Eq + Hash> Interner<T> {
    pub fn intern_value(&self, value: T) -> u32 {
        let value = Arc::new(value);
        self.0.get_or_insert(&value, || Arc::clone(&value)).0
    }

    pub fn get_value(&self, id: u32) -> &T {
        self.0.get(id)
    }
}
