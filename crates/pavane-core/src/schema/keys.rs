//! The type of the `key` of a call. Keys are compared by their encoding, so a call joins a stored
//! instance only if the build that stored it had the same type.

use super::conversion::{parse_integer, skip_value};
use super::graph::Kind;
use super::{Schema, SchemaHasher, TypeProbe};
use crate::{Data, NodeKind, Parameters, RoleProgram};
use borsh::BorshDeserialize;
use std::marker::PhantomData;

/// Stands for the type that rustc infers for a key. Its methods resolve as those of [`TypeProbe`] do.
#[doc(hidden)]
pub struct KeyProbe<T: ?Sized>(pub PhantomData<T>);

impl<T: ?Sized> KeyProbe<T> {
    pub fn add_type(&self, hasher: &mut SchemaHasher)
    where
        T: Schema,
    {
        hasher.add_type::<T>();
    }
}

impl<T: Data> KeyProbe<T> {
    pub fn add_decoder(&self, hasher: &mut SchemaHasher) {
        TypeProbe::<T>::add_decoder(hasher);
    }
}

/// The fallback of `KeyProbe::add_decoder`, for a key that borrows.
#[doc(hidden)]
pub trait MissingKeyDecoder {
    fn add_decoder(&self, _hasher: &mut SchemaHasher) {}
}

impl<T: ?Sized> MissingKeyDecoder for KeyProbe<T> {}

/// The type of the key of one call.
#[derive(Debug)]
pub struct KeyType {
    /// The called procedure, as `Protocol::procedure`.
    pub callee: &'static str,
    /// The description of the type.
    pub hasher: SchemaHasher,
    /// The indices of the integer literals without a suffix in a tuple, or 0 if the key is such a literal.
    pub literal_indices: &'static [usize],
}

impl KeyType {
    /// Returns the hash of the structure of the type.
    pub fn get_hash(&self) -> u64 {
        self.hasher.hash
    }

    /// Reads a key that was stored without its type. Version 0.4.0 and earlier ones encoded each key with
    /// the type of its own call, in which a literal is an `i32`. `has_literals` selects that reading.
    pub(crate) fn convert_untyped_key(
        &self,
        mut input: &[u8],
        has_literals: bool,
    ) -> Option<Vec<u8>> {
        let (graph, roots) = (&self.hasher.graph, &self.hasher.children);
        let root = &graph.nodes[*roots.first()?];
        let (elements, literal_indices) =
            match root.kind == Kind::Named && root.name.starts_with("tuple ") {
                true => (&root.children, self.literal_indices),
                false => (roots, &[0][..]),
            };
        let mut output = Vec::new();
        for (index, &element) in elements.iter().enumerate() {
            if let Some((is_signed, byte_count)) = parse_integer(&graph.nodes[element])
                && has_literals
                && literal_indices.contains(&index)
            {
                let literal = i128::from(i32::deserialize(&mut input).ok()?);
                // Unless this call has a literal, a negative value may be a `u32` that the build casts.
                let is_sign_known =
                    literal >= 0 || is_signed && self.literal_indices.contains(&index);
                let excess_bits = literal >> (8 * byte_count.min(8) - usize::from(is_signed));
                (is_sign_known && matches!(excess_bits, -1 | 0)).then_some(())?;
                output.extend(&literal.to_le_bytes()[..byte_count]);
            } else if let Some(rest) = skip_value(graph, element, input) {
                output.extend(input.split_off(..input.len() - rest.ok()?.len())?);
            } else {
                // Nothing decodes the type, so nothing contradicts it.
                return Some([&output, input].concat());
            }
        }
        input.is_empty().then_some(output)
    }
}

impl RoleProgram {
    pub(crate) fn list_key_types(&self) -> Vec<KeyType> {
        let mut key_types = Vec::new();
        for part in self.list_all_parts() {
            if let Some(describe_keys) = part.describe_keys
                && let Some(role) = (self.create)(&Parameters::default()).find_role(part.role)
            {
                describe_keys(role, &mut key_types);
            }
        }
        key_types
    }
}

impl NodeKind {
    /// Lists the type of the key of each keyed call that the kind makes.
    pub fn list_key_types(&self) -> impl Iterator<Item = KeyType> {
        self.programs.iter().flat_map(RoleProgram::list_key_types)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    fn convert_key<T: Schema>(stored: i32, literal_indices: &'static [usize]) -> Option<Vec<u8>> {
        let mut hasher = SchemaHasher::default();
        hasher.add_type::<T>();
        KeyType {
            callee: "",
            hasher,
            literal_indices,
        }
        .convert_untyped_key(&encode(&stored), true)
    }

    #[test]
    fn untyped_key_is_converted_only_if_its_value_is_certain() {
        assert_eq!(convert_key::<u64>(7, &[]), Some(encode(&7_u64)));
        assert_eq!(convert_key::<i64>(-1, &[0]), Some(encode(&-1_i64)));
        assert_eq!(convert_key::<i64>(-1, &[]), None);
        assert_eq!(convert_key::<u64>(-1, &[0]), None);
        assert_eq!(convert_key::<u8>(256, &[0]), None);
    }
}
