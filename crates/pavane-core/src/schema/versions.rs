//! The decisions with which a build reads stored data of another version of a type.

use super::graph::TypeGraph;
use crate::{encode, encode_into};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// The decisions of a conversion that the stored and the current type do not determine.
#[derive(Clone, Debug, Default)]
pub(crate) struct Decisions {
    /// A hash of each. Two builds with the same hashes read the data as the same values.
    pub hashes: BTreeSet<u64>,
    /// Whether one of them follows from an attribute.
    pub is_declared: bool,
    /// Whether version 0.4.0 and earlier ones read the data without regard to such an attribute.
    pub is_reinterpreted: bool,
}

impl Decisions {
    pub fn new(description: &impl borsh::BorshSerialize, is_declared: bool) -> Self {
        Self {
            hashes: BTreeSet::from([xxh3_64(&encode(description))]),
            is_declared,
            is_reinterpreted: false,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.hashes.extend(&other.hashes);
        self.is_declared |= other.is_declared;
        self.is_reinterpreted |= other.is_reinterpreted;
    }
}

impl TypeGraph {
    /// Decides on node `old` of `stored`, which equals no version of its type. `current` is its conversion
    /// to the type of this build, if there is one. `sources` has the old type of each migration, with the
    /// error of a conversion to it. Without an error, nothing shows whether the data precedes that migration.
    pub fn reject_inexact_sources<T>(
        &self,
        stored: &Self,
        old: usize,
        current: Option<Result<T, String>>,
        sources: Vec<(usize, Option<String>)>,
    ) -> Result<T, String> {
        let current_error = match current {
            Some(Ok(plan)) if sources.iter().all(|source| source.1.is_some()) => return Ok(plan),
            current => current.and_then(Result::err),
        };
        let source_errors = sources.into_iter().map(|(source, error)| {
            let name = self.describe_type(source);
            match error {
                Some(error) => format!("the data does not have the old type {name}: {error}"),
                None => format!(
                    "a migration runs only from exactly the stored type, and the old type {name} resembles the stored {} without being equal; restore the stored definitions in it at every depth, or delete the migration if the data has completed it",
                    stored.describe_type(old)
                ),
            }
        });
        let first = current_error.unwrap_or_else(|| "no migration applies".to_owned());
        Err(source_errors.fold(first, |text, error| format!("{text}; {error}")))
    }

    /// Describes the migration from node `old` if its data would be read as node `new`, so that it never runs.
    pub fn describe_skipped_migration(&self, old: usize, new: usize) -> Option<String> {
        self.is_same_type(&self.extract_type(old, false), 0, new).then(|| {
            format!(
                "the migration from {} would never run, because the later {} has the same schema; give a field of the later type, or the durable field, a new name without `renamed_from`",
                self.describe_type(old),
                self.describe_type(new)
            )
        })
    }

    /// Encodes the type at `root` without the names of definitions, and without the contents of nested ones.
    pub fn encode_own_structure(&self, root: usize) -> Vec<u8> {
        let (mut pending, mut visited, mut output) = (vec![root], BTreeSet::new(), Vec::new());
        while let Some(index) = pending.pop() {
            let node = &self.nodes[index];
            let name = (!node.is_definition()).then_some(&node.name);
            encode_into(&(node.kind, name), &mut output);
            if (index == root || name.is_some()) && visited.insert(index) {
                pending.extend(&node.children);
            }
        }
        output
    }
}
