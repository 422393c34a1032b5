//! Decides which version of a type the stored data has, and describes such decisions.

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
    /// Returns the position in `versions` of the one as which node `old` of `stored` was written.
    /// The data converts to each of them, and the first of several equal ones is preferred.
    ///
    /// # Errors
    /// If there are several, and neither the whole type nor its own definitions identify one.
    pub fn select_version(
        &self,
        stored: &Self,
        old: usize,
        versions: &[usize],
    ) -> Result<usize, String> {
        let mut candidates = versions.iter();
        let equal = candidates.position(|&version| self.is_same_type(stored, old, version));
        if let Some(position) = equal.or((versions.len() == 1).then_some(0)) {
            return Ok(position);
        }
        // A type that all versions contain changes with the build, and identifies none of them.
        let contained = versions
            .iter()
            .map(|&version| self.list_definitions(version));
        let shared = contained.reduce(|all, next| &all & &next);
        let shared = shared.unwrap_or_default();
        let is_match =
            |&position: &usize| self.is_same_apart_from(stored, old, versions[position], &shared);
        match Vec::from_iter((0..versions.len()).filter(is_match))[..] {
            [position] => Ok(position),
            _ => Err(format!(
                "the stored {} converts to several versions ({}) and equals none; delete the migrations that the data has completed, or deploy the migration and the other changes in separate builds",
                stored.describe_type(old),
                Vec::from_iter(versions.iter().map(|&version| self.describe_type(version)))
                    .join(", ")
            )),
        }
    }

    /// Returns the [`Self::encode_own_structure`] of each type that a `migrate_from` at or below `root` names.
    pub fn list_migration_sources(&self, root: usize) -> BTreeSet<Vec<u8>> {
        let definitions = self.list_definitions(root).into_iter().chain([root]);
        let sources = definitions.flat_map(|index| self.list_versions(index).skip(1));
        sources
            .map(|index| self.encode_own_structure(index))
            .collect()
    }

    /// Lists the structs and enums that the type at `root` contains, at any depth.
    fn list_definitions(&self, root: usize) -> BTreeSet<usize> {
        let (mut pending, mut visited) = (self.nodes[root].children.clone(), BTreeSet::new());
        while let Some(index) = pending.pop() {
            if visited.insert(index) {
                pending.extend(&self.nodes[index].children);
            }
        }
        visited.retain(|&index| self.nodes[index].is_definition());
        visited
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
