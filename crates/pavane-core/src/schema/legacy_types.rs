//! Opens the data of a *legacy type*: one that versions up to 0.5.0 stored without a derived schema.
//!
//! Such data has only a name with samples, or a hand-written text. Neither determines the encoding, so the
//! build declares which derived type has it. The declared id depends on both types, and no later edit inherits it.

use super::graph::{Kind, TypeGraph, TypeNode};
use super::library_types::is_library_name;
use crate::{PartId, PartInfo, encode};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// Precedes the hashes in the detail of a [`Kind::Opaque`]. Version 0.3.0 stored no hash.
const HASH_SEPARATOR: &str = ", with sample hash ";

/// Returns the id that declares the hash `stored` of a frame, message, key or result equal to `current`.
/// It has the 32 bits that a `PartId` holds.
pub(crate) fn compute_legacy_id(stored: u64, current: u64) -> u32 {
    ((stored ^ current) >> 8) as u32
}

/// Returns the end of an error for the hashes of [`compute_legacy_id`].
pub(crate) fn suggest_legacy_id(stored: u64, current: u64, procedure: &str) -> String {
    format!(
        "; or, if version 0.5.0 or earlier stored it and the only edit is that types have gained a derived schema, put `#[pavane(legacy_types({:#010x}))]` before `{procedure}`",
        compute_legacy_id(stored, current)
    )
}

/// Like [`suggest_legacy_id`], for a frame or message with `stored_id`. It is empty if `parts` lack the procedure.
pub(crate) fn suggest_part_id(parts: &[&PartInfo], stored_id: PartId) -> String {
    let part = parts
        .iter()
        .find(|part| part.id.has_same_procedure(stored_id));
    part.map_or_else(String::new, |part| {
        suggest_legacy_id(stored_id.0, part.get_wire_id().0, part.procedure.name)
    })
}

impl TypeNode {
    /// Returns the detail without the hashes of samples.
    pub(super) fn get_plain_detail(&self) -> &str {
        if self.kind == Kind::Container {
            return "";
        }
        (self.detail.rsplit_once(HASH_SEPARATOR)).map_or(&self.detail, |pair| pair.0)
    }
}

impl TypeGraph {
    fn has_index_tags(&self, node: &TypeNode) -> bool {
        (node.children.iter().enumerate())
            .all(|(index, &variant)| self.nodes[variant].detail == index.to_string())
    }

    /// Lists the enums of `stored`, a type of version 0.5.0 or earlier, whose data may have other tags than
    /// the stored ones. It omits the types that a `legacy_types` id declares.
    pub(super) fn list_ambiguous_enums<'a>(&self, stored: &'a Self) -> Vec<&'a str> {
        let (mut pending, mut visited, mut names) = (vec![0], BTreeSet::new(), Vec::new());
        while let Some(old) = pending.pop() {
            if !visited.insert(old)
                || (0..self.nodes.len()).any(|new| self.is_declared_legacy_type(stored, old, new))
            {
                continue;
            }
            let node = &stored.nodes[old];
            // With one variant, another tag fails to decode.
            if node.kind == Kind::Enum && node.children.len() > 1 && stored.has_index_tags(node) {
                names.push(node.name.as_str());
            }
            pending.extend(&node.children);
        }
        names
    }

    /// Returns whether an id declares the legacy type `old` of `stored` equal to node `new`.
    pub(super) fn is_declared_legacy_type(&self, stored: &Self, old: usize, new: usize) -> bool {
        !self.legacy_ids.is_empty()
            && (self.is_legacy_type(stored, old, new) || !self.nodes[new].code.namesakes.is_empty())
            && (self.legacy_ids).contains(&self.compute_legacy_id(stored, old, new))
    }

    /// Returns whether node `old` of `stored` is a legacy type, where this build has node `new`.
    pub(super) fn is_legacy_type(&self, stored: &Self, old: usize, new: usize) -> bool {
        let (old, new) = (&stored.nodes[old], &self.nodes[new]);
        match old.kind {
            Kind::Opaque => true,
            Kind::Named if !is_library_name(&old.name) => true,
            Kind::Enum if new.code.has_discriminant_tags => {
                let has_other_tag = |variant: &TypeNode| {
                    (new.children.iter().map(|&child| &self.nodes[child])).any(|current| {
                        current.detail != variant.detail
                            && (current.name == variant.name
                                || current.code.previous_name == Some(&variant.name))
                    })
                };
                stored.has_index_tags(old)
                    && (old.children.iter()).any(|&child| has_other_tag(&stored.nodes[child]))
            }
            // A user's `Durable` type had the schema of its value, and not that of its records.
            kind => kind != Kind::Container && new.kind == Kind::Container,
        }
    }

    /// Returns the id that declares the legacy type `old` of `stored` equal to node `new`.
    pub(super) fn compute_legacy_id(&self, stored: &Self, old: usize, new: usize) -> u32 {
        let mut current = self.extract_type(new, false);
        // The id stays valid when the type gets another name as the source of a migration.
        for node in current.nodes.iter_mut().filter(|node| node.is_definition()) {
            node.name.clear();
        }
        // The ids that version 0.6.0 has suggested cover no format.
        if current.nodes[0].kind == Kind::Container {
            current.nodes[0].detail.clear();
        }
        xxh3_64(&encode(&(stored.extract_type(old, false), current))) as u32
    }

    /// Returns the error for the legacy type `old` of `stored`, which no id declares equal to node `new`.
    pub(super) fn describe_legacy_type(&self, stored: &Self, old: usize, new: usize) -> String {
        let (old_name, new_name) = (stored.describe_type(old), self.describe_type(new));
        let id = self.compute_legacy_id(stored, old, new);
        let declaration = format!("put `#[pavane(legacy_types({id:#010x}))]` before the role");
        match (stored.nodes[old].kind, self.nodes[new].kind) {
            (Kind::Enum, Kind::Enum) => format!(
                "the stored {old_name} has its variant indices as tags, which version 0.5.0 and earlier also recorded for some enums with `use_discriminant = true`; if it had that option and exactly the encoding of {new_name}, {declaration}; if it did not have that option, keep its definition as the old type of `#[pavane(migrate_from = OLD_TYPE)]`"
            ),
            _ => format!(
                "version 0.5.0 or earlier stored {old_name} without a derived schema; if {new_name} has exactly its encoding, {declaration}"
            ),
        }
    }

    /// Returns whether a build that stored `written_type` with legacy types has read records without a
    /// schema as `assumed_type`, as this build does. `original_hash` is its hash of the type that it assumed.
    pub(super) fn is_same_original_type(
        &self,
        written_type: &[u8],
        original_hash: u64,
        assumed_type: &[u8],
    ) -> bool {
        let [Ok(written), Ok(mut assumed)] = [written_type, assumed_type].map(Self::decode_stored)
        else {
            return false;
        };
        assumed.legacy_ids.clone_from(&self.legacy_ids);
        xxh3_64(&encode(&written.extract_type(0, true))) == original_hash
            && assumed.is_same_type(&written, 0, 0)
    }
}
