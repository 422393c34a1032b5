//! Tells apart *namesakes*: types with the same Rust path, as in two versions of one package.
//!
//! Records up to version 5 describe all of them as the one that the role names first, whatever their data has.

use super::graph::TypeGraph;
use std::{any::TypeId, collections::BTreeSet, marker::PhantomData};

/// Like [`TypeId::of`], for a type that may borrow. It ignores lifetimes.
pub(super) fn get_type_id<T: ?Sized>() -> TypeId {
    trait Marker {
        fn get_type_id(&self) -> TypeId
        where
            Self: 'static;
    }

    impl<T: ?Sized> Marker for PhantomData<T> {
        fn get_type_id(&self) -> TypeId
        where
            Self: 'static,
        {
            TypeId::of::<T>()
        }
    }

    // SAFETY: only the lifetime changes, the marker has no data, and the id serves for no downcast.
    let marker =
        unsafe { std::mem::transmute::<&dyn Marker, &(dyn Marker + 'static)>(&PhantomData::<T>) };
    marker.get_type_id()
}

impl TypeGraph {
    /// Returns why the data of `stored`, a type of a record up to version 5, may have another layout than
    /// it states, if this build reads it as node `root`.
    pub(super) fn describe_namesakes(&self, stored: &Self, root: usize) -> Option<String> {
        let (mut pending, mut visited) = (vec![root], BTreeSet::new());
        let (mut names, mut ids) = (BTreeSet::new(), BTreeSet::new());
        while let Some(new) = pending.pop() {
            if !visited.insert(new) {
                continue;
            }
            let node = &self.nodes[new];
            pending.extend(&node.children);
            for &namesake in &node.code.namesakes {
                for old in 0..stored.nodes.len() {
                    if self.is_same_type(stored, old, namesake)
                        && !self.is_same_type(stored, old, new)
                    {
                        names.insert(node.code.rust_name);
                        ids.insert(format!(
                            "{:#010x}",
                            self.compute_legacy_id(stored, old, new)
                        ));
                    }
                }
            }
        }
        let (name, ids) = (names.first()?, Vec::from_iter(ids).join(", "));
        Some(format!(
            "this build has several types called `{name}`, which version 0.6.0 and earlier stored under one schema; if the build that stored the field already had this type in it, put `#[pavane(legacy_types({ids}))]` before the role; if it had the other one, convert the field with `#[pavane(migrate(FIELD: OLD_TYPE => FUNCTION))]` on the role"
        ))
    }
}
