//! The hashes by which the methods of a type are compared with those of the type that replaces it.

use super::{CrateIndex, Definition, Reference, Search};
use proc_macro2::{Group, TokenStream, TokenTree};
use quote::format_ident;
use std::collections::{BTreeSet, HashMap};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Lists the types and traits in `owner`, which is a [`Definition::owner`].
pub(super) fn list_owner_names(owner: &str) -> Vec<&str> {
    let words = owner.split(|character: char| !character.is_alphanumeric() && character != '_');
    Vec::from_iter(words.filter(|word| word.starts_with(char::is_uppercase)))
}

/// Replaces each of `names` in `tokens` with its index, so that renaming it changes no hash.
pub(super) fn replace_names(tokens: TokenStream, names: &[&str]) -> TokenStream {
    let replace_token = |token| match token {
        TokenTree::Group(group) => {
            Group::new(group.delimiter(), replace_names(group.stream(), names)).into()
        }
        TokenTree::Ident(ident) => match names.iter().position(|name| ident == name) {
            Some(index) => format_ident!("__Owner{index}").into(),
            None => ident.into(),
        },
        token => token,
    };
    tokens.into_iter().map(replace_token).collect()
}

impl CrateIndex {
    /// Returns whether `item` is the `from` of a `migrate_from` whose source type is not `reference`.
    /// Only code that reaches that type can call it, and a build may replace one migration with another.
    pub(super) fn is_unrelated_migration(&self, item: &Definition, reference: &Reference) -> bool {
        matches!(list_owner_names(&item.owner)[..], [target, "From", source]
            if source != reference.1 && self.types.definitions.has_migration(source, target))
    }
}

impl Search {
    /// For each reached type in a field of a role or in another type, combines the hashes of its reached
    /// methods. A build may put another type there, and keep the previous one with its methods.
    pub(super) fn hash_contained_types(&self) -> Vec<(String, u64)> {
        let names = self.type_properties.iter().map(|property| &property.0);
        let types = names.filter_map(|name| name.strip_prefix("traits of "));
        let mut sums = HashMap::<_, u64>::from_iter(types.map(|name| (name, 0)));
        for (name, _, _, hash) in &self.items {
            let (owner, member) = name.rsplit_once("::").unwrap_or_default();
            let is_variant =
                member.starts_with(char::is_uppercase) && member.contains(char::is_lowercase);
            for owner_name in BTreeSet::from_iter(list_owner_names(owner)) {
                if let Some(sum) = sums.get_mut(owner_name).filter(|_| !is_variant) {
                    *sum = sum.wrapping_add(xxh3_64_with_seed(member.as_bytes(), *hash));
                }
            }
        }
        Vec::from_iter(self.contained_types.iter().filter_map(|(name, container)| {
            let sum = *sums.get(name.as_str())?;
            Some((format!("methods of {name} in {container}"), sum))
        }))
    }
}
